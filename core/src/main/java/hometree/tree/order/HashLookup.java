package hometree.tree.order;

import static hometree.index.RecordTable.NONE;

import hometree.tree.column.ParallelBlocks;
import hometree.tree.column.RowColumns;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** Finds the members of a set of rows by name hash. Immutable. */
public final class HashLookup {
  private static final int FILTER_MASK = (1 << 15) - 1;

  /** A probe is a cache miss, so this many are worth handing to another thread. */
  private static final int PROBES_PER_TASK = 8192;

  /**
   * A range with up to this many members is scanned, which costs about as much as a page's probes.
   */
  private static final int MAX_SCANNED_MEMBERS = 512;

  /** One table of {@code tables}. */
  private record Table(NameHashTables tables, int range) {}

  private final RowColumns columns;
  private final List<Table> probedTables = new ArrayList<>();
  private final RoaringBitmap scannedRows;

  /** The members' containers by their key; empty unless a table is probed. */
  private final @Nullable Container[] containers;

  /** {@code levels} are in descending order of the size of their ranges. */
  HashLookup(RowColumns columns, List<NameHashTables> levels, RoaringBitmap members) {
    this.columns = columns;
    int segmentShift = levels.getLast().rangeShift;
    int maxScannedCount = Math.max(1, MAX_SCANNED_MEMBERS >>> (Character.SIZE - segmentShift));
    RoaringBitmap probedRows = new RoaringBitmap();
    for (long row = members.cardinalityExceeds(maxScannedCount) ? members.first() : NONE;
        row != NONE; ) {
      long endRow = (row | ((1 << segmentShift) - 1)) + 1;
      for (NameHashTables tables : levels) {
        int range = (int) row >>> tables.rangeShift;
        long rangeEnd = (range + 1L) << tables.rangeShift;
        if (tables.hasTableAt((int) row)
            && members.rangeCardinality(row, rangeEnd) > maxScannedCount) {
          probedTables.add(new Table(tables, range));
          probedRows.add((long) range << tables.rangeShift, rangeEnd);
          endRow = rangeEnd;
          break;
        }
      }
      row = members.nextValue((int) endRow);
    }
    scannedRows = probedTables.isEmpty() ? members : SharedBitmaps.subtract(members, probedRows);
    containers =
        new Container[probedTables.isEmpty() ? 0 : (probedRows.last() >>> Character.SIZE) + 1];
    for (ContainerPointer pointer = members.getContainerPointer();
        pointer.getContainer() != null && pointer.key() < containers.length;
        pointer.advance()) {
      containers[pointer.key()] = pointer.getContainer();
    }
  }

  /** Visits the members with {@code hash} until {@code visitor} returns false; true if it did. */
  public boolean forEachWithHash(int hash, IntPredicate visitor) {
    return visitMembers(new int[] {hash}, visitor);
  }

  /** Returns the members that have one of {@code hashes}, in no order. */
  public int[] findAll(int[] hashes) {
    IntArrayList rows = new IntArrayList();
    visitMembers(hashes, rows::add);
    return rows.toIntArray();
  }

  /** Returns, for each of the members {@code rows}, another with the same name hash, or NONE. */
  public int[] findPeers(int[] rows) {
    int[] hashes = new int[rows.length];
    columns.readNameHashes(rows, rows.length, hashes);
    // Of two members with one hash, at least one is a peer of any row with that hash.
    Int2IntOpenHashMap firstRows = new Int2IntOpenHashMap(rows.length);
    Int2IntOpenHashMap secondRows = new Int2IntOpenHashMap();
    visitMembers(
        hashes,
        row -> {
          int hash = columns.getNameHash(row);
          boolean isFirst = !firstRows.containsKey(hash);
          (isFirst ? firstRows : secondRows).put(hash, row);
          return isFirst;
        });
    int[] peers = new int[rows.length];
    Arrays.setAll(
        peers,
        i -> {
          int first = firstRows.getOrDefault(hashes[i], NONE);
          return first != rows[i] ? first : secondRows.getOrDefault(hashes[i], NONE);
        });
    return peers;
  }

  /**
   * Visits the members with one of {@code hashes}. Once {@code visitor} returns false for a row, it
   * gets no other with that hash. Returns whether that happened for every hash.
   */
  private boolean visitMembers(int[] hashes, IntPredicate visitor) {
    IntSet openHashes = new IntOpenHashSet(hashes);
    int[] distinctHashes = openHashes.toIntArray();
    IntPredicate serialVisitor =
        row -> {
          int hash = columns.getNameHash(row);
          synchronized (openHashes) {
            if (openHashes.contains(hash) && visitor.test(row)) {
              return true;
            }
            openHashes.remove(hash);
            return false;
          }
        };

    ParallelBlocks.processRange(
        columns.getExecutor(),
        0,
        probedTables.size(),
        Math.ceilDiv(PROBES_PER_TASK, distinctHashes.length + 1),
        () ->
            (from, to) -> {
              int[] remaining = distinctHashes.clone();
              int count = remaining.length;
              for (Table table : probedTables.subList(from, to)) {
                count =
                    table.tables.visitMembers(
                        table.range, remaining, count, this::isMember, serialVisitor);
              }
            });
    scanRows(scannedRows, openHashes, visitor);
    return openHashes.isEmpty();
  }

  private boolean isMember(int row) {
    Container container = containers[row >>> Character.SIZE];
    return container != null && container.contains((char) row);
  }

  /** Visits the rows with one of {@code openHashes}, and removes a hash when the visitor fails. */
  private void scanRows(RoaringBitmap rows, IntSet openHashes, IntPredicate visitor) {
    // Most listings are small, and zeroing the largest buffers would cost more than scanning them.
    int rowCount = rows.getCardinality();
    int filterMask = Math.min(FILTER_MASK, 2 * Integer.highestOneBit(rowCount | 1) - 1);
    BitSet filter = new BitSet(filterMask + 1);
    openHashes.forEach(hash -> filter.set(hash & filterMask));
    int[] batch = new int[Math.min(rowCount, RowSelection.BATCH_ROWS)];
    int[] hashes = new int[batch.length];
    for (BatchIterator iterator = rows.getBatchIterator();
        iterator.hasNext() && !openHashes.isEmpty(); ) {
      int length = iterator.nextBatch(batch);
      columns.readNameHashes(batch, length, hashes);
      for (int i = 0; i < length; i++) {
        int hash = hashes[i];
        if (filter.get(hash & filterMask) && openHashes.contains(hash) && !visitor.test(batch[i])) {
          openHashes.remove(hash);
        }
      }
    }
  }
}
