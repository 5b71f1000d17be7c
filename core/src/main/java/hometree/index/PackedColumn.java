package hometree.index;

import hometree.runtime.ResourceBudget;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/**
 * An append-only column of longs that stores each block of 256 values off the heap as bit-packed
 * differences from the block's minimum. Neighboring rows are alike, so most columns shrink to a few
 * bits per value. One thread appends; a value may be read once its append happens-before the read.
 */
final class PackedColumn {
  /**
   * What readers need, replaced as a whole whenever a block is packed.
   *
   * @param headerPages per packed block: its minimum, then its page, byte offset and bit width
   * @param verifiedEpochs per packed block, up to {@code maxEpochCount}: the epoch of its last
   *     verification
   * @param tail the values from {@code packedCount} on
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Layout(
      int packedCount,
      ByteBuffer[] headerPages,
      int[] verifiedEpochs,
      ByteBuffer[] pages,
      long[] tail) {}

  private static final int BLOCK_SHIFT = 8;
  static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /**
   * Bounds the epochs of all columns to about 2% of the heap. A later block is checked through the
   * epochs of its bytes, which takes one more load.
   */
  private static final int MAX_EPOCH_COUNT = (int) (ResourceBudget.PROCESS.getHeapBytes() / 8192);

  /** A wider value could span nine bytes, so it is stored in 64 bits. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  /** A read loads eight bytes, and may so pass the end of the last block in a page. */
  private static final int MAX_BLOCK_BYTES = (BLOCK_SIZE + 1) * Long.BYTES;

  private static final int HEADER_SHIFT = 4;

  /** 64 KB, the largest page size of an operating system. */
  private static final int MAX_HEADER_PAGE_SHIFT = 16;

  private final PageList pageList;
  private final int maxEpochCount;
  private final PageList headerList;
  private final int pageBytes;

  /** The base-2 logarithm of the number of headers in a page. */
  private final int headerShift;

  private volatile Layout layout =
      new Layout(0, new ByteBuffer[0], new int[1], new ByteBuffer[0], new long[BLOCK_SIZE]);
  private int tailCount;
  private int pageOffset;

  PackedColumn(PageAllocator allocator, BlockVerifier verifier) {
    this(allocator, verifier, MAX_EPOCH_COUNT);
  }

  PackedColumn(PageAllocator allocator, BlockVerifier verifier, int maxEpochCount) {
    this.maxEpochCount = maxEpochCount;
    pageBytes = Math.max(2 * MAX_BLOCK_BYTES, Integer.BYTES << allocator.getPageShift());
    pageList = new PageList(allocator, verifier, pageBytes);
    headerShift = Math.min(MAX_HEADER_PAGE_SHIFT, allocator.getPageShift() + 2) - HEADER_SHIFT;
    headerList = new PageList(allocator, verifier, 1 << (headerShift + HEADER_SHIFT));
    pageOffset = pageBytes;
  }

  Stream<Page> streamPages() {
    return Stream.concat(headerList.streamPages(), pageList.streamPages());
  }

  long get(int index) {
    Layout current = layout;
    if (index < current.packedCount) {
      verifyBlock(current, index >>> BLOCK_SHIFT);
    }
    return readValue(current, index);
  }

  /** As {@link #get}, for a caller that verifies the value by other means than its block. */
  long getUnverified(int index) {
    return readValue(layout, index);
  }

  private long readValue(Layout current, int index) {
    int position = index & (BLOCK_SIZE - 1);
    if (index >= current.packedCount) {
      return current.tail[position];
    }
    int block = index >>> BLOCK_SHIFT;
    ByteBuffer headers = current.headerPages[block >>> headerShift];
    long location = headers.getLong(getHeaderOffset(block) + Long.BYTES);
    return headers.getLong(getHeaderOffset(block))
        + readBits(current.pages[(int) (location >>> 32)], (int) location, position);
  }

  private int getHeaderOffset(int block) {
    return (block & ((1 << headerShift) - 1)) << HEADER_SHIFT;
  }

  /** Returns the verified page, byte offset and bit width of {@code block}. */
  private long readLocation(ByteBuffer[] headerPages, int block) {
    headerList.verifyByte(block >>> headerShift, getHeaderOffset(block));
    return headerPages[block >>> headerShift].getLong(getHeaderOffset(block) + Long.BYTES);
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
      verifyBlock(current, block);
      ByteBuffer headers = current.headerPages[block >>> headerShift];
      long minimum = headers.getLong(getHeaderOffset(block));
      long location = headers.getLong(getHeaderOffset(block) + Long.BYTES);
      ByteBuffer page = current.pages[(int) (location >>> 32)];
      do {
        target[next] = minimum + readBits(page, (int) location, indexes[next] & (BLOCK_SIZE - 1));
        next++;
      } while (next < count && indexes[next] >>> BLOCK_SHIFT == block);
    }
  }

  /** The epoch's address does not depend on the header, so their cache misses overlap. */
  private void verifyBlock(Layout current, int block) {
    if (block >= current.verifiedEpochs.length
        || !ReadEpochs.isCurrent(current.verifiedEpochs[block])) {
      verifyBytes(current, block);
    }
  }

  private void verifyBytes(Layout current, int block) {
    int epoch = ReadEpochs.getNewestEpoch();
    long location = readLocation(current.headerPages, block);
    pageList.verifyRange((int) (location >>> 32), (int) location >>> 8, getEndOffset(location));
    if (block < current.verifiedEpochs.length) {
      current.verifiedEpochs[block] = epoch;
    }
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

  /** Returns the number of values. Only for the thread that appends. */
  int getCount() {
    return layout.packedCount + tailCount;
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
    int blockCount = count >>> BLOCK_SHIFT;
    for (int index = count & -BLOCK_SIZE; index < count; index++) {
      image.fields.writeSignedVarint(get(index));
    }
    long location = blockCount == 0 ? 0 : readLocation(layout.headerPages, blockCount - 1);
    headerList.writeTo(image, (long) blockCount << HEADER_SHIFT);
    // Reading a block of width 0 needs its page, even if that is empty.
    int pageCount = blockCount == 0 ? 0 : (int) (location >>> 32) + 1;
    pageList.writeTo(image, pageCount, getEndOffset(location));
  }

  /** Replaces the values of this column, which has no packed block, with {@code count} others. */
  void readFrom(ImageReader image, int count) {
    int blockCount = count >>> BLOCK_SHIFT;
    long[] tail = new long[BLOCK_SIZE];
    tailCount = count & (BLOCK_SIZE - 1);
    for (int index = 0; index < tailCount; index++) {
      tail[index] = image.fields.readSignedVarint();
    }
    ByteBuffer[] headerPages = headerList.readFrom(image);
    pageOffset =
        blockCount == 0 ? pageBytes : getEndOffset(readLocation(headerPages, blockCount - 1));
    layout =
        new Layout(
            count - tailCount,
            headerPages,
            createEpochs(blockCount),
            pageList.readFrom(image),
            tail);
  }

  private int[] createEpochs(int blockCount) {
    return new int[Math.min(blockCount + blockCount / 8 + 1, maxEpochCount)];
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
    int block = current.packedCount >>> BLOCK_SHIFT;
    ByteBuffer[] headerPages =
        block >>> headerShift < current.headerPages.length
            ? current.headerPages
            : headerList.growTo(current.headerPages.length + 1);
    int[] verifiedEpochs =
        Math.min(block, maxEpochCount - 1) < current.verifiedEpochs.length
            ? current.verifiedEpochs
            : createEpochs(block);
    headerPages[block >>> headerShift]
        .putLong(getHeaderOffset(block), minimum)
        .putLong(
            getHeaderOffset(block) + Long.BYTES,
            (long) (pages.length - 1) << 32 | (long) pageOffset << 8 | width);
    headerList.extendChecksums((block + 1L) << HEADER_SHIFT);
    if (width > 0) {
      writeBits(values, start, minimum, width, pages[pages.length - 1]);
    }
    pageList.extendChecksums((pages.length - 1L) * pageBytes + pageOffset);
    layout =
        new Layout(current.packedCount + BLOCK_SIZE, headerPages, verifiedEpochs, pages, nextTail);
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
