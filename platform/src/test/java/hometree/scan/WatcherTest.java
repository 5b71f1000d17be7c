package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatcherTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesArriveWithoutRescan(boolean isPortableImplementation) throws IOException {
    if (isPortableImplementation) {
      laptop.fileSystems = TestFileSystems::openPortable;
    }
    laptop.faults.isWatched = true;
    assertThat(attachFiles("a/saved", "a/moved", "a/deleted", "old/sub/file").fullyWatched())
        .isTrue();
    Map<String, Id> before = laptop.listIds();
    writeFile("a/saved.tmp", "second version");
    moveEntry("a/saved.tmp", "a/saved");
    moveEntry("a/moved", "n/e/w");
    moveEntry("old", "renamed");
    Files.delete(disk.resolve("a/deleted"));
    waitUntil("the deletion is recorded", () -> laptop.findEntry("a/deleted") == null);
    waitUntil("the scan ends", () -> !laptop.volumes.isScanning());
    writeFile("renamed/sub/café", "");
    waitUntil("the moved directory is watched", () -> laptop.findEntry("renamed/sub/café") != null);

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("a/saved")).isEqualTo(before.get("a/saved"));
    assertThat(laptop.getId("n/e/w")).isEqualTo(before.get("a/moved"));
    assertThat(laptop.getId("renamed/sub/file")).isEqualTo(before.get("old/sub/file"));
    assertThat(laptop.readText(laptop.findEntry("a/saved"))).isEqualTo("second version");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoriesThatLeaveReleaseTheirWatches(boolean isPortableImplementation)
      throws IOException {
    if (isPortableImplementation) {
      laptop.fileSystems = TestFileSystems::openPortable;
    }
    laptop.faults.isWatched = true;
    int freeCount = TestFileSystems.countFreeWatches();
    attachFiles("trashed/a/b/file", "old/sub/file", "private/sub/file");
    Files.move(disk.resolve("trashed"), disk.resolveSibling("trash"));
    writeFile("trashed/recreated", "");
    moveEntry("old", "renamed");
    waitUntil("6 watches remain", () -> TestFileSystems.countFreeWatches() == freeCount - 6);
    writeFile(".hometreeignore", "private");
    waitUntil("4 watches remain", () -> TestFileSystems.countFreeWatches() == freeCount - 4);

    for (String path : List.of("trashed/new", "renamed/sub/new")) {
      writeFile(path, "");
      waitUntil(path + " is listed", () -> laptop.findEntry(path) != null);
    }
  }

  @Test
  void deletedChainOfDirectoriesTakesLinearWork() throws IOException {
    int depth = 200;
    laptop.faults.reportsWatched = true;
    attachFiles("d/".repeat(depth) + "file");
    deleteTree(disk.resolve("d"));
    AtomicInteger lookupCount = new AtomicInteger();
    laptop.faults.beforeReadingStatus = path -> lookupCount.addAndGet(path.isRoot() ? 0 : 1);
    laptop.faults.queuedNotifications.add(listener -> {
      for (int level = 1; level <= depth; level++) {
        listener.onEntryChanged(VolumePath.parse("d/".repeat(level)));
      }
    });

    laptop.faults.listener.onEntryChanged(VolumePath.parse("d"));

    waitUntil("the chain is deleted", () -> laptop.findEntry("d") == null);
    assertThat(lookupCount.get()).isLessThan(10 * depth);
  }

  @Test
  void saveDoesNotWaitForFirstCrawl() throws IOException {
    writeFile("slow/deep/old", "");
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("slow")) {
            blocked.complete(true);
            released.join();
          }
        };
    laptop.volumes.addVolume(disk, "disk", false, true);
    blocked.join();
    for (String path : List.of("slow/saved", "slow/deep/saved")) {
      writeFile(path, "");
      laptop.faults.listener.onEntryChanged(VolumePath.parse(path));
      waitUntil(path + " is listed", () -> laptop.findEntry(path) != null);
    }
    Id id = laptop.getId("slow/saved");
    released.complete(true);
    waitUntil("the crawl ends", () -> !laptop.volumes.isScanning());

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("slow/saved")).isEqualTo(id);
  }

  @Test
  void savesOnASlowDiskDoNotLimitTheCrawlToOneDirectoryEach() throws IOException {
    int directoryCount = 200;
    for (int index = 0; index < directoryCount; index++) {
      writeFile(index + "/file", "");
    }
    AtomicInteger saveCount = new AtomicInteger();
    laptop.faults.beforeWritingMarker =
        _ -> {
          long crawledCount = laptop.replica.getSnapshot().getFileCount() - saveCount.get();
          if (laptop.faults.listener != null && crawledCount < directoryCount) {
            String name = "saved" + saveCount.incrementAndGet();
            writeFile(name, "");
            laptop.faults.listener.onEntryChanged(VolumePath.parse(name));
            LockSupport.parkNanos(200_000_000);
          }
        };
    laptop.faults.beforeListing =
        path -> {
          if (path.isRoot()) {
            laptop.faults.beforeWritingMarker.run(path);
          }
        };
    laptop.addVolume(disk, "disk", false);

    assertThat(saveCount).hasValueBetween(1, directoryCount / 2);
    assertMatchesDisk(laptop);
  }

  @Test
  void fanotifyCoversDirectoriesBeyondInotifyBudget() throws IOException {
    laptop.faults.isWatched = true;
    Runnable restoreBudget = TestFileSystems.requireFanotify(disk);
    try {
      assertThat(attachFiles("a/b/moved", "a/b/deleted", "a/written").fullyWatched()).isTrue();
      Id moved = laptop.getId("a/b/moved");
      Files.move(disk.resolve("a/b"), disk.resolve("a/c"));
      waitUntil("the directory has moved", () -> laptop.findEntry("a/c/moved") != null);
      Files.move(disk.resolve("a/c/moved"), disk.resolve("moved"));
      Files.delete(disk.resolve("a/c/deleted"));
      writeFile("a/c/d/created", "");
      writeFile("a/written", "0123456789abcdef");
      waitUntil(
          "every change is notified",
          () ->
              laptop.findEntry("moved") != null
                  && laptop.findEntry("a/c/deleted") == null
                  && laptop.findEntry("a/c/d/created") != null
                  && laptop.findEntry("a/written").body().size() == 16);
      assertThat(laptop.getId("moved")).isEqualTo(moved);
    } finally {
      restoreBudget.run();
    }
  }

  @Test
  void watchedVolumeIsRescannedOnlyAtItsInterval() throws Exception {
    laptop.faults.isWatched = true;
    VolumeStatus volume = attachFiles("a");
    laptop.clockOffset = Duration.ofHours(7);
    Thread.sleep(Duration.ofSeconds(3)); // Longer than the interval of the scanner's probes.
    assertThat(laptop.volumes.listVolumes().getFirst().lastScanMillis())
        .isEqualTo(volume.lastScanMillis());

    RescanInterval.saveMinutes(laptop.replica.getStore(), volume.id(), 6 * 60);
    waitUntil(
        "the volume is rescanned",
        () -> laptop.volumes.listVolumes().getFirst().lastScanMillis() > volume.lastScanMillis());
  }

  @Test
  void rescanCoversDirectoriesBeyondWatchBudget() throws IOException {
    laptop.faults.isWatched = true;
    Runnable restoreBudget = TestFileSystems.limitWatches(1);
    try {
      assertThat(attachFiles("unwatched/one").fullyWatched()).isFalse();
      writeFile("unwatched/two", "");
      writeFile("watched", "");
      waitUntil("the root reports its change", () -> laptop.findEntry("watched") != null);
      assertThat(laptop.findEntry("unwatched/two")).isNull();
      laptop.rescan();
      assertMatchesDisk(laptop);
    } finally {
      restoreBudget.run();
    }
  }

  @Test
  void overflowIsFollowedByListing() throws IOException {
    attachFiles("a/one", "b/one");
    writeFile("a/two", "");
    writeFile("b/two", "");
    laptop.faults.listener.onDirectoryOverflow(VolumePath.parse("a"));
    waitUntil("the directory is listed", () -> laptop.findEntry("a/two") != null);
    laptop.faults.listener.onVolumeOverflow();
    waitUntil("the volume is rescanned", () -> laptop.findEntry("b/two") != null);

    assertMatchesDisk(laptop);
  }

  /** The watcher alone must converge after changes that race with its passes and with rescans. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void randomChangesConverge(int seed) throws Exception {
    laptop.faults.isWatched = true;
    attachFiles("a/a", "b/b/b");
    Random random = new Random(seed + Integer.getInteger("scan.seed", 0));
    for (int step = 0; step < 1500; step++) {
      applyRandomChange(random);
      if (step % 50 == 0 && step < 1300 && random.nextBoolean()) {
        laptop.faults.listener.onVolumeOverflow();
      }
      LockSupport.parkNanos(random.nextInt(1_000_000));
    }
    waitUntilRecordsAreStable();

    assertMatchesDisk(laptop);
    for (Map.Entry<String, Revision> entry : laptop.listEntries().entrySet()) {
      if (entry.getValue().body().type() == RecordType.FILE) {
        String expected = Files.readString(disk.resolve(entry.getKey()));
        // The check of a file that was written many times may be postponed.
        waitUntil(
            entry.getKey() + " has its last size",
            () -> laptop.findEntry(entry.getKey()).body().size() == expected.length());
        assertThat(laptop.readText(entry.getKey())).isEqualTo(expected);
      }
    }
  }

  /**
   * An idle scanner may still correct an assumed save, which briefly deletes an entry. It checks at
   * most every 500 ms, so the records are stable once a later pass records only a new file.
   */
  private void waitUntilRecordsAreStable() throws Exception {
    int startRow;
    do {
      startRow = laptop.replica.getSnapshot().getRowCount();
      Thread.sleep(Duration.ofMillis(500));
      String name = "last" + startRow;
      writeFile(name, "");
      waitUntil("the last change is listed", () -> laptop.findEntry(name) != null);
      waitUntil("the scan ends", () -> !laptop.volumes.isScanning());
    } while (countEntryRows(startRow) != 1);
  }

  private long countEntryRows(int startRow) {
    ReplicaSnapshot snapshot = laptop.replica.getSnapshot();
    return IntStream.range(startRow, snapshot.getRowCount())
        .filter(row -> snapshot.getTable().getType(row).isDiskEntry())
        .count();
  }

  private void applyRandomChange(Random random) throws IOException {
    try {
      switch (random.nextInt(10)) {
        case 0 -> deleteTree(disk.resolve(drawPath(random)));
        case 1, 2, 3, 4, 5 -> moveEntry(drawPath(random), drawPath(random));
        default -> writeFile(drawPath(random), "x".repeat(random.nextInt(1000)));
      }
    } catch (FileSystemException e) {
      // The drawn source is absent, or the target is of the other type: draw again.
      applyRandomChange(random);
    }
  }

  private static String drawPath(Random random) {
    StringBuilder path = new StringBuilder().append((char) ('a' + random.nextInt(6)));
    for (int depth = random.nextInt(4); depth > 0; depth--) {
      path.append('/').append((char) ('a' + random.nextInt(4)));
    }
    return path.toString();
  }
}
