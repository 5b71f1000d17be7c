package hometree.index;

/** An append-only off-heap byte string. */
final class ByteColumn extends PagedColumn {
  private static final int EXTRA_PAGE_SHIFT = 2;

  private long length;

  ByteColumn(PageAllocator allocator, BlockVerifier verifier) {
    super(allocator, verifier, allocator.getPageShift() + EXTRA_PAGE_SHIFT, 1);
  }

  /** Appends {@code source} from {@code start} to {@code end} and returns the new length. */
  long append(byte[] source, int start, int end) {
    for (int next = start; next < end; ) {
      int offset = (int) length & mask;
      int part = Math.min(end - next, mask + 1 - offset);
      getWritablePage((int) (length >>> shift)).put(offset, source, next, part);
      length += part;
      next += part;
    }
    pageList.extendChecksums(length);
    return length;
  }

  /** Fills this empty column with the {@code byteCount} bytes of {@link #writeTo}. */
  void readFrom(ImageReader image, long byteCount) {
    readFrom(image);
    length = byteCount;
  }

  long getLength() {
    return length;
  }

  byte get(long position) {
    pageList.verifyByte((int) (position >>> shift), (int) position & mask);
    return pages[(int) (position >>> shift)].get((int) position & mask);
  }

  void copy(long position, byte[] target, int count) {
    copy(position, target, count, /* isVerified= */ true);
  }

  void copy(long position, byte[] target, int count, boolean isVerified) {
    for (int done = 0; done < count; ) {
      int offset = (int) (position + done) & mask;
      int part = Math.min(count - done, mask + 1 - offset);
      int pageIndex = (int) ((position + done) >>> shift);
      if (isVerified) {
        pageList.verifyRange(pageIndex, offset, offset + part);
      }
      pages[pageIndex].get(offset, target, done, part);
      done += part;
    }
  }
}
