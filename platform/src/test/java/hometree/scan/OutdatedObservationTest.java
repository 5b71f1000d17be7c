package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Revision;
import hometree.platform.disk.NioFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk, a directory or an ignore file changes between two steps of one pass. */
class OutdatedObservationTest extends ScanTestBase {
  @BeforeEach
  void enableNotifications() {
    laptop.faults.reportsWatched = true;
  }

  @Test
  void notifiedNameIsNotRecordedFromAnotherDisk() throws IOException {
    attachFiles("file");
    Map<String, Revision> expectedEntries = laptop.listEntries();
    laptop.faults.beforeReadingStatus =
        path -> {
          if (path.toString().equals("added")) {
            laptop.faults.beforeReadingStatus = _ -> {};
            unplugDisk();
            writeFile("added", "the content of another disk");
          }
        };

    notifyChange("added");

    waitUntil("the volume is unavailable", () -> getStatus().state() == State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEqualTo(expectedEntries);
  }

  @Test
  void listingOfAnotherDiskIsNotRecordedOnceTheDiskHasReturned() throws IOException {
    attachFiles("directory/file");
    Path unplugged = disk.resolveSibling("unplugged");
    AtomicBoolean hasReturned = new AtomicBoolean();
    laptop.faults.beforeWatching =
        _ -> {
          laptop.faults.beforeWatching = _ -> {};
          unplugDisk();
          writeFile("directory/foreign", "the content of another disk");
        };
    laptop.faults.afterListing =
        _ -> {
          laptop.faults.afterListing = _ -> {};
          Files.move(disk, disk.resolveSibling("other"));
          Files.move(unplugged, disk);
          hasReturned.set(true);
        };

    notifyChange("directory");

    waitUntil(
        "the pass ends",
        () ->
            hasReturned.get()
                ? getStatus().state() == State.IDLE
                : getStatus().state() == State.UNAVAILABLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("directory", "directory/file");
  }

  @Test
  void nameIsNotRecordedFromADiskThatLeavesBeforeTheCommit() throws IOException {
    swapDiskDuringLookup();

    assertThat(laptop.listEntries()).doesNotContainKey("foreign");
  }

  @Test
  void nameIsNotRecordedFromAFatCardThatLeavesBeforeTheCommit() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    swapDiskDuringLookup();

    assertThat(laptop.listEntries()).doesNotContainKey("foreign");
  }

  /** On macOS and before Linux 5.6, paths are resolved by name. */
  @Test
  void nameIsNotRecordedFromAFatCardThatLeavesBeforeTheCommitWithoutOpenat() throws IOException {
    laptop.fileSystems = root -> new NioFileSystem(root, /* hasBirthTimes= */ false);
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    swapDiskDuringLookup();

    assertThat(laptop.listEntries()).doesNotContainKey("foreign");
  }

  /** Another disk is at the root from the lookup of "foreign" until the next check of the root. */
  private void swapDiskDuringLookup() throws IOException {
    attachFiles("file");
    AtomicBoolean isSwapped = new AtomicBoolean();
    laptop.faults.beforeReadingStatus =
        path -> {
          if (path.toString().equals("foreign") && !isSwapped.getAndSet(true)) {
            unplugDisk();
            writeFile("foreign", "the content of another disk");
          } else if (path.isRoot() && isSwapped.get()) {
            laptop.faults.beforeReadingStatus = _ -> {};
            Files.move(disk, disk.resolveSibling("other"));
            Files.move(disk.resolveSibling("unplugged"), disk);
            writeFile("later", "later");
            notifyChange("later");
          }
        };

    notifyChange("foreign");

    waitUntil("the later file is recorded", () -> laptop.findEntry("later") != null);
  }

  @Test
  void renewedVersionDoesNotTakeTheMtimeOfAnotherFile() throws IOException {
    attachFiles("directory/old");
    moveEntry("directory/old", "directory/file");
    laptop.rescan();
    Revision original = laptop.findEntry("directory/file");
    moveEntry("directory", "aside");
    writeFile("directory/file", "another file");
    setModifiedMillis("directory/file", 1000);

    LocalFiles files = laptop.volumes.getLocalFiles();
    files.renewVersions(List.of(files.findUnverified(original.key().subject())));
    deleteTree(disk.resolve("directory"));
    moveEntry("aside", "directory");
    laptop.rescan();

    assertThat(laptop.findEntry("directory/file").body().modifiedMillis())
        .isEqualTo(original.body().modifiedMillis());
  }

  @Test
  void problemEndsWithTheRenameOfAnAncestor() throws IOException {
    attachFiles("parent/child/file");
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("parent/child")) {
            throw new IOException("the listing failed");
          }
        };
    assertThat(laptop.rescan().problems()).hasSize(1);

    moveEntry("parent", "renamed");
    notifyChange("renamed");
    waitUntil("the rename is recorded", () -> laptop.findEntry("renamed/child") != null);
    notifyChange("parent");

    waitUntil("the problem has ended", () -> getStatus().problems().isEmpty());
  }

  @Test
  void replacedNameThatBecomesIgnoredIsNotRecordedAgain() throws IOException {
    attachFiles("private/old", "other/file");
    Files.move(disk.resolve("private"), disk.resolveSibling("replaced"));
    writeFile("private/secret", "secret");
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("other")) {
            laptop.faults.beforeListing = _ -> {};
            // Commits the baselines of the crawl, which has yet to settle the replaced name.
            writeFile("earlier", "");
            notifyChange("earlier");
            waitUntil("the earlier file is recorded", () -> laptop.findEntry("earlier") != null);
            notifyChange("private");
            waitUntil("the replacement is recorded", () -> laptop.findEntry("private/old") == null);
            writeFile(".hometreeignore", "/.hometreeignore\n/private\n");
            notifyChange("private");
            waitUntil("the directory is left out", () -> laptop.findEntry("private") == null);
          }
        };

    assertThat(laptop.rescan().problems()).isEmpty();

    assertThat(laptop.listEntries()).containsOnlyKeys("earlier", "other", "other/file");
  }

  private void notifyChange(String path) {
    laptop.faults.listener.onEntryChanged(VolumePath.parse(path));
  }

  private VolumeStatus getStatus() {
    return laptop.volumes.listVolumes().getFirst();
  }
}
