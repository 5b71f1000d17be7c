package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hometree.tree.ConcurrentFoldersTest.Device;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Measures allocated bytes, which unlike time do not depend on the machine's load. */
class ConflictListingCostTest {
  @Test
  void costIsLinearInTheDeletedFolders() {
    measureBytesPerConflict(10); // Loads the classes.
    long baselineBytes = measureBytesPerConflict(100);

    assertThat(measureBytesPerConflict(800)).isLessThan(2 * baselineBytes);
  }

  private static long measureBytesPerConflict(int conflictCount) {
    Device desktop = Device.open(1);
    Device laptop = Device.open(2);
    List<String> paths = IntStream.range(0, conflictCount).mapToObj(index -> "/" + index).toList();
    paths.forEach(path -> desktop.editor().createFolder(path, "", List.of()));
    laptop.receiveFrom(desktop);
    paths.forEach(path -> laptop.editor().moveFolder(path, path + " renamed"));
    paths.forEach(desktop.editor()::deleteFolder);
    desktop.receiveFrom(laptop);
    TreeView view = desktop.tree().getView();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long listedCount = view.listConflicts(1, null).totalCount();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(listedCount).isEqualTo(conflictCount);
    return allocatedBytes / conflictCount;
  }
}
