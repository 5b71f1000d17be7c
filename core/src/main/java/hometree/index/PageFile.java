package hometree.index;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.runtime.PageMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Up to {@link #PAGE_COUNT} consecutive pages of one column, and the file that stores them. The ID
 * of a page is that of its file plus its index. A full file is one mapping. Thread-safe.
 */
final class PageFile {
  static final int PAGE_COUNT = 64;

  private final long id;
  private final Path path;
  private final int pageBytes;
  private final PageMemory.Region region;

  /** A page is added without the lock, which a write holds while the disk blocks. */
  private final List<Page> pages = new CopyOnWriteArrayList<>();

  private int sealedCount;
  private int syncedLength;

  /** {@code readsAhead} is that of {@link PageMemory#reserveRegion}. */
  PageFile(long id, Path path, int pageBytes, PageMemory memory, boolean readsAhead) {
    this.id = id;
    this.path = path;
    this.pageBytes = pageBytes;
    region = memory.reserveRegion(PAGE_COUNT * pageBytes, readsAhead);
  }

  static long getFileId(long pageId) {
    return pageId & -PAGE_COUNT;
  }

  long getId() {
    return id;
  }

  /** Declares that the file is being deleted. Only for the thread that writes an image. */
  void forgetStoredPages() {
    for (Page page : pages) {
      page.isStored = false;
      page.storedLength = 0;
    }
  }

  boolean isFull() {
    return pages.size() == PAGE_COUNT;
  }

  /** Appends an empty page in anonymous memory. Calls must not overlap. */
  Page allocatePage() {
    return addPage(region.allocateRange(pages.size() * pageBytes, pageBytes));
  }

  /**
   * Fills this empty file with {@code pageCount} stored pages, the last of which has {@code
   * lastPageLength} bytes. It reads only a page that is not full.
   */
  synchronized List<Page> readPages(int pageCount, int lastPageLength) throws IOException {
    sealedCount = lastPageLength == pageBytes ? pageCount : pageCount - 1;
    if (Files.size(path) < (pageCount - 1L) * pageBytes + lastPageLength) {
      throw new IOException("it is shorter than " + pageCount + " pages");
    }
    if (sealedCount > 0) {
      ByteBuffer mapping = region.mapPrefix(path, sealedCount * pageBytes);
      for (int index = 0; index < sealedCount; index++) {
        addPage(mapping.slice(index * pageBytes, pageBytes)).isSealed = true;
      }
    }
    if (sealedCount < pageCount) {
      ByteBuffer target = allocatePage().getBuffer().slice(0, lastPageLength);
      try (FileChannel channel = FileChannel.open(path, READ)) {
        channel.position((long) sealedCount * pageBytes);
        while (target.hasRemaining()) {
          if (channel.read(target) < 0) {
            throw new IOException("it has been truncated");
          }
        }
      }
    }
    return List.copyOf(pages);
  }

  /**
   * Stores {@code page} from {@code start} to {@code end}, and the pages before it, which must be
   * full. Each full page is then sealed.
   */
  synchronized void writePage(Page page, int start, int end, boolean sync) throws IOException {
    int index = (int) (page.getId() - id);
    int endOffset = index * pageBytes + end;
    int startOffset = sealedCount * pageBytes + (index == sealedCount ? start : 0);
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      // The file is shorter than expected if it was deleted while the device ran.
      long fileLength = channel.size();
      int offset = (int) Math.min(startOffset, fileLength);
      int writtenEnd = Math.max(endOffset, sealedCount * pageBytes);
      syncedLength = Math.min(syncedLength, offset);
      while (offset < writtenEnd) {
        int length = Math.min(writtenEnd - offset, pageBytes - offset % pageBytes);
        ByteBuffer bytes =
            pages.get(offset / pageBytes).getBuffer().slice(offset % pageBytes, length);
        // The derived columns of tombstones are zeros, which become a hole in the file.
        int zeroCount = offset < fileLength ? 0 : Math.min(countLeadingZeros(bytes), length - 1);
        offset += zeroCount + channel.write(bytes.position(zeroCount), offset + zeroCount);
      }
      if (sync && syncedLength < writtenEnd) {
        channel.force(false);
        syncedLength = writtenEnd;
      }
    }
    int fullCount = endOffset / pageBytes;
    if (fullCount > sealedCount) {
      // Mappings through separate descriptors are never merged.
      int firstIndex = fullCount == PAGE_COUNT ? 0 : sealedCount;
      region.remapRange(path, firstIndex * pageBytes, (fullCount - firstIndex) * pageBytes);
      for (; sealedCount < fullCount; sealedCount++) {
        pages.get(sealedCount).isSealed = true;
      }
    }
  }

  private static int countLeadingZeros(ByteBuffer bytes) {
    int count = 0;
    while (count + Long.BYTES <= bytes.limit() && bytes.getLong(count) == 0) {
      count += Long.BYTES;
    }
    return count;
  }

  /** Declares that {@code page} is probably read from its start to its end. */
  void prefetchPage(Page page) {
    if (page.isSealed) {
      region.prefetchRange((int) (page.getId() - id) * pageBytes, pageBytes);
    }
  }

  private Page addPage(ByteBuffer buffer) {
    Page page = new Page(id + pages.size(), buffer);
    page.file = this;
    pages.add(page);
    return page;
  }
}
