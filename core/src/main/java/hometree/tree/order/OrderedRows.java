package hometree.tree.order;

import static hometree.index.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of rows in one order and direction. Dense segments are merged through their stored
 * permutations, and the other members are selected by top-K. Not thread-safe.
 */
public final class OrderedRows {
  /** Merging and discarding this many rows is cheaper than another step of rank selection. */
  private static final int MAX_SKIPPED_ROWS = 256;

  /** A member or NONE, and the number of members up to and including it. */
  private record Anchor(int row, int rank) {}

  private final SortKeys keys;
  private final RoaringBitmap members;
  private final SortedRun[] runs;
  private final RoaringBitmap scannedRows;
  private RunBounds bounds = new RunBounds();

  OrderedRows(SortKeys keys, Permutations permutations, RoaringBitmap members, SegmentedSet parts) {
    this.keys = keys;
    this.members = members;
    runs = new SortedRun[parts.denseSegments().size()];
    Arrays.setAll(
        runs, i -> new SortedRun(permutations, parts.denseSegments().get(i), keys.isDescending()));
    scannedRows = parts.scannedRows();
  }

  /** Makes this set use {@code shared}, which only sets in the same order and direction may use. */
  public OrderedRows shareBounds(RunBounds shared) {
    bounds = shared;
    return this;
  }

  /** Returns the position of the member {@code row}. */
  public int getIndex(int row) {
    return new RankRange(keys, runs, scannedRows).splitAfter(row, 0) - 1;
  }

  /** Returns up to {@code limit} rows from position {@code offset}. */
  public int[] readAt(int offset, int limit) {
    int remainingCount = members.getCardinality() - offset;
    if (remainingCount <= 0) {
      return new int[0];
    }
    Anchor anchor = findAnchor(offset);
    int skipCount = offset - anchor.rank();
    int[] rows = readAfter(anchor.row(), skipCount + Math.min(limit, remainingCount));
    return Arrays.copyOfRange(rows, skipCount, rows.length);
  }

  /** Returns up to {@code limit} rows that follow {@code previousRow}, or the first for NONE. */
  public int[] readAfter(int previousRow, int limit) {
    int[] merged = mergeRuns(previousRow, limit);
    int lastRow = merged.length == limit ? merged[limit - 1] : NONE;
    int[] selected = RowSorter.selectFirst(keys, scannedRows, previousRow, lastRow, limit);
    return merged.length < selected.length
        ? mergeArrays(selected, merged, limit)
        : mergeArrays(merged, selected, limit);
  }

  private int[] mergeRuns(int previousRow, int limit) {
    int[] indexes = bounds.findIndexesAfter(keys, runs, previousRow);
    RunMerger merger = new RunMerger(keys);
    for (int i = 0; i < runs.length; i++) {
      merger.addRun(runs[i], indexes[i]);
    }
    return merger.readMembers(limit);
  }

  /** Returns the first {@code limit} rows of two sorted arrays. */
  private int[] mergeArrays(int[] longer, int[] shorter, int limit) {
    IntArrayList rows = new IntArrayList(longer.length + shorter.length);
    int copiedCount = 0;
    for (int row : shorter) {
      int end = keys.createPivot(row).findIndexAfter(i -> longer[i], copiedCount, longer.length);
      rows.addElements(rows.size(), longer, copiedCount, end - copiedCount);
      rows.add(row);
      copiedCount = end;
    }
    rows.addElements(rows.size(), longer, copiedCount, longer.length - copiedCount);
    return Arrays.copyOf(rows.elements(), Math.min(limit, rows.size()));
  }

  /** Finds a member shortly before {@code offset} by interpolation search in a sorted sample. */
  private Anchor findAnchor(int offset) {
    Anchor low = new Anchor(NONE, 0);
    if (offset <= MAX_SKIPPED_ROWS) {
      return low;
    }
    int highRank = members.getCardinality();
    int stride = (int) Math.sqrt(highRank);
    int[] sample = RowSorter.sortAll(keys, Bitmaps.sampleRows(members, stride).toArray());
    RankRange range = new RankRange(keys, runs, scannedRows);
    int lowIndex = -1;
    int highIndex = sample.length;
    while (offset - low.rank() > MAX_SKIPPED_ROWS && highIndex - lowIndex > 1) {
      int width = highIndex - lowIndex;
      double estimate = (double) (offset - low.rank()) * width / (highRank - low.rank());
      // Aiming past the estimate, away from the nearer bound, leaves the smaller part.
      double margin = Math.copySign(Math.sqrt(width) - 1, width / 2.0 - estimate);
      int index = lowIndex + Math.clamp(Math.round(estimate + margin), 1, width - 1);
      int rank = range.splitAfter(sample[index], offset);
      if (rank <= offset) {
        low = new Anchor(sample[index], rank);
        lowIndex = index;
      } else {
        highRank = rank;
        highIndex = index;
      }
    }
    bounds.storeBounds(runs, low.row(), range.getStarts());
    return low;
  }
}
