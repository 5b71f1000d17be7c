package hometree.api.offline;

import java.util.Arrays;
import java.util.BitSet;
import org.roaringbitmap.RoaringBitmap;

/** Translates sets of rows to the <i>ranks</i> that they have in one block. Immutable. */
final class RankTable {
  /** Must not be modified. */
  final RoaringBitmap blockRows;

  private final int[] sortedRows;

  /** The rank of each of {@link #sortedRows}. */
  private final int[] ranks;

  /** {@code rows} is in the order of the ranks. */
  RankTable(int[] rows) {
    long[] pairs = new long[rows.length];
    Arrays.setAll(pairs, rank -> (long) rows[rank] << Integer.SIZE | rank);
    Arrays.sort(pairs);
    sortedRows = new int[rows.length];
    ranks = new int[rows.length];
    for (int index = 0; index < pairs.length; index++) {
      sortedRows[index] = (int) (pairs[index] >>> Integer.SIZE);
      ranks[index] = (int) pairs[index];
    }
    blockRows = RoaringBitmap.bitmapOf(sortedRows);
  }

  /** Returns the elements of {@code rows} at the indexes {@code ranks}. */
  static int[] selectRows(int[] rows, BitSet ranks) {
    int[] selected = new int[ranks.cardinality()];
    for (int index = 0, rank = -1; index < selected.length; index++) {
      rank = ranks.nextSetBit(rank + 1);
      selected[index] = rows[rank];
    }
    return selected;
  }

  /** Returns the ranks of those of {@code members} that are in the block. */
  BitSet findRanks(RoaringBitmap members) {
    int[] rows = RoaringBitmap.and(members, blockRows).toArray();
    long[] words = new long[rows.length == 0 ? 0 : Math.ceilDiv(ranks.length, Long.SIZE)];
    int index = 0;
    for (int row : rows) {
      if (sortedRows[index] != row) {
        index = Arrays.binarySearch(sortedRows, index, sortedRows.length, row);
      }
      int rank = ranks[index++];
      words[rank / Long.SIZE] |= 1L << rank;
    }
    return BitSet.valueOf(words);
  }
}
