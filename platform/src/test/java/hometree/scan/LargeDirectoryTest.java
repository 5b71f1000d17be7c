package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.OffHeapPageAllocator;
import hometree.model.RecordType;
import hometree.platform.Platform;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.tree.Entry;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A directory of a million generated files, of which a tenth have equal sizes and mtimes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeDirectoryTest extends ScanTestBase {
  private static final int FILE_COUNT = 1_000_000;
  private static final int IDENTICAL_COUNT = 100_000;

  private final AtomicLong statusReadCount = new AtomicLong();

  /** The files below this number are named "renamed-N", the others "file-N". */
  private volatile int renamedCount;

  /** The files below this number are deleted. */
  private volatile int deletedCount;

  @Test
  void isScannedListedRenamedAndDeleted() throws IOException {
    // The small pages of other tests' replicas make a column of this size slow to grow.
    Environment environment =
        Environment.ofSystem(
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()),
            Runnable::run,
            new OffHeapPageAllocator(temporary));
    laptop.close();
    laptop.replicas = (store, id) -> Replica.open(store, id, environment);
    laptop.start();
    laptop.fileSystems =
        root -> new GeneratedFileSystem(Platform.detectPlatform().openVolume(root));
    attachFiles();
    assertThat(laptop.replica.getSnapshot().getFileCount()).isEqualTo(FILE_COUNT);
    int rowCount = laptop.replica.getSnapshot().getRowCount();

    deletedCount = IDENTICAL_COUNT / 2;
    renamedCount = IDENTICAL_COUNT;
    laptop.rescan();

    assertThat(laptop.replica.getSnapshot().getFileCount()).isEqualTo(FILE_COUNT - deletedCount);
    // One revision for each rename or deletion, and a few for the scan position.
    assertThat(laptop.replica.getSnapshot().getRowCount() - rowCount)
        .isBetween(IDENTICAL_COUNT, IDENTICAL_COUNT + 1000);
    assertThat(statusReadCount.get()).isLessThan(3L * IDENTICAL_COUNT);
    assertPagesListEveryFile();
  }

  private void assertPagesListEveryFile() {
    BitSet listed = new BitSet();
    try (Tree tree = new Tree(laptop.replica, InstantSource.fixed(Instant.EPOCH))) {
      PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);
      do {
        Page<Entry> page = tree.getView().list("/Devices/laptop/disk", request);
        assertThat(page.totalCount()).isEqualTo(FILE_COUNT - deletedCount);
        page.entries().forEach(entry -> listed.flip(parseNumber(entry.name())));
        request = request.withCursor(page.nextCursor());
      } while (request.cursor() != null);
    }
    assertThat(listed.nextSetBit(0)).isEqualTo(deletedCount);
    assertThat(listed.nextClearBit(deletedCount)).isEqualTo(FILE_COUNT);
  }

  private static int parseNumber(String name) {
    return Integer.parseInt(name.substring(name.indexOf('-') + 1));
  }

  private FileName getName(int number) {
    return FileName.of((number < renamedCount ? "renamed-" : "file-") + number);
  }

  private static FileStatus getStatus(int number) {
    long size = number < IDENTICAL_COUNT ? 0 : number;
    return FileStatus.of(RecordType.FILE, size, size * 1000, number + 1, 1);
  }

  /** A real root directory, for the marker, whose entries are generated. */
  private final class GeneratedFileSystem extends FaultyFileSystem {
    GeneratedFileSystem(VolumeFileSystem root) {
      super(root, new Faults());
    }

    @Override
    public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
      statusReadCount.incrementAndGet();
      String name = path.getName().toString();
      if (!name.startsWith("file-") && !name.startsWith("renamed-")) {
        return super.readStatus(path);
      }
      int number = parseNumber(name);
      return number >= deletedCount && getName(number).equals(path.getName())
          ? getStatus(number)
          : null;
    }

    @Override
    public @Nullable FileStatus readChildStatus(
        VolumePath path, Predicate<FileStatus> isExpectedParent) throws IOException {
      return readStatus(path);
    }

    @Override
    public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor) {
      for (int number = deletedCount; number < FILE_COUNT; number++) {
        visitor.accept(getName(number), getStatus(number));
      }
    }
  }
}
