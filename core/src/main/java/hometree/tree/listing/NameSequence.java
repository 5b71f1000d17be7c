package hometree.tree.listing;

import hometree.tree.order.OrderedRows;
import hometree.tree.order.RowOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The name rows of a listing in ascending order, for iteration. It reads twice as many rows each
 * time, up to a limit, so the first rows come at once and unsealed rows are scanned few times. Not
 * thread-safe.
 */
public final class NameSequence {
  private static final int MAX_READ_ROWS = 16_384;

  private final Listing listing;
  private final IntArrayList rows = new IntArrayList();

  /** The position of the first of {@link #rows}. */
  private int firstIndex;

  private int readCount;

  public NameSequence(Listing listing) {
    this.listing = listing;
  }

  /**
   * Returns the rows at the positions {@code [from, to)} of the listing. {@code from} must be in
   * the previous range.
   */
  public int[] readRows(int from, int to) {
    if (rows.isEmpty()) {
      rows.addElements(0, orderRows().readAt(from, to - from));
      firstIndex = from;
    } else if (to > firstIndex + rows.size()) {
      rows.removeElements(0, from - firstIndex);
      firstIndex = from;
      readCount = Math.max(to - from, Math.min(2 * readCount, MAX_READ_ROWS));
      rows.addElements(rows.size(), orderRows().readAfter(rows.topInt(), readCount));
    }
    return rows.subList(from - firstIndex, to - firstIndex).toIntArray();
  }

  private OrderedRows orderRows() {
    return listing.orderRows(listing.getMembers(RowOrder.NAME), RowOrder.NAME, false);
  }
}
