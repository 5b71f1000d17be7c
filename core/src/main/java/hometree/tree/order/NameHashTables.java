package hometree.tree.order;

import hometree.tree.column.RowColumns;
import hometree.tree.column.SegmentColumn;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each sealed range of rows, a hash table from name hashes to rows. The ranges are segments, or
 * <i>tiers</i> of 16 segments. A page probes every range for each of its names, so a probe reads
 * one <i>line</i> of 64 bytes, which holds its own checksum, instead of verifying a block of the
 * index. Thread-safe.
 *
 * <p>A line is 16 values of 32 bits: a header, the entries and the checksum. The header is the
 * entry count, and above it the index of the line that continues the bucket, or 0. An entry is the
 * high bits of a hash, and below them a row's offset in its range.
 */
final class NameHashTables {
  private static final int TIER_SHIFT = 4;
  private static final int WORDS_PER_LINE = 8;
  private static final int ENTRIES_PER_LINE = 2 * WORDS_PER_LINE - 2;
  private static final int COUNT_BITS = 4;

  /** With distinct names, one bucket in 12 then needs a second line. */
  private static final int ROWS_PER_BUCKET = 10;

  /** The base-2 logarithm of the number of rows in a range. */
  final int rangeShift;

  private final RowColumns columns;
  private final int offsetMask;
  private final int bucketCount;
  private final SegmentColumn column;

  /** A range gets no table if {@code isCovered} accepts its first row when it is sealed. */
  private NameHashTables(RowColumns columns, String name, int rangeShift, IntPredicate isCovered) {
    this.columns = columns;
    this.rangeShift = rangeShift;
    offsetMask = (1 << rangeShift) - 1;
    bucketCount = (1 << rangeShift) / ROWS_PER_BUCKET;
    column =
        new SegmentColumn(
            columns.getTable(),
            name,
            new byte[0],
            rangeShift,
            (firstRow, endRow) ->
                isCovered.test(firstRow) ? new long[0] : encodeTable(firstRow, endRow));
  }

  static NameHashTables openTiers(RowColumns columns) {
    return new NameHashTables(
        columns, "tier hashes", columns.getTable().getSegmentShift() + TIER_SHIFT, _ -> false);
  }

  /** Opens the tables of the segments that are sealed before their tier in {@code tiers}. */
  static NameHashTables openSegments(RowColumns columns, NameHashTables tiers) {
    return new NameHashTables(
        columns, "hashes", columns.getTable().getSegmentShift(), tiers::hasTableAt);
  }

  SegmentColumn getColumn() {
    return column;
  }

  boolean hasTableAt(int row) {
    return row >>> rangeShift < column.getSealedCount() && !column.isEmpty(row >>> rangeShift);
  }

  /**
   * Visits the rows of table {@code range} that have one of the first {@code hashCount} of {@code
   * hashes} and pass {@code isMember}. A hash for whose row {@code visitor} returns false is
   * removed from {@code hashes}.
   *
   * @return the number of remaining hashes
   */
  int visitMembers(
      int range, int[] hashes, int hashCount, IntPredicate isMember, IntPredicate visitor) {
    long[] firstWords = new long[hashCount];
    // This loop has no unpredictable branch, so its cache misses overlap.
    for (int index = 0; index < hashCount; index++) {
      firstWords[index] = readFirstWord(range, getBucket(hashes[index]));
    }
    long[] line = new long[WORDS_PER_LINE];
    int remainingCount = 0;
    for (int index = 0; index < hashCount; index++) {
      line[0] = firstWords[index];
      if (visitBucket(range, hashes[index], line, isMember, visitor)) {
        hashes[remainingCount++] = hashes[index];
      }
    }
    return remainingCount;
  }

  /** {@code line} is a buffer that has the first word of the bucket. */
  private boolean visitBucket(
      int range, int hash, long[] line, IntPredicate isMember, IntPredicate visitor) {
    int firstRow = range << rangeShift;
    for (int lineIndex = getBucket(hash); ; line[0] = readFirstWord(range, lineIndex)) {
      for (int index = 1; index < WORDS_PER_LINE; index++) {
        line[index] = column.getUnverifiedWord(range, lineIndex * WORDS_PER_LINE + index);
      }
      if (getValue(line, ENTRIES_PER_LINE + 1) != computeChecksum(line, 0, firstRow, lineIndex)) {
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
        int row = firstRow + (entry & offsetMask);
        if ((entry ^ hash) >>> rangeShift == 0
            && isMember.test(row)
            && columns.getNameHash(row) == hash
            && !visitor.test(row)) {
          return false;
        }
      }
      lineIndex = (int) line[0] >>> COUNT_BITS;
      if (lineIndex == 0) {
        return true;
      }
    }
  }

  private long readFirstWord(int range, int lineIndex) {
    return column.getUnverifiedWord(range, lineIndex * WORDS_PER_LINE);
  }

  private int getBucket(int hash) {
    return (int) (((long) (hash & offsetMask) * bucketCount) >>> rangeShift);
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
    // Counting first spares a small heap a second copy of a tier's 7 MB.
    int[] entryCounts = new int[bucketCount];
    forEachName(firstRow, endRow, (_, hash) -> entryCounts[getBucket(hash)]++);
    if (Arrays.stream(entryCounts).allMatch(count -> count == 0)) {
      return new long[0];
    }
    int lineCount =
        Arrays.stream(entryCounts)
            .map(count -> Math.max(1, Math.ceilDiv(count, ENTRIES_PER_LINE)))
            .sum();
    long[] words = new long[lineCount * WORDS_PER_LINE];
    int[] lastLines = IntStream.range(0, bucketCount).toArray();
    int[] usedLineCount = {bucketCount};
    forEachName(
        firstRow,
        endRow,
        (row, hash) -> {
          int bucket = getBucket(hash);
          if ((int) words[lastLines[bucket] * WORDS_PER_LINE] == ENTRIES_PER_LINE) {
            words[lastLines[bucket] * WORDS_PER_LINE] |= (long) usedLineCount[0] << COUNT_BITS;
            lastLines[bucket] = usedLineCount[0]++;
          }
          int start = lastLines[bucket] * WORDS_PER_LINE;
          int index = (int) ++words[start];
          long entry = Integer.toUnsignedLong((hash & ~offsetMask) | (row - firstRow));
          words[start + (index >>> 1)] |= entry << (index * Integer.SIZE);
        });
    for (int line = 0; line < lineCount; line++) {
      int start = line * WORDS_PER_LINE;
      words[start + WORDS_PER_LINE - 1] |=
          (long) computeChecksum(words, start, firstRow, line) << Integer.SIZE;
    }
    return words;
  }

  /** Passes each named row in {@code [firstRow, endRow)} and its hash to {@code action}. */
  private void forEachName(int firstRow, int endRow, NameVisitor action) {
    int[] hashes = new int[RowSelection.BATCH_ROWS];
    for (int start = firstRow; start < endRow; start += hashes.length) {
      int[] rows = columns.listNamedRows(start, Math.min(endRow, start + hashes.length));
      columns.readNameHashes(rows, rows.length, hashes);
      for (int index = 0; index < rows.length; index++) {
        action.visitName(rows[index], hashes[index]);
      }
    }
  }

  private interface NameVisitor {
    void visitName(int row, int hash);
  }
}
