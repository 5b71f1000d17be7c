package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import hometree.tree.service.Tree;
import org.junit.jupiter.api.Test;

/** A container indexes an overlay, and its host indexes the upper directory. */
class OverlayCopyTest extends IdentityTestBase {
  @Test
  void copiedUpFileCountsOnce() throws Exception {
    assertThat(countCopies(/* hasFileHandles= */ true)).isEqualTo(1);
  }

  /** Linux has no such handles before version 6.6. */
  @Test
  void copiedUpFileWithoutAHandleCountsOnce() throws Exception {
    assertThat(countCopies(/* hasFileHandles= */ false)).isEqualTo(1);
  }

  private long countCopies(boolean hasFileHandles) throws Exception {
    // The overlay reports the lower file's inode number, so a copy stands in for its view.
    runScript("mkdir upper; echo beach > upper/photo; cp -a upper merged");
    addVolumes(laptop, "upper");
    TestDevice container = createSyncedDevice("container");
    container.faults.isOverlay = true;
    container.faults.hasLowerLayerHandles = hasFileHandles;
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
