package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds and removes volumes that the household already knows from another path or device. */
class VolumeAdoptionTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"nas-old", "nas-old-2"})
  void reinstalledDeviceAdoptsAReadOnlyVolumeOnANewDisk(String oldName) throws IOException {
    writeFile("photo", "photo");
    TestDevice oldNas = createDevice(oldName);
    oldNas.faults.isReadOnly = true;
    Id volume = oldNas.addVolume(disk, "photos", false).id();
    TestDevice nas = createDevice("nas");
    nas.faults.isReadOnly = true;
    nas.receiveFrom(oldNas);

    assertThat(nas.addVolume(copyDisk("new-disk"), "photos", false).id()).isEqualTo(volume);
    assertThat(nas.listIds()).isEqualTo(oldNas.listIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalRootUnderAnotherNameOnAnotherDeviceIsANewVolume(boolean isReadOnly) throws IOException {
    laptop.faults.isReadOnly = isReadOnly;
    Id original = attachFiles("photo").id();
    TestDevice nas = createSyncedDevice("nas");

    // A moved directory keeps its inode and birth time, as a clone of its disk does.
    assertThat(nas.addVolume(unplugDisk(), "backup", false).id()).isNotEqualTo(original);
  }

  @Test
  void reinstalledDeviceAdoptsItsBackupDespiteACopiedMarker() throws IOException {
    attachFiles("photo");
    Path backup = copyDisk("backup");
    Path marker = backup.resolve(VolumeRegistrar.MARKER_FILE);
    Files.delete(marker);
    TestDevice oldNas = createSyncedDevice("nas-old");
    Id volume = oldNas.addVolume(backup, "disk", false).id();
    oldNas.close();
    Files.write(marker, Files.readAllBytes(disk.resolve(VolumeRegistrar.MARKER_FILE)));
    TestDevice nas = createDevice("nas");
    nas.receiveFrom(oldNas);

    assertThat(nas.addVolume(backup, "disk", false).id()).isEqualTo(volume);
  }

  @Test
  void lateScansOfARetiredHostDoNotOutdateItsReplacement() throws IOException {
    attachFiles("photo");
    Path backup = copyDisk("backup");
    TestDevice replacement = createSyncedDevice("replacement");
    RecordKey retirement =
        RecordKey.ofHousehold(Fields.RETIRED_PREFIX + laptop.replica.getDeviceId());
    replacement.replica.write(transaction -> transaction.put(retirement, Body.ofText("")));
    replacement.addVolume(backup, "disk", false);
    for (int scanIndex = 0; scanIndex < 5; scanIndex++) {
      writeFile("late-" + scanIndex, "");
      laptop.rescan();
    }

    replacement.receiveFrom(laptop);

    assertThat(replacement.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(replacement.listEntries()).containsOnlyKeys("photo");
  }

  @Test
  void syncBeforeARetiredHostsLastScanDoesNotEndTheWait() throws IOException {
    attachFiles("photo");
    TestDevice nas = createSyncedDevice("nas");
    TestDevice replacement = createSyncedDevice("replacement");
    Runnable syncWithNas =
        () ->
            replacement
                .replica
                .getRollbackStatus()
                .markCaughtUpWith(nas.replica.getDeviceId(), List.of());
    syncWithNas.run();
    writeFile("late", "");
    laptop.rescan();
    laptop.close();
    RecordKey retirement =
        RecordKey.ofHousehold(Fields.RETIRED_PREFIX + laptop.replica.getDeviceId());
    replacement.replica.write(transaction -> transaction.put(retirement, Body.ofText("")));

    VolumeStatus status = replacement.addVolume(disk, "disk", false);
    assertThat(status.state()).isEqualTo(VolumeStatus.State.WAITING);
    assertThat(status.message()).contains("at most until it has synced with nas;");

    syncWithNas.run();
    assertThat(replacement.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(replacement.listEntries()).containsOnlyKeys("photo", "late");
  }

  @Test
  void restorationThatMissedAnOverlappingAdditionIsUndone() throws IOException {
    Id removed = attachFiles("photo").id();
    laptop.volumes.removeVolume("disk");
    TestDevice nas = createSyncedDevice("nas");
    laptop.addVolume(disk, "again", false);
    RecordKey key = new RecordKey(removed, Fields.RETIRED);
    long removalMillis = laptop.replica.getSnapshot().findWinner(key).timestamp();
    waitUntil("the clock advances", () -> System.currentTimeMillis() > removalMillis);
    nas.volumes.restoreVolume("disk");

    laptop.receiveFrom(nas);
    laptop.rescan();

    assertThat(laptop.replica.getSnapshot().getHousehold().retiredVolumes()).containsOnly(removed);
  }

  @Test
  void oldCopyUnderAnotherNameIsRefusedAndChangesNothing() throws IOException {
    writeFile("old", "");
    laptop.addVolume(disk, "Travel", true);
    Path backup = copyDisk("backup");
    writeFile("new", "");
    laptop.rescan();
    unplugDisk();

    assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(backup, "OldBackup", false));

    assertThat(laptop.rescan())
        .extracting(VolumeStatus::name, VolumeStatus::path)
        .containsExactly("Travel", disk.toString());
  }

  @Test
  void removingAnOldCopyOfAPortableVolumeOnlyDetachesIt() throws IOException {
    writeFile("old", "");
    laptop.addVolume(disk, "travel", true);
    laptop.rescan();
    Path backup = copyDisk("backup");
    writeFile("new", "");
    laptop.rescan();
    TestDevice nas = createSyncedDevice("nas");
    nas.addVolume(backup, "travel", true);
    assertThat(nas.rescan().state()).isEqualTo(VolumeStatus.State.OLD_COPY);

    nas.volumes.removeVolume("travel");

    assertThat(nas.replica.getSnapshot().getHousehold().retiredVolumes()).isEmpty();
    assertThat(nas.volumes.listVolumes()).isEmpty();
  }

  @Test
  void earlierHostRemovesAndRestoresAPortableVolume() throws IOException {
    Id volume = laptop.addVolume(disk, "travel", true).id();
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.addVolume(unplugDisk(), "travel", true);
    laptop.receiveFrom(desktop);

    laptop.volumes.removeVolume("travel");
    assertThat(laptop.replica.getSnapshot().getHousehold().retiredVolumes()).containsOnly(volume);

    laptop.volumes.restoreVolume("travel");
    assertThat(laptop.volumes.listVolumes()).extracting(VolumeStatus::id).containsOnly(volume);
  }
}
