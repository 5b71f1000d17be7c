package hometree.index;

import java.nio.ByteBuffer;

/** An off-heap array of {@code long} values that grows when written. */
public final class LongColumn extends PagedColumn {
  LongColumn(PageAllocator allocator, BlockVerifier verifier) {
    super(allocator, verifier, allocator.getPageShift(), Long.BYTES);
  }

  /** Returns the value at {@code index}, which must not exceed the greatest index written. */
  public long get(int index) {
    pageList.verifyByte(index >>> shift, (index & mask) << 3);
    return getUnverified(index);
  }

  /** As {@link #get}, for a caller that verifies the value by other means than its block. */
  public long getUnverified(int index) {
    return pages[index >>> shift].getLong((index & mask) << 3);
  }

  /** Reads {@code count} values from {@code start} into {@code target}. */
  public void readRange(int start, int count, long[] target) {
    for (int done = 0; done < count; ) {
      int pageIndex = (start + done) >>> shift;
      int offset = (start + done) & mask;
      int part = Math.min(count - done, mask + 1 - offset);
      pageList.verifyRange(pageIndex, offset << 3, (offset + part) << 3);
      ByteBuffer page = pages[pageIndex];
      for (int index = 0; index < part; index++) {
        target[done + index] = page.getLong((offset + index) << 3);
      }
      done += part;
    }
  }

  public void set(int index, long value) {
    getWritablePage(index >>> shift).putLong((index & mask) << 3, value);
  }
}
