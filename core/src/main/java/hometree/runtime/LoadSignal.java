package hometree.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The one definition of a busy device, and the share of its time that background work then gets.
 *
 * <p>A device is busy while a client or a peer waits for it. All background work together then gets
 * a twentieth of the time, and a third once the load has lasted {@link #URGENT_PERIOD}. Each piece
 * of work applies that through its {@link Pacer}. See {@code journal/background-work.md}.
 * Thread-safe.
 */
public final class LoadSignal {
  /** How long after a step of bulk work more of it is expected. */
  public static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  /** Covers the reconnection of several phones to a device that has just started. */
  static final Duration URGENT_PERIOD = Duration.ofSeconds(30);

  /** Bridges the time between two requests of a client, or of a backlog on a saturated link. */
  static final Duration REQUEST_GAP = Duration.ofMillis(500);

  /** Bounds the time between two slices of any work. */
  static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  private static final int URGENT_SHARE_DIVISOR = 20;
  private static final int SUSTAINED_SHARE_DIVISOR = 3;

  /** A client that waits for a quarter of its time keeps the device busy between its requests. */
  private static final int GAP_FACTOR = 3;

  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(10);
  private static final int IDLE_TIME_DIVISOR = 4;

  /** A client or a peer that waits for this device. Confined to one thread at a time. */
  public final class Waiter implements AutoCloseable {
    private long startNanos;
    private boolean isWaiting;

    private Waiter() {}

    /** Continues the wait after {@link #close}. */
    public void resume() {
      if (!isWaiting) {
        isWaiting = true;
        startNanos = addWaiter();
      }
    }

    @Override
    public void close() {
      if (isWaiting) {
        isWaiting = false;
        removeWaiter(startNanos);
      }
    }
  }

  private final LongSupplier monotonicNanos;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile long quietStartNanos = Long.MIN_VALUE;
  private volatile long bulkWorkNanos = Long.MIN_VALUE;
  private volatile long backlogNanos = Long.MIN_VALUE;
  private volatile long backlogStartNanos = Long.MIN_VALUE;

  /** Of the last request, commit or step of bulk work, or else of the start. */
  private volatile long activityNanos;

  // Written under the lock.
  private volatile int waiterCount;
  private volatile long busyEndNanos;
  private long accountedNanos;
  private long reservedEndNanos;

  /** The busy time minus the idle time, so that a short gap does not renew the urgent period. */
  private long netBusyNanos;

  LoadSignal(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    long nowNanos = monotonicNanos.getAsLong();
    activityNanos = nowNanos;
    busyEndNanos = nowNanos;
    accountedNanos = nowNanos;
    reservedEndNanos = nowNanos;
  }

  /** Returns whether a client or a peer is waiting, or is about to send its next request. */
  public boolean isBusy() {
    return waiterCount > 0 || monotonicNanos.getAsLong() < busyEndNanos;
  }

  /**
   * Returns whether the device is busy and in the {@link #URGENT_PERIOD} of that load, in which
   * long work that cannot be sliced does not start.
   */
  public synchronized boolean isUrgent() {
    accountTime();
    return isBusy() && netBusyNanos < URGENT_PERIOD.toNanos();
  }

  /** Makes the device busy until the result is closed. A poll or an idle stream is no waiter. */
  public Waiter startWaiter() {
    Waiter waiter = new Waiter();
    waiter.resume();
    return waiter;
  }

  /** Makes the device busy for {@code duration}, in which a request is likely. */
  public synchronized void expectRequests(Duration duration) {
    busyEndNanos = Math.max(busyEndNanos, accountTime() + duration.toNanos());
  }

  /** Records a request or response for a backlog or a checkpoint, sent or received. */
  public void recordBacklog() {
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos >= backlogNanos + QUIET_PERIOD.toNanos()) {
      backlogStartNanos = nowNanos;
    }
    backlogNanos = nowNanos;
    expectRequests(REQUEST_GAP);
  }

  /** Returns whether a backlog is using a link or the log. */
  public boolean hasBacklog() {
    return monotonicNanos.getAsLong() < backlogNanos + REQUEST_GAP.toNanos();
  }

  /**
   * Returns whether a backlog is in its first {@link #QUIET_PERIOD}. A reconnection ends in that
   * time, so a reader may wait for its remaining records; a long crawl does not.
   */
  public boolean hasNewBacklog() {
    return hasBacklog() && monotonicNanos.getAsLong() < backlogStartNanos + QUIET_PERIOD.toNanos();
  }

  /** Records a step of a start, a crawl, a backlog or a state transfer. */
  public void recordBulkWork() {
    recordActivity();
    bulkWorkNanos = monotonicNanos.getAsLong();
  }

  /** Returns whether bulk work is running, which would soon outdate data derived from the index. */
  public boolean hasBulkWork() {
    return hasBulkWorkWithin(QUIET_PERIOD);
  }

  public boolean hasBulkWorkWithin(Duration period) {
    return monotonicNanos.getAsLong() < bulkWorkNanos + period.toNanos();
  }

  /** Records a read or a commit, which shortens the poll interval but is no load. */
  public void recordActivity() {
    long nowNanos = monotonicNanos.getAsLong();
    if (!hasRecentActivity()) {
      listeners.forEach(Runnable::run);
    }
    activityNanos = nowNanos;
    quietStartNanos = nowNanos + QUIET_PERIOD.toNanos();
  }

  boolean hasRecentActivity() {
    return monotonicNanos.getAsLong() < quietStartNanos;
  }

  /** Calls {@code listener} at the first activity after a {@link #QUIET_PERIOD} without any. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Returns the time between two looks at what no event reports: a quarter of the time since the
   * last activity, from {@link Scheduler#POLL_INTERVAL} to 10 s.
   */
  public Duration getPollInterval() {
    return Duration.ofNanos(
        Math.clamp(
            (monotonicNanos.getAsLong() - activityNanos) / IDLE_TIME_DIVISOR,
            Scheduler.POLL_INTERVAL.toNanos(),
            MAX_POLL_INTERVAL.toNanos()));
  }

  /**
   * Returns when work that has just used {@code usedNanos} may continue. The pauses of all work
   * follow each other, so the share does not grow with the number of jobs.
   */
  synchronized long reservePause(long usedNanos) {
    int shareDivisor = isUrgent() ? URGENT_SHARE_DIVISOR : SUSTAINED_SHARE_DIVISOR;
    reservedEndNanos =
        Math.min(
            Math.max(reservedEndNanos, accountedNanos - usedNanos) + shareDivisor * usedNanos,
            accountedNanos + MAX_PAUSE.toNanos());
    return reservedEndNanos;
  }

  private synchronized long addWaiter() {
    long nowNanos = accountTime();
    waiterCount++;
    return nowNanos;
  }

  private synchronized void removeWaiter(long startNanos) {
    long gapNanos = GAP_FACTOR * (monotonicNanos.getAsLong() - startNanos);
    expectRequests(Duration.ofNanos(Math.min(gapNanos, REQUEST_GAP.toNanos())));
    waiterCount--;
  }

  /** Brings {@link #netBusyNanos} up to the current time, and returns that. */
  private long accountTime() {
    long nowNanos = Math.max(accountedNanos, monotonicNanos.getAsLong());
    long elapsedNanos = nowNanos - accountedNanos;
    long busyNanos =
        waiterCount > 0 ? elapsedNanos : Math.clamp(busyEndNanos - accountedNanos, 0, elapsedNanos);
    long maxNanos = URGENT_PERIOD.toNanos() + QUIET_PERIOD.toNanos();
    netBusyNanos =
        Math.max(0, Math.min(netBusyNanos + busyNanos, maxNanos) - (elapsedNanos - busyNanos));
    accountedNanos = nowNanos;
    return nowNanos;
  }
}
