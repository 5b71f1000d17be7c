package hometree.api.offline;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Translates sets of rows to the <i>ranks</i> that they have in one block. Immutable. */
final class RankTable {
  /** Must not be modified. */
  final RoaringBitmap blockRows;

  private final int[] rows;
  private final Int2IntMap ranksByRow;

  /** {@code rows} is in the order of the ranks. */
  RankTable(int[] rows) {
    this.rows = rows;
    ranksByRow = new Int2IntOpenHashMap(rows, IntStream.range(0, rows.length).toArray());
    // The library sorts its argument.
    blockRows = RoaringBitmap.bitmapOfUnordered(rows.clone());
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
    int[] memberRows = RoaringBitmap.and(members, blockRows).toArray();
    long[] words = new long[memberRows.length == 0 ? 0 : Math.ceilDiv(rows.length, Long.SIZE)];
    int rank = 0;
    int previousRow = 0;
    for (int row : memberRows) {
      // Most rows are in the order of their ranks, without gaps.
      rank += row - previousRow;
      previousRow = row;
      if (rank >= rows.length || rows[rank] != row) {
        rank = ranksByRow.get(row);
      }
      words[rank / Long.SIZE] |= 1L << rank;
    }
    return BitSet.valueOf(words);
  }
}
