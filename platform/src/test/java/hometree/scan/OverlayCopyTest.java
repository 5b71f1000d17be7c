package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.VolumePath;
import hometree.tree.Tree;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A container indexes an overlay, and its host indexes the upper directory. */
class OverlayCopyTest extends IdentityTestBase {
  @Test
  void copiedUpFileCountsOnce() throws Exception {
    assertThat(countCopies()).isEqualTo(1);
  }

  /** Linux has no such handles before version 6.6. */
  @Test
  void fileWithoutAnOverlayHandleCountsAsCopiedUp(@TempDir Path root) throws Exception {
    Files.createFile(root.resolve("photo"));

    assertThat(laptop.fileSystems.apply(root).hasLowerLayerOrigin(VolumePath.parse("photo")))
        .isTrue();
  }

  private long countCopies() throws Exception {
    // The overlay reports the lower file's inode number, so a copy stands in for its view.
    runScript("mkdir upper; echo beach > upper/photo; cp -a upper merged");
    addVolumes(laptop, "upper");
    TestDevice container = createSyncedDevice("container");
    container.faults.isOverlay = true;
    container.faults.hasLowerLayerHandles = true;
    addVolumes(container, "merged");
    scanAndHash(container);
    laptop.syncWith(container);
    scanAndHash(laptop);

    try (Tree tree = new Tree(laptop.replica)) {
      TreeView view = tree.getView();
      return Copies.locateFile(view, view.resolveId(getId(laptop, "upper/photo").toString()))
          .fileCount();
    }
  }
}
