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
   * An instant by the host's clocks and by those of the other devices.
   *
   * @param runningMillis for how long hosts have had the backup attached, by their monotonic clocks
   * @param otherDay the latest epoch day that the clock of another device is known to have shown
   * @param isConfirmed whether such a clock was read at or after this instant
   */
  record Time(long wallMillis, long runningMillis, long otherDay, boolean isConfirmed) {
    /** An instant of which only the host's clocks are known, as in format 1. */
    Time(long wallMillis, long runningMillis) {
      this(wallMillis, runningMillis, Math.floorDiv(wallMillis, DAY_MILLIS), false);
    }
  }

  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  // Format 1 has only the first flag.
  private static final int IS_SUSPENDED = 1;
  private static final int HAS_SETTLED_TIME = 2;

  private int keepDays;
  private long runningMillis;
  private long settledMillis = -1;

  /** The change that has suspended expiry, or {@link LossCounts.Window#NONE}. */
  private LossCounts.Window suspension = LossCounts.Window.NONE;

  int getKeepDays() {
    return keepDays;
  }

  void setKeepDays(int days) {
    keepDays = days;
  }

  long getRunningMillis() {
    return runningMillis;
  }

  void addRunningTime(long millis) {
    runningMillis += millis;
  }

  /** Returns the running time up to which losses were accepted, or have expired. */
  long getSettledMillis() {
    return settledMillis;
  }

  void settleLosses(long untilRunningMillis) {
    settledMillis = Math.max(settledMillis, untilRunningMillis);
    runningMillis = Math.max(runningMillis, settledMillis + 1);
  }

  /** Suspends expiry if {@code losses} has an unusual window. */
  void suspendIfUnusual(LossCounts losses) {
    LossCounts.Window window = losses.findWorstWindow(LossCounts.Window::isUnusual);
    if (window.lostCount() > suspension.lostCount()) {
      suspension = window;
    }
  }

  /** Ends a suspension whose files have turned out to have their former bytes. */
  void resumeIfUsual(LossCounts losses) {
    long lostCount = losses.findWorstWindow(_ -> true).lostCount();
    if (!new LossCounts.Window(lostCount, suspension.fileCount()).isUnusual()) {
      suspension = losses.findWorstWindow(LossCounts.Window::isUnusual);
    }
  }

  long getSuspendingFileCount() {
    return suspension.lostCount();
  }

  void acceptLosses() {
    suspension = LossCounts.Window.NONE;
    settleLosses(runningMillis);
  }

  /**
   * Returns whether the retention has passed since {@code span} ended: in running time, or between
   * two dates that the clocks of this device and of another one bound. One wrong clock, at either
   * end, therefore expires nothing.
   */
  boolean isExpired(Span span, ClockReadings now) {
    Time ending = span.ending();
    return ending != null
        && getSuspendingFileCount() == 0
        && (runningMillis - ending.runningMillis() >= keepDays * DAY_MILLIS
            || (ending.isConfirmed() && now.countAgreedDaysSince(ending) >= keepDays));
  }

  /** Returns {@code wallMillis}, unless that clock is days ahead of the household's date. */
  static long limitToHouseholdDate(long wallMillis, Household household) {
    return Math.min(wallMillis, (household.referenceDate().toEpochDay() + 2) * DAY_MILLIS);
  }

  void encode(ByteWriter writer) {
    writer.writeVarint(keepDays).writeVarint(runningMillis);
    writer.writeByte(HAS_SETTLED_TIME | (getSuspendingFileCount() > 0 ? IS_SUSPENDED : 0));
    writer.writeSignedVarint(settledMillis).writeVarint(suspension.lostCount());
    writer.writeVarint(suspension.fileCount());
  }

  void decode(ByteReader reader) {
    keepDays = reader.readCount(Backup.MAX_KEEP_DAYS);
    runningMillis = reader.readVarint();
    int flags = reader.readByte();
    settledMillis = reader.readSignedVarint();
    long lostCount = reader.readVarint();
    if ((flags & HAS_SETTLED_TIME) != 0) {
      suspension = new LossCounts.Window(lostCount, reader.readVarint());
      return;
    }
    // Format 1 has the start and the count of a fixed window, which an acceptance has reset.
    boolean isSuspended = (flags & IS_SUSPENDED) != 0;
    suspension = isSuspended ? new LossCounts.Window(lostCount, 0) : LossCounts.Window.NONE;
    settledMillis = -1;
    if (!isSuspended) {
      settleLosses(lostCount == 0 ? runningMillis : runningMillis - DAY_MILLIS);
    }
  }
}
