package hometree.tree.listing;

import hometree.tree.column.RowColumns;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.HashLookup;
import hometree.tree.order.OrderedRows;
import hometree.tree.order.RowOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The disk entries of one directory, folder, group or search in one state. Immutable. The order by
 * name holds name rows (see {@code DisplayNames}); the other orders hold the entries' own rows.
 */
public final class Listing {
  final TreeState state;
  public final ListingKey key;
  public final RoaringBitmap rows;
  private final int size;

  public Listing(TreeState state, ListingKey key, RoaringBitmap rows) {
    this.state = state;
    this.key = key;
    this.rows = rows;
    this.size = rows.getCardinality();
  }

  public boolean isDirectory() {
    return key instanceof ListingKey.Directory;
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the location of the member {@code row} of this listing of {@code parent}. A directory
   * in a virtual folder omits hidden entries, unless it is hidden itself: its rule asks for them.
   */
  public Location.OfRow createChild(Location parent, String name, int row) {
    boolean omitsHidden =
        isDirectory()
            ? parent instanceof Location.OfRow directory && directory.omitsHidden()
            : !state.isHidden(row);
    return new Location.OfRow(name, row, !isDirectory(), omitsHidden);
  }

  /** Returns this listing without the members whose own {@code hidden} attribute is true. */
  Listing omitHiddenRows() {
    RoaringBitmap hiddenRecords = state.annotations.getHiddenRecords();
    return hiddenRecords.isEmpty()
        ? this
        : filterRows(row -> !hiddenRecords.contains(state.table.getRecord(row)));
  }

  /** Returns this listing with only the members that {@code rowTest} accepts. */
  public Listing filterRows(IntPredicate rowTest) {
    return new Listing(state, key, Bitmaps.filterRows(rows, rowTest));
  }

  /** Returns the row that holds the name under which this listing shows {@code entryRow}. */
  int getNameRow(int entryRow) {
    return isDirectory() ? entryRow : state.displayNames.getNameRow(state.snapshot, entryRow);
  }

  public int[] getNameRows(int[] entryRows) {
    int[] nameRows = new int[entryRows.length];
    Arrays.setAll(nameRows, i -> getNameRow(entryRows[i]));
    return nameRows;
  }

  public RoaringBitmap getDirectoryRows() {
    RowColumns columns = state.getColumnsFor(rows);
    return Bitmaps.intersectWords(rows, columns::getDirectoryWord);
  }

  /** Returns the rows that {@code order} sorts. */
  @SuppressWarnings("ReferenceEquality") // Both are immutable, and reused while they are current.
  public RoaringBitmap getMembers(RowOrder order) {
    if (!order.isByName() || isDirectory()) {
      return rows;
    }
    CacheSlot slot = state.cache.findSlot(key);
    CacheSlot.NameRows known = slot == null ? null : slot.nameRows;
    if (known != null && known.entryRows() == rows && known.displayNames() == state.displayNames) {
      return known.nameRows();
    }
    RoaringBitmap nameRows = state.displayNames.getNameRows(state.snapshot, rows);
    if (slot != null) {
      slot.nameRows = new CacheSlot.NameRows(rows, state.displayNames, nameRows);
      state.cache.chargeSlot(slot);
    }
    return nameRows;
  }

  /** Returns {@code members}, a subset of {@link #getMembers}, in {@code order}. */
  OrderedRows orderRows(RoaringBitmap members, RowOrder order, boolean descending) {
    return state.getSegmentsFor(members).orderRows(members, order, descending);
  }

  /** Returns a lookup of the name rows. */
  HashLookup createHashLookup() {
    RoaringBitmap nameRows = getMembers(RowOrder.NAME);
    return state.getSegmentsFor(nameRows).createHashLookup(nameRows);
  }
}
