package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.store.KeyValueStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's backup precedes a volume and every other member, so it cannot wait for a peer. */
class VolumeAddedAfterRestoreTest extends IdentityTestBase {
  private TestDevice nas;

  @ParameterizedTest
  @CsvSource({"ext4, a", "ext4, renamed", "read-only, a", "fat, a"})
  void volumeThatIsAddedAgainReplacesTheLostOne(String disk, String name) throws Exception {
    addVolumeAndRestore(disk);

    laptop.addVolume(temporary.toRealPath().resolve("a"), name, false);
    syncAndScan();

    assertThat(listPaths(nas)).containsOnlyKeys(name + "/photo");
    assertThat(listTaggedPaths(nas, "beach")).containsExactly(name + "/photo");
    assertThat(laptop.volumes.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ext4", "fat"})
  void backupAtTheSameMountPointLeavesTheLostVolume(String disk) throws Exception {
    addVolumeAndRestore(disk);
    runScript("mv a unplugged; cp -a unplugged a");

    laptop.addVolume(temporary.toRealPath().resolve("a"), "backup", false);
    syncAndScan();

    assertThat(listPaths(nas)).containsOnlyKeys("a/photo", "backup/photo");
  }

  private void addVolumeAndRestore(String disk) throws Exception {
    laptop.faults.isReadOnly = disk.equals("read-only");
    if (disk.equals("fat")) {
      laptop.faults.statusFilter =
          status -> convertToFat(status, status.isDirectory() ? 1 : status.identity());
    }
    KeyValueStore backup = laptop.copyStore();
    runScript("mkdir a; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "beach");
    scanAndHash(laptop);
    nas = createSyncedDevice("nas");
    laptop.close();
    laptop.startFrom(backup);
  }

  private void syncAndScan() {
    laptop.receiveFrom(nas);
    scanAndHash(laptop);
    nas.receiveFrom(laptop);
  }
}
