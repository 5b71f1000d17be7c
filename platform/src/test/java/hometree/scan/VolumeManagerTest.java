package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.platform.Platform;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.Attachment;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolumeManagerTest extends ScanTestBase {
  @Test
  void invalidAdditionsChangeNothing() throws IOException {
    attachFiles("sub/file");
    Path other = Files.createDirectory(disk.resolveSibling("other"));
    int rowCount = laptop.replica.getSnapshot().getRowCount();

    for (String name : List.of(" ", "..", "a/b", "a\nb", "x".repeat(256))) {
      assertFailure(ErrorCode.INVALID_REQUEST, () -> laptop.addVolume(other, name, false));
    }
    for (Path path : List.of(disk, disk.resolve("sub"), disk.getParent())) {
      assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(path, "second", false));
    }
    assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(other, " DISK ", false));
    assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(other, "laptop", true));
    assertFailure(ErrorCode.INVALID_PATH, () -> laptop.addVolume(other.resolve("no"), "x", false));
    assertFailure(ErrorCode.NOT_FOUND, () -> laptop.volumes.rescanVolume("unknown"));
    assertThat(laptop.replica.getSnapshot().getRowCount()).isEqualTo(rowCount);
    assertThat(other).isEmptyDirectory();
  }

  @Test
  void removalRetiresVolumeAndLeavesFiles() throws IOException {
    Id volume = attachFiles("file").id();
    laptop.volumes.removeVolume("Disk");

    assertThat(laptop.volumes.listVolumes()).isEmpty();
    assertThat(laptop.replica.getSnapshot().getHousehold().retiredVolumes()).containsOnly(volume);
    assertThat(listDisk()).containsExactly("file");
    Id successor = laptop.addVolume(disk, "disk", false).id();
    assertThat(BaselineTable.listDeletions(laptop.replica.getStore(), volume)).isEmpty();
    assertThat(successor).isNotEqualTo(volume);
    assertThat(Attachment.loadAll(laptop.replica.getStore()))
        .extracting(Attachment::volume)
        .containsExactly(successor);
    assertFailure(ErrorCode.NOT_FOUND, () -> laptop.volumes.restoreVolume("disk"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalNeedsAUniqueNameAndCanBeUndone(boolean isOnHost) throws IOException {
    Id volume = attachFiles("trip/photo", "plain").id();
    laptop.addTag(laptop.getId("trip/photo"), "beach");
    Id plain = laptop.getId("plain");
    TestDevice nas = createDevice("nas");
    nas.addVolume(Files.createDirectory(disk.resolveSibling("other")), "disk", false);
    nas.syncWith(laptop);
    TestDevice remover = isOnHost ? laptop : nas;

    assertThatThrownBy(() -> remover.volumes.removeVolume("disk"))
        .hasMessageContainingAll("laptop/disk", "nas/disk");
    remover.volumes.removeVolume("Laptop/disk");
    nas.syncWith(laptop);
    assertThat(laptop.volumes.listVolumes()).isEmpty();
    assertThat(nas.volumes.listRestorableVolumes()).containsOnlyKeys(volume);
    laptop.close();
    writeFile("added", "");
    laptop.start();
    remover.volumes.restoreVolume("/Devices/laptop/disk");
    nas.syncWith(laptop);
    laptop.rescan();

    assertThat(nas.replica.getSnapshot().getHousehold().retiredVolumes()).isEmpty();
    assertMatchesDisk(laptop);
    assertThat(laptop.getId("plain")).isEqualTo(plain);
    assertThat(laptop.listTags(laptop.getId("trip/photo"))).containsExactly("beach");
  }

  @Test
  void tagsReturnWhenTheFilesOfARemovedVolumeAreAddedAgain() throws IOException {
    writeFile("pictures/trip/photo", "photo");
    laptop.addVolume(disk.resolve("pictures"), "pictures", false);
    laptop.addTag(laptop.getId("trip/photo"), "beach");
    laptop.volumes.removeVolume("pictures");
    laptop.addVolume(disk, "everything", false);
    laptop.rescan();

    assertThat(laptop.listTags(laptop.getId("pictures/trip/photo"))).containsExactly("beach");
  }

  @Test
  void inaccessibleDirectoryIsRefusedAndNotRecorded() {
    laptop.fileSystems =
        root ->
            (VolumeFileSystem)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {VolumeFileSystem.class},
                    (_, method, arguments) -> {
                      if (!method.getName().equals("readStatus")) {
                        return null;
                      }
                      if (!arguments[0].equals(VolumePath.ROOT)) {
                        throw new AccessDeniedException(arguments[0].toString());
                      }
                      return Platform.detectPlatform().openVolume(root).readStatus(VolumePath.ROOT);
                    });

    assertFailure(ErrorCode.INVALID_PATH, () -> laptop.volumes.addVolume(disk, "a", false, true));
    assertThat(laptop.replica.getSnapshot().getHousehold().volumes()).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void pathLongerThanPathMaxIsScannedAndRead() throws Exception {
    String name = "d".repeat(250);
    String script =
        "cd \"$0\"; for i in $(seq 40); do mkdir $1; cd -P $1; done; printf text > file";
    runCommand("bash", "-c", script, disk.toString(), name);
    try {
      assertThat(attachFiles().problems()).isEmpty();
      assertThat(laptop.readText((name + "/").repeat(40) + "file")).isEqualTo("text");
    } finally {
      runCommand("rm", "-r", disk.resolve(name).toString());
    }
  }

  @Test
  void drivesTakeTurnsAtOneMountPoint() throws IOException {
    attachFiles("first");
    unplugDisk();
    writeFile("second", "");
    laptop.addVolume(disk, "other", false);

    assertThat(laptop.volumes.rescanAll())
        .extracting(VolumeStatus::state)
        .containsExactly(VolumeStatus.State.UNAVAILABLE, VolumeStatus.State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("first", "second");
  }

  @Test
  void refusesAVolumeBeyondTheLimitOfTheHousehold() {
    Body volume = BodyCodec.encodeVolume(new Volume("other", new DeviceId(7, 7), false));
    laptop.replica.write(transaction ->
        Stream.generate(() -> transaction.create(volume))
            .limit(VolumeRegistrar.MAX_VOLUMES)
            .toList());

    assertFailure(ErrorCode.LIMIT_EXCEEDED, () -> laptop.addVolume(disk, "disk", false));
  }

  @Test
  void driveThatAnotherHostAddedAgainCannotBeRestored() throws IOException {
    writeFile("photo", "photo");
    laptop.addVolume(disk, "travel", true);
    laptop.volumes.removeVolume("travel");
    TestDevice nas = createSyncedDevice("nas");

    nas.addVolume(unplugDisk(), "travel", true);

    assertFailure(ErrorCode.NOT_FOUND, () -> nas.volumes.restoreVolume("travel"));
  }

  @Test
  void addingACopyKeepsTheRemovedVolumeRestorable() throws IOException {
    Id volume = attachFiles("photo").id();
    laptop.volumes.removeVolume("disk");

    laptop.addVolume(copyDisk("backup"), "backup", false);

    assertThat(laptop.volumes.listRestorableVolumes()).containsOnlyKeys(volume);
  }

  @Test
  void removedFatVolumeIsRestorableAfterItsCopyIsAdded() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    Id volume = attachFiles("photo").id();
    laptop.volumes.removeVolume("disk");
    laptop.addVolume(copyDisk("backup"), "backup", false);

    laptop.volumes.restoreVolume("disk");

    assertThat(laptop.volumes.rescanVolume("disk"))
        .extracting(VolumeStatus::id, VolumeStatus::state)
        .containsExactly(volume, VolumeStatus.State.IDLE);
  }

  @Test
  void volumeWhoseParentAnotherHostAddedCannotBeRestored() throws IOException {
    assertThat(listRestorableAfterParentIsAdded(/* isAttachedFirst= */ true)).isEmpty();
  }

  @Test
  void volumeWhoseParentANewHostAddedCannotBeRestored() throws IOException {
    Set<Id> volumes = listRestorableAfterParentIsAdded(/* isAttachedFirst= */ false);

    assertThat(volumes).isEmpty();
  }

  @Test
  void volumeWhoseSubdirectoryANewHostAddedCannotBeRestored() throws IOException {
    writeFile("photos/photo", "photo");
    laptop.addVolume(disk, "travel", true);
    laptop.volumes.removeVolume("travel");
    TestDevice nas = createSyncedDevice("nas");
    Path drive = unplugDisk();

    nas.addVolume(drive.resolve("photos"), "photos", true);
    laptop.syncWith(nas);
    Files.move(drive, disk);

    assertThat(laptop.volumes.listRestorableVolumes()).isEmpty();
  }

  @Test
  void removedFatVolumeIsRestorableAfterACopyOfItsParentIsAdded() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    writeFile("photos/photo", "photo");
    Id volume = laptop.addVolume(disk.resolve("photos"), "photos", true).id();
    laptop.volumes.removeVolume("photos");

    laptop.addVolume(copyDisk("backup"), "backup", false);

    assertThat(laptop.volumes.listRestorableVolumes()).containsOnlyKeys(volume);
  }

  /** With {@code isAttachedFirst}, the host that adds the parent has had the removed volume. */
  private Set<Id> listRestorableAfterParentIsAdded(boolean isAttachedFirst) throws IOException {
    writeFile("photos/photo", "photo");
    laptop.addVolume(disk.resolve("photos"), "photos", true);
    TestDevice nas = createSyncedDevice("nas");
    Path drive = unplugDisk();
    if (isAttachedFirst) {
      nas.addVolume(drive.resolve("photos"), "photos", true);
    }
    nas.volumes.removeVolume("photos");
    nas.addVolume(drive, "travel", true);
    laptop.syncWith(nas);
    Files.move(drive, disk);
    return laptop.volumes.listRestorableVolumes().keySet();
  }

  @Test
  void portableDriveIsAddedOnAHostThatHasAVolumeOfItsName() throws IOException {
    writeFile("photo", "photo");
    Id expectedId = laptop.addVolume(disk, "photos", true).id();
    TestDevice nas = createSyncedDevice("nas");
    nas.addVolume(Files.createDirectory(temporary.resolve("fixed")), "photos", false);

    assertThat(nas.volumes.addVolume(unplugDisk(), "photos", true, true).id())
        .isEqualTo(expectedId);
    assertThat(nas.volumes.rescanVolume(expectedId.toString()).state())
        .isEqualTo(VolumeStatus.State.IDLE);
  }

  @Test
  void acceptRefusesANameThatTwoAttachedVolumesHave() throws IOException {
    attachFiles("photo");
    laptop.volumes.removeVolume("disk");
    laptop.addVolume(Files.createDirectory(disk.resolveSibling("second")), "disk", false);
    laptop.volumes.restoreVolume("disk");

    assertFailure(ErrorCode.INVALID_REQUEST, () -> laptop.volumes.acceptVolume("disk"));
  }
}
