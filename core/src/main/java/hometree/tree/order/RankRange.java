package hometree.tree.order;

import static hometree.index.RecordTable.NONE;

import hometree.tree.column.ParallelBlocks;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/**
 * The members of an ordered set between two bounds, which a search moves inwards. A step costs a
 * binary search per run and reads only rows between the bounds. Not thread-safe.
 */
final class RankRange {
  /** Splitting a range of this length takes about half a millisecond. */
  private static final long INDEXES_PER_TASK = 1 << 20;

  private final SortKeys keys;
  private final SortedRun[] runs;

  // Per run: the range of indexes, and the number of members in it.
  private int[] starts;
  private int[] ends;
  private int[] memberCounts;

  private RoaringBitmap scannedRows;
  private int firstRank;

  /** Creates the range of all members of {@code runs} and all {@code scannedRows}. */
  RankRange(SortKeys keys, SortedRun[] runs, RoaringBitmap scannedRows) {
    this.keys = keys;
    this.runs = runs;
    this.scannedRows = scannedRows;
    starts = new int[runs.length];
    ends = Arrays.stream(runs).mapToInt(SortedRun::getLength).toArray();
    memberCounts = Arrays.stream(runs).mapToInt(SortedRun::getMemberCount).toArray();
  }

  /**
   * Splits the range after {@code pivotRow}, which must be in it, and keeps the part with the
   * zero-based {@code keptRank}.
   *
   * @return the number of members of the whole set up to and including {@code pivotRow}
   */
  int splitAfter(int pivotRow, int keptRank) {

    int[] splits = new int[runs.length];
    int[] lowerCounts = new int[runs.length];
    RoaringBitmap lowerRows = RangeScanner.selectRows(keys, scannedRows, NONE, pivotRow);
    long indexCount = (long) Arrays.stream(ends).sum() - Arrays.stream(starts).sum();
    int runsPerTask =
        Math.clamp(INDEXES_PER_TASK * runs.length / (indexCount + 1), 1, Integer.MAX_VALUE);
    ParallelBlocks.processRange(
        keys.getExecutor(),
        0,
        runs.length,
        runsPerTask,
        () -> {
          SortKeys.Pivot pivot = keys.copyKeys().createPivot(pivotRow);
          return (from, to) -> {
            for (int i = from; i < to; i++) {
              splits[i] =
                  memberCounts[i] == 0
                      ? starts[i]
                      : runs[i].findIndexAfter(pivot, starts[i], ends[i]);
              lowerCounts[i] = countMembersBefore(i, splits[i]);
            }
          };
        });
    int rank = firstRank + lowerRows.getCardinality() + Arrays.stream(lowerCounts).sum();
    if (rank <= keptRank) {
      firstRank = rank;
      starts = splits;
      Arrays.setAll(memberCounts, i -> memberCounts[i] - lowerCounts[i]);
      scannedRows = SharedBitmaps.subtract(scannedRows, lowerRows);
    } else {
      ends = splits;
      memberCounts = lowerCounts;
      scannedRows = lowerRows;
    }
    return rank;
  }

  /** Returns the index in each run at which the range starts. */
  int[] getStarts() {
    return starts;
  }

  /** Counts on the shorter side of {@code split}. */
  private int countMembersBefore(int runIndex, int split) {
    SortedRun run = runs[runIndex];
    return split - starts[runIndex] <= ends[runIndex] - split
        ? run.countMembers(starts[runIndex], split)
        : memberCounts[runIndex] - run.countMembers(split, ends[runIndex]);
  }
}
