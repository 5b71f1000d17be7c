package hometree.index;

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

  public void set(int index, long value) {
    getWritablePage(index >>> shift).putLong((index & mask) << 3, value);
  }
}
