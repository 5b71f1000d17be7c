package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.FileStatus;
import hometree.tree.Tree;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A marker of version 0.2.0 has neither the inode number nor the birth time of its directory. */
class ReleasedMarkerTest extends IdentityTestBase {
  @Test
  void diskWithOtherIdentitiesOnASecondSystemCountsOnce() throws Exception {
    assertThat(countCopiesAfterAdding(disk)).isEqualTo(1);
  }

  @Test
  void backupThatKeepsMtimesCountsAsACopy() throws Exception {
    assertThat(countCopiesAfterAdding(disk.resolveSibling("backup"))).isEqualTo(2);
  }

  /** A second system adds {@code root}, which is the disk or its backup. */
  private long countCopiesAfterAdding(Path root) throws Exception {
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
    runScript("sleep 0.02; cp -a disk backup"); // A birth time has the resolution of a tick.
    mac.addVolume(root, "ntfs", false);
    scanAndHash(mac);
    laptop.syncWith(mac);

    try (Tree tree = new Tree(laptop.replica)) {
      TreeView view = tree.getView();
      Copies copies =
          Copies.locateFile(view, view.resolveId(getId(laptop, "disk/photo").toString()));
      return copies.fileCount();
    }
  }
}
