package hometree.tree.listing;

import hometree.tree.column.LocalTimes;
import hometree.tree.order.RowSelection;
import hometree.tree.order.SharedBitmaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.ref.WeakReference;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Counts the entries of a listing, except directories, by the month of their {@code taken}. */
public final class MonthCounts {
  private static final long SECONDS_PER_DAY = 86_400;

  /** Responses clamp times to these days. */
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();

  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private MonthCounts() {}

  /**
   * Returns the positive counts. They are cached while the rows and the time zone stay the same.
   */
  @SuppressWarnings("ReferenceEquality") // The bitmap is immutable, and reused while it is current.
  public static NavigableMap<YearMonth, Integer> getCounts(Listing listing) {
    TreeState state = listing.state;
    CacheSlot slot = state.cache.findSlot(listing.key);
    CacheSlot.Months known = slot == null ? null : slot.months;
    if (known != null
        && known.rows().get() == listing.rows
        && known.zone().equals(state.getZone())) {
      return known.counts();
    }
    NavigableMap<YearMonth, Integer> counts = computeCounts(listing);
    if (slot != null) {
      slot.months =
          new CacheSlot.Months(new WeakReference<>(listing.rows), state.getZone(), counts);
      state.cache.chargeSlot(slot);
    }
    return counts;
  }

  private static NavigableMap<YearMonth, Integer> computeCounts(Listing listing) {
    TreeState state = listing.state;
    LocalTimes localTimes = new LocalTimes(state.getZone());
    Queue<Long2IntOpenHashMap> dayCountsByThread = new ConcurrentLinkedQueue<>();
    // The filter accepts no row: it is used for its parallel batches.
    RowSelection.selectRows(
        SharedBitmaps.subtract(listing.rows, listing.getDirectoryRows()),
        state.getColumnsFor(listing.rows).getExecutor(),
        () -> {
          Long2IntOpenHashMap countsByDay = new Long2IntOpenHashMap();
          dayCountsByThread.add(countsByDay);
          long[] seconds = new long[RowSelection.BATCH_ROWS];
          return (rows, length) -> {
            localTimes.readTakenSeconds(state.table, rows, length, seconds);
            for (int index = 0; index < length; index++) {
              long day = Math.floorDiv(seconds[index], SECONDS_PER_DAY);
              countsByDay.addTo(Math.clamp(day, MIN_EPOCH_DAY, MAX_EPOCH_DAY), 1);
            }
            return 0;
          };
        });
    Long2IntOpenHashMap totalsByDay = new Long2IntOpenHashMap();
    dayCountsByThread.forEach(each ->
        each.long2IntEntrySet()
            .fastForEach(day -> totalsByDay.addTo(day.getLongKey(), day.getIntValue())));
    NavigableMap<YearMonth, Integer> counts = new TreeMap<>();
    totalsByDay
        .long2IntEntrySet()
        .fastForEach(day ->
            counts.merge(
                YearMonth.from(LocalDate.ofEpochDay(day.getLongKey())),
                day.getIntValue(),
                Integer::sum));
    return Collections.unmodifiableNavigableMap(counts);
  }
}
