package hometree.tree.copies;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.runtime.ResourceBudget;
import hometree.tree.column.ExtensionCodes;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.order.RowOrder;
import hometree.tree.order.RowSelection;
import hometree.tree.order.Segments;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Nominates the files that are worth comparing: those that are not empty, and share their size and
 * either their kind or their mtime with another file. A name such as {@code a.docx.bak} has the
 * kind of {@code a.docx}.
 */
public final class CopyCandidates {
  /** Bounds the array of one sort to 3% of the heap. Each partition reads all rows. */
  private static final long ROWS_PER_PARTITION = ResourceBudget.PROCESS.getHeapBytes() / 256;

  /** More changed files have an mtime in the range of nearly every segment. */
  private static final int MAX_SEARCHED_FILES = 65_536;

  /** Reads an attribute of the first {@code count} of {@code rows}. Thread-safe. */
  private interface AttributeReader {
    void readValues(int[] rows, int count, long[] values);
  }

  /** With two bits set per file, a filter passes 1 to 5% of the files of other sizes. */
  private static final int FILTER_BITS_PER_FILE = 16;

  private static final int MIN_FILTER_BITS = 1 << 16;
  private static final long MTIME_STEP_MILLIS = 2000;

  /** The attribute of a file that equals no other. */
  private static final long NO_VALUE = Long.MIN_VALUE;

  /** The extensions that people append to the name of a copy. A few others share their codes. */
  private static final IntSet BACKUP_EXTENSION_CODES =
      IntOpenHashSet.toSet(
          Stream.of("backup", "bak", "old", "orig").mapToInt(ExtensionCodes::encodeExtension));

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowColumns columns;

  /** The live, nonempty files that this finder considers, or null for all. */
  private final @Nullable RoaringBitmap scope;

  /** Creates a finder over {@code snapshot}, which {@code columns} must cover. */
  public CopyCandidates(ReplicaSnapshot snapshot, RowColumns columns) {
    this(snapshot, columns, null);
  }

  private CopyCandidates(
      ReplicaSnapshot snapshot, RowColumns columns, @Nullable RoaringBitmap scope) {
    this.scope = scope;
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.columns = columns;
  }

  /** Drops the part of an mtime that FAT, archives and network protocols truncate. */
  static long roundModifiedTime(long modifiedMillis) {
    return Math.floorDiv(modifiedMillis, MTIME_STEP_MILLIS);
  }

  /**
   * Returns a finder for the files that have the size of one of the live files {@code rows}, and a
   * few others. It reads all sizes once, and then only those files.
   */
  public CopyCandidates restrictToSizes(RoaringBitmap rows) {
    return new CopyCandidates(snapshot, columns, selectSameSizes(rows));
  }

  /** Returns the candidates that {@code isEligible} accepts, asking in ascending order of rows. */
  public RoaringBitmap findCandidates(IntPredicate isEligible) {
    return selectMatches(
        selectFiles(0, isEligible),
        row -> getOriginalKind(row).name().hashCode(),
        this::readRoundedTime);
  }

  private Kind getOriginalKind(int row) {
    if (!BACKUP_EXTENSION_CODES.contains(columns.getExtensionCode(row))) {
      return columns.getKind(row);
    }
    String name = Names.decodeName(table.readData(row));
    return ExtensionCodes.classifyFile(
        name.substring(0, Math.max(0, name.lastIndexOf('.'))), table.getSize(row));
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
    markEqualFiles(rows, table::readModifiedMillis, matched);
    return BitSetUtil.bitmapOf(matched);
  }

  /**
   * Returns the live files that have the size and mtime of one of {@code rows}, and a few others.
   * Files with equal sizes and mtimes have equal results.
   */
  public RoaringBitmap selectPossibleTwins(RoaringBitmap rows, Segments segments) {
    if (rows.isEmpty()) {
      return new RoaringBitmap();
    }
    Supplier<IntPredicate> wordTests = () -> _ -> true;
    if (!rows.cardinalityExceeds(MAX_SEARCHED_FILES)) {
      long[] times =
          rows.stream().mapToLong(table::getModifiedMillis).sorted().distinct().toArray();
      wordTests = () -> segments.createKeyFilter(RowOrder.MODIFIED, times)::passesWord;
    }
    return scanFiles(wordTests, createKeyFilter(rows, table::getSize), createTwinFilter(rows));
  }

  /** As {@link #selectPossibleTwins(RoaringBitmap, Segments)}, among {@code candidates}. */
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

  /** Returns the live, nonempty files that pass all tests, which run in parallel. */
  private RoaringBitmap scanFiles(
      Supplier<IntPredicate> wordTests, LongPredicate sizeTest, IntPredicate rowTest) {
    return RowSelection.collectWords(
        0,
        snapshot.getRowCount(),
        columns.getExecutor(),
        () -> {
          int[] rows = new int[Long.SIZE];
          long[] sizes = new long[Long.SIZE];
          IntPredicate wordTest = wordTests.get();
          return wordIndex -> {
            if (!wordTest.test(wordIndex)) {
              return 0;
            }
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
            selectSameSizes(unmatched),
            (batch, count, values) -> {
              for (int index = 0; index < count; index++) {
                values[index] = attribute.applyAsLong(batch[index]);
              }
            },
            matched);
        unmatched.andNot(BitSetUtil.bitmapOf(matched));
      }
    }
    return RoaringBitmap.andNot(rows, unmatched);
  }

  /** Returns the files that have the size of one of {@code rows}, and a few others. */
  private RoaringBitmap selectSameSizes(RoaringBitmap rows) {
    if (rows.isEmpty()) {
      return new RoaringBitmap();
    }
    LongPredicate hasSize = createKeyFilter(rows, table::getSize);
    return scope == null
        ? scanFiles(() -> _ -> true, hasSize, _ -> true)
        : selectFiles(0, row -> hasSize.test(table.getSize(row)));
  }

  private long readRoundedTime(int row) {
    return roundModifiedTime(table.getModifiedMillis(row));
  }

  /** Returns the live, nonempty files from {@code fromRow} on that {@code filter} accepts. */
  public RoaringBitmap selectFiles(int fromRow, IntPredicate filter) {
    RoaringBitmapWriter<RoaringBitmap> rows = RoaringBitmapWriter.writer().get();
    if (scope != null) {
      scope.stream().filter(row -> row >= fromRow && filter.test(row)).forEach(rows::add);
      return rows.get();
    }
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

  /**
   * Marks those of {@code rows} that are not empty, and equal another in size and {@code
   * attribute}.
   */
  private void markEqualFiles(RoaringBitmap rows, AttributeReader attribute, BitSet matched) {
    int partitionCount = (int) Math.ceilDiv(rows.getLongCardinality(), ROWS_PER_PARTITION);
    LongArrayList keys =
        new LongArrayList(rows.getCardinality() / Math.max(1, partitionCount) / 16 * 17);
    for (int partition = 0; partition < partitionCount; partition++) {
      keys.clear();
      collectKeys(rows, attribute, partition, partitionCount, keys);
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

  /** Adds a 33-bit hash above the row of each of {@code rows} in one partition, in no order. */
  private void collectKeys(
      RoaringBitmap rows,
      AttributeReader attribute,
      int partition,
      int partitionCount,
      LongArrayList target) {
    var _ =
        RowSelection.selectRows(
            rows,
            columns.getExecutor(),
            () -> {
              long[] sizes = new long[RowSelection.BATCH_ROWS];
              long[] values = new long[RowSelection.BATCH_ROWS];
              long[] keys = new long[RowSelection.BATCH_ROWS];
              return (batch, length) -> {
                table.readSizes(batch, length, sizes);
                attribute.readValues(batch, length, values);
                int count = 0;
                for (int index = 0; index < length; index++) {
                  long hash = HashCommon.murmurHash3(HashCommon.mix(sizes[index]) + values[index]);
                  if (sizes[index] > 0
                      && values[index] != NO_VALUE
                      && ((hash & Integer.MAX_VALUE) * partitionCount) >>> 31 == partition) {
                    keys[count++] = (hash & ~(long) Integer.MAX_VALUE) | batch[index];
                  }
                }
                synchronized (target) {
                  target.addElements(target.size(), keys, 0, count);
                }
                return 0;
              };
            });
  }

  /** Marks the equal files in {@code run}, whose 33-bit hashes are equal, and empties it. */
  private void drainRun(IntArrayList run, AttributeReader attribute, BitSet matched) {
    int count = run.size();
    run.clear();
    if (count == 1) {
      return;
    }
    int[] rows = run.elements();
    long[] sizes = new long[count];
    long[] values = new long[count];
    while (count > 1) {
      table.readSizes(rows, count, sizes);
      attribute.readValues(rows, count, values);
      int pivot = count - 1;
      count = 0;
      for (int index = 0; index < pivot; index++) {
        if (sizes[index] == sizes[pivot] && values[index] == values[pivot]) {
          matched.set(rows[pivot]);
          matched.set(rows[index]);
        } else {
          rows[count++] = rows[index];
        }
      }
    }
  }
}
