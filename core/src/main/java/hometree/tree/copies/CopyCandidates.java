package hometree.tree.copies;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.tree.column.RowColumns;
import hometree.tree.order.RowSelection;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Nominates the files that are worth comparing: those that are not empty, and share their size and
 * either their kind or their mtime with another file.
 */
public final class CopyCandidates {
  /** Bounds the array of one sort to about 8 MB. */
  private static final int ROWS_PER_PARTITION = 1_000_000;

  /** With two bits set per file, a filter passes 1 to 5% of the files of other sizes. */
  private static final int FILTER_BITS_PER_FILE = 16;

  private static final int MIN_FILTER_BITS = 1 << 16;
  private static final long MTIME_STEP_MILLIS = 2000;

  /** The attribute of a file that equals no other. */
  private static final long NO_VALUE = Long.MIN_VALUE;

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowColumns columns;

  /** Creates a finder over {@code snapshot}, which {@code columns} must cover. */
  public CopyCandidates(ReplicaSnapshot snapshot, RowColumns columns) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.columns = columns;
  }

  /** Drops the part of an mtime that FAT, archives and network protocols truncate. */
  static long roundModifiedTime(long modifiedMillis) {
    return Math.floorDiv(modifiedMillis, MTIME_STEP_MILLIS);
  }

  /**
   * Returns candidates that {@code isEligible} accepts: at least those that are, or are nominated
   * by, a row from {@code fromRow} on. The predicate is called in ascending order of rows.
   */
  public RoaringBitmap findCandidates(int fromRow, IntPredicate isEligible) {
    IntPredicate isAffected = _ -> true;
    if (fromRow > 0) {
      RoaringBitmap newFiles = selectFiles(fromRow, _ -> true);
      if (newFiles.isEmpty()) {
        return newFiles;
      }
      LongPredicate hasSize = createKeyFilter(newFiles, table::getSize);
      isAffected = row -> hasSize.test(table.getSize(row));
    }
    return selectMatches(
        selectFiles(0, isAffected.and(isEligible)),
        row -> columns.getKind(row).name().hashCode(),
        this::readRoundedTime);
  }

  /**
   * Returns those of {@code rows} that share their size and their name or mtime with another file.
   * Most of them have a copy, and most other candidates have none.
   */
  public RoaringBitmap selectProbableCopies(RoaringBitmap rows) {
    return selectMatches(rows, columns::getNameHash, this::readRoundedTime);
  }

  /** Returns those of {@code rows} whose samples, withdrawn or not, are those of another file. */
  public RoaringBitmap selectSampleMatches(RoaringBitmap rows) {
    return selectMatches(
        rows,
        row -> {
          Fingerprint current = Fingerprint.findCurrent(snapshot, row);
          Fingerprint known = current != null ? current : Fingerprint.findWithdrawn(snapshot, row);
          return known == null ? NO_VALUE : known.sampleHash();
        });
  }

  /** Returns those of {@code rows} that have the size and mtime of another, as hard links do. */
  public RoaringBitmap selectPossibleLinks(RoaringBitmap rows) {
    BitSet matched = new BitSet();
    markEqualFiles(
        rows, row -> table.getSize(row) == 0 ? NO_VALUE : table.getModifiedMillis(row), matched);
    return BitSetUtil.bitmapOf(matched);
  }

  /**
   * Returns the live files that have the size and mtime of one of {@code rows}, and a few others.
   * Files with equal sizes and mtimes have equal results.
   */
  public RoaringBitmap selectPossibleTwins(RoaringBitmap rows) {
    if (rows.isEmpty()) {
      return new RoaringBitmap();
    }
    return scanFiles(createKeyFilter(rows, table::getSize), createTwinFilter(rows));
  }

  /** As {@link #selectPossibleTwins(RoaringBitmap)}, among {@code candidates}. */
  public RoaringBitmap selectPossibleTwins(RoaringBitmap rows, RoaringBitmap candidates) {
    return rows.isEmpty()
        ? new RoaringBitmap()
        : RoaringBitmap.bitmapOf(candidates.stream().filter(createTwinFilter(rows)).toArray());
  }

  private IntPredicate createTwinFilter(RoaringBitmap rows) {
    IntToLongFunction getKey =
        row -> HashCommon.murmurHash3(table.getSize(row)) + table.getModifiedMillis(row);
    LongPredicate hasKey = createKeyFilter(rows, getKey);
    return row -> hasKey.test(getKey.applyAsLong(row));
  }

  /** Returns the live, nonempty files that pass both tests, which run in parallel. */
  private RoaringBitmap scanFiles(LongPredicate sizeTest, IntPredicate rowTest) {
    return RowSelection.collectWords(
        0,
        snapshot.getRowCount(),
        columns.getExecutor(),
        () -> {
          int[] rows = new int[Long.SIZE];
          long[] sizes = new long[Long.SIZE];
          return wordIndex -> {
            int count = 0;
            for (long rest = snapshot.getLiveWord(wordIndex) & columns.getFileWord(wordIndex);
                rest != 0;
                rest &= rest - 1) {
              rows[count++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
            table.readSizes(rows, count, sizes);
            long matches = 0;
            for (int index = 0; index < count; index++) {
              if (sizeTest.test(sizes[index]) && sizes[index] > 0 && rowTest.test(rows[index])) {
                matches |= 1L << rows[index];
              }
            }
            return matches;
          };
        });
  }

  /** Returns those of {@code rows} that equal any file in size and one of {@code attributes}. */
  private RoaringBitmap selectMatches(RoaringBitmap rows, IntToLongFunction... attributes) {
    RoaringBitmap unmatched = rows.clone();
    for (IntToLongFunction attribute : attributes) {
      if (!unmatched.isEmpty()) {
        BitSet matched = new BitSet();
        markEqualFiles(
            scanFiles(createKeyFilter(unmatched, table::getSize), _ -> true), attribute, matched);
        unmatched.andNot(BitSetUtil.bitmapOf(matched));
      }
    }
    return RoaringBitmap.andNot(rows, unmatched);
  }

  private long readRoundedTime(int row) {
    return roundModifiedTime(table.getModifiedMillis(row));
  }

  /** Returns the live, nonempty files from {@code fromRow} on that {@code filter} accepts. */
  public RoaringBitmap selectFiles(int fromRow, IntPredicate filter) {
    RoaringBitmapWriter<RoaringBitmap> rows = RoaringBitmapWriter.writer().get();
    for (int start = fromRow;
        start < snapshot.getRowCount();
        start = (start | (Long.SIZE - 1)) + 1) {
      int index = start / Long.SIZE;
      long files = snapshot.getLiveWord(index) & columns.getFileWord(index) & -1L << start;
      for (; files != 0; files &= files - 1) {
        int row = index * Long.SIZE + Long.numberOfTrailingZeros(files);
        if (filter.test(row) && table.getSize(row) > 0) {
          rows.add(row);
        }
      }
    }
    return rows.get();
  }

  /** Returns a test that passes at least the keys of {@code rows}. */
  private static LongPredicate createKeyFilter(RoaringBitmap rows, IntToLongFunction getKey) {
    long bitCount = rows.getLongCardinality() * FILTER_BITS_PER_FILE;
    int mask = Integer.highestOneBit(Math.clamp(bitCount, MIN_FILTER_BITS, Integer.MAX_VALUE)) - 1;
    long[] filter = new long[(mask >>> 6) + 1];
    rows.forEach((int row) -> {
      long hash = HashCommon.murmurHash3(getKey.applyAsLong(row));
      // Both bits are in one word, so a test is one cache miss.
      filter[((int) hash & mask) >>> 6] |= 1L << hash | 1L << (hash >>> Integer.SIZE);
    });
    return key -> {
      long hash = HashCommon.murmurHash3(key);
      long word = filter[((int) hash & mask) >>> 6];
      return (word >>> hash & word >>> (hash >>> Integer.SIZE) & 1) != 0;
    };
  }

  /** Marks those of {@code rows} that equal another in size and {@code attribute}. */
  private void markEqualFiles(RoaringBitmap rows, IntToLongFunction attribute, BitSet matched) {
    int partitionCount = Math.ceilDiv(rows.getCardinality(), ROWS_PER_PARTITION);
    LongArrayList keys = new LongArrayList();
    for (int index = 0; index < partitionCount; index++) {
      int partition = index;
      keys.clear();
      rows.forEach((int row) -> {
        long value = attribute.applyAsLong(row);
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(table.getSize(row)) + value);
        if (value != NO_VALUE && ((int) hash & Integer.MAX_VALUE) % partitionCount == partition) {
          keys.add((hash & ~(long) Integer.MAX_VALUE) | row);
        }
      });
      long[] sorted = keys.elements();
      Arrays.sort(sorted, 0, keys.size());
      IntArrayList run = new IntArrayList();
      for (int i = 0; i < keys.size(); i++) {
        run.add((int) sorted[i] & Integer.MAX_VALUE);
        if (i + 1 == keys.size()
            || (sorted[i] | Integer.MAX_VALUE) != (sorted[i + 1] | Integer.MAX_VALUE)) {
          drainRun(run, attribute, matched);
        }
      }
    }
  }

  /** Marks the equal files in {@code run}, whose 33-bit hashes are equal, and empties it. */
  private void drainRun(IntArrayList run, IntToLongFunction attribute, BitSet matched) {
    while (run.size() > 1) {
      int pivot = run.popInt();
      long size = table.getSize(pivot);
      long value = attribute.applyAsLong(pivot);
      int remainingCount = 0;
      for (int index = 0; index < run.size(); index++) {
        int row = run.getInt(index);
        if (table.getSize(row) == size && attribute.applyAsLong(row) == value) {
          matched.set(pivot);
          matched.set(row);
        } else {
          run.set(remainingCount++, row);
        }
      }
      run.size(remainingCount);
    }
    run.clear();
  }
}
