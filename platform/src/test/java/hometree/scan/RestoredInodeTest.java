package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.scan.status.VolumeStatus;
import hometree.store.KeyValueStore;
import hometree.testing.Waiting;
import org.junit.jupiter.api.Test;

class RestoredInodeTest extends IdentityTestBase {
  @Test
  void restoredBaselineDoesNotMakeARotationPassForASave() throws Exception {
    runScript("mkdir a; echo beach > a/photo; echo hotel room > a/other");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    KeyValueStore backup = laptop.copyStore();
    runAndScan("sed -i.bak s/beach/sea/ a/photo");
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/other", "control");
    RecordKey controlInode = new RecordKey(getId(nas, "a/other"), Fields.INODE);
    laptop.close();
    runScript("mv a/photo a/rotated; echo unrelated > a/photo");
    laptop.faults.beforeListing =
        _ ->
            Waiting.waitUntil(
                "a round of the matcher",
                () -> laptop.replica.getSnapshot().findWinner(controlInode) != null);

    laptop.isRecovering = true;
    laptop.startFrom(backup);
    Waiting.waitUntil(
        "the scanner has loaded its baselines",
        () -> laptop.volumes.listVolumes().getFirst().state() == VolumeStatus.State.WAITING);
    laptop.receiveFrom(nas);
    laptop.isRecovering = false;
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/rotated");
  }
}
