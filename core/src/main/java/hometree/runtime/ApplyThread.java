package hometree.runtime;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that changes a replica. A task that throws ends the process. Thread-safe. */
public final class ApplyThread implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyThread.class);

  // Never shut down: a late task must still run, or a caller of Replica.write would wait forever
  // instead of seeing the closed store.
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          1,
          1,
          Scheduler.CLOSE_TIMEOUT.toNanos(),
          TimeUnit.NANOSECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("apply-", 0).daemon().factory());
  private final Runnable beforeHalt;
  private volatile boolean isClosed;

  public ApplyThread() {
    this(() -> {});
  }

  /** {@code beforeHalt} removes what could make the next start fail in the same way. */
  public ApplyThread(Runnable beforeHalt) {
    this.beforeHalt = beforeHalt;
  }

  @Override
  public void execute(Runnable task) {
    pool.execute(() -> runOrHalt(task));
  }

  /** Waits for the queued tasks. The thread then ends once it is idle. */
  @Override
  public void close() {
    isClosed = true;
    pool.allowCoreThreadTimeOut(true);
    try {
      pool.submit(() -> {}).get(Scheduler.CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("closing the store while the apply thread is busy");
    }
  }

  private void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (isClosed) {
        LOG.debug("an apply task failed during shutdown", e);
        return;
      }
      try {
        LOG.error("the index may be inconsistent, so hometree stops; a restart reloads it", e);
        beforeHalt.run();
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
