package hometree.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Drives the timeouts of a component. Its interval grows with the time since the component's last
 * activity, so a timeout that started then is noticed at most a quarter late. A read or a commit on
 * the device counts as activity. Thread-safe.
 */
public final class BackoffTimer implements AutoCloseable {
  private static final int IDLE_TIME_DIVISOR = 4;

  private final Scheduler scheduler;
  private final long minIntervalNanos;
  private final Runnable callback;
  private TaskRunner.@Nullable Timer timer;
  private long activityNanos;
  private long dueNanos;

  /** Creates a timer for {@code callback}, which must not block. */
  public BackoffTimer(Scheduler scheduler, Duration minInterval, Runnable callback) {
    this.scheduler = scheduler;
    this.minIntervalNanos = minInterval.toNanos();
    this.callback = callback;
  }

  public synchronized void start() {
    scheduler.getLoad().addListener(this::recordActivity);
    activityNanos = scheduler.getMonotonicNanos();
    restartTimer();
  }

  /** Returns to the minimum interval. */
  public synchronized void recordActivity() {
    activityNanos = scheduler.getMonotonicNanos();
    if (timer != null && dueNanos - activityNanos > minIntervalNanos) {
      restartTimer();
    }
  }

  @Override
  public synchronized void close() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void restartTimer() {
    close();
    long nowNanos = scheduler.getMonotonicNanos();
    if (scheduler.getLoad().hasRecentActivity()) {
      activityNanos = nowNanos;
    }
    long intervalNanos =
        Math.clamp(
            (nowNanos - activityNanos) / IDLE_TIME_DIVISOR,
            minIntervalNanos,
            Scheduler.POLL_INTERVAL.toNanos());
    dueNanos = nowNanos + intervalNanos;
    timer = scheduler.startTimer(Duration.ofNanos(intervalNanos), this::fireTimer);
  }

  private void fireTimer() {
    synchronized (this) {
      if (timer == null) {
        return;
      }
      restartTimer();
    }
    callback.run();
  }
}
