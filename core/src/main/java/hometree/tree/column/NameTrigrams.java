package hometree.tree.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.index.RecordTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * An inverted index over the names of sealed segments. For each bucket of trigrams of the {@link
 * SearchFolding search form}, it has a bitmap of the <i>words</i>, groups of 64 rows, in which a
 * name has such a trigram. A search reads 128 bytes per trigram and segment, and skips the other
 * words. A Bloom filter of the segment's 4-grams follows the bitmaps, and lets a rare text skip
 * whole segments. Like {@link NameSignatures}, both ignore ASCII punctuation. Thread-safe.
 */
public final class NameTrigrams {
  /** This takes 4 bytes per row. The names of a word typically fill a seventh of the buckets. */
  private static final int BUCKET_BITS = 11;

  /** The rows of the 64 words that one mask describes. */
  public static final int ROWS_PER_MASK = Long.SIZE * Long.SIZE;

  /** The filter of 4-grams has 4 bits per row. */
  private static final int FILTER_BITS_SHIFT = 2;

  /** What every name that contains some texts has: buckets of trigrams, and hashes of 4-grams. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Query(int[] buckets, int[] gramHashes) {
    /** {@code texts} are in the search form. */
    public static Query ofTexts(List<String> texts) {
      IntSet buckets = new IntOpenHashSet();
      IntSet gramHashes = new IntOpenHashSet();
      for (String text : texts) {
        byte[] bytes = text.getBytes(UTF_8);
        forEachGram(bytes, bytes.length, buckets::add, gramHashes::add);
      }
      return new Query(buckets.toIntArray(), gramHashes.toIntArray());
    }
  }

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
   * Visits the bucket of each trigram in the first {@code length} bytes of {@code text}, and the
   * hash of each 4-gram but those of hexadecimal digits, with which random names would fill any
   * filter.
   */
  private static void forEachGram(
      byte[] text, int length, IntConsumer bucketAction, IntConsumer hashAction) {
    int gram = 0;
    int digitCount = 0;
    for (int index = 0; index < length; index++) {
      int value = text[index] & 0xff;
      if (NameSignatures.isIndexed(value)) {
        gram = gram << Byte.SIZE | value;
        digitCount = value <= 'f' ? digitCount + 1 : 0;
        if (gram >>> 16 != 0) {
          bucketAction.accept(((gram & 0xff_ffff) * 0x9E37_79B9) >>> (Integer.SIZE - BUCKET_BITS));
        }
        if (gram >>> 24 != 0 && digitCount < Integer.BYTES) {
          hashAction.accept(gram * 0x9E37_79B9);
        }
      }
    }
  }

  public SegmentColumn getColumn() {
    return bitmaps;
  }

  /**
   * Returns which of the 64 words from {@code firstRow}, a multiple of {@link #ROWS_PER_MASK}, are
   * unsealed or may have all of {@code query}.
   */
  public long selectWords(int firstRow, Query query) {
    int[] buckets = query.buckets;
    int rowStep = Math.min(ROWS_PER_MASK, 1 << segmentShift);
    long words = 0;
    for (int offset = 0; offset < ROWS_PER_MASK; offset += rowStep) {
      int segment = (firstRow + offset) >>> segmentShift;
      if (segment >= bitmaps.getSealedCount()) {
        return words | -1L << (offset / Long.SIZE);
      }
      int maskIndex = firstRow / ROWS_PER_MASK & (masksPerSegment - 1);
      long passed =
          bitmaps.isEmpty(segment) || !hasGrams(segment, query.gramHashes)
              ? 0
              : -1L >>> (Long.SIZE - rowStep / Long.SIZE);
      for (int index = 0; index < buckets.length && passed != 0; index++) {
        passed &= bitmaps.getWord(segment, buckets[index] * masksPerSegment + maskIndex);
      }
      words |= passed << (offset / Long.SIZE);
    }
    return words;
  }

  private boolean hasGrams(int segment, int[] gramHashes) {
    for (int hash : gramHashes) {
      int bit = getFilterBit(hash);
      if ((bitmaps.getWord(segment, bit >>> 6) >>> bit & 1) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the position of a 4-gram among all bits of a segment. */
  private int getFilterBit(int gramHash) {
    return (masksPerSegment << BUCKET_BITS) * Long.SIZE
        + (gramHash >>> (Integer.SIZE - segmentShift - FILTER_BITS_SHIFT));
  }

  private long[] encodeBitmaps(int firstRow, int endRow) {
    int[] rows = columns.listNamedRows(firstRow, endRow);
    long[] words = new long[rows.length == 0 ? 0 : getFilterBit(-1) / Long.SIZE + 1];
    NameBuffer buffer = new NameBuffer(columns.getTable());
    IntConsumer addGram = hash -> words[getFilterBit(hash) >>> 6] |= 1L << getFilterBit(hash);
    for (int row : rows) {
      int wordIndex = (row - firstRow) / Long.SIZE;
      int length = buffer.loadSearchText(row);
      forEachGram(
          buffer.getBytes(),
          length,
          bucket -> words[bucket * masksPerSegment + wordIndex / Long.SIZE] |= 1L << wordIndex,
          addGram);
    }
    return words;
  }
}
