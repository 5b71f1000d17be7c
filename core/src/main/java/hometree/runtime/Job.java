package hometree.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Recurring work that runs when it is signalled. Runs never overlap, signals coalesce, and a signal
 * during a run causes another. A job without a signal has no timer and no thread. A failed run is
 * reported by the {@link JobMonitor} and retried with exponential backoff. A run that throws {@link
 * java.util.concurrent.CancellationException} is only retried. Thread-safe.
 */
public final class Job implements AutoCloseable {
  /** The resumable work of a job. */
  public interface SlicedWork {
    /** Works until {@code isSliceOver} returns true, and returns whether work remains. */
    boolean runSlice(BooleanSupplier isSliceOver);
  }

  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final String name;
  private final WorkClass workClass;
  private final SlicedWork work;
  private final Pacer pacer;
  private final ReentrantLock runLock = new ReentrantLock();

  // Guarded by this.
  private long dueNanos = NEVER;
  private long pauseEndNanos = Long.MIN_VALUE;
  private long retryDelayNanos;
  private TaskRunner.@Nullable Timer timer;
  private @Nullable Duration repeatInterval;
  private boolean isRunning;
  private volatile boolean isPauseSkipped;
  private volatile boolean isRunAwaited;
  private volatile boolean isClosed;

  Job(Scheduler scheduler, String name, WorkClass workClass, SlicedWork work) {
    this.scheduler = scheduler;
    this.name = name;
    this.workClass = workClass;
    this.work = work;
    pacer =
        scheduler.createPacer(
            () -> workClass != WorkClass.MAINTENANCE || isPauseSkipped || isRunAwaited || isClosed);
  }

  /** Requests a run that starts after this call. */
  public void signal() {
    signalAfter(Duration.ZERO);
  }

  /** Requests a run after {@code delay}. Of several pending requests, only the earliest counts. */
  public synchronized void signalAfter(Duration delay) {
    long requestedNanos = scheduler.getMonotonicNanos() + delay.toNanos();
    if (requestedNanos < dueNanos) {
      dueNanos = requestedNanos;
      restartTimer();
    }
  }

  /** Requests a run now and {@code interval} after each run, for state that has no change event. */
  public synchronized void repeatEvery(Duration interval) {
    repeatInterval = interval;
    signal();
  }

  /** Requests a run now and after each {@link LoadSignal#getPollInterval}. */
  public void startPolling() {
    scheduler.getPollTimer().addJob(this);
    signal();
  }

  /** Exempts the next run from the {@link Pacer}, because a client or a peer waits for it. */
  public void skipPause() {
    isPauseSkipped = true;
  }

  /** Makes a job that commits nothing itself treat bulk work within {@code gap} as load. */
  public void yieldToBulkWork(Duration gap) {
    pacer.yieldToBulkWork(gap);
  }

  /** As {@link Pacer#yieldIfDue}, for a run that cannot return between its slices. */
  public void yieldIfDue() {
    pacer.yieldIfDue();
  }

  synchronized void signalUnlessRunning(Duration delay) {
    if (!isRunning) {
      signalAfter(delay);
    }
  }

  /** Prevents further runs, and waits up to {@link Scheduler#CLOSE_TIMEOUT} for a current one. */
  @Override
  public void close() {
    scheduler.getPollTimer().removeJob(this);
    synchronized (this) {
      isClosed = true;
      restartTimer();
    }
    try {
      if (runLock.tryLock(Scheduler.CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        runLock.unlock();
      } else {
        LoggerFactory.getLogger(Job.class).warn("{} is still running at shutdown", name);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void restartTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (!isClosed && !isRunning && dueNanos != NEVER) {
      long delayNanos = Math.max(dueNanos, pauseEndNanos) - scheduler.getMonotonicNanos();
      timer = scheduler.startTimer(Duration.ofNanos(delayNanos), this::startRun);
    }
  }

  private void startRun() {
    synchronized (this) {
      // A cancelled timer may already have fired.
      if (isRunning || dueNanos == NEVER) {
        return;
      }
      Duration delay = pacer.getDelay();
      if (delay.isPositive()) {
        pauseEndNanos = scheduler.getMonotonicNanos() + delay.toNanos();
        restartTimer();
        return;
      }
      isRunAwaited = isPauseSkipped;
      isPauseSkipped = false;
      isRunning = true;
      dueNanos = NEVER;
      restartTimer();
    }
    scheduler.execute(workClass, this::runOnce);
  }

  private void runOnce() {
    pacer.startSlice();
    AtomicBoolean hasSucceeded = new AtomicBoolean();
    runLock.lock();
    try {
      if (!isClosed) {
        scheduler
            .getJobMonitor()
            .runJob(
                name,
                () -> {
                  runSlice();
                  hasSucceeded.set(true);
                });
      }
    } finally {
      runLock.unlock();
      finishRun(hasSucceeded.get());
    }
  }

  private void runSlice() {
    if (work.runSlice(() -> isClosed || pacer.isSliceOver())) {
      signal();
    }
  }

  private synchronized void finishRun(boolean hasSucceeded) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (repeatInterval != null) {
      dueNanos = Math.min(dueNanos, nowNanos + repeatInterval.toNanos());
    }
    if (hasSucceeded) {
      retryDelayNanos = 0;
    } else {
      retryDelayNanos =
          Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos());
      dueNanos = Math.min(dueNanos, nowNanos + retryDelayNanos);
      pauseEndNanos = nowNanos + MIN_RETRY_DELAY.toNanos();
    }
    pacer.finishSlice();
    isRunAwaited = false;
    isRunning = false;
    restartTimer();
  }
}
