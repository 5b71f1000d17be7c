package hometree.tree.order;

import hometree.tree.column.RowColumns;
import hometree.tree.column.SegmentColumn;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each sealed segment, a hash table from name hashes to rows. A page probes every segment for
 * each of its names, so a probe reads one <i>line</i> of 64 bytes, which holds its own checksum,
 * instead of verifying a block of the index. Thread-safe.
 *
 * <p>A line is 16 values of 32 bits: a header, the entries and the checksum. The header is the
 * entry count, and above it the index of the line that continues the bucket, or 0. An entry is the
 * high half of a hash and a 16-bit row offset.
 */
final class NameHashTables {
  private static final int WORDS_PER_LINE = 8;
  private static final int ENTRIES_PER_LINE = 2 * WORDS_PER_LINE - 2;
  private static final int COUNT_BITS = 4;

  /** With distinct names, one bucket in 12 then needs a second line. */
  private static final int ROWS_PER_BUCKET = 10;

  private final RowColumns columns;
  private final int bucketCount;
  private final SegmentColumn column;

  NameHashTables(RowColumns columns) {
    this.columns = columns;
    bucketCount = (1 << columns.getTable().getSegmentShift()) / ROWS_PER_BUCKET;
    column = new SegmentColumn(columns.getTable(), "hashes", new byte[] {2}, this::encodeTable);
  }

  SegmentColumn getColumn() {
    return column;
  }

  /**
   * Visits the members of {@code segment} that have one of the first {@code hashCount} of {@code
   * hashes}. A hash for whose row {@code visitor} returns false is removed from {@code hashes}.
   *
   * @return the number of remaining hashes
   */
  int visitMembers(DenseSegment segment, int[] hashes, int hashCount, IntPredicate visitor) {
    long[] firstWords = new long[hashCount];
    // This loop has no unpredictable branch, so its cache misses overlap.
    for (int index = 0; index < hashCount; index++) {
      firstWords[index] = readFirstWord(segment, getBucket(hashes[index]));
    }
    long[] line = new long[WORDS_PER_LINE];
    int remainingCount = 0;
    for (int index = 0; index < hashCount; index++) {
      line[0] = firstWords[index];
      if (visitBucket(segment, hashes[index], line, visitor)) {
        hashes[remainingCount++] = hashes[index];
      }
    }
    return remainingCount;
  }

  /** {@code line} is a buffer that has the first word of the bucket. */
  private boolean visitBucket(DenseSegment segment, int hash, long[] line, IntPredicate visitor) {
    for (int lineIndex = getBucket(hash); ; line[0] = readFirstWord(segment, lineIndex)) {
      for (int index = 1; index < WORDS_PER_LINE; index++) {
        line[index] = column.getUnverifiedWord(segment.index(), lineIndex * WORDS_PER_LINE + index);
      }
      if (getValue(line, ENTRIES_PER_LINE + 1)
          != computeChecksum(line, 0, segment.firstRow(), lineIndex)) {
        // As for a block, the flag keeps the result from leaving.
        var _ =
            columns
                .getTable()
                .reportDamage(
                    "line " + lineIndex + " of a table of names does not match its checksum");
        return true;
      }
      for (int index = (int) line[0] & ((1 << COUNT_BITS) - 1); index > 0; index--) {
        int entry = getValue(line, index);
        if ((entry ^ hash) >>> Character.SIZE == 0 && segment.getMemberBit((char) entry) != 0) {
          int row = segment.firstRow() + (char) entry;
          if (columns.getNameHash(row) == hash && !visitor.test(row)) {
            return false;
          }
        }
      }
      lineIndex = (int) line[0] >>> COUNT_BITS;
      if (lineIndex == 0) {
        return true;
      }
    }
  }

  private long readFirstWord(DenseSegment segment, int lineIndex) {
    return column.getUnverifiedWord(segment.index(), lineIndex * WORDS_PER_LINE);
  }

  private int getBucket(int hash) {
    return ((char) hash * bucketCount) >>> Character.SIZE;
  }

  private static int getValue(long[] line, int index) {
    return (int) (line[index >>> 1] >>> (index * Integer.SIZE));
  }

  /**
   * Hashes the line at {@code start} in {@code words} with its position. Each step is a bijection
   * of a 32-bit value, so damage within one value always changes the result.
   */
  private static int computeChecksum(long[] words, int start, int firstRow, int lineIndex) {
    int sum = HashCommon.murmurHash3(firstRow + lineIndex + 1);
    for (int index = 0; index <= ENTRIES_PER_LINE; index++) {
      int value = (int) (words[start + (index >>> 1)] >>> (index * Integer.SIZE));
      sum += HashCommon.murmurHash3(value + (index + 1) * 0x9E37_79B9);
    }
    return sum;
  }

  private long[] encodeTable(int firstRow, int endRow) {
    int[] rows = columns.listNamedRows(firstRow, endRow);
    int lineCount = rows.length == 0 ? 0 : bucketCount;
    long[] words = new long[(lineCount + rows.length / ENTRIES_PER_LINE) * WORDS_PER_LINE];
    int[] lastLines = IntStream.range(0, bucketCount).toArray();
    for (int row : rows) {
      int hash = columns.getNameHash(row);
      int bucket = getBucket(hash);
      if ((int) words[lastLines[bucket] * WORDS_PER_LINE] == ENTRIES_PER_LINE) {
        words[lastLines[bucket] * WORDS_PER_LINE] |= (long) lineCount << COUNT_BITS;
        lastLines[bucket] = lineCount++;
      }
      int start = lastLines[bucket] * WORDS_PER_LINE;
      int index = (int) ++words[start];
      long entry = Integer.toUnsignedLong((hash & ~Character.MAX_VALUE) | (row - firstRow));
      words[start + (index >>> 1)] |= entry << (index * Integer.SIZE);
    }
    for (int line = 0; line < lineCount; line++) {
      int start = line * WORDS_PER_LINE;
      words[start + WORDS_PER_LINE - 1] |=
          (long) computeChecksum(words, start, firstRow, line) << Integer.SIZE;
    }
    return Arrays.copyOf(words, lineCount * WORDS_PER_LINE);
  }
}
