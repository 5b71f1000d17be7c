package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.record.Records;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultipleHostsTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wipedDeviceAdoptsItsVolumes(boolean isReadOnly) throws IOException {
    laptop.faults.isReadOnly = isReadOnly;
    Id volume = attachFiles("a/one", "two").id();
    Map<String, Revision> before = laptop.listEntries();
    laptop.close();
    TestDevice rejoined = createDevice("laptop");
    rejoined.faults.isReadOnly = isReadOnly;
    rejoined.receiveFrom(laptop);

    assertThat(rejoined.addVolume(disk, "renamed", false).id()).isEqualTo(volume);
    assertThat(rejoined.listEntries()).isEqualTo(before);
    assertThat(rejoined.replica.getSnapshot().getHousehold().volumes().get(volume).host())
        .isEqualTo(rejoined.replica.getDeviceId());
    assertThat(rejoined.readText("a/one")).isEqualTo("a/one");
  }

  @Test
  void lateEntryOfLostHostIsMergedWithoutItsScanPosition() throws IOException {
    Id volume = attachFiles("one").id();
    laptop.close();
    TestDevice rejoined = createDevice("new-laptop");
    rejoined.receiveFrom(laptop);
    writeFile("late/file", "");
    Body directory = Body.of(RecordType.DIRECTORY, volume, "late".getBytes(UTF_8));
    laptop.replica.write(transaction -> transaction.create(directory));
    rejoined.addVolume(disk, "disk", false);
    rejoined.rescan();

    rejoined.receiveFrom(laptop);

    waitUntil(
        "the duplicate is merged",
        () -> Records.listChildRows(rejoined.replica.getSnapshot(), volume).size() == 2);
    assertMatchesDisk(rejoined);
  }

  @Test
  void lateScanOfReadOnlyHostIsReconciled() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice reader = createSyncedDevice("reader");
    reader.faults.isReadOnly = true;
    Path copy = copyDisk("on-reader");
    Files.writeString(copy.resolve("deleted"), "");
    reader.addVolume(copy, "drive", true);
    reader.volumes.acceptVolume("drive");
    reader.close();
    assertThat(reader.listEntries()).containsKey("deleted");
    laptop.rescan();

    laptop.receiveFrom(reader);

    waitUntil("the entry is deleted", () -> laptop.findEntry("deleted") == null);
  }

  @Test
  void driveAtAnotherPathKeepsItsRecords() throws IOException {
    Id volume = attachFiles("a/one").id();
    Map<String, Revision> before = laptop.listEntries();
    Path copy = copyDisk("copy");
    assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(copy, "disk", false));
    unplugDisk();

    assertThat(laptop.addVolume(copy, "disk", false).id()).isEqualTo(volume);
    assertThat(laptop.volumes.listVolumes()).hasSize(1);
    assertThat(laptop.listEntries()).isEqualTo(before);
  }

  @Test
  void backupUnderAnotherNameIsNewVolume() throws IOException {
    Id volume = attachFiles("one").id();
    TestDevice nas = createSyncedDevice("nas");

    assertThat(nas.addVolume(copyDisk("backup"), "backup", false).id()).isNotEqualTo(volume);
    nas.syncWith(laptop);
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
  }

  @Test
  void oldCopyStopsScanUntilAccepted() throws IOException {
    attachFiles("old");
    Path copy = copyDisk("copy");
    writeFile("new", "");
    laptop.rescan();
    unplugDisk();
    Files.move(copy, disk);

    VolumeStatus status = laptop.rescan();
    assertThat(status.state()).isEqualTo(State.OLD_COPY);
    assertThat(status.message()).contains("volume accept");
    assertThat(laptop.listEntries()).containsOnlyKeys("old", "new");
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  @Test
  void driveFromUnsyncedHostIsRefusedWithRemedy() throws IOException {
    TestDevice desktop = createSyncedDevice("desktop");
    attachFiles("one");

    assertFailure(ErrorCode.REPLICA_BEHIND, () -> desktop.addVolume(disk, "disk", true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void driveEditedOnTwoUnsyncedHostsHasNoStaleOrDuplicateEntry(boolean isUnpluggedAtSync)
      throws IOException {
    writeFile("edited", "0");
    writeFile("removed-directory/old", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    writeFile("edited", "11");
    writeFile("trip/day/photo", "");
    writeFile("removed-file", "");
    writeFile("removed-directory/new", "");
    laptop.rescan();
    Id laptopId = laptop.getId("trip/day/photo");
    laptop.addTag(laptopId, "from-laptop");

    disk = Files.move(disk, disk.resolveSibling("on-desktop"));
    writeFile("edited", "222");
    Files.delete(disk.resolve("removed-file"));
    deleteTree(disk.resolve("removed-directory"));
    desktop.addVolume(disk, "drive", true);
    Id desktopId = desktop.getId("trip/day/photo");
    desktop.addTag(desktopId, "from-desktop");
    if (isUnpluggedAtSync) {
      disk = unplugDisk();
    }
    desktop.syncWith(laptop);
    desktop.rescan();
    laptop.rescan();
    desktop.syncWith(laptop);

    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry("edited").body().size()).isEqualTo(3);
    assertThat(laptop.hasConflicts()).isFalse();
    Id kept = laptop.getId("trip/day/photo");
    assertThat(List.of(laptopId, desktopId)).containsOnly(kept);
    assertThat(laptop.listTags(kept)).containsExactlyInAnyOrder("from-laptop", "from-desktop");

    laptop.addTag(kept, "late");
    desktop.receiveFrom(laptop);
    waitUntil("the late tag is shared", () -> desktop.listTags(kept).contains("late"));
  }

  @Test
  void tagOfFileScannedTwiceStaysOffLaterFileAtItsPath() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    writeFile("report", "the tagged file");
    laptop.rescan();
    laptop.close();
    laptop.addTag(laptop.getId("report"), "old");
    desktop.addVolume(disk, "drive", true);
    Files.move(disk.resolve("report"), disk.resolve("archive"));
    desktop.rescan();
    writeFile("report", "an unrelated file");
    desktop.rescan();

    desktop.receiveFrom(laptop);
    desktop.rescan();

    var tags = desktop.listTags(desktop.getId("report"));
    assertThat(tags).isEmpty();
    assertThat(desktop.listTags(desktop.getId("archive"))).containsExactly("old");
  }

  @Test
  void portableDriveReturnsToFirstHost() throws IOException {
    writeFile("one", "one");
    Id volume = laptop.addVolume(disk, "drive", true).id();
    TestDevice desktop = createSyncedDevice("desktop");
    Path onDesktop = unplugDisk();
    Files.move(onDesktop.resolve("one"), onDesktop.resolve("two"));
    desktop.addVolume(onDesktop, "drive", true);
    Files.move(onDesktop, disk);
    laptop.receiveFrom(desktop);

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getSnapshot().getHousehold().volumes().get(volume).host())
        .isEqualTo(laptop.replica.getDeviceId());
    assertMatchesDisk(laptop);
    assertThat(laptop.readText("two")).isEqualTo("one");
  }

  @Test
  void restoredDeviceMergesFilesThatItScannedTwice() throws IOException {
    attachFiles("old");
    KeyValueStore backup = laptop.copyStore();
    writeFile("new/file", "");
    laptop.rescan();
    laptop.addTag(laptop.getId("new/file"), "kept");
    TestDevice nas = createSyncedDevice("nas");
    laptop.close();
    laptop.startFrom(backup);
    laptop.rescan();
    laptop.receiveFrom(nas);
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listTags(laptop.getId("new/file"))).containsExactly("kept");
    assertThat(laptop.hasConflicts()).isFalse();
  }

  @Test
  void twoRunningCopiesOfVolumeDoNotOverwriteEachOther() throws IOException {
    attachFiles("shared");
    TestDevice desktop = createSyncedDevice("desktop");
    Path copy = copyDisk("copy");
    Files.writeString(copy.resolve("on-desktop"), "");
    desktop.addVolume(copy, "disk", false);
    for (int round = 0; round < 2; round++) {
      desktop.syncWith(laptop);
      laptop.rescan();
      desktop.rescan();
    }
    int rowCount = laptop.replica.getSnapshot().getRowCount();
    desktop.syncWith(laptop);

    assertThat(laptop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(desktop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getSnapshot().getRowCount()).isEqualTo(rowCount);
    assertThat(laptop.listEntries()).containsOnlyKeys("shared", "on-desktop");
  }

  @Test
  void twoRunningCopiesOfDeviceOnOneDiskDoNotOverwriteEachOther() throws IOException {
    attachFiles("edited");
    try (TestDevice clone = new TestDevice(1, "laptop", temporary, laptop.copyStore())) {
      clone.rescan();
      writeFile("edited", "longer text");
      writeFile("new/file", "");
      String digest = "";
      for (int round = 0; round < 4; round++) {
        digest = laptop.replica.getSnapshot().getDigest();
        laptop.rescan();
        clone.rescan();
        clone.syncWith(laptop);
      }

      assertThat(clone.replica.getSnapshot().getDigest()).isEqualTo(digest);
      assertMatchesDisk(clone);
      assertThat(clone.hasConflicts()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tagsFollowPhotoToAnotherDevice(boolean isDeletedFirst) throws IOException {
    attachFiles("trip/photo", "trip/other");
    Id source = laptop.getId("trip/photo");
    laptop.addTag(source, "beach");
    TestDevice nas = createSyncedDevice("nas");
    Path media = Files.createDirectory(disk.resolveSibling("media"));
    nas.addVolume(media, "media", false);
    Files.copy(
        disk.resolve("trip/photo"), media.resolve("photo"), StandardCopyOption.COPY_ATTRIBUTES);
    if (!isDeletedFirst) {
      nas.rescan();
      assertThat(nas.listTags(nas.getId("photo"))).isEmpty();
    }
    deleteTree(disk.resolve("trip"));
    laptop.rescan();
    nas.receiveFrom(laptop);
    if (isDeletedFirst) {
      nas.rescan();
    }

    Id target = nas.getId("photo");
    waitUntil("the tag follows", () -> nas.listTags(target).contains("beach"));
  }
}
