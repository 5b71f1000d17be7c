package hometree.tree.order;

import hometree.codec.ZoneOffsets;
import hometree.model.HouseholdZone;
import hometree.tree.column.RowColumns;
import hometree.tree.column.SegmentColumn;

/**
 * The named rows of each sealed segment in one ascending {@link RowOrder}. Word 0 of a segment is
 * their count; each further word holds four 16-bit offsets from its first row. Thread-safe.
 */
final class Permutations {
  static final int OFFSETS_PER_WORD = Long.SIZE / Character.SIZE;

  private static final int MAX_COPIED_WORDS = 128;

  /** Receives offsets in no particular order. */
  interface OffsetVisitor {
    void visitOffset(char offset);

    /** Receives four offsets in each of the first {@code count} of {@code words}. */
    void visitWords(long[] words, int count);
  }

  private final SegmentColumn column;
  private final int segmentShift;

  /** Opens the permutations. Only {@link RowOrder#TAKEN} depends on {@code zone}. */
  Permutations(RowColumns columns, RowOrder order, HouseholdZone zone) {
    segmentShift = columns.getTable().getSegmentShift();
    column =
        new SegmentColumn(
            columns.getTable(),
            order.name(),
            order == RowOrder.TAKEN ? new ZoneOffsets(zone, "").encode().data() : new byte[0],
            (firstRow, endRow) -> {
              SortKeys keys = new SortKeys(columns, order, zone, false);
              return encodeRows(
                  RowSorter.sortAll(keys, columns.listNamedRows(firstRow, endRow)), firstRow);
            });
  }

  SegmentColumn getColumn() {
    return column;
  }

  int getLength(int segment) {
    return (int) column.getWord(segment, 0);
  }

  /** Returns the offset at {@code index} in the low 16 bits, and above it the rest of its word. */
  long getOffsets(int segment, int index) {
    return column.getWord(segment, 1 + (index >>> 2)) >>> (index * Character.SIZE);
  }

  int getRow(int segment, int index) {
    return (segment << segmentShift) + (char) getOffsets(segment, index);
  }

  /** Returns the first word of the key of the row at {@code index}. */
  long readKey(SortKeys keys, int segment, int index) {
    return keys.getWord(getRow(segment, index), 0);
  }

  /** Copies the offsets at {@code [from, to)}, in pieces, to {@code visitor}. */
  void forEachOffsets(int segment, int from, int to, OffsetVisitor visitor) {
    long[] words = new long[Math.min(MAX_COPIED_WORDS, (to - from) / OFFSETS_PER_WORD)];
    for (int index = from; index < to; ) {
      int wordCount =
          index % OFFSETS_PER_WORD == 0
              ? Math.min(words.length, (to - index) / OFFSETS_PER_WORD)
              : 0;
      if (wordCount == 0) {
        visitor.visitOffset((char) getOffsets(segment, index++));
      } else {
        column.readWords(segment, 1 + index / OFFSETS_PER_WORD, wordCount, words);
        visitor.visitWords(words, wordCount);
        index += wordCount * OFFSETS_PER_WORD;
      }
    }
  }

  private static long[] encodeRows(int[] rows, int firstRow) {
    long[] words = new long[1 + Math.ceilDiv(rows.length, OFFSETS_PER_WORD)];
    words[0] = rows.length;
    for (int index = 0; index < rows.length; index++) {
      words[1 + (index >>> 2)] |= (long) (rows[index] - firstRow) << (index * Character.SIZE);
    }
    return words;
  }
}
