package hometree.tree.order;

import static hometree.index.RecordTable.NONE;

import org.jspecify.annotations.Nullable;

/**
 * Remembers where the last page of one ordered listing began in each {@link SortedRun}. The next
 * page begins a few rows later, so it needs no binary search of whole runs. Thread-safe.
 */
public final class RunBounds {
  /** By segment, an index before which no row follows {@code row}; NONE precedes all rows. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bounds(int row, int[] indexes) {}

  private volatile @Nullable Bounds latest;

  /**
   * Returns the first index in each of {@code runs} after {@code previousRow}, which may be NONE.
   */
  int[] findIndexesAfter(SortKeys keys, SortedRun[] runs, int previousRow) {
    int[] indexes = new int[runs.length];
    if (previousRow != NONE && runs.length > 0) {
      SortKeys.Pivot pivot = keys.createPivot(previousRow);
      Bounds known = latest;
      int[] starts =
          known != null && (known.row == NONE || pivot.compareRow(known.row) <= 0)
              ? known.indexes
              : new int[0];
      for (int i = 0; i < runs.length; i++) {
        SortedRun run = runs[i];
        indexes[i] =
            run.getSegmentIndex() < starts.length
                ? run.findNearIndexAfter(pivot, starts[run.getSegmentIndex()])
                : run.findIndexAfter(pivot, 0, run.getLength());
      }
    }
    storeBounds(runs, previousRow, indexes);
    return indexes;
  }

  /** Declares that no row before each of {@code indexes} in its run follows {@code row}. */
  void storeBounds(SortedRun[] runs, int row, int[] indexes) {
    int[] bySegment = new int[runs.length == 0 ? 0 : runs[runs.length - 1].getSegmentIndex() + 1];
    for (int i = 0; i < runs.length; i++) {
      bySegment[runs[i].getSegmentIndex()] = indexes[i];
    }
    latest = new Bounds(row, bySegment);
  }
}
