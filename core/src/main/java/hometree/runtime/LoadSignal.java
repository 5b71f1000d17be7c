package hometree.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** The one definition of a busy device. Thread-safe. */
public final class LoadSignal {
  /** How long a request or bulk work counts as load. */
  public static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  /** Bridges the time between two requests for a backlog on a saturated link. */
  static final Duration BACKLOG_GAP = Duration.ofMillis(500);

  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(10);
  private static final int IDLE_TIME_DIVISOR = 4;

  /** Covers several laptops that return at once. */
  private static final Duration MAX_COMPACTION_DELAY = Duration.ofSeconds(20);

  private final LongSupplier monotonicNanos;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger deltaCount = new AtomicInteger();
  private volatile long requestNanos = Long.MIN_VALUE;
  private volatile long bulkWorkNanos = Long.MIN_VALUE;
  private volatile long backlogNanos = Long.MIN_VALUE;
  private volatile long deltaEndNanos = Long.MIN_VALUE;
  private volatile long backlogStartNanos = Long.MIN_VALUE;

  /** Of the last commit, or else of the start. */
  private volatile long commitNanos;

  LoadSignal(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    commitNanos = monotonicNanos.getAsLong();
  }

  /** Records a commit, which shortens the poll interval but does not make the device busy. */
  public void recordCommit() {
    commitNanos = monotonicNanos.getAsLong();
  }

  /**
   * Returns the time between two looks at what no event reports: a quarter of the time since the
   * last request, commit or bulk work, from {@link Scheduler#POLL_INTERVAL} to 10 s.
   */
  public Duration getPollInterval() {
    long activityNanos = Math.max(commitNanos, Math.max(requestNanos, bulkWorkNanos));
    return Duration.ofNanos(
        Math.clamp(
            (monotonicNanos.getAsLong() - activityNanos) / IDLE_TIME_DIVISOR,
            Scheduler.POLL_INTERVAL.toNanos(),
            MAX_POLL_INTERVAL.toNanos()));
  }

  /** Records that a client is browsing. */
  public void recordRequest() {
    notifyIfIdle();
    requestNanos = monotonicNanos.getAsLong();
  }

  /** Records a step of a start, a crawl, a backlog or a state transfer. */
  public void recordBulkWork() {
    notifyIfIdle();
    bulkWorkNanos = monotonicNanos.getAsLong();
  }

  /** Returns whether bulk work is running, which would soon outdate data derived from the index. */
  public boolean hasBulkWork() {
    return hasBulkWorkWithin(QUIET_PERIOD);
  }

  public boolean hasBulkWorkWithin(Duration period) {
    return monotonicNanos.getAsLong() < bulkWorkNanos + period.toNanos();
  }

  /** Records a request or response for a backlog or a checkpoint, sent or received. */
  public void recordBacklog() {
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos >= backlogNanos + QUIET_PERIOD.toNanos()) {
      backlogStartNanos = nowNanos;
    }
    backlogNanos = nowNanos;
  }

  public boolean hasBacklog() {
    return monotonicNanos.getAsLong() < backlogNanos + BACKLOG_GAP.toNanos();
  }

  /**
   * Returns whether background work should wait for a backlog. It does for the first {@link
   * #QUIET_PERIOD}, which covers a reconnection and lets the work continue during a long crawl.
   */
  public boolean hasUrgentBacklog() {
    boolean hasDelta =
        deltaCount.get() > 0 || monotonicNanos.getAsLong() < deltaEndNanos + BACKLOG_GAP.toNanos();
    return (hasBacklog() || hasDelta)
        && monotonicNanos.getAsLong() < backlogStartNanos + QUIET_PERIOD.toNanos();
  }

  /** Keeps a recent backlog urgent until {@link #finishDelta}, while it is passed on to a phone. */
  public void startDelta() {
    deltaCount.incrementAndGet();
  }

  public void finishDelta() {
    deltaEndNanos = monotonicNanos.getAsLong();
    deltaCount.decrementAndGet();
  }

  /** As {@link #hasUrgentBacklog}, for a compaction, which no request waits for. */
  public boolean shouldSuspendCompaction() {
    return hasUrgentBacklog()
        || (hasBacklog()
            && monotonicNanos.getAsLong() < backlogStartNanos + MAX_COMPACTION_DELAY.toNanos());
  }

  public boolean isBusy() {
    return monotonicNanos.getAsLong()
        < Math.max(requestNanos, bulkWorkNanos) + QUIET_PERIOD.toNanos();
  }

  /** Calls {@code listener} whenever an idle device becomes busy. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  private void notifyIfIdle() {
    if (!isBusy()) {
      listeners.forEach(Runnable::run);
    }
  }
}
