package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.Problem;
import hometree.scan.status.VolumeStatus.State;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old copies of a disk whose marker is absent, restored or no evidence. */
class OldCopyTest extends ScanTestBase {
  @Test
  void restoredMarkerOnTheCurrentDiskIsReplaced() throws IOException {
    byte[] marker = readMarkerBeforeScanningNewFile();
    restoreMarker(marker);
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);

    Files.delete(disk.resolve("new"));
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  @Test
  void diskThatWasRolledBackIsAnOldCopyUntilItsFilesReturn() throws IOException {
    byte[] marker = readMarkerBeforeScanningNewFile();
    Path moved = Files.move(disk.resolve("new"), temporary.resolve("new"));
    restoreMarker(marker);
    assertThat(laptop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(laptop.listEntries()).containsOnlyKeys("old", "new");

    Files.move(moved, disk.resolve("new"));
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
  }

  @Test
  void restoredBackupThatSetsAFileBackIsScanned() throws IOException {
    byte[] marker = readMarkerBeforeScanningNewFile();
    writeFile("old", "the version of the backup");
    setModifiedMillis("old", 1_000_000);
    restoreMarker(marker);

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.readText("old")).isEqualTo("the version of the backup");
    assertMatchesDisk(laptop);
  }

  /** It equals a backup that is updated without overwriting, and is mounted in the disk's place. */
  @Test
  void restoredBackupOnADiskWithoutBirthTimesIsAnOldCopyUntilAccepted() throws IOException {
    laptop.faults.statusFilter = status -> convertToFat(status, status.identity());
    byte[] marker = readMarkerBeforeScanningNewFile();
    Map<String, Id> expectedIds = laptop.listIds();
    laptop.close();
    writeFile("old", "the version of the backup");
    restoreMarker(marker);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertThat(laptop.listIds()).isEqualTo(expectedIds);
  }

  /** Hard links preserve the inodes and birth times, as a block-level clone does. */
  @Test
  void cloneFromBeforeADeletionIsAnOldCopy() throws IOException {
    attachFiles("kept", "deleted");
    Path marker = disk.resolve(VolumeRegistrar.MARKER_FILE);
    Path oldMarker = Files.createLink(temporary.resolve("marker"), marker);
    Path deleted = Files.move(disk.resolve("deleted"), temporary.resolve("deleted"));
    laptop.rescan();
    laptop.close();
    Files.move(deleted, disk.resolve("deleted"));
    Files.move(oldMarker, marker, StandardCopyOption.REPLACE_EXISTING);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(laptop.listEntries()).containsOnlyKeys("kept");
  }

  @Test
  void currentCopyOfAPortableDriveIsRefusedUnderAnotherName() throws IOException {
    writeFile("photo", "photo");
    laptop.addVolume(disk, "travel", true);
    TestDevice nas = createSyncedDevice("nas");
    Path copy = copyDisk("backup");

    assertFailure(ErrorCode.ALREADY_EXISTS, () -> nas.addVolume(copy, "backup", false));

    Files.delete(copy.resolve(VolumeRegistrar.MARKER_FILE));
    assertThat(nas.addVolume(copy, "backup", false).id()).isNotEqualTo(laptop.rescan().id());
  }

  /** The moved directory has the drive's inodes and birth times, as a block-level clone does. */
  @Test
  void cloneOfAPortableDriveIsRefusedUnderAnotherName() throws IOException {
    writeFile("photo", "photo");
    VolumeStatus original = laptop.addVolume(disk, "travel", true);
    TestDevice nas = createSyncedDevice("nas");
    Path clone = unplugDisk();

    assertFailure(ErrorCode.ALREADY_EXISTS, () -> nas.addVolume(clone, "backup", false));

    assertThat(nas.addVolume(clone, "travel", true).id()).isEqualTo(original.id());
  }

  /** It equals an old copy from before the creation of the deleted file. */
  @Test
  void laterCopyOfAReadOnlyVolumeIsScannedAndItsDeletionsAwaitAcceptance() throws IOException {
    laptop.faults.isReadOnly = true;
    writeFile("deleted", "deleted");
    setModifiedMillis("deleted", 1_000_000);
    attachFiles("one", "two");
    Path copy = copyDisk("copy");
    Files.delete(copy.resolve("deleted"));
    unplugDisk();
    Files.move(copy, disk);
    writeFile("added", "added");

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("one", "two", "added", "deleted");
    assertThat(laptop.volumes.acceptVolume("disk").problems()).isEmpty();
    assertMatchesDisk(laptop);

    Files.delete(disk.resolve("added"));
    laptop.rescan();
    assertMatchesDisk(laptop);
  }

  /** The copy equals the original after a deletion of its newest file on another computer. */
  @Test
  void oldCopyOfAReadOnlyVolumeDeletesNothing() throws IOException {
    replaceReadOnlyDiskWithOldCopy();

    assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("new");
    assertThat(laptop.listEntries()).containsKey("new");
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.open(laptop.findEntry("new")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldCopyDeletesNothingAfterItWasScannedAndRestarted(boolean isWritable) throws IOException {
    replaceReadOnlyDiskWithOldCopy();
    laptop.faults.isReadOnly = !isWritable;
    writeFile("later", "later");
    laptop.rescan();
    laptop.close();
    laptop.start();
    laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys("one", "two", "new", "later");
  }

  @Test
  void originalDiskEndsTheDoubt() throws IOException {
    replaceReadOnlyDiskWithOldCopy();
    laptop.rescan();
    laptop.close();
    deleteTree(disk);
    Files.move(disk.resolveSibling("unplugged"), disk);
    laptop.start();
    assertThat(laptop.rescan().problems()).isEmpty();

    Files.delete(disk.resolve("one"));
    laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys("two", "new");
  }

  /** The same root without the file is what a block-level clone from before its creation shows. */
  @Test
  void readOnlyDiskWithTheRecordedRootDeletesWhatItLacks() throws IOException {
    laptop.faults.isReadOnly = true;
    attachFiles("one", "two");
    laptop.close();
    Files.delete(disk.resolve("one"));
    laptop.start();

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listEntries()).containsOnlyKeys("two");
  }

  @Test
  void oldCopyThatWasScannedBeforeASyncDeletesNothing() throws IOException {
    attachFiles("old");
    TestDevice desktop = createSyncedDevice("desktop");
    Path copy = copyDisk("copy");
    writeFile("new", "new");
    laptop.rescan();
    desktop.addVolume(copy, "disk", false);
    for (String name : new String[] {"first", "second"}) {
      Files.writeString(copy.resolve(name), name);
      desktop.rescan();
    }
    for (int round = 0; round < 2; round++) {
      desktop.syncWith(laptop);
      desktop.rescan();
    }

    assertThat(desktop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(desktop.listEntries()).containsOnlyKeys("old", "new", "first", "second");

    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  private byte[] readMarkerBeforeScanningNewFile() throws IOException {
    attachFiles("old");
    byte[] marker = Files.readAllBytes(disk.resolve(VolumeRegistrar.MARKER_FILE));
    writeFile("new", "new");
    laptop.rescan();
    return marker;
  }

  /** Must follow the other changes of a restore, because a probe may read the marker at once. */
  private void restoreMarker(byte[] marker) throws IOException {
    Files.write(disk.resolve(VolumeRegistrar.MARKER_FILE), marker);
  }

  private void replaceReadOnlyDiskWithOldCopy() throws IOException {
    laptop.faults.isReadOnly = true;
    for (String name : new String[] {"one", "two"}) {
      writeFile(name, name);
      setModifiedMillis(name, 1_000_000);
    }
    attachFiles();
    Path copy = copyDisk("copy");
    writeFile("new", "new");
    laptop.rescan();
    laptop.close();
    unplugDisk();
    Files.move(copy, disk);
    laptop.start();
  }
}
