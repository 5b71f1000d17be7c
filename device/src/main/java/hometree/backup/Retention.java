package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import java.time.Duration;

/**
 * Decides when the versions of one backup expire. It is stored in the catalog, where no other
 * member can change it. Not thread-safe.
 */
final class Retention {
  /**
   * An instant by two clocks.
   *
   * @param runningMillis for how long hosts have had the backup attached, by their monotonic clocks
   */
  record Time(long wallMillis, long runningMillis) {}

  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private int keepDays;
  private long runningMillis;
  private boolean isSuspended;

  /** The start of the day in which {@link #lostFileCount} files were overwritten or deleted. */
  private long windowStartMillis;

  private long lostFileCount;

  int getKeepDays() {
    return keepDays;
  }

  void setKeepDays(int days) {
    keepDays = days;
  }

  void addRunningTime(long millis) {
    runningMillis += millis;
  }

  /** The household's date keeps a clock that is behind from making a version look older. */
  Time getTime(long wallMillis, Household household) {
    return new Time(
        Math.max(wallMillis, getReferenceMillis(household) - DAY_MILLIS), runningMillis);
  }

  /**
   * Counts {@code history}, before its change, as overwritten or deleted. Within a day, more than
   * half of at least 3 files, a fifth of at least 10, or 10,000 suspend expiry.
   */
  void recordLoss(FileHistory history, long fileCount, Time now) {
    if (!isSuspended && Math.abs(now.wallMillis() - windowStartMillis) > DAY_MILLIS) {
      windowStartMillis = now.wallMillis();
      lostFileCount = 0;
    }
    boolean isCounted =
        history.spans().stream()
            .anyMatch(span ->
                span.ending() != null
                    && span.ending().wallMillis() >= windowStartMillis
                    && history
                        .streamVersions()
                        .anyMatch(copy -> copy.version().equals(span.version())));
    if (!isCounted && !history.copies().isEmpty()) {
      lostFileCount++;
    }
    isSuspended |=
        (lostFileCount >= 3 && 2 * lostFileCount > fileCount)
            || (lostFileCount >= 10 && 5 * lostFileCount >= fileCount)
            || lostFileCount >= 10_000;
  }

  long getSuspendingFileCount() {
    return isSuspended ? lostFileCount : 0;
  }

  void acceptLosses() {
    isSuspended = false;
    windowStartMillis = 0;
    lostFileCount = 0;
  }

  /**
   * Returns whether the retention has passed since {@code span} ended: in running time, or by the
   * clocks of this device and of another one. One wrong clock therefore expires nothing.
   */
  boolean isExpired(Span span, Time now, Household household) {
    Time ending = span.ending();
    if (ending == null || isSuspended) {
      return false;
    }
    long keepMillis = keepDays * DAY_MILLIS;
    boolean hasSecondClock =
        household.presences().keySet().stream().filter(household::isActive).count() > 1;
    return now.runningMillis() - ending.runningMillis() >= keepMillis
        || (hasSecondClock
            && Math.min(now.wallMillis(), getReferenceMillis(household)) - ending.wallMillis()
                >= keepMillis);
  }

  /** Returns {@code wallMillis}, unless that clock is days ahead of the household's date. */
  static long limitToHouseholdDate(long wallMillis, Household household) {
    return Math.min(wallMillis, getReferenceMillis(household) + 2 * DAY_MILLIS);
  }

  private static long getReferenceMillis(Household household) {
    return household.referenceDate().toEpochDay() * DAY_MILLIS;
  }

  void encode(ByteWriter writer) {
    writer.writeVarint(keepDays).writeVarint(runningMillis).writeBoolean(isSuspended);
    writer.writeSignedVarint(windowStartMillis).writeVarint(lostFileCount);
  }

  void decode(ByteReader reader) {
    keepDays = reader.readCount(Backup.MAX_KEEP_DAYS);
    runningMillis = reader.readVarint();
    isSuspended = reader.readBoolean();
    windowStartMillis = reader.readSignedVarint();
    lostFileCount = reader.readVarint();
  }
}
