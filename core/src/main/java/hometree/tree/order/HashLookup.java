package hometree.tree.order;

import static hometree.index.RecordTable.NONE;

import hometree.tree.column.ParallelBlocks;
import hometree.tree.column.RowColumns;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Finds the members of a set of rows by name hash. Immutable. */
public final class HashLookup {
  private static final int FILTER_MASK = (1 << 15) - 1;

  /** A probe is a cache miss, so this many are worth handing to another thread. */
  private static final int PROBES_PER_TASK = 8192;

  private final RowColumns columns;
  private final NameHashTables tables;
  private final SegmentedSet members;

  HashLookup(RowColumns columns, NameHashTables tables, SegmentedSet members) {
    this.columns = columns;
    this.tables = tables;
    this.members = members;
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
    List<DenseSegment> segments = members.denseSegments();
    ParallelBlocks.processRange(
        columns.getExecutor(),
        0,
        segments.size(),
        Math.ceilDiv(PROBES_PER_TASK, distinctHashes.length + 1),
        () ->
            (from, to) -> {
              int[] remaining = distinctHashes.clone();
              int count = remaining.length;
              for (DenseSegment segment : segments.subList(from, to)) {
                count = tables.visitMembers(segment, remaining, count, serialVisitor);
              }
            });
    scanRows(members.scannedRows(), openHashes, visitor);
    return openHashes.isEmpty();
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
