package hometree.index;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An append-only column of longs that stores each block of 256 values off the heap as bit-packed
 * differences from the block's minimum. Neighboring rows are alike, so most columns shrink to a few
 * bits per value. One thread appends; a value may be read once its append happens-before the read.
 */
final class PackedColumn {
  /**
   * What readers need, replaced as a whole whenever a block is packed.
   *
   * @param headers per packed block: its minimum, then its page, byte offset and bit width
   * @param verifiedEpochs per packed block: the epoch of its last verification
   * @param tail the values from {@code packedCount} on
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Layout(
      int packedCount, long[] headers, int[] verifiedEpochs, ByteBuffer[] pages, long[] tail) {}

  private static final int BLOCK_SHIFT = 8;
  static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /** A wider value could span nine bytes, so it is stored in 64 bits. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  /** A read loads eight bytes, and may so pass the end of the last block in a page. */
  private static final int MAX_BLOCK_BYTES = (BLOCK_SIZE + 1) * Long.BYTES;

  final PageList pageList;
  private final int pageBytes;
  private volatile Layout layout =
      new Layout(0, new long[2], new int[1], new ByteBuffer[0], new long[BLOCK_SIZE]);
  private int tailCount;
  private int pageOffset;

  PackedColumn(PageAllocator allocator, BlockVerifier verifier) {
    pageBytes = Math.max(2 * MAX_BLOCK_BYTES, Integer.BYTES << allocator.getPageShift());
    pageList = new PageList(allocator, verifier, pageBytes);
    pageOffset = pageBytes;
  }

  long get(int index) {
    Layout current = layout;
    int position = index & (BLOCK_SIZE - 1);
    if (index >= current.packedCount) {
      return current.tail[position];
    }
    int headerIndex = index >>> BLOCK_SHIFT << 1;
    long location = current.headers[headerIndex + 1];
    verifyBlock(current, index >>> BLOCK_SHIFT);
    return current.headers[headerIndex]
        + readBits(current.pages[(int) (location >>> 32)], (int) location, position);
  }

  /** Returns the values at {@code indexes}, in a loop so short that its cache misses overlap. */
  long[] getAll(int[] indexes) {
    long[] values = new long[indexes.length];
    getAll(indexes, indexes.length, values);
    return values;
  }

  /**
   * Reads the values at the first {@code count} of {@code indexes} into {@code target}. Consecutive
   * indexes in one block share the decoding of its header.
   */
  void getAll(int[] indexes, int count, long[] target) {
    Layout current = layout;
    for (int next = 0; next < count; ) {
      int block = indexes[next] >>> BLOCK_SHIFT;
      if (indexes[next] >= current.packedCount) {
        target[next] = current.tail[indexes[next] & (BLOCK_SIZE - 1)];
        next++;
        continue;
      }
      long minimum = current.headers[block << 1];
      long location = current.headers[(block << 1) + 1];
      ByteBuffer page = current.pages[(int) (location >>> 32)];
      verifyBlock(current, block);
      do {
        target[next] = minimum + readBits(page, (int) location, indexes[next] & (BLOCK_SIZE - 1));
        next++;
      } while (next < count && indexes[next] >>> BLOCK_SHIFT == block);
    }
  }

  /**
   * Reads the block that begins at {@code start} into {@code target} and returns its number of
   * values. Must not overlap an append.
   */
  int readBlock(int start, long[] target) {
    Layout current = layout;
    if (start >= current.packedCount) {
      System.arraycopy(current.tail, 0, target, 0, tailCount);
      return tailCount;
    }
    int headerIndex = start >>> BLOCK_SHIFT << 1;
    long minimum = current.headers[headerIndex];
    long location = current.headers[headerIndex + 1];
    ByteBuffer page = current.pages[(int) (location >>> 32)];
    verifyBlock(current, start >>> BLOCK_SHIFT);
    for (int position = 0; position < BLOCK_SIZE; position++) {
      target[position] = minimum + readBits(page, (int) location, position);
    }
    return BLOCK_SIZE;
  }

  /** The epoch's address does not depend on the header, so their cache misses overlap. */
  private void verifyBlock(Layout current, int block) {
    if (!ReadEpochs.isCurrent(current.verifiedEpochs[block])) {
      verifyBytes(current, block);
    }
  }

  private void verifyBytes(Layout current, int block) {
    int epoch = ReadEpochs.getNewestEpoch();
    long location = current.headers[(block << 1) + 1];
    pageList.verifyRange((int) (location >>> 32), (int) location >>> 8, getEndOffset(location));
    current.verifiedEpochs[block] = epoch;
  }

  /** Reads one difference of the block whose byte offset and bit width are in {@code location}. */
  private static long readBits(ByteBuffer page, int location, int position) {
    int width = location & 0xff;
    int bitOffset = position * width;
    long word = page.getLong((location >>> 8) + (bitOffset >>> 3));
    // A width of 64 makes the second term -1; the shift distance of the first wraps to 0.
    long mask = ((1L << width) - 1) | -(width >>> 6);
    return (word >>> (bitOffset & 7)) & mask;
  }

  void append(long value) {
    layout.tail[tailCount++] = value;
    if (tailCount == BLOCK_SIZE) {
      packTail();
    }
  }

  /** Appends {@code values} from {@code start} to {@code end}, whole blocks without a copy. */
  void appendAll(long[] values, int start, int end) {
    for (int next = start; next < end; ) {
      int count = Math.min(end - next, BLOCK_SIZE - tailCount);
      if (count == BLOCK_SIZE) {
        packBlock(values, next, layout.tail);
      } else {
        System.arraycopy(values, next, layout.tail, tailCount, count);
        tailCount += count;
        if (tailCount == BLOCK_SIZE) {
          packTail();
        }
      }
      next += count;
    }
  }

  /** Writes the first {@code count} values. Any thread that may read them may call this. */
  void writeTo(ImageWriter image, int count) {
    long[] headers = layout.headers;
    int headerCount = count >>> BLOCK_SHIFT << 1;
    for (int index = 0; index < headerCount; index++) {
      image.fields.writeSignedVarint(headers[index] - (index < 2 ? 0 : headers[index - 2]));
    }
    for (int index = count & -BLOCK_SIZE; index < count; index++) {
      image.fields.writeSignedVarint(get(index));
    }
    long location = headerCount == 0 ? 0 : headers[headerCount - 1];
    // Reading a block of width 0 needs its page, even if that is empty.
    int pageCount = headerCount == 0 ? 0 : (int) (location >>> 32) + 1;
    pageList.writeTo(image, pageCount, getEndOffset(location));
  }

  /** Replaces the values of this column, which has no packed block, with {@code count} others. */
  void readFrom(ImageReader image, int count) {
    int headerCount = count >>> BLOCK_SHIFT << 1;
    long[] headers = new long[headerCount + 2 * (headerCount / 16 + 1)];
    for (int index = 0; index < headerCount; index++) {
      headers[index] = image.fields.readSignedVarint() + (index < 2 ? 0 : headers[index - 2]);
    }
    long[] tail = new long[BLOCK_SIZE];
    tailCount = count & (BLOCK_SIZE - 1);
    for (int index = 0; index < tailCount; index++) {
      tail[index] = image.fields.readSignedVarint();
    }
    pageOffset = headerCount == 0 ? pageBytes : getEndOffset(headers[headerCount - 1]);
    layout =
        new Layout(
            count - tailCount,
            headers,
            new int[headers.length / 2],
            pageList.readFrom(image),
            tail);
  }

  /** Returns the offset in its page at which the block at {@code location} ends. */
  private static int getEndOffset(long location) {
    return ((int) location >>> 8) + ((int) location & 0xff) * (BLOCK_SIZE / Byte.SIZE);
  }

  private void packTail() {
    // Readers of the old layout still use the old tail, so it is not reused.
    packBlock(layout.tail, 0, new long[BLOCK_SIZE]);
    tailCount = 0;
  }

  private void packBlock(long[] values, int start, long[] nextTail) {
    Layout current = layout;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = start; index < start + BLOCK_SIZE; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int width = bitCount > MAX_UNALIGNED_WIDTH ? Long.SIZE : bitCount;
    ByteBuffer[] pages = current.pages;
    if (pageBytes - pageOffset < MAX_BLOCK_BYTES) {
      pages = pageList.growTo(pages.length + 1);
      pageOffset = 0;
    }
    int headerIndex = current.packedCount >>> BLOCK_SHIFT << 1;
    long[] headers =
        headerIndex < current.headers.length
            ? current.headers
            : Arrays.copyOf(current.headers, headerIndex * 2);
    int[] verifiedEpochs =
        headerIndex < current.headers.length ? current.verifiedEpochs : new int[headers.length / 2];
    headers[headerIndex] = minimum;
    headers[headerIndex + 1] = (long) (pages.length - 1) << 32 | (long) pageOffset << 8 | width;
    if (width > 0) {
      writeBits(values, start, minimum, width, pages[pages.length - 1]);
    }
    pageList.extendChecksums((pages.length - 1L) * pageBytes + pageOffset);
    layout = new Layout(current.packedCount + BLOCK_SIZE, headers, verifiedEpochs, pages, nextTail);
  }

  private void writeBits(long[] values, int start, long minimum, int width, ByteBuffer page) {
    int offset = pageOffset;
    long word = 0;
    int usedBits = 0;
    for (int index = start; index < start + BLOCK_SIZE; index++) {
      long difference = values[index] - minimum;
      word |= difference << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        page.putLong(offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : difference >>> (width - usedBits);
      }
    }
    pageOffset = offset;
  }
}
