package hometree.tree.order;

import hometree.model.HouseholdZone;
import hometree.tree.column.KindBitmaps;
import hometree.tree.column.RowColumns;
import hometree.tree.column.SegmentColumn;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored indexes of one table's sealed segments, for one time zone. Reads never wait for
 * sealing, and their results do not depend on it. Thread-safe.
 */
public final class Segments {
  /**
   * Verifying and reading one member's key costs about as much as passing this many rows of a
   * permutation.
   */
  private static final int ROWS_PER_SPARSE_MEMBER = 1024;

  private final RowColumns columns;
  private final HouseholdZone zone;
  private final int segmentShift;
  private final SharedIndexes shared;
  private final Permutations byTaken;

  /** The indexes that do not depend on the time zone. */
  private record SharedIndexes(
      NameHashTables tierTables,
      NameHashTables segmentTables,
      KindBitmaps kinds,
      Permutations byName,
      Permutations byModified,
      Permutations bySize) {
    static SharedIndexes open(RowColumns columns, HouseholdZone zone) {
      NameHashTables tierTables = NameHashTables.openTiers(columns);
      return new SharedIndexes(
          tierTables,
          NameHashTables.openSegments(columns, tierTables),
          new KindBitmaps(columns),
          new Permutations(columns, RowOrder.NAME, zone),
          new Permutations(columns, RowOrder.MODIFIED, zone),
          new Permutations(columns, RowOrder.SIZE, zone));
    }
  }

  /** Opens the indexes of the table of {@code columns}. */
  public Segments(RowColumns columns, HouseholdZone zone) {
    this(columns, zone, SharedIndexes.open(columns, zone));
  }

  private Segments(RowColumns columns, HouseholdZone zone, SharedIndexes shared) {
    this.columns = columns;
    this.zone = zone;
    this.segmentShift = columns.getTable().getSegmentShift();
    this.shared = shared;
    this.byTaken = new Permutations(columns, RowOrder.TAKEN, zone);
  }

  public KindBitmaps getKinds() {
    return shared.kinds;
  }

  public RowColumns getColumns() {
    return columns;
  }

  /** Returns the indexes for {@code newZone}. They share all but {@link RowOrder#TAKEN}. */
  public Segments withZone(HouseholdZone newZone) {
    return newZone.equals(zone) ? this : new Segments(columns, newZone, shared);
  }

  /** Returns {@code members}, which must be named rows that the columns cover, in {@code order}. */
  public OrderedRows orderRows(RoaringBitmap members, RowOrder order, boolean descending) {
    Permutations permutations = getPermutations(order);
    return new OrderedRows(
        new SortKeys(columns, order, zone, descending),
        permutations,
        members,
        divideRows(members, permutations.getColumn()));
  }

  /** Returns the rows whose key in the numeric {@code order} is in {@code [minKey, maxKey]}. */
  public KeyRangeBitmap selectKeyRange(RowOrder order, long minKey, long maxKey) {
    return new KeyRangeBitmap(
        new SortKeys(columns, order, zone, false),
        getPermutations(order),
        segmentShift,
        minKey,
        maxKey);
  }

  /**
   * Returns a filter for the rows whose key in the numeric {@code order} is in {@code sortedKeys}.
   */
  public KeyFilter createKeyFilter(RowOrder order, long[] sortedKeys) {
    return new KeyFilter(
        new SortKeys(columns, order, zone, false),
        getPermutations(order),
        segmentShift,
        sortedKeys);
  }

  /** Returns a lookup in {@code members}, which must be named rows that the columns cover. */
  public HashLookup createHashLookup(RoaringBitmap members) {
    return new HashLookup(columns, List.of(shared.tierTables, shared.segmentTables), members);
  }

  /** Returns the number of leading segments that have all their indexes. */
  public int getSealedCount() {
    return listColumns().stream().mapToInt(SegmentColumn::getSealedCount).min().orElseThrow();
  }

  /**
   * Seals up to {@code maxCount} more segments within the first {@code rowCount} rows.
   *
   * @return whether all complete segments are now sealed
   */
  public boolean sealSegments(int rowCount, int maxCount) {
    int completeCount = rowCount >>> segmentShift;
    int sealedCount = (int) Math.min(completeCount, (long) getSealedCount() + maxCount);
    columns.extendTo(rowCount);
    // The tables of names run ahead: they cost little, and spare each page two scans. A complete
    // tier comes before its segments, which then need no tables of their own.
    SegmentColumn tiers = shared.tierTables.getColumn();
    int completeTierCount = rowCount >>> shared.tierTables.rangeShift;
    int tierCount = (int) Math.min(completeTierCount, (long) tiers.getSealedCount() + maxCount);
    tiers.sealSegments(tierCount, columns.getExecutor());
    if (tierCount == completeTierCount) {
      shared.segmentTables.getColumn().sealSegments(completeCount, columns.getExecutor());
    }
    listColumns().forEach(column -> column.sealSegments(sealedCount, columns.getExecutor()));
    return sealedCount == completeCount;
  }

  private Permutations getPermutations(RowOrder order) {
    return switch (order) {
      case NAME -> shared.byName;
      case MODIFIED -> shared.byModified;
      case TAKEN -> byTaken;
      case SIZE -> shared.bySize;
    };
  }

  private SegmentedSet divideRows(RoaringBitmap members, SegmentColumn column) {
    int maxSparseCount = Math.max(1, (1 << segmentShift) / ROWS_PER_SPARSE_MEMBER);
    return SegmentedSet.divideRows(members, segmentShift, column.getSealedCount(), maxSparseCount);
  }

  private List<SegmentColumn> listColumns() {
    return List.of(
        shared.segmentTables.getColumn(),
        shared.kinds.getColumn(),
        shared.byName.getColumn(),
        shared.byModified.getColumn(),
        byTaken.getColumn(),
        shared.bySize.getColumn(),
        columns.getSignatures().getColumn(),
        columns.getTrigrams().getColumn());
  }
}
