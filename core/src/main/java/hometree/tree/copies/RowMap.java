package hometree.tree.copies;

import hometree.index.DerivedState;
import hometree.index.RecordTable;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** One immutable version of a map from rows to values that default to 0. */
public final class RowMap {
  private static final int MAX_BUFFERED_COUNT = 8192;

  private final RowLog log;
  private final int entryCount;

  /** What a snapshot that is older than the end of the log has instead of the log's values. */
  private final Int2LongOpenHashMap overrides;

  /** Collects the changes that lead to another version. Thread-safe. */
  final class Editor {
    private final boolean extendsLog;
    private final Int2LongOpenHashMap newOverrides = new Int2LongOpenHashMap();

    private Editor(boolean extendsLog) {
      this.extendsLog = extendsLog;
    }

    Buffer createBuffer() {
      return new Buffer();
    }

    private synchronized void putValues(IntArrayList rows, LongArrayList values) {
      for (int index = 0; index < rows.size(); index++) {
        if (extendsLog) {
          log.appendEntry(rows.getInt(index), values.getLong(index));
        } else {
          newOverrides.put(rows.getInt(index), values.getLong(index));
        }
      }
    }

    /** The changes of one thread, which takes the lock once per {@link #flushValues}. */
    final class Buffer {
      private final IntArrayList rows = new IntArrayList();
      private final LongArrayList values = new LongArrayList();

      /** Sets the value of {@code row}. One editor must not give a row two different values. */
      void setValue(int row, long value) {
        if (getValue(row) != value) {
          rows.add(row);
          values.add(value);
        }
        if (rows.size() >= MAX_BUFFERED_COUNT) {
          flushValues();
        }
      }

      void flushValues() {
        putValues(rows, values);
        rows.clear();
        values.clear();
      }
    }

    synchronized RowMap buildMap() {
      return new RowMap(log, log.getEntryCount(), newOverrides);
    }
  }

  /** Creates an empty map. */
  RowMap(RecordTable table) {
    this(new RowLog(table, table.getDerivedStates().createColumn()));
  }

  /** Creates the newest version in {@code log}. */
  RowMap(RowLog log) {
    this(log, log.getEntryCount(), new Int2LongOpenHashMap());
  }

  private RowMap(RowLog log, int entryCount, Int2LongOpenHashMap overrides) {
    this.log = log;
    this.entryCount = entryCount;
    this.overrides = overrides;
  }

  /** This must be the end of its log. With {@code extendsLog}, the result becomes the new end. */
  Editor createEditor(boolean extendsLog) {
    return new Editor(extendsLog);
  }

  /** Returns this version, which must have been the end of its log, as an image stores it. */
  DerivedState.Prefix getLogPrefix() {
    return log.getPrefix(entryCount);
  }

  /** Returns true only if every value is 0. */
  boolean isEmpty() {
    return entryCount == 0 && overrides.isEmpty();
  }

  long getValue(int row) {
    long value = log.getValue(row, entryCount);
    return overrides.isEmpty() ? value : overrides.getOrDefault(row, value);
  }

  /** Reads {@link #getValue} of the first {@code count} of {@code rows} into {@code values}. */
  void readValues(int[] rows, int count, long[] values) {
    log.readValues(rows, count, entryCount, values);
    for (int index = 0; index < count && !overrides.isEmpty(); index++) {
      values[index] = overrides.getOrDefault(rows[index], values[index]);
    }
  }

  /** Returns a bound on the cardinality of {@link #findDifferences}, in constant time. */
  int countDifferences(RowMap other) {
    return entryCount
        + other.entryCount
        - 2 * countSharedEntries(other)
        + overrides.size()
        + other.overrides.size();
  }

  private int countSharedEntries(RowMap other) {
    return log.equals(other.log) ? Math.min(entryCount, other.entryCount) : 0;
  }

  /** Returns at least the rows whose value is not 0. */
  RoaringBitmap listRows() {
    return findDifferences(new RowMap(log, 0, new Int2LongOpenHashMap()));
  }

  /** Returns at least the rows that {@code other} maps to another value. */
  RoaringBitmap findDifferences(RowMap other) {
    IntArrayList rows = new IntArrayList();
    int sharedCount = countSharedEntries(other);
    for (RowMap map : List.of(this, other)) {
      rows.addAll(map.overrides.keySet());
      for (int entry = sharedCount; entry < map.entryCount; entry++) {
        rows.add(map.log.getRow(entry));
      }
    }
    return RoaringBitmap.bitmapOfUnordered(rows.toIntArray());
  }
}
