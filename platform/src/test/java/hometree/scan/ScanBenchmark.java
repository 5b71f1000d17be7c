package hometree.scan;

import hometree.index.OffHeapPageAllocator;
import hometree.model.DeviceId;
import hometree.platform.Platform;
import hometree.platform.disk.TestFileSystems;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.scan.volume.DriveBundles;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Times scans of real files into RocksDB. Arguments: a work directory, which is filled on first
 * use; the file count; {@code linux} or {@code nio}; and the number of changes for a last rescan.
 */
final class ScanBenchmark {
  private static final int FILES_PER_DIRECTORY = 10;
  private static final int SAVE_COUNT = 20;

  private Path root;

  void main(String[] arguments) throws Exception {
    Path work = Path.of(arguments[0]);
    int fileCount = Integer.parseInt(arguments[1]);
    int changeCount = Integer.parseInt(arguments[3]);
    root = work.resolve("volume");
    if (!Files.exists(root)) {
      IntStream.range(0, fileCount).parallel().forEach(index -> writeFile(getPath(index)));
    }
    Path home = Files.createTempDirectory(work, "home");
    try (KeyValueStore store = RocksKeyValueStore.open(home.resolve("store"));
        ExecutorService apply = Executors.newSingleThreadExecutor();
        ExecutorService background = Executors.newFixedThreadPool(2)) {
      Environment environment =
          Environment.ofSystem(apply, background, new OffHeapPageAllocator(home));
      Replica replica = Replica.open(store, new DeviceId(0, 1), environment);
      try (VolumeManager volumes = openVolumes(replica, home, arguments[2])) {
        long start = System.nanoTime();
        volumes.addVolume(root, "volume", false, true);
        waitUntil(() -> !volumes.isScanning());
        printRate("first scan", replica, start);
        for (int i = 0; i < 3; i++) {
          start = System.nanoTime();
          volumes.rescanAll();
          printRate("rescan", replica, start);
        }
        measureSaves(replica, volumes);
      }
      if (changeCount > 0) {
        IntStream.range(0, changeCount)
            .parallel()
            .forEach(
                change -> applyChange(change, (int) ((long) change * fileCount / changeCount)));
        long start = System.nanoTime();
        try (VolumeManager volumes = openVolumes(replica, home, arguments[2])) {
          waitUntil(() -> !volumes.isScanning());
          printRate("start with " + changeCount + " changes", replica, start);
        }
      }
    }
    ScanTestBase.deleteTree(changeCount > 0 ? work : home);
  }

  private static VolumeManager openVolumes(Replica replica, Path home, String implementation) {
    return new AttachedVolumes(
        replica,
        new SystemEnvironment(),
        home,
        () -> false,
        DriveBundles.NONE,
        implementation.equals("nio")
            ? TestFileSystems::openPortable
            : Platform.detectPlatform()::openVolume);
  }

  private void measureSaves(Replica replica, VolumeManager volumes) throws IOException {
    long[] millis = new long[SAVE_COUNT];
    for (int i = 0; i < SAVE_COUNT; i++) {
      LockSupport.parkNanos(300_000_000);
      long fileCount = replica.getSnapshot().getFileCount();
      long start = System.nanoTime();
      writeFile(root.resolve("save" + i));
      waitUntil(() -> replica.getSnapshot().getFileCount() > fileCount);
      millis[i] = (System.nanoTime() - start) / 1_000_000;
    }
    for (int i = 0; i < SAVE_COUNT; i++) {
      Files.delete(root.resolve("save" + i));
    }
    Arrays.sort(millis);
    System.out.printf(
        "save: median %d ms, maximum %d ms; fully watched: %b%n",
        millis[SAVE_COUNT / 2],
        millis[SAVE_COUNT - 1],
        volumes.listVolumes().getFirst().fullyWatched());
  }

  /** Equal shares of creations, edits, moves and deletions. */
  private void applyChange(int change, int index) {
    Path file = getPath(index);
    try {
      switch (change % 4) {
        case 0 -> writeFile(file.resolveSibling("new" + change));
        case 1 -> Files.writeString(file, "edited");
        case 2 -> Files.move(file, getPath(index / 2).resolveSibling("moved" + change));
        default -> Files.delete(file);
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private Path getPath(int index) {
    int directory = index / FILES_PER_DIRECTORY;
    return root.resolve(
        "area%d/project%d/directory%d/document-%d.txt"
            .formatted(directory / 2500, directory / 50, directory, index));
  }

  private static void writeFile(Path file) {
    try {
      Files.createDirectories(file.getParent());
      Files.createFile(file);
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private static void printRate(String label, Replica replica, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long fileCount = replica.getSnapshot().getFileCount();
    System.out.printf(
        "%s: %d files in %.2f s, %.0f files/s%n", label, fileCount, seconds, fileCount / seconds);
  }
}
