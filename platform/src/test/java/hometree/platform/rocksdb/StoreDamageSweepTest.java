package hometree.platform.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.store.DirectoryTrees;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages each region of each file of a mirrored store in turn. {@code -Dsweep.regions=N} sets the
 * number of regions per file.
 */
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreDamageSweepTest {
  private static final int REGION_COUNT = Integer.getInteger("sweep.regions", 3);
  private static final List<String> COPY_NAMES = List.of("store", "store-mirror");

  private final Random random = new Random(1);
  private final AtomicInteger replacementCount = new AtomicInteger();

  /** The files of an open store by relative path, as a crash would leave them. */
  private final Map<Path, byte[]> image = new TreeMap<>();

  private final Path root;
  private final List<String> expected;

  /** Creates two table files and a log, which overwrite and delete each other's entries. */
  StoreDamageSweepTest(@TempDir Path root) throws IOException {
    this.root = root;
    Path home = root.resolve("source");
    COPY_NAMES.forEach(name -> RocksKeyValueStore.open(home.resolve(name)).close());
    for (int run = 0; run < 2; run++) {
      try (KeyValueStore store = openStore(home)) {
        writeEntries(store);
      }
    }
    try (KeyValueStore store = openStore(home)) {
      writeEntries(store);
      expected = readEntries(store);
      try (Stream<Path> files = Files.walk(home)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          image.put(home.relativize(file), Files.readAllBytes(file));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-mirror"})
  void damageToOneFileLosesNothing(String copyName) throws IOException {
    for (Path file : listFiles(copyName, "")) {
      assertRepaired(file, null, "deletion");
      byte[] content = image.get(file);
      int[] bounds =
          IntStream.rangeClosed(0, REGION_COUNT)
              .map(index -> index * content.length / REGION_COUNT)
              .distinct()
              .toArray();
      for (int index = 1; index < bounds.length; index++) {
        int start = bounds[index - 1];
        int offset = random.nextInt(start, bounds[index]);
        byte[] damaged = content.clone();
        damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        assertRepaired(file, damaged, "flipped bit at " + offset);
        Arrays.fill(damaged, start, bounds[index], (byte) 0);
        assertRepaired(file, damaged, "zeros from " + start);
        IntStream.range(start, bounds[index]).forEach(i -> damaged[i] = (byte) random.nextInt());
        assertRepaired(file, damaged, "random bytes from " + start);
        assertRepaired(file, Arrays.copyOf(content, start), "truncation at " + start);
      }
    }
  }

  @Test
  void lastWriteSurvivesDamageThatLooksLikeATornTail() throws IOException {
    image.remove(Path.of("store", "SYNCED"));
    Path log = listFiles("store", ".log").getLast();
    byte[] content = image.get(log);

    assertRepaired(log, Arrays.copyOf(content, content.length - 10), "truncation");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-mirror"})
  void openStoreReplacesADamagedCopy(String copyName) throws IOException {
    Path home = writeImage();
    try (KeyValueStore store = openStore(home)) {
      Path table = home.resolve(listFiles(copyName, ".sst").getLast());
      try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
        file.seek(file.length() / 2);
        file.writeLong(0);
      }

      assertThat(readEntries(store)).isEqualTo(expected);
      store.verifyChecksums();
      store.reclaimSpace();
      assertThat(replacementCount).hasValue(1);
    }
    assertCopiesIntact(home, "damage while open");
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "CURRENT"})
  void verificationRepairsTheLogsOfAnOpenStore(String suffix) throws IOException {
    Path home = writeImage();
    try (KeyValueStore store = openStore(home)) {
      writeEntries(store);
      List<String> entries = readEntries(store);
      for (String name : COPY_NAMES) {
        try (Stream<Path> files = Files.list(home.resolve(name))) {
          for (Path file : files.filter(path -> path.toString().endsWith(suffix)).toList()) {
            Files.write(file, new byte[16], StandardOpenOption.WRITE);
          }
        }
      }

      store.verifyChecksums();

      assertThat(replacementCount).hasValue(2);
      assertThat(readEntries(store)).isEqualTo(entries);
    }
  }

  @Test
  void verificationFindsNoDamageDuringFlushes() throws IOException {
    try (KeyValueStore store = openStore(writeImage())) {
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(() ->
              IntStream.range(0, 100)
                  .forEach(
                      index -> store.putDurably(new byte[] {(byte) index}, new byte[400_000])));
      while (!writes.isDone()) {
        store.verifyChecksums();
      }
      writes.join();
      assertThat(replacementCount).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"IDENTITY", "LOG"})
  void unreadableAuxiliaryFileReplacesItsCopy(String name) throws IOException {
    Path home = writeImage();
    Path file = home.resolve("store-mirror").resolve(name);
    Files.delete(file);
    // Reading offset 0 fails with EIO.
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));

    try (KeyValueStore store = openStore(home)) {
      writeEntries(store);
      assertThat(replacementCount).hasValue(1);
    }
  }

  private void assertRepaired(Path file, byte @Nullable [] content, String damage)
      throws IOException {
    Path home = writeImage();
    if (content == null) {
      Files.delete(home.resolve(file));
    } else {
      Files.write(home.resolve(file), content);
    }
    String description = file + ": " + damage;
    try (KeyValueStore store = openStore(home)) {
      assertThat(readEntries(store)).as(description).isEqualTo(expected);
    } catch (RuntimeException e) {
      throw new AssertionError(description, e);
    }
    assertCopiesIntact(home, description);
  }

  private void assertCopiesIntact(Path home, String description) {
    for (String name : COPY_NAMES) {
      try (KeyValueStore copy = RocksKeyValueStore.open(home.resolve(name))) {
        assertThat(readEntries(copy)).as(description).isEqualTo(expected);
      }
    }
  }

  private List<Path> listFiles(String copyName, String suffix) {
    List<Path> files =
        image.keySet().stream()
            .filter(file -> file.startsWith(copyName) && file.toString().endsWith(suffix))
            .toList();
    assertThat(files).isNotEmpty();
    return files;
  }

  private Path writeImage() throws IOException {
    Path home = root.resolve("damaged");
    DirectoryTrees.deleteRecursively(home);
    for (String name : COPY_NAMES) {
      Files.createDirectories(home.resolve(name));
    }
    for (Map.Entry<Path, byte[]> entry : image.entrySet()) {
      Files.write(home.resolve(entry.getKey()), entry.getValue());
    }
    return home;
  }

  private KeyValueStore openStore(Path home) {
    return RocksStoreCopy.openMirroredStore(
        home.resolve("store"),
        home.resolve("store-mirror"),
        _ -> false,
        replacementCount::incrementAndGet,
        Long.MAX_VALUE);
  }

  /** Two consecutive writes span blocks of the log. */
  private void writeEntries(KeyValueStore store) {
    for (int index = 0; index < 30; index++) {
      byte[] value = new byte[index / 2 == 5 ? 40_000 : random.nextInt(1000)];
      random.nextBytes(value);
      store.write(
          List.of(
              new Mutation(new byte[] {(byte) random.nextInt(60)}, null),
              new Mutation(new byte[] {(byte) random.nextInt(60)}, value)),
          true);
    }
  }

  private static List<String> readEntries(KeyValueStore store) {
    List<String> entries = new ArrayList<>();
    store.scan(
        new byte[0],
        (key, value) -> entries.add(HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value)));
    return entries;
  }
}
