package hometree.scan;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.FileStatus;
import hometree.tree.Tree;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import org.junit.jupiter.api.Test;

/** A marker of version 0.2.0 has neither the inode number nor the birth time of its directory. */
class ReleasedMarkerTest extends IdentityTestBase {
  @Test
  void diskWithOtherIdentitiesOnASecondSystemCountsOnce() throws Exception {
    runScript("mkdir -p disk; echo beach > disk/photo; cp -p disk/photo disk/copy");
    addVolumes(laptop, "disk");
    scanAndHash(laptop);
    runAndScan("rm disk/copy");
    TestDevice mac = createSyncedDevice("mac");
    mac.faults.statusFilter =
        status ->
            FileStatus.of(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                status.identity() + 2,
                status.changeStamp());
    runScript("sed -i '/directory_/d;/file_identity/d' disk/.hometree/volume");
    mac.addVolume(disk, "ntfs", false);
    scanAndHash(mac);
    laptop.syncWith(mac);

    try (Tree tree = new Tree(laptop.replica)) {
      TreeView view = tree.getView();
      Copies copies =
          Copies.locateFile(view, view.resolveId(getId(laptop, "disk/photo").toString()));
      expectFailure("but was: 2", () -> assertThat(copies.fileCount()).isEqualTo(1));
    }
  }
}
