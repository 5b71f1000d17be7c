package hometree.tree.column;

import java.util.Collection;

/**
 * For each sealed segment and {@link Kind}, the bitmap of the rows with that kind. A rule then
 * reads one bit per row instead of its 16-bit code. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the image's format.
public final class KindBitmaps {
  private final RowColumns columns;
  private final int segmentShift;
  private final SegmentColumn bitmaps;

  public KindBitmaps(RowColumns columns) {
    this.columns = columns;
    segmentShift = columns.getTable().getSegmentShift();
    bitmaps = new SegmentColumn(columns.getTable(), "kinds", new byte[0], this::encodeBitmaps);
  }

  /** Returns {@code kinds} in the form that {@link #readWord} takes. */
  public static int encodeKinds(Collection<Kind> kinds) {
    return kinds.stream()
        .mapToInt(kind -> 1 << kind.ordinal())
        .reduce(0, (left, right) -> left | right);
  }

  public SegmentColumn getColumn() {
    return bitmaps;
  }

  public boolean covers(int row) {
    return row >>> segmentShift < bitmaps.getSealedCount();
  }

  /**
   * Returns which of the 64 covered rows from {@code firstRow} are named and have one of {@code
   * kinds}.
   */
  public long readWord(int firstRow, int kinds) {
    int segment = firstRow >>> segmentShift;
    long word = 0;
    for (int rest = bitmaps.isEmpty(segment) ? 0 : kinds; rest != 0; rest &= rest - 1) {
      word |= bitmaps.getWord(segment, getWordIndex(Integer.numberOfTrailingZeros(rest), firstRow));
    }
    return word;
  }

  private int getWordIndex(int kindIndex, int row) {
    return (kindIndex << segmentShift | (row & ((1 << segmentShift) - 1))) >>> 6;
  }

  private long[] encodeBitmaps(int firstRow, int endRow) {
    int[] rows = columns.listNamedRows(firstRow, endRow);
    long[] words = new long[rows.length == 0 ? 0 : getWordIndex(Kind.values().length, 0)];
    for (int row : rows) {
      words[getWordIndex(columns.getKind(row).ordinal(), row)] |= 1L << row;
    }
    return words;
  }
}
