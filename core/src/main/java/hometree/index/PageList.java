package hometree.index;

import static hometree.index.BlockVerifier.BLOCK_BYTES;
import static hometree.index.BlockVerifier.BLOCK_SHIFT;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;

/** The equally sized, little-endian pages of one append-only column. Thread-safe. */
final class PageList {
  private final PageAllocator allocator;
  private final int pageBytes;
  private final BlockVerifier verifier;
  private final int blocksPerPage;
  private volatile Page[] pages = {};

  /** Per block: the epoch of its last verification. Replaced before its pages are published. */
  private int[] verifiedEpochs = {};

  private ByteBuffer[] buffers = {};
  private int finalPageCount;

  PageList(PageAllocator allocator, BlockVerifier verifier, int pageBytes) {
    this.verifier = verifier;
    blocksPerPage = Math.ceilDiv(pageBytes, BLOCK_BYTES);
    this.allocator = allocator;
    this.pageBytes = pageBytes;
  }

  /** Allocates pages until there are {@code pageCount}, and returns the buffers of all. */
  synchronized ByteBuffer[] growTo(int pageCount) {
    while (pages.length < pageCount) {
      addPage(
          pages.length == 0
              ? allocator.allocateColumnPage(pageBytes)
              : allocator.allocateNextPage(pages[pages.length - 1]));
    }
    int oldCount = buffers.length;
    buffers = Arrays.copyOf(buffers, pages.length);
    for (int index = oldCount; index < buffers.length; index++) {
      buffers[index] = pages[index].getBuffer();
    }
    return buffers;
  }

  /**
   * Includes the first {@code byteCount} bytes, which must no longer change, in the pages'
   * checksums.
   */
  synchronized void extendChecksums(long byteCount) {
    for (; finalPageCount < byteCount / pageBytes; finalPageCount++) {
      Page page = pages[finalPageCount];
      page.extendChecksums(pageBytes);
      allocator.finishPage(page);
    }
    if (byteCount % pageBytes > 0) {
      pages[finalPageCount].extendChecksums((int) (byteCount % pageBytes));
    }
  }

  /** Verifies the block that holds the byte at {@code offset} of a page, once per epoch. */
  void verifyByte(int pageIndex, int offset) {
    if (!ReadEpochs.isCurrent(
        verifiedEpochs[pageIndex * blocksPerPage + (offset >>> BLOCK_SHIFT)])) {
      verifyBlock(pageIndex, offset >>> BLOCK_SHIFT);
    }
  }

  /** As {@link #verifyByte}, for the bytes from {@code start} to {@code end}. */
  void verifyRange(int pageIndex, int start, int end) {
    for (int offset = start; offset < end; offset = (offset | (BLOCK_BYTES - 1)) + 1) {
      verifyByte(pageIndex, offset);
    }
  }

  private void verifyBlock(int pageIndex, int blockIndex) {
    int epoch = ReadEpochs.getNewestEpoch();
    Page page = pages[pageIndex];
    if (!page.isBlockIntact(blockIndex)) {
      verifier.recordDamage(page.describeDamage());
    }
    // A reader that skips the block must see the damage.
    VarHandle.releaseFence();
    verifiedEpochs[pageIndex * blocksPerPage + blockIndex] = epoch;
  }

  byte getByte(long position) {
    return pages[(int) (position / pageBytes)].getBuffer().get((int) (position % pageBytes));
  }

  Stream<Page> streamPages() {
    return Arrays.stream(pages);
  }

  /** Writes the first {@code byteCount} bytes, which must no longer change. */
  void writeTo(ImageWriter image, long byteCount) {
    int pageCount = (int) Math.ceilDiv(byteCount, pageBytes);
    writeTo(image, pageCount, (int) (byteCount - (pageCount - 1L) * pageBytes));
  }

  /** Writes the first {@code pageCount} pages, the last of them up to {@code lastPageLength}. */
  void writeTo(ImageWriter image, int pageCount, int lastPageLength) {
    image.writePages(Arrays.asList(pages).subList(0, pageCount), lastPageLength);
  }

  /** Fills this empty list and returns the buffers. Bytes that were not written are undefined. */
  synchronized ByteBuffer[] readFrom(ImageReader image) {
    Page[] stored = image.readPages();
    for (Page page : stored) {
      page.getBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }
    verifiedEpochs = new int[(stored.length + 1) * blocksPerPage];
    pages = stored;
    return growTo(0);
  }

  private void addPage(Page page) {
    page.getBuffer().order(ByteOrder.LITTLE_ENDIAN);
    Page[] grown = Arrays.copyOf(pages, pages.length + 1);
    grown[pages.length] = page;
    if (verifiedEpochs.length < grown.length * blocksPerPage) {
      // A new array, unlike a copy, is valid to a reader that sees it before its contents.
      verifiedEpochs = new int[(grown.length + grown.length / 8) * blocksPerPage];
    }
    pages = grown;
  }
}
