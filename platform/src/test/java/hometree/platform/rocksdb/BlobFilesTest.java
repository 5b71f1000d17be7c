package hometree.platform.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.store.DirectoryTrees;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that has grown large enough to keep its large values in blob files. */
class BlobFilesTest {
  private static final byte FILLER_PREFIX = 1;
  private static final byte ENTRY_PREFIX = 2;

  private final Random random = new Random(1);
  private final AtomicInteger replacementCount = new AtomicInteger();
  private final Path home;
  private final Path primary;
  private final Map<String, Integer> expected;

  /** Writes small and large entries in turn, and deletes the filler that has enabled blob files. */
  BlobFilesTest(@TempDir Path home) {
    this.home = home;
    primary = home.resolve("store");
    RocksKeyValueStore.open(primary).close();
    try (KeyValueStore store = openStore(Long.MAX_VALUE)) {
      for (int index = 0; index < 48; index++) {
        store.write(List.of(createEntry(FILLER_PREFIX, index, 1 << 20)), false);
      }
      for (int index = 0; index < 48; index++) {
        store.write(List.of(new Mutation(createKey(FILLER_PREFIX, index), null)), false);
      }
      store.reclaimSpace();
      for (int index = 0; index < 60; index++) {
        store.write(List.of(createEntry(ENTRY_PREFIX, index, index % 2 == 0 ? 50 : 20_000)), false);
      }
      expected = hashEntries(store);
    }
    replacementCount.set(0);
  }

  @Test
  void deletedValuesLeaveOneBlobFileWithTheLargeValues() throws IOException {
    assertThat(listFiles(".blob")).hasSize(1);
    assertThat(Files.size(findBlobFile())).isBetween(600_000L, 610_000L);
    assertThat(listFiles(".sst").stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(20_000);
  }

  @ParameterizedTest
  @CsvSource({"header", "record header", "value", "footer", "truncation", "deletion"})
  void verificationReplacesACopyWithADamagedBlobFile(String damage) throws IOException {
    try (KeyValueStore store = openStore(Long.MAX_VALUE)) {
      assertThat(hashEntries(store)).isEqualTo(expected);
      damageBlobFile(damage);
      store.verifyChecksums();
      assertThat(replacementCount).hasValue(1);
      assertThat(hashEntries(store)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "header, 0",
    "value, 0",
    "truncation, 0",
    "deletion, 0",
    "value, 16000000",
    "deletion, 16000000"
  })
  void aStartOrTheFirstReadReplacesACopyWithADamagedBlobFile(String damage, long maxVerifiedBytes)
      throws IOException {
    damageBlobFile(damage);
    try (KeyValueStore store = openStore(maxVerifiedBytes)) {
      assertThat(maxVerifiedBytes == 0 || replacementCount.get() == 1).isTrue();
      assertThat(hashEntries(store)).isEqualTo(expected);
      assertThat(replacementCount).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvageLosesOnlyTheDamagedValue(boolean isManifestLost) throws IOException {
    damageBlobFile("value");
    if (isManifestLost) {
      Files.delete(primary.resolve("CURRENT"));
    }
    try (RocksKeyValueStore target = RocksKeyValueStore.open(home.resolve("salvaged"))) {
      new RocksSalvager(primary).copyIntactEntries(target);
      assertThat(expected).containsAllEntriesOf(hashEntries(target));
      assertThat(hashEntries(target)).hasSize(expected.size() - 1);
    }
  }

  @Test
  void salvageFindsTheLargeValuesWithoutTheirTable() throws IOException {
    damageBlobFile("header");
    for (Path table : listFiles(".sst")) {
      Files.delete(table);
    }
    List<Integer> hashes = new ArrayList<>();
    new RocksSalvager(primary)
        .forEachUnverifiedValue(
            new byte[] {ENTRY_PREFIX}, value -> hashes.add(Arrays.hashCode(value)));
    assertThat(hashes).hasSize(30).isSubsetOf(expected.values());
  }

  @Test
  void randomDamageHidesOnlyTheRecordsThatItTouches() throws IOException {
    byte[] original = Files.readAllBytes(findBlobFile());
    Path file = home.resolve("damaged.blob");
    for (int round = 0; round < 100; round++) {
      byte[] bytes = original.clone();
      int start = random.nextInt(bytes.length);
      boolean isZeroed = random.nextBoolean();
      for (int offset = Math.min(bytes.length, start + random.nextInt(20_000)); offset > start; ) {
        bytes[--offset] = isZeroed ? 0 : (byte) random.nextInt();
      }
      Files.write(file, bytes);
      Map<String, Integer> intact = new TreeMap<>();
      RocksBlobFiles.forEachRecord(
          file,
          (key, value, isIntact) -> {
            if (isIntact) {
              intact.put(HexFormat.of().formatHex(key), Arrays.hashCode(value));
            }
          });
      assertThat(expected).containsAllEntriesOf(intact);
      assertThat(intact).hasSizeGreaterThanOrEqualTo(28);
    }
  }

  private void damageBlobFile(String damage) throws IOException {
    Path file = findBlobFile();
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "header" -> bytes[0] ^= 1;
      case "record header" -> bytes[30] ^= 1;
      case "value" -> bytes[bytes.length / 2 + 1000] ^= 1;
      case "footer" -> bytes[bytes.length - 1] ^= 1;
      case "truncation" -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
      default -> {
        DirectoryTrees.deleteRecursively(file);
        return;
      }
    }
    Files.write(file, bytes);
  }

  private Path findBlobFile() throws IOException {
    return listFiles(".blob").stream().max(Comparator.naturalOrder()).orElseThrow();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(primary)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private KeyValueStore openStore(long maxVerifiedBytes) {
    return RocksStoreCopy.openMirroredStore(
        primary,
        home.resolve("store-mirror"),
        _ -> false,
        replacementCount::incrementAndGet,
        maxVerifiedBytes);
  }

  private Mutation createEntry(byte prefix, int index, int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return new Mutation(createKey(prefix, index), value);
  }

  private static byte[] createKey(byte prefix, int index) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(prefix).putInt(index).array();
  }

  private static Map<String, Integer> hashEntries(KeyValueStore store) {
    Map<String, Integer> hashes = new TreeMap<>();
    store.scan(
        new byte[] {ENTRY_PREFIX},
        (key, value) -> hashes.put(HexFormat.of().formatHex(key), Arrays.hashCode(value)) == null);
    return hashes;
  }
}
