package hometree.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The clock and threads of a {@link DiskQueue}. The simulator overrides them. Thread-safe. */
public class DiskEnvironment implements Executor {
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  /** Gives {@code task} a thread, which it may block for any time. */
  @Override
  public void execute(Runnable task) {
    SystemTaskRunner.BLOCKING_EXECUTOR.execute(task);
  }

  /**
   * Waits until {@code future} is complete, for at most {@code timeout}. Like a system call, it
   * also waits on a thread whose interrupt status is set.
   */
  public void awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    boolean isInterrupted = Thread.interrupted();
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      isInterrupted = true;
    } catch (ExecutionException | TimeoutException e) {
      // The caller reads the outcome from the future.
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
