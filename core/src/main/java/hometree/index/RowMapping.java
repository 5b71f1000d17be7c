package hometree.index;

import static hometree.index.RecordTable.NONE;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Maps the rows of a table to those of its compacted copy, which lacks the rows that one snapshot
 * had replaced. The copy begins with that snapshot's {@linkplain RecordTable#isCompactTombstone
 * compact tombstones}, whose blocks then pack into a few bytes per row. The other rows are
 * <i>retained</i> in their order, later rows included. Immutable.
 */
public final class RowMapping {
  private final ReplicaSnapshot sourceSnapshot;
  private final RecordTable source;

  /** The retained rows. The bits from the snapshot's row count on are set. */
  private final long[] retainedWords;

  private final long[] tombstoneWords;

  /** Per word, and for the end: the number of rows before it that are not retained. */
  private final int[] removedCounts;

  /** Per word, and for the end: the number of tombstones before it. */
  private final int[] tombstoneCounts;

  RowMapping(ReplicaSnapshot snapshot) {
    sourceSnapshot = snapshot;
    source = snapshot.getTable();
    retainedWords = new long[Math.ceilDiv(snapshot.getRowCount(), Long.SIZE)];
    tombstoneWords = new long[retainedWords.length];
    Arrays.fill(retainedWords, -1L);
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      int previous = source.getPreviousRow(row);
      if (previous != NONE) {
        retainedWords[previous >>> 6] &= ~(1L << previous);
        tombstoneWords[previous >>> 6] &= ~(1L << previous);
      }
      if (!snapshot.isLive(row) && source.isCompactTombstone(row)) {
        retainedWords[row >>> 6] &= ~(1L << row);
        tombstoneWords[row >>> 6] |= 1L << row;
      }
    }
    removedCounts = new int[retainedWords.length + 1];
    tombstoneCounts = new int[retainedWords.length + 1];
    for (int index = 0; index < retainedWords.length; index++) {
      removedCounts[index + 1] = removedCounts[index] + Long.bitCount(~retainedWords[index]);
      tombstoneCounts[index + 1] = tombstoneCounts[index] + Long.bitCount(tombstoneWords[index]);
    }
  }

  /** Returns whether this maps the rows of {@code table}. */
  public boolean appliesTo(RecordTable table) {
    return source.equals(table);
  }

  /** Returns the snapshot whose replaced rows the copy lacks. */
  public ReplicaSnapshot getSourceSnapshot() {
    return sourceSnapshot;
  }

  /** Returns the rows of the copy of {@link #getSourceSnapshot}. */
  public int countRetainedRows() {
    return countRetainedBefore(sourceSnapshot.getRowCount());
  }

  /** Returns the retained {@code rows}, as rows of the copy. */
  public RoaringBitmap mapRows(RoaringBitmap rows) {
    RoaringBitmapWriter<RoaringBitmap> mapped = RoaringBitmapWriter.writer().get();
    rows.forEach((int row) -> {
      if (isRetained(row)) {
        mapped.add(countRetainedBefore(row));
      }
    });
    return mapped.get();
  }

  boolean isRetained(int row) {
    return (getRetainedWord(row >>> 6) & (1L << row)) != 0;
  }

  boolean isTombstone(int row) {
    return row >>> 6 < tombstoneWords.length && (tombstoneWords[row >>> 6] & (1L << row)) != 0;
  }

  int getTombstoneCount() {
    return tombstoneCounts[tombstoneWords.length];
  }

  /** Returns {@link #isRetained} of the 64 rows from {@code 64 * wordIndex}, lowest bit first. */
  long getRetainedWord(int wordIndex) {
    return wordIndex < retainedWords.length ? retainedWords[wordIndex] : -1L;
  }

  /** Returns the new number of the first retained row from {@code row} on. */
  int countRetainedBefore(int row) {
    int wordIndex = Math.min(row >>> 6, retainedWords.length);
    long removedInWord = ~getRetainedWord(wordIndex) & ((1L << row) - 1);
    return getTombstoneCount() + row - removedCounts[wordIndex] - Long.bitCount(removedInWord);
  }

  /** Returns the new number of {@code row}, which is retained or a tombstone. */
  int mapRow(int row) {
    return isTombstone(row)
        ? tombstoneCounts[row >>> 6] + Long.bitCount(tombstoneWords[row >>> 6] & ((1L << row) - 1))
        : countRetainedBefore(row);
  }
}
