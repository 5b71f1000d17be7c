package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another disk, or none, is at the root of a volume. */
class SwappedDiskTest extends ScanTestBase {
  /** Gives all directories one identity, as FAT does without creation times. */
  static FileStatus removeDirectoryIdentity(FileStatus status) {
    return status.isDirectory()
        ? new FileStatus(
            status.type(),
            0,
            status.modifiedMillis(),
            1,
            status.changeStamp(),
            status.mountId(),
            FileStatus.NO_CHANGE_TIME,
            false,
            false)
        : status;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherReadOnlyCardIsUnavailableUntilAccepted(boolean isFat) throws IOException {
    laptop.faults.isReadOnly = true;
    if (isFat) {
      laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    }
    attachFiles("manual.pdf", "DCIM/one", "DCIM/two");
    Map<String, Revision> expectedEntries = laptop.listEntries();
    laptop.close();
    Path second = copyDisk("second");
    unplugDisk();
    Files.move(second, disk);
    writeFile("DCIM/one", "another photo");
    setModifiedMillis("DCIM/two", 1_000_000);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEqualTo(expectedEntries);
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertThat(laptop.readText("DCIM/one")).isEqualTo("another photo");
  }

  /** Two disks that were formatted in the same second have equal root inodes and birth times. */
  @Test
  void markedDiskWithTheRootIdentityOfAReadOnlyVolumeIsNotThatVolume() throws IOException {
    laptop.faults.statusFilter =
        status ->
            status.isDirectory()
                ? FileStatus.of(status.type(), 0, status.modifiedMillis(), 1, status.changeStamp())
                : status;
    Path markedRoot = Files.createDirectory(temporary.resolve("marked"));
    Files.writeString(markedRoot.resolve("private"), "private");
    laptop.addVolume(markedRoot, "marked", false);
    laptop.faults.isReadOnly = true;
    attachFiles("photo");
    unplugDisk();
    Files.move(markedRoot, disk);

    assertThat(laptop.volumes.rescanVolume("disk").state()).isEqualTo(State.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unmarkedDiskWithAnEqualRootAndAnotherFileSystemIdIsUnavailable(boolean isReadOnly)
      throws IOException {
    laptop.faults.statusFilter =
        status ->
            status.isDirectory()
                ? FileStatus.of(status.type(), 0, status.modifiedMillis(), 1, status.changeStamp())
                : status;
    laptop.faults.isReadOnly = isReadOnly;
    laptop.faults.fileSystemId = 1;
    attachFiles("Photos/beach");
    laptop.close();
    unplugDisk();
    writeFile("Photos/private", "private");
    laptop.faults.fileSystemId = 2;
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("Photos", "Photos/beach");
  }

  @Test
  void readOnlyFatBackupWithMarkerOfItsSourceIsScanned() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    attachFiles("photo");
    Path backup = copyDisk("backup");
    assertThat(backup.resolve(VolumeRegistrar.MARKER_FILE)).exists();
    laptop.faults.isReadOnly = true;

    laptop.addVolume(backup, "backup", false);

    assertThat(laptop.volumes.rescanAll())
        .extracting(VolumeStatus::state)
        .containsExactly(State.IDLE, State.IDLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOnlyBackupDoesNotTakeOverMarkedOriginal(boolean isFat) throws IOException {
    if (isFat) {
      laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    }
    writeFile("photo", "photo");
    Path backup = copyDisk("backup");
    laptop.addVolume(disk, "original", false);
    Path original = unplugDisk();
    Files.move(backup, disk);
    laptop.faults.isReadOnly = true;
    laptop.addVolume(disk, "backup", false);
    Files.move(disk, backup);
    if (isFat) {
      laptop.volumes.rescanAll(); // These disks also share a mount ID, unlike real ones.
    }
    Files.move(original, disk);
    laptop.faults.isReadOnly = false;

    assertThat(laptop.volumes.rescanVolume("backup").state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.volumes.rescanVolume("original").state()).isEqualTo(State.IDLE);
  }

  @Test
  void copiedMarkerDoesNotChangeVolumeOfDisk() throws IOException {
    writeFile("beach", "beach");
    laptop.addVolume(disk, "travel", false);
    Path travel = unplugDisk();
    writeFile("tax", "tax");
    laptop.addVolume(disk, "backup", false);
    Files.write(
        disk.resolve(VolumeRegistrar.MARKER_FILE),
        Files.readAllBytes(travel.resolve(VolumeRegistrar.MARKER_FILE)));

    assertThat(laptop.volumes.rescanVolume("travel").state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.volumes.rescanVolume("backup").state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("beach", "tax");
  }

  @Test
  void driveThatIsUnpluggedDuringItsFirstScanIsNotReplacedByTheMountPoint() throws IOException {
    laptop.faults.beforeListing =
        _ -> {
          laptop.faults.beforeListing = _ -> {};
          unplugDisk();
          Files.createDirectory(disk);
        };
    attachFiles("one");

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    Files.delete(disk);
    Files.move(disk.resolveSibling("unplugged"), disk);
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("one");
  }

  @Test
  void otherDiskDoesNotReplaceAReadOnlyVolumeWithoutFiles() throws IOException {
    laptop.faults.isReadOnly = true;
    attachFiles();
    unplugDisk();
    writeFile("private", "private");

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void otherFatDiskDoesNotReplaceADriveDuringItsFirstScan() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    laptop.faults.beforeListing =
        _ -> {
          throw new IOException("the drive was unplugged");
        };
    attachFiles("one");
    laptop.close();
    laptop.faults.beforeListing = _ -> {};
    unplugDisk();
    writeFile("private", "private");
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void otherFatCardDoesNotReplaceAReadOnlyCardWithoutFiles() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    laptop.faults.isReadOnly = true;
    attachFiles();
    laptop.close();
    unplugDisk();
    writeFile("private", "private");
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEmpty();
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("private");
  }

  @Test
  void cardWhoseFirstScanNeverBeganIsScannedAfterARestart() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    laptop.faults.isReadOnly = true;
    laptop.faults.beforeReadingStatus =
        _ -> {
          if (!isReaderThread()) {
            throw new IOException("the scanner cannot begin");
          }
        };
    attachFiles("photo");
    laptop.close();
    laptop.faults.beforeReadingStatus = _ -> {};
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  @Test
  void readOnlyCardWithoutFilesIsRecognisedOnlyWhileItHasNone() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    laptop.faults.isReadOnly = true;
    Files.createDirectory(disk.resolve("DCIM"));
    attachFiles();
    laptop.close();
    laptop.start();
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);

    laptop.close();
    unplugDisk();
    writeFile("DCIM/private", "private");
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("DCIM");
  }

  @Test
  void diskThatReturnsDuringTheCheckOfAnotherIsNotTakenForACopy() throws IOException {
    laptop.faults.isReadOnly = true;
    attachFiles("one", "two", "deleted");
    Path recordedRoot = Files.move(disk, temporary.resolve("recorded"));
    Files.delete(recordedRoot.resolve("deleted"));
    writeFile("one", "another file");
    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    laptop.faults.beforeReadingStatus =
        path -> {
          if (!path.isRoot() && Files.exists(recordedRoot)) {
            unplugDisk();
            Files.move(recordedRoot, disk);
          }
        };

    waitUntil("the recorded disk has returned", () -> !Files.exists(recordedRoot));
    laptop.rescan();

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listEntries()).containsOnlyKeys("one", "two");
  }

  @Test
  void markerIsNotWrittenIntoEmptyMountPoint() throws IOException {
    attachFiles("one");
    laptop.faults.beforeWritingMarker =
        _ -> {
          laptop.faults.beforeWritingMarker = _ -> {};
          unplugDisk();
          Files.createDirectory(disk);
        };
    writeFile("two", "two");
    laptop.rescan();

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(disk).isEmptyDirectory();
    assertThat(laptop.listEntries()).containsKey("one");
  }
}
