package hometree.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Signals the jobs that look for what no event reports, at the {@linkplain
 * LoadSignal#getPollInterval interval} that the device's activity calls for. Thread-safe.
 */
final class PollTimer {
  /** Lets one thread run the jobs in turn, unless one of them blocks. */
  private static final Duration JOB_SPACING = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final List<Job> jobs = new ArrayList<>();
  private TaskRunner.@Nullable Timer timer;
  private long lastPollNanos;

  PollTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void addJob(Job job) {
    jobs.add(job);
    if (timer == null) {
      lastPollNanos = scheduler.getMonotonicNanos();
      timer = scheduler.startTimer(Scheduler.POLL_INTERVAL, this::fireTimer);
    }
  }

  synchronized void removeJob(Job job) {
    if (jobs.remove(job) && jobs.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private synchronized void fireTimer() {
    if (timer == null) {
      return;
    }
    timer.cancel();
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastPollNanos >= scheduler.getLoad().getPollInterval().toNanos()) {
      lastPollNanos = nowNanos;
      for (int index = 0; index < jobs.size(); index++) {
        jobs.get(index).signalUnlessRunning(JOB_SPACING.multipliedBy(index));
      }
    }
    timer = scheduler.startTimer(Scheduler.POLL_INTERVAL, this::fireTimer);
  }
}
