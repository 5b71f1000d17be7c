package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.tree.column.LocalTimes;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.CopyGroups;
import hometree.tree.order.KeyRangeBitmap;
import hometree.tree.order.RowOrder;
import hometree.tree.order.Segments;
import hometree.tree.rule.Expression.Range;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates the filters of numeric ranges. Thread-safe. */
final class RangeFilters {
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long MAX_OFFSET_SECONDS = ZoneOffset.MAX.getTotalSeconds();

  private final RecordTable table;
  private final LocalTimes times;
  private final @Nullable Segments segments;

  /** {@code segments} is null unless the filters will test whole segments. */
  RangeFilters(ReplicaSnapshot snapshot, @Nullable Segments segments) {
    this.table = snapshot.getTable();
    this.times = new LocalTimes(snapshot.getHousehold().timeZone());
    this.segments = segments;
  }

  RowFilter createSizeFilter(long min, long max) {
    return createKeyFilter(RowOrder.SIZE, min, max, createSizeRowFilter(min, max));
  }

  private RowFilter createSizeRowFilter(long min, long max) {
    int[] rows = new int[Long.SIZE];
    long[] sizes = new long[Long.SIZE];
    return (firstRow, candidates) -> {
      int count = listRows(firstRow, candidates, rows);
      table.readSizes(rows, count, sizes);
      long matches = 0;
      for (int index = 0; index < count; index++) {
        matches |= testRange(sizes[index], min, max) << rows[index];
      }
      return matches;
    };
  }

  /** Matches rows whose local {@code modified} or {@code taken} is on a day in {@code days}. */
  RowFilter createDateFilter(Range days) {
    // Open ends are far from any time, yet leave room to subtract without overflow.
    long min = days.min() == Scale.EPOCH_DAYS.min ? -1L << 60 : days.min() * SECONDS_PER_DAY;
    long max =
        days.max() == Scale.EPOCH_DAYS.max ? 1L << 60 : (days.max() + 1) * SECONDS_PER_DAY - 1;
    RowFilter rowFilter = createDateRowFilter(min, max, days.key() == Key.TAKEN);
    if (days.key() == Key.TAKEN) {
      return createKeyFilter(RowOrder.TAKEN, min, max, rowFilter);
    }
    // Local time does not increase with the mtime everywhere, so rows near a bound are tested.
    long margin = MAX_OFFSET_SECONDS + 1;
    return RowFilter.ofAll(
        createModifiedFilter(min - margin, max + margin, (_, candidates) -> candidates),
        RowFilter.ofAny(createModifiedFilter(min + margin, max - margin, (_, _) -> 0), rowFilter));
  }

  private RowFilter createDateRowFilter(long min, long max, boolean usesCameraDate) {
    int[] rows = new int[Long.SIZE];
    long[] takenSeconds = new long[Long.SIZE];
    long[] modifiedMillis = new long[Long.SIZE];
    return (firstRow, candidates) -> {
      int count = listRows(firstRow, candidates, rows);
      if (usesCameraDate) {
        table.readTakenSeconds(rows, count, takenSeconds);
      }
      long matches = 0;
      boolean hasModifiedMillis = false;
      for (int index = 0; index < count; index++) {
        long seconds = usesCameraDate ? takenSeconds[index] : Body.NO_DATE;
        if (seconds == Body.NO_DATE) {
          if (!hasModifiedMillis) {
            table.readModifiedMillis(rows, count, modifiedMillis);
            hasModifiedMillis = true;
          }
          long millis = modifiedMillis[index];
          seconds = millis / 1000;
          // The zone's offset can change the answer only near a bound, and is slow to look up.
          if (isNearBound(seconds, min) || isNearBound(seconds, max)) {
            seconds = times.toLocalSeconds(millis);
          }
        }
        matches |= testRange(seconds, min, max) << rows[index];
      }
      return matches;
    };
  }

  static RowFilter createCopiesFilter(CopyGroups groups, Range range) {
    IntUnaryOperator counter = BackupCopies.createDeviceCounter(groups);
    return RowFilter.ofPredicate(
        row -> testRange(counter.applyAsInt(row), range.min(), range.max()) != 0);
  }

  /** Returns a filter of a range of keys that calls {@code rowFilter} only for unsealed rows. */
  private RowFilter createKeyFilter(RowOrder order, long min, long max, RowFilter rowFilter) {
    if (segments == null) {
      return rowFilter;
    }
    KeyRangeBitmap rows = segments.selectKeyRange(order, min, max);
    return (firstRow, candidates) ->
        rows.covers(firstRow)
            ? candidates & rows.getWord(firstRow)
            : rowFilter.filterWord(firstRow, candidates);
  }

  /** Selects the mtimes from {@code minSeconds} to {@code maxSeconds} since the epoch. */
  private RowFilter createModifiedFilter(long minSeconds, long maxSeconds, RowFilter rowFilter) {
    return createKeyFilter(
        RowOrder.MODIFIED,
        TimeUnit.SECONDS.toMillis(minSeconds),
        TimeUnit.SECONDS.toMillis(maxSeconds),
        rowFilter);
  }

  /** Writes the rows of {@code candidates} to {@code rows}, and returns their number. */
  static int listRows(int firstRow, long candidates, int[] rows) {
    int count = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      rows[count++] = firstRow + Long.numberOfTrailingZeros(rest);
    }
    return count;
  }

  private static boolean isNearBound(long seconds, long bound) {
    return Math.abs(seconds - bound) <= MAX_OFFSET_SECONDS + 1;
  }

  /** Returns 1 if {@code min <= value <= max}, else 0, without a branch to mispredict. */
  private static long testRange(long value, long min, long max) {
    return ((value - min) | (max - value)) >>> (Long.SIZE - 1) ^ 1;
  }
}
