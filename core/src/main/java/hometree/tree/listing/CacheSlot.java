package hometree.tree.listing;

import hometree.model.HouseholdZone;
import hometree.tree.name.DisplayNames;
import hometree.tree.order.SharedBitmaps;
import java.lang.ref.WeakReference;
import java.time.YearMonth;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What has been computed for one listing. Each value is immutable, records what it was computed
 * from, and is only a starting point for any snapshot, so concurrent replacements are harmless.
 */
public final class CacheSlot {
  /** The members of a listing in the snapshot that has {@code rowCount} rows. */
  interface Membership {
    int rowCount();

    RoaringBitmap rows();

    default long getSizeInBytes() {
      return rows().getLongSizeInBytes();
    }
  }

  record PlainMembership(int rowCount, RoaringBitmap rows) implements Membership {}

  record NameRows(RoaringBitmap entryRows, DisplayNames displayNames, RoaringBitmap nameRows) {
    long getSizeInBytes() {
      return SharedBitmaps.countUnsharedBytes(nameRows, entryRows);
    }
  }

  /** The result of {@link MonthCounts} for {@code rows}. */
  record Months(
      WeakReference<RoaringBitmap> rows,
      HouseholdZone zone,
      NavigableMap<YearMonth, Integer> counts) {}

  private static final long OVERHEAD_BYTES = 1024;
  private static final long BYTES_PER_MONTH = 80;

  final ListingKey key;

  /** Keeps requests from repeating one computation. Nested in the order folder, rule, directory. */
  final ReentrantLock computeLock = new ReentrantLock();

  final AtomicInteger useCount = new AtomicInteger();

  volatile long lastUseMillis = Long.MIN_VALUE;
  volatile @Nullable Membership membership;
  volatile @Nullable NameRows nameRows;
  volatile @Nullable Months months;

  /** The size that the cache has accounted for; guarded by the cache. */
  long chargedBytes;

  CacheSlot(ListingKey key) {
    this.key = key;
  }

  /** Returns whether this is like a search that was read once: unlikely to be read again. */
  boolean isDisposable() {
    return useCount.get() == 1;
  }

  long getSizeInBytes() {
    Membership current = membership;
    NameRows names = nameRows;
    long bytes = OVERHEAD_BYTES + (current == null ? 0 : current.getSizeInBytes());
    Months counted = months;
    bytes += counted == null ? 0 : counted.counts().size() * BYTES_PER_MONTH;
    return bytes + (names == null ? 0 : names.getSizeInBytes());
  }
}
