package hometree.scan.disk;

import hometree.runtime.DiskEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The clocks and threads of scanning, which the simulator replaces. Thread-safe. */
public interface ScanEnvironment {

  /** One thread that runs tasks in order of their due time, then of their submission. */
  interface Scheduler extends Executor, AutoCloseable {
    /** Runs {@code task} after {@code delay}, unless the scheduler is closed by then. */
    void schedule(Duration delay, Runnable task);

    @Override
    default void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    /** Drops the delayed tasks, and waits a bounded time for those that are due. */
    @Override
    void close();
  }

  /** The threads that do a scanner's disk I/O. */
  interface WorkerPool extends Executor, AutoCloseable {
    /** Drops the queued tasks and interrupts the running ones. */
    @Override
    void close();
  }

  /** Returns the time since 1970 UTC, which may be wrong or jump. */
  long getWallClockMillis();

  /** Returns the time of a clock that never goes back. */
  long getMonotonicNanos();

  /** Returns the environment of one scanner, which {@link #endStartUpDelay} affects alone. */
  default ScanEnvironment createScannerEnvironment() {
    return this;
  }

  /** Runs the work that waits for the device's start to end, because a caller needs its result. */
  default void endStartUpDelay() {}

  /**
   * Returns the environment of the I/O that threads other than a scanner's do below {@code root}.
   */
  default DiskEnvironment createDiskEnvironment(Path root) {
    return new DiskEnvironment();
  }

  Scheduler createScheduler(String threadName);

  /** Returns a pool that takes its tasks in the order of {@code queue}. */
  WorkerPool createWorkerPool(String threadPrefix, BlockingQueue<Runnable> queue);

  /** Blocks a caller from outside the schedulers and pools until {@code future} is complete. */
  <T> T awaitResult(CompletableFuture<T> future);

  /**
   * Like {@link #awaitResult}, but may give up after {@code timeout}. Returns whether it is done.
   */
  boolean awaitCompletion(CompletableFuture<?> future, Duration timeout);

  void sleep(Duration duration) throws InterruptedException;
}
