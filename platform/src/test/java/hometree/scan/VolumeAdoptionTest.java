package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import java.io.IOException;
import java.nio.file.Path;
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
