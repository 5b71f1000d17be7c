package hometree.index;

import java.nio.ByteBuffer;

/** An off-heap array of {@code int} values that grows when written. */
public final class IntColumn extends PagedColumn {
  IntColumn(PageAllocator allocator, BlockVerifier verifier) {
    super(allocator, verifier, allocator.getPageShift(), Integer.BYTES);
  }

  /** Returns the value at {@code index}, which must not exceed the greatest index written. */
  public int get(int index) {
    pageList.verifyByte(index >>> shift, (index & mask) << 2);
    return getUnverified(index);
  }

  /** As {@link #get}, for a column that changes in place, and so has no checksums. */
  public int getUnverified(int index) {
    return pages[index >>> shift].getInt((index & mask) << 2);
  }

  /** Reads the values at the first {@code count} of {@code indexes} into {@code target}. */
  public void getAll(int[] indexes, int count, int[] target) {
    for (int next = 0; next < count; ) {
      int start = indexes[next] & ~mask;
      int length = mask + 1;
      ByteBuffer page = pages[start >>> shift];
      for (; next < count && Integer.compareUnsigned(indexes[next] - start, length) < 0; next++) {
        pageList.verifyByte(start >>> shift, (indexes[next] - start) << 2);
        target[next] = page.getInt((indexes[next] - start) << 2);
      }
    }
  }

  /** Fills {@code target}, whose length is a power of two that divides {@code start}. */
  public void readBlock(int start, int[] target) {
    ByteBuffer page = pages[start >>> shift];
    int offset = (start & mask) << 2;
    pageList.verifyRange(start >>> shift, offset, offset + (target.length << 2));
    for (int index = 0; index < target.length; index++) {
      target[index] = page.getInt(offset + (index << 2));
    }
  }

  public void set(int index, int value) {
    getWritablePage(index >>> shift).putInt((index & mask) << 2, value);
  }
}
