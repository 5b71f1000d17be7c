package hometree.index;

import java.nio.ByteBuffer;

/**
 * A growing sequence of fixed-size pages. Threads may write distinct positions concurrently. A
 * position may be read once its write happens-before the read.
 */
abstract class PagedColumn {
  final int shift;
  final int mask;
  volatile ByteBuffer[] pages = {};

  final PageList pageList;

  PagedColumn(PageAllocator allocator, BlockVerifier verifier, int shift, int valueBytes) {
    this.shift = shift;
    this.mask = (1 << shift) - 1;
    this.pageList = new PageList(allocator, verifier, valueBytes << shift);
  }

  final ByteBuffer getWritablePage(int pageIndex) {
    ByteBuffer[] current = pages;
    return pageIndex < current.length ? current[pageIndex] : growTo(pageIndex);
  }

  /** Writes the first {@code byteCount} bytes, which must no longer change. */
  final void writeTo(ImageWriter image, long byteCount) {
    pageList.writeTo(image, byteCount);
  }

  final void readFrom(ImageReader image) {
    pages = pageList.readFrom(image);
  }

  private synchronized ByteBuffer growTo(int pageIndex) {
    ByteBuffer[] grown = pageList.growTo(pageIndex + 1);
    pages = grown;
    return grown[pageIndex];
  }
}
