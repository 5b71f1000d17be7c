package hometree.tree.column;

import hometree.index.RecordTable;
import java.util.function.IntConsumer;

/**
 * An inverted index over the names of sealed segments. For each bucket of trigrams of the {@link
 * SearchFolding search form}, it has a bitmap of the <i>words</i>, groups of 64 rows, in which a
 * name has such a trigram. A search reads 128 bytes per trigram and segment, and skips the other
 * words. Like {@link NameSignatures}, it ignores ASCII punctuation. Thread-safe.
 */
public final class NameTrigrams {
  /** This takes 4 bytes per row. The names of a word typically fill a seventh of the buckets. */
  private static final int BUCKET_BITS = 11;

  /** The rows of the 64 words that one mask describes. */
  public static final int ROWS_PER_MASK = Long.SIZE * Long.SIZE;

  private final RowColumns columns;
  private final int segmentShift;
  private final int masksPerSegment;
  private final SegmentColumn bitmaps;

  NameTrigrams(RecordTable table, RowColumns columns) {
    this.columns = columns;
    segmentShift = table.getSegmentShift();
    masksPerSegment = Math.ceilDiv(1 << segmentShift, ROWS_PER_MASK);
    bitmaps = new SegmentColumn(table, "trigrams", new byte[0], this::encodeBitmaps);
  }

  /**
   * Visits the bucket of each trigram in the first {@code length} bytes of the search form {@code
   * text}.
   */
  public static void forEachBucket(byte[] text, int length, IntConsumer action) {
    int trigram = 0;
    for (int index = 0; index < length; index++) {
      int value = text[index] & 0xff;
      if (NameSignatures.isIndexed(value)) {
        trigram = (trigram << Byte.SIZE | value) & 0xff_ffff;
        if (trigram > 0xffff) {
          action.accept((trigram * 0x9E37_79B9) >>> (Integer.SIZE - BUCKET_BITS));
        }
      }
    }
  }

  public SegmentColumn getColumn() {
    return bitmaps;
  }

  /**
   * Returns which of the 64 words from {@code firstRow}, a multiple of {@link #ROWS_PER_MASK}, are
   * unsealed or have all {@code buckets}.
   */
  public long selectWords(int firstRow, int[] buckets) {
    int rowStep = Math.min(ROWS_PER_MASK, 1 << segmentShift);
    long words = 0;
    for (int offset = 0; offset < ROWS_PER_MASK; offset += rowStep) {
      int segment = (firstRow + offset) >>> segmentShift;
      if (segment >= bitmaps.getSealedCount()) {
        return words | -1L << (offset / Long.SIZE);
      }
      int maskIndex = firstRow / ROWS_PER_MASK & (masksPerSegment - 1);
      long passed = bitmaps.isEmpty(segment) ? 0 : -1L >>> (Long.SIZE - rowStep / Long.SIZE);
      for (int index = 0; index < buckets.length && passed != 0; index++) {
        passed &= bitmaps.getWord(segment, buckets[index] * masksPerSegment + maskIndex);
      }
      words |= passed << (offset / Long.SIZE);
    }
    return words;
  }

  private long[] encodeBitmaps(int firstRow, int endRow) {
    int[] rows = columns.listNamedRows(firstRow, endRow);
    long[] masks = new long[rows.length == 0 ? 0 : masksPerSegment << BUCKET_BITS];
    NameBuffer buffer = new NameBuffer(columns.getTable());
    for (int row : rows) {
      int wordIndex = (row - firstRow) / Long.SIZE;
      int length = buffer.loadSearchForm(row);
      forEachBucket(
          buffer.getBytes(),
          length,
          bucket -> masks[bucket * masksPerSegment + wordIndex / Long.SIZE] |= 1L << wordIndex);
    }
    return masks;
  }
}
