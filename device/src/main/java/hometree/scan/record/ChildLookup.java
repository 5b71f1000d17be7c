package hometree.scan.record;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds children of a directory by a hash of their rows. A large directory gets a cached index, at
 * 8 bytes for each hash, to which later snapshots add only their new rows. Thread-safe.
 */
public final class ChildLookup {
  /** Computes the hashes under which a row is found. */
  public interface RowHasher {
    void forEachHash(RecordTable table, int row, IntConsumer action);
  }

  /**
   * Live children in descending row order: all that have a requested hash, and possibly others.
   *
   * @param isComplete whether {@code rows} has every child
   */
  public record Candidates(IntList rows, boolean isComplete) {}

  private record CacheKey(ChildLookup lookup, Id directory) {}

  static final int MIN_INDEXED_CHILDREN = 512;

  /** Bounds the entries that each update sorts. */
  private static final int MAX_RECENT_ENTRIES = 4096;

  private static final long MAX_CACHE_BYTES =
      ResourceBudget.PROCESS.getShareBytes(HeapShare.SCAN) / 2;

  /** In access order. The last index may exceed the limit alone, so the references are soft. */
  private static final SequencedMap<CacheKey, SoftReference<Index>> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private final RowHasher hasher;

  public ChildLookup(RowHasher hasher) {
    this.hasher = hasher;
  }

  /** Returns a lookup for {@link #listMatches}. */
  public static ChildLookup ofMatches(BiPredicate<RecordTable, Integer> isMatch) {
    return new ChildLookup((table, row, action) -> {
      if (isMatch.test(table, row)) {
        action.accept(0);
      }
    });
  }

  /** Returns the live children that the predicate of {@link #ofMatches} accepts. */
  public IntList listMatches(ReplicaSnapshot snapshot, Id directory) {
    Candidates candidates = findCandidates(snapshot, directory, IntStream.of(0));
    if (!candidates.isComplete()) {
      return candidates.rows();
    }
    IntList matches = new IntArrayList();
    candidates
        .rows()
        .forEach(row -> hasher.forEachHash(snapshot.getTable(), row, _ -> matches.add(row)));
    return matches;
  }

  public Candidates findCandidates(ReplicaSnapshot snapshot, Id directory, IntStream hashes) {
    CacheKey key = new CacheKey(this, directory);
    Index index = findIndex(key, snapshot.getTable());
    if (index == null) {
      IntList rows = Records.listChildRows(snapshot, directory);
      if (rows.size() < MIN_INDEXED_CHILDREN) {
        return new Candidates(rows, true);
      }
      index = getOrCreateIndex(key, snapshot.getTable());
    }
    IntList rows = index.findRows(snapshot, hashes);
    return rows == null
        ? new Candidates(Records.listChildRows(snapshot, directory), true)
        : new Candidates(rows, false);
  }

  private static synchronized @Nullable Index findIndex(CacheKey key, RecordTable table) {
    SoftReference<Index> reference = cache.get(key);
    Index index = reference == null ? null : reference.get();
    return index != null && index.table.refersTo(table) ? index : null;
  }

  private static synchronized Index getOrCreateIndex(CacheKey key, RecordTable table) {
    Index index = findIndex(key, table);
    if (index == null) {
      index = new Index(key.lookup().hasher, table, table.findRecord(key.directory()));
      cache.put(key, new SoftReference<>(index));
    }
    return index;
  }

  private static synchronized void evictIndexes() {
    long byteCount = cache.values().stream().mapToLong(ChildLookup::countBytes).sum();
    while (byteCount > MAX_CACHE_BYTES && cache.size() > 1) {
      byteCount -= countBytes(cache.pollFirstEntry().getValue());
    }
  }

  private static long countBytes(SoftReference<Index> reference) {
    Index index = reference.get();
    return (long) Long.BYTES * (MIN_INDEXED_CHILDREN + (index == null ? 0 : index.entries.length));
  }

  /** Has every child that is live in a snapshot of {@code firstRowCount} to {@code rowCount}. */
  private static final class Index {
    private final RowHasher hasher;
    private final WeakReference<RecordTable> table;
    private final int directoryRecord;

    /** Sorted. Each has a hash in its upper half and a row in its lower half. */
    private volatile long[] entries = new long[0];

    private long[] recentEntries = new long[0];
    private int firstRowCount = NONE;
    private int rowCount;

    /** The rows that may be added before the replaced ones are dropped. */
    private int remainingRowCount = -1;

    Index(RowHasher hasher, RecordTable table, int directoryRecord) {
      this.hasher = hasher;
      this.table = new WeakReference<>(table);
      this.directoryRecord = directoryRecord;
    }

    /** Returns null if {@code snapshot} is older than this index. */
    synchronized @Nullable IntList findRows(ReplicaSnapshot snapshot, IntStream hashes) {
      if (snapshot.getRowCount() < firstRowCount) {
        return null;
      }
      if (snapshot.getRowCount() > rowCount) {
        addRows(snapshot);
      }
      RoaringBitmap found = new RoaringBitmap();
      hashes.forEach(hash -> {
        collectRows(entries, hash, snapshot, found);
        collectRows(recentEntries, hash, snapshot, found);
      });
      return IntArrayList.wrap(IntArrays.reverse(found.toArray()));
    }

    private void addRows(ReplicaSnapshot snapshot) {
      IntList rows = new IntArrayList();
      if (remainingRowCount >= 0) {
        snapshot.forEachChildVersionFrom(directoryRecord, rowCount, rows::add);
      }
      if (rows.size() > remainingRowCount) {
        rows.clear();
        snapshot.forEachChild(directoryRecord, rows::add);
        entries = mergeEntries(new long[0], snapshot, rows);
        recentEntries = new long[0];
        firstRowCount = snapshot.getRowCount();
        remainingRowCount = Math.max(rows.size(), MIN_INDEXED_CHILDREN);
        evictIndexes();
      } else if (!rows.isEmpty()) {
        recentEntries = mergeEntries(recentEntries, snapshot, rows);
        remainingRowCount -= rows.size();
      }
      rowCount = snapshot.getRowCount();
      if (recentEntries.length > MAX_RECENT_ENTRIES) {
        entries = sortEntries(entries, recentEntries);
        recentEntries = new long[0];
        evictIndexes();
      }
    }

    private long[] mergeEntries(long[] sorted, ReplicaSnapshot snapshot, IntList rows) {
      LongArrayList added = new LongArrayList(rows.size());
      rows.forEach(row ->
          hasher.forEachHash(snapshot.getTable(), row, hash -> added.add((long) hash << 32 | row)));
      return sortEntries(sorted, added.toLongArray());
    }

    private static long[] sortEntries(long[] first, long[] second) {
      long[] merged = LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
      Arrays.sort(merged);
      return merged;
    }

    private static void collectRows(
        long[] sorted, int hash, ReplicaSnapshot snapshot, RoaringBitmap found) {
      int position = Arrays.binarySearch(sorted, (long) hash << 32);
      for (int index = position < 0 ? ~position : position;
          index < sorted.length && (int) (sorted[index] >> 32) == hash;
          index++) {
        if (snapshot.isLive((int) sorted[index])) {
          found.add((int) sorted[index]);
        }
      }
    }
  }
}
