package hometree.tree.copies;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Nominates the files that are worth comparing: those that are not empty, and share their size and
 * also their name, mtime or capture time with another file. A name counts without what file
 * managers and browsers add to that of a copy.
 */
public final class CopyCandidates {
  /** Bounds the array of one sort to about 8 MB. */
  private static final int ROWS_PER_PARTITION = 1_000_000;

  /** With two bits set per file, a filter passes 1 to 5% of the files of other sizes. */
  private static final int FILTER_BITS_PER_FILE = 16;

  private static final int MIN_FILTER_BITS = 1 << 16;
  private static final long MTIME_STEP_MILLIS = 2000;

  private static final Pattern COPY_AFFIX =
      Pattern.compile(
          "^copy of |(?: ?\\((?:\\d+|copy(?: \\d+)?)\\)|(?: -)? copy(?: \\d+)?)+(?=\\.|$)",
          Pattern.CASE_INSENSITIVE);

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
      isAffected = createSizeFilter(newFiles);
    }
    RoaringBitmap eligible = selectFiles(0, isAffected.and(isEligible));
    if (eligible.isEmpty()) {
      return eligible;
    }
    RoaringBitmap peers = selectFiles(0, createSizeFilter(eligible));
    BitSet matched = new BitSet();
    List<IntToLongFunction> attributes =
        List.of(
            this::hashOriginalName,
            row -> roundModifiedTime(table.getModifiedMillis(row)),
            table::getTakenSeconds);
    attributes.forEach(attribute -> markEqualFiles(peers, attribute, matched));
    return RoaringBitmap.and(eligible, BitSetUtil.bitmapOf(matched));
  }

  private long hashOriginalName(int row) {
    byte[] name = table.readData(row);
    if (!mayHaveAffix(name)) {
      return columns.getNameHash(row);
    }
    Matcher affix = COPY_AFFIX.matcher(Names.decodeName(name));
    return affix.find() ? Names.computeHash(affix.replaceAll("")) : columns.getNameHash(row);
  }

  /** Every match of {@link #COPY_AFFIX} has a parenthesis or "py", which few names do. */
  private static boolean mayHaveAffix(byte[] name) {
    for (int index = 1; index < name.length; index++) {
      if (name[index] == ')' || ((name[index] | 0x20) == 'y' && (name[index - 1] | 0x20) == 'p')) {
        return true;
      }
    }
    return false;
  }

  private RoaringBitmap selectFiles(int fromRow, IntPredicate filter) {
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

  /** Returns a test that passes at least the files that have the size of one of {@code rows}. */
  private IntPredicate createSizeFilter(RoaringBitmap rows) {
    long bitCount = rows.getLongCardinality() * FILTER_BITS_PER_FILE;
    int mask = Integer.highestOneBit(Math.clamp(bitCount, MIN_FILTER_BITS, Integer.MAX_VALUE)) - 1;
    BitSet filter = new BitSet(mask + 1);
    rows.forEach((int row) -> {
      long hash = HashCommon.murmurHash3(table.getSize(row));
      filter.set((int) hash & mask);
      filter.set((int) (hash >>> Integer.SIZE) & mask);
    });
    return row -> {
      long hash = HashCommon.murmurHash3(table.getSize(row));
      return filter.get((int) hash & mask) && filter.get((int) (hash >>> Integer.SIZE) & mask);
    };
  }

  /**
   * Marks those of {@code rows} that equal another in size and {@code attribute}. It sorts 33-bit
   * hashes, so about one in 10,000 other files is marked too, which costs only its comparison.
   */
  private void markEqualFiles(RoaringBitmap rows, IntToLongFunction attribute, BitSet matched) {
    int partitionCount = Math.ceilDiv(rows.getCardinality(), ROWS_PER_PARTITION);
    LongArrayList keys = new LongArrayList();
    for (int index = 0; index < partitionCount; index++) {
      int partition = index;
      keys.clear();
      rows.forEach((int row) -> {
        long value = attribute.applyAsLong(row);
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(table.getSize(row)) + value);
        if (value != Body.NO_DATE
            && ((int) hash & Integer.MAX_VALUE) % partitionCount == partition) {
          keys.add((hash & ~(long) Integer.MAX_VALUE) | row);
        }
      });
      long[] sorted = keys.elements();
      Arrays.sort(sorted, 0, keys.size());
      for (int i = 1; i < keys.size(); i++) {
        if ((sorted[i] | Integer.MAX_VALUE) == (sorted[i - 1] | Integer.MAX_VALUE)) {
          matched.set((int) sorted[i] & Integer.MAX_VALUE);
          matched.set((int) sorted[i - 1] & Integer.MAX_VALUE);
        }
      }
    }
  }
}
