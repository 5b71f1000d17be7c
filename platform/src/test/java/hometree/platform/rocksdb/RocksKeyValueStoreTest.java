package hometree.platform.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.MemoryKeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksKeyValueStoreTest {
  private static final int ENTRY_COUNT = 100;

  @TempDir Path root;

  @Test
  void opensBesideAFileThatIsNamedLikeAWriteAheadLog() throws IOException {
    Files.writeString(root.resolve("2027.log"), "output");

    assertKeepsAValueAcrossARestart(root.resolve("store"));
    assertThat(root.resolve("2027.log")).hasContent("output");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void opensBelowANameWithASupplementaryCharacter() {
    assertKeepsAValueAcrossARestart(root.resolve(Character.toString(0x20bb7) + "/state/store"));
  }

  private static void assertKeepsAValueAcrossARestart(Path directory) {
    byte[] key = {1};
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      store.putDurably(key, new byte[] {2});
    }
    assertThat(directory.resolve("CURRENT")).exists();
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      assertThat(store.get(key)).containsExactly(2);
    }
  }

  @Test
  void scansLikeTheReferenceStoreAcrossRestarts() {
    Random random = new Random(1);
    KeyValueStore expected = new MemoryKeyValueStore();
    for (int run = 0; run < 3; run++) {
      try (KeyValueStore store = RocksKeyValueStore.open(root.resolve("store"))) {
        for (int i = 0; i < 500; i++) {
          byte[] value = random.nextInt(4) == 0 ? null : createValue(random.nextInt(3000));
          List<Mutation> mutations = List.of(new Mutation(createKey(random, 5), value));
          store.write(mutations, false);
          expected.write(mutations, false);
        }
        if (run == 1) {
          store.reclaimSpace();
        }
        for (int i = 0; i < 50; i++) {
          byte[] startKey = createKey(random, 3);
          byte[] prefix = Arrays.copyOf(startKey, random.nextInt(startKey.length + 1));
          assertThat(readEntries(store, prefix, startKey))
              .isEqualTo(readEntries(expected, prefix, startKey));
          assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
        }
      }
    }
  }

  @Test
  void toleratesTornUnsyncedTail() throws IOException {
    assertRecovered(log -> Arrays.copyOf(log, log.length - 10), ENTRY_COUNT - 1);
    assertRecovered(log -> fill(log, log.length - 100, log.length), ENTRY_COUNT - 1);
    assertRecovered(log -> Arrays.copyOf(log, log.length + 5000), ENTRY_COUNT);
  }

  @Test
  void toleratesMissingUnsyncedPagesBeforePersistedOnes() throws IOException {
    List<UnaryOperator<byte[]>> pageLosses =
        List.of(log -> fill(log, 32_768, 36_864), log -> fill(log, 32_768, 65_536));
    for (UnaryOperator<byte[]> pageLoss : pageLosses) {
      try (KeyValueStore store = RocksKeyValueStore.open(createCrashImage(10, pageLoss))) {
        assertThat(readEntries(store, new byte[0], new byte[0])).hasSize(32);
      }
    }
  }

  @Test
  void refusesAManifestThatLostAFlushBeforeTheCurrentLog() throws IOException {
    Path directory = root.resolve("store");
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      String name = Files.readString(directory.resolve("CURRENT")).strip();
      int flushOffset = (int) Files.size(directory.resolve(name));
      writeEntries(store, ENTRY_COUNT);
      store.reclaimSpace();
      store.putDurably(new byte[] {0}, new byte[1]);
      Path image = copyStore(directory, UnaryOperator.identity());
      Path manifest = image.resolve(name);
      Files.write(manifest, Arrays.copyOf(Files.readAllBytes(manifest), flushOffset + 10));

      assertDamaged(() -> RocksKeyValueStore.open(image).close());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-*", "*.log"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesAndSalvagesARecordWithARecyclableType(String glob) throws IOException {
    Path image = createCrashImage(ENTRY_COUNT, UnaryOperator.identity());
    Path file = findFile(image, glob);
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int lastOffset = 0;
    for (int offset = 0; offset < content.limit(); offset += 7 + content.getShort(offset + 4)) {
      lastOffset = offset;
    }
    Files.write(file, content.put(lastOffset + 6, (byte) 5).array());

    assertDamaged(() -> RocksKeyValueStore.open(image).close());
    assertThat(salvageEntries(image)).hasSizeGreaterThanOrEqualTo(ENTRY_COUNT - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-*", "CURRENT", "*.log"})
  void salvagesTheTablesOfAStoreThatCannotBeOpened(String glob) throws IOException {
    Path directory = root.resolve("store");
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      writeEntries(store, ENTRY_COUNT);
    }
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      List<String> expected = readEntries(store, new byte[0], new byte[0]);
      store.putDurably(new byte[] {1, 1}, createValue(100_000));
      store.putDurably(new byte[] {1, 2}, createValue(100_000));
      Path image = copyStore(directory, UnaryOperator.identity());
      Path file = findFile(image, glob);
      Files.write(file, flip(Files.readAllBytes(file), (int) Files.size(file) / 4));

      assertThat(salvageEntries(image)).containsAll(expected);
    }
  }

  @Test
  void refusesDamageToTheLastSyncedRecord() throws IOException {
    List<UnaryOperator<byte[]>> corruptions =
        List.of(
            log -> flip(log, log.length - 10),
            log -> fill(log, log.length - 4096, log.length),
            log -> Arrays.copyOf(log, log.length - 10),
            _ -> new byte[0]);
    for (UnaryOperator<byte[]> corruption : corruptions) {
      Path image = createCrashImage(ENTRY_COUNT, corruption);
      assertDamaged(() -> RocksKeyValueStore.open(image).close());
    }
  }

  @Test
  void toleratesATornSequenceFile() throws IOException {
    Path image = createCrashImage(ENTRY_COUNT, UnaryOperator.identity());
    Files.write(image.resolve("SYNCED"), flip(Files.readAllBytes(image.resolve("SYNCED")), 0));
    try (KeyValueStore store = RocksKeyValueStore.open(image)) {
      assertThat(readEntries(store, new byte[0], new byte[0])).hasSize(ENTRY_COUNT);
    }
  }

  @Test
  void refusesAManifestThatLostItsLastFlush() throws IOException {
    Path directory = root.resolve("store");
    Path manifest;
    byte[] contentBeforeFlush;
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      writeEntries(store, ENTRY_COUNT);
      manifest = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
      contentBeforeFlush = Files.readAllBytes(manifest);
    }
    Files.write(manifest, contentBeforeFlush);
    assertDamaged(() -> RocksKeyValueStore.open(directory).close());
  }

  @Test
  void salvagesTheIntactValuesOfADamagedRecord() throws IOException {
    byte[] multiBlockValue = createValue(100_000);
    Path directory = root.resolve("store");
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      store.write(
          List.of(
              new Mutation(new byte[] {7, 7, 1}, multiBlockValue),
              new Mutation(new byte[] {8}, createValue(100))),
          true);
      Path image = copyStore(directory, log -> flip(log, log.length - 10));
      List<byte[]> values = new ArrayList<>();
      new RocksSalvager(image).forEachUnverifiedValue(new byte[] {7, 7}, values::add);
      assertThat(values).containsExactly(multiBlockValue);
    }
  }

  @Test
  void refusesCorruptionInsideTheLog() throws IOException {
    List<UnaryOperator<byte[]>> corruptions =
        List.of(
            log -> flip(log, 5000),
            log -> flip(log, 5),
            log -> fill(log, 0, 512),
            log -> fill(log, 32_768, 65_536),
            log -> flip(log, log.length - 1500));
    for (UnaryOperator<byte[]> corruption : corruptions) {
      Path image = createCrashImage(0, corruption);
      assertDamaged(() -> RocksKeyValueStore.open(image).close());
    }
  }

  @Test
  void refusesCorruptTableAndMissingCurrentFile() throws IOException {
    Path directory = root.resolve("store");
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      writeEntries(store, 0);
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      Files.write(table, flip(Files.readAllBytes(table), 50_000));
    }
    assertDamaged(() -> RocksKeyValueStore.open(directory).close());
    Files.delete(directory.resolve("CURRENT"));
    assertDamaged(() -> RocksKeyValueStore.open(directory).close());
  }

  @Test
  void refusesUseAfterClose() {
    KeyValueStore store = RocksKeyValueStore.open(root.resolve("store"));
    store.close();
    store.close();
    assertThatThrownBy(() -> store.get(new byte[1])).hasMessageContaining("is closed");
    assertThatThrownBy(() -> store.putDurably(new byte[1], null)).hasMessageContaining("is closed");
  }

  private List<String> salvageEntries(Path image) {
    try (RocksKeyValueStore target = RocksKeyValueStore.open(root.resolve("salvaged"))) {
      new RocksSalvager(image).copyIntactEntries(target);
      return readEntries(target, new byte[0], new byte[0]);
    }
  }

  private static Path findFile(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return files.iterator().next();
    }
  }

  private void assertRecovered(UnaryOperator<byte[]> tear, int expectedCount) throws IOException {
    try (KeyValueStore store = RocksKeyValueStore.open(createCrashImage(ENTRY_COUNT - 1, tear))) {
      assertThat(readEntries(store, new byte[0], new byte[0])).hasSize(expectedCount);
      store.putDurably(new byte[] {0}, new byte[] {7});
      assertThat(store.get(new byte[] {0})).containsExactly(7);
    }
  }

  private Path createCrashImage(int syncedCount, UnaryOperator<byte[]> transform)
      throws IOException {
    Path directory = Files.createTempDirectory(root, "source").resolve("store");
    try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
      writeEntries(store, syncedCount);
      return copyStore(directory, transform);
    }
  }

  /** Copies an open store, as a crash would leave it, and transforms the copy's log. */
  private Path copyStore(Path directory, UnaryOperator<byte[]> transform) throws IOException {
    Path image = Files.createTempDirectory(root, "image");
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        byte[] content = Files.readAllBytes(file);
        Files.write(
            image.resolve(file.getFileName()),
            file.toString().endsWith(".log") ? transform.apply(content) : content);
      }
    }
    return image;
  }

  /** Of the entries, the first {@code syncedCount} are synced. */
  private static void writeEntries(KeyValueStore store, int syncedCount) {
    for (int i = 0; i < ENTRY_COUNT; i++) {
      store.write(
          List.of(new Mutation(new byte[] {(byte) i}, createValue(1000))), i + 1 == syncedCount);
    }
  }

  private static void assertDamaged(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            HometreeException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DAMAGED_DATA));
  }

  private static List<String> readEntries(KeyValueStore store, byte[] prefix, byte[] startKey) {
    List<String> entries = new ArrayList<>();
    store.scan(
        prefix,
        startKey,
        (key, value) -> entries.add(HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value)));
    return entries;
  }

  private static byte[] createKey(Random random, int maxLength) {
    byte[] key = new byte[1 + random.nextInt(maxLength)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) - 2);
    }
    return key;
  }

  private static byte[] createValue(int length) {
    byte[] value = new byte[length];
    new Random(length).nextBytes(value);
    return value;
  }

  private static byte[] flip(byte[] bytes, int offset) {
    bytes[offset] ^= 0x40;
    return bytes;
  }

  private static byte[] fill(byte[] bytes, int start, int end) {
    Arrays.fill(bytes, start, end, (byte) 0);
    return bytes;
  }
}
