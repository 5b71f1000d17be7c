package hometree.transport;

import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.runtime.TaskRunner;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Ends a wait for another device after a timeout on the {@link SilenceClock}. Thread-safe. */
final class SilenceTimer implements TaskRunner.Timer {
  private final TaskGroup threads;
  private final Duration timeout;
  private final Runnable task;
  private final long startNanos;
  private TaskRunner.@Nullable Timer timer;

  private SilenceTimer(TaskGroup threads, Duration timeout, Runnable task) {
    this.threads = threads;
    this.timeout = timeout;
    this.task = task;
    startNanos = threads.getMonotonicNanos();
  }

  /** Runs {@code task} once this process has been running for {@code timeout}. */
  static SilenceTimer startTimer(TaskGroup threads, Duration timeout, Runnable task) {
    SilenceTimer timer = new SilenceTimer(threads, timeout, task);
    timer.scheduleCheck(timeout);
    return timer;
  }

  @Override
  public synchronized void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private synchronized void scheduleCheck(Duration delay) {
    timer = threads.schedule(this::checkTimeout, delay);
  }

  private void checkTimeout() {
    synchronized (this) {
      if (timer == null) {
        return;
      }
      Duration remaining = timeout.minusNanos(SilenceClock.SYSTEM.measureNanos(startNanos));
      if (remaining.isPositive()) {
        scheduleCheck(remaining);
        return;
      }
    }
    task.run();
  }
}
