package hometree.tree.listing;

import hometree.index.RecordTable;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.OrderedRows;
import hometree.tree.order.RowOrder;
import hometree.tree.order.RunBounds;
import hometree.tree.order.SharedBitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.roaringbitmap.RoaringBitmap;

/** Maps between the positions and the rows of a listing in one order. Immutable. */
public final class OrderedListing {
  private final Listing listing;
  private final RowOrder order;
  private final boolean descending;

  /** The members that precede all others. */
  private final RoaringBitmap leadingRows;

  private final RunBounds trailingBounds = new RunBounds();

  public OrderedListing(
      Listing listing, RowOrder order, boolean descending, boolean directoriesFirst) {
    this.listing = listing;
    this.order = order;
    this.descending = descending;
    IntArrayList rows = new IntArrayList();
    if (directoriesFirst) {
      listing.getDirectoryRows().forEach((int row) -> rows.add(getSortedRow(row)));
    }
    leadingRows = Bitmaps.createBitmap(rows);
  }

  /**
   * Returns up to {@code limit} rows from position {@code offset}.
   *
   * @param previousRow the row at {@code offset - 1} if it is known, which is faster; else NONE
   */
  public int[] readRows(int offset, int previousRow, int limit) {
    int leadingCount = leadingRows.getCardinality();
    IntArrayList rows = new IntArrayList();
    if (offset < leadingCount) {
      rows.addElements(0, readPart(getLeadingPart(), offset, previousRow, limit));
    }
    if (rows.size() < limit) {
      int trailingOffset = Math.max(0, offset - leadingCount);
      rows.addElements(
          rows.size(),
          readPart(getTrailingPart(), trailingOffset, previousRow, limit - rows.size()));
    }
    return rows.toIntArray();
  }

  /** Returns the position of the member {@code entryRow}. */
  public int getIndex(int entryRow) {
    int row = getSortedRow(entryRow);
    return leadingRows.contains(row)
        ? getLeadingPart().getIndex(row)
        : leadingRows.getCardinality() + getTrailingPart().getIndex(row);
  }

  private static int[] readPart(OrderedRows part, int offset, int previousRow, int limit) {
    return offset == 0 || previousRow == RecordTable.NONE
        ? part.readAt(offset, limit)
        : part.readAfter(previousRow, limit);
  }

  private OrderedRows getLeadingPart() {
    return listing.orderRows(leadingRows, order, descending);
  }

  private OrderedRows getTrailingPart() {
    return listing
        .orderRows(
            SharedBitmaps.subtract(listing.getMembers(order), leadingRows), order, descending)
        .shareBounds(trailingBounds);
  }

  private int getSortedRow(int entryRow) {
    return order.isByName() ? listing.getNameRow(entryRow) : entryRow;
  }
}
