package hometree.index;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.runtime.PageMemory;
import hometree.runtime.ProcessCleaner;
import hometree.runtime.ResourceBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the pages that change in place: in anonymous memory up to a budget, and beyond it in
 * shared mappings of unnamed files, which the kernel can evict but writes again after each change.
 *
 * <p>A page fault reads ahead by up to several megabytes, but not beyond the end of a file. With a
 * small budget the index may exceed the page cache, so pages and files are small: see {@code
 * journal/phone-paging.md}. Files grow with their total, because each is a mapping.
 */
public final class OffHeapPageAllocator implements PageAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(OffHeapPageAllocator.class);
  private static final int LARGE_PAGE_SHIFT = 16;
  private static final int SMALL_PAGE_SHIFT = 14;
  private static final long BASE_HEAP_BYTES = 192 << 20;
  private static final long SMALL_PAGE_BUDGET_BYTES = 32 << 20;

  /** Creating a file costs more than filling a small page, so many of them share one. */
  private static final int COLUMN_PAGES_PER_SLAB = 4;

  /** A slab has at least this fraction of all slabs' bytes, so that there are a few thousand. */
  private static final int SLAB_GROWTH_DIVISOR = 1024;

  /**
   * These allocate a new block for every write, so on a full disk any store into a shared mapping
   * can raise SIGBUS. On them, new pages stay in anonymous memory.
   */
  private static final Set<String> COPY_ON_WRITE_FILE_SYSTEMS =
      Set.of("apfs", "bcachefs", "btrfs", "nilfs2", "zfs");

  private final Path spillDirectory;
  private final boolean isCopyOnWrite;
  private final int pageShift;

  /** As large as the smallest page of a column. */
  private final ByteBuffer zeros;

  private long remainingAnonymousBytes;
  private ByteBuffer slab = ByteBuffer.allocate(0);
  private long slabCount;
  private long slabBytes;
  private boolean isSpillFailing;

  /** Creates an allocator whose anonymous budget is half of the heap limit beyond 192 MB. */
  public OffHeapPageAllocator(Path spillDirectory) {
    this(spillDirectory, (ResourceBudget.PROCESS.getHeapBytes() - BASE_HEAP_BYTES) / 2);
  }

  public OffHeapPageAllocator(Path spillDirectory, long anonymousBytes) {
    this.spillDirectory = spillDirectory;
    this.remainingAnonymousBytes = anonymousBytes;
    isCopyOnWrite = isCopyOnWrite(spillDirectory);
    pageShift = anonymousBytes > SMALL_PAGE_BUDGET_BYTES ? LARGE_PAGE_SHIFT : SMALL_PAGE_SHIFT;
    zeros = ByteBuffer.allocateDirect(Integer.BYTES << pageShift);
  }

  @Override
  public int getPageShift() {
    return pageShift;
  }

  /** Returns whether the budget is so small that the index may exceed the page cache. */
  boolean hasSmallPages() {
    return pageShift == SMALL_PAGE_SHIFT;
  }

  @Override
  public synchronized ByteBuffer allocatePage(int byteCount) {
    if (remainingAnonymousBytes >= byteCount) {
      return allocateAnonymous(byteCount);
    }
    int minSlabBytes = (int) Long.highestOneBit(slabBytes / SLAB_GROWTH_DIVISOR);
    if (byteCount >= Math.max(zeros.capacity(), minSlabBytes)) {
      return mapSlab(byteCount);
    }
    if (slab.remaining() < byteCount) {
      slab = mapSlab(Math.max(COLUMN_PAGES_PER_SLAB * zeros.capacity(), minSlabBytes));
    }
    ByteBuffer page = slab.slice(slab.position(), byteCount);
    slab.position(slab.position() + byteCount);
    return page;
  }

  private ByteBuffer allocateAnonymous(int byteCount) {
    remainingAnonymousBytes -= byteCount;
    ByteBuffer page = ByteBuffer.allocateDirect(byteCount);
    ProcessCleaner.INSTANCE.register(page, () -> releaseAnonymousBytes(byteCount));
    return page;
  }

  private synchronized void releaseAnonymousBytes(int byteCount) {
    remainingAnonymousBytes += byteCount;
  }

  private ByteBuffer mapSlab(int byteCount) {
    // On Windows a deleted file keeps its name for as long as it is mapped.
    Path spillFile = spillDirectory.resolve("index-" + slabCount++ + ".spill");
    ByteBuffer mapped = mapFile(spillFile, byteCount);
    if (mapped == null) {
      return PageMemory.allocateBuffer(byteCount);
    }
    slabBytes += byteCount;
    ProcessCleaner.INSTANCE.register(mapped, () -> releaseSlabBytes(byteCount));
    return mapped;
  }

  private synchronized void releaseSlabBytes(int byteCount) {
    slabBytes -= byteCount;
  }

  /**
   * Returns null unless the blocks of the file can be reserved: listing must keep working on a full
   * disk.
   */
  private @Nullable ByteBuffer mapFile(Path file, int byteCount) {
    if (isCopyOnWrite) {
      return null;
    }
    try (FileChannel channel =
        FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE)) {
      // Writing reserves the blocks. A store into a hole on a full disk would raise SIGBUS.
      for (int remaining = byteCount; remaining > 0; ) {
        remaining -= channel.write(zeros.clear().limit(Math.min(remaining, zeros.capacity())));
      }
      ByteBuffer mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount);
      isSpillFailing = false;
      return mapped;
    } catch (IOException e) {
      if (!isSpillFailing) {
        LOG.warn("cannot extend {}; keeping more of the index in memory: {}", file, e.toString());
      }
      isSpillFailing = true;
      return null;
    }
  }

  private static boolean isCopyOnWrite(Path directory) {
    try {
      return COPY_ON_WRITE_FILE_SYSTEMS.contains(Files.getFileStore(directory).type());
    } catch (IOException e) {
      LOG.debug("cannot identify the file system of {}: {}", directory, e.toString());
      return true;
    }
  }
}
