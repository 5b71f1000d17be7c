package hometree.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirroredKeyValueStoreTest {
  private static final byte[] EMPTY_KEY = {};

  private final Random random = new Random(1);
  private final List<FaultyCopy> copies = List.of(new FaultyCopy(), new FaultyCopy());

  /** As in RocksDB, a failed write appears at the next write or restart. */
  private static final class FaultyCopy implements StoreCopy, KeyValueStore {
    KeyValueStore entries = new MemoryKeyValueStore();
    List<Mutation> failedWrite = List.of();
    BooleanSupplier failsWrite = () -> false;

    /** The number of entries that scans return before they report damage. */
    long intactEntryCount = Long.MAX_VALUE;

    @Override
    public KeyValueStore openIfIntact() {
      entries.write(failedWrite, true);
      failedWrite = List.of();
      return this;
    }

    @Override
    public KeyValueStore replaceStore(Consumer<KeyValueStore> initializer) {
      entries = new MemoryKeyValueStore();
      initializer.accept(entries);
      return entries;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return entries.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      entries.scan(
          prefix,
          startKey,
          (key, value) -> {
            if (intactEntryCount-- <= 0) {
              throw new HometreeException(ErrorCode.DAMAGED_DATA, "injected damage");
            }
            return visitor.visit(key, value);
          });
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      openIfIntact();
      if (failsWrite.getAsBoolean()) {
        failedWrite = List.copyOf(mutations);
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "injected failure");
      }
      entries.write(mutations, sync);
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void localStateDoesNotOutliveItsAbandonedCommit(int failingCopyIndex) {
    byte[] receiptKey = KeySpace.NODE.startKey().toByteArray();
    RecordKey note = RecordKey.ofHousehold("note");
    Replica replica = Replica.openStandalone(openStore(), new DeviceId(0, 1));
    copies.get(failingCopyIndex).failsWrite = () -> true;
    assertThatThrownBy(() ->
            replica.write(transaction -> {
              transaction.putLocal(new Mutation(receiptKey, new byte[1]));
              return transaction.put(note, Body.ofText("refused"));
            }))
        .hasMessageContaining("injected failure");
    assertThat(replica.getStore().get(receiptKey)).isNull();

    copies.get(failingCopyIndex).failsWrite = () -> false;
    replica.write(transaction -> transaction.put(RecordKey.ofHousehold("other"), Body.ofText("")));

    Replica restarted = Replica.openStandalone(openStore(), new DeviceId(0, 1));
    assertThat(restarted.getSnapshot().findWinner(note)).isNull();
    assertThat(restarted.getStore().get(receiptKey)).isNull();
  }

  @Test
  void bothCopiesHoldExactlyTheSuccessfulWrites() {
    KeyValueStore store = openStore();
    KeyValueStore expected = new MemoryKeyValueStore();
    copies.forEach(copy -> copy.failsWrite = () -> random.nextInt(5) == 0);
    int failureCount = 0;
    for (int step = 0; step < 2000; step++) {
      List<Mutation> mutations = Stream.generate(() -> createMutation(8)).limit(3).toList();
      try {
        store.write(mutations, true);
        expected.write(mutations, true);
        copies.forEach(copy -> assertThat(readAll(copy)).isEqualTo(readAll(expected)));
      } catch (HometreeException e) {
        failureCount++;
      }
      byte[] startKey = createMutation(0).key();
      byte[] prefix = Arrays.copyOf(startKey, random.nextInt(2));
      int maxCount = 1 + random.nextInt(20);
      assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
      assertThat(readEntries(store, prefix, startKey, maxCount))
          .isEqualTo(readEntries(expected, prefix, startKey, maxCount));
    }
    assertThat(failureCount).isBetween(500, 1500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void openingAdvancesTheOlderCopy(int olderCopyIndex) {
    KeyValueStore store = openStore();
    writeEntries(store, 400_000);
    KeyValueStore backup = new MemoryKeyValueStore();
    StoreCopier.copyDifferences(store, backup);
    writeEntries(store, 400_000);
    List<String> expected = readAll(store);
    copies.get(olderCopyIndex).entries = backup;

    copies.forEach(copy -> copy.failsWrite = () -> true);
    assertThat(readAll(openStore())).as("on a full disk").isEqualTo(expected);
    copies.forEach(copy -> copy.failsWrite = () -> false);
    openStore();

    copies.forEach(copy -> assertThat(readAll(copy)).isEqualTo(expected));
  }

  @Test
  void partlyAdvancedCopyIsNoSource() {
    writeEntries(openStore(), 400_000);
    FaultyCopy partial = new FaultyCopy();
    partial.failsWrite = () -> true;
    assertThatThrownBy(() -> StoreCopier.copyDifferences(copies.getFirst(), partial))
        .hasMessageContaining("injected failure");

    assertThatThrownBy(() -> MirroredKeyValueStore.open(partial, partial))
        .hasMessageContaining("no copy of the store is intact");
  }

  @Test
  void scanContinuesInTheMirrorAndReplacesTheDamagedCopy() {
    KeyValueStore store = openStore();
    writeEntries(store, 8);
    List<String> expected = readAll(store);
    copies.getFirst().intactEntryCount = 3;

    assertThat(readAll(store)).isEqualTo(expected);
    copies.getLast().intactEntryCount = 0;
    assertThat(readAll(store)).isEqualTo(expected);
  }

  private KeyValueStore openStore() {
    return MirroredKeyValueStore.open(copies.getFirst(), copies.getLast());
  }

  private void writeEntries(KeyValueStore store, int valueByteCount) {
    store.write(Stream.generate(() -> createMutation(valueByteCount)).limit(30).toList(), true);
  }

  private Mutation createMutation(int valueByteCount) {
    byte[] value = new byte[valueByteCount];
    random.nextBytes(value);
    byte[] key = {(byte) random.nextInt(4), (byte) random.nextInt(6)};
    return new Mutation(key, random.nextInt(4) == 0 ? null : value);
  }

  private static List<String> readAll(KeyValueStore store) {
    return readEntries(store, EMPTY_KEY, EMPTY_KEY, Integer.MAX_VALUE);
  }

  /** Omits the version, which has the only key of one byte. */
  private static List<String> readEntries(
      KeyValueStore store, byte[] prefix, byte[] startKey, int maxCount) {
    List<String> entries = new ArrayList<>();
    store.scan(
        prefix,
        startKey,
        (key, value) -> {
          if (key.length > 1) {
            entries.add(HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value));
          }
          return entries.size() < maxCount;
        });
    return entries;
  }
}
