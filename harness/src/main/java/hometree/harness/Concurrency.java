package hometree.harness;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Parallel loops and polling, with unchecked failures. */
public final class Concurrency {
  private static final Duration DEFAULT_POLL_INTERVAL = Duration.ofMillis(25);

  private Concurrency() {}

  /** Sleeps until the wall clock shows {@code time}. */
  public static void sleepUntil(Instant time) {
    sleep(Duration.between(Instant.now(), time));
  }

  /**
   * Applies {@code function} to each item on its own thread, which is virtual if the caller's is.
   * Throws after all have ended.
   */
  public static <T, R> List<R> mapInParallel(Collection<T> items, Function<T, R> function) {
    List<Future<R>> futures = new ArrayList<>();
    try (ExecutorService executor =
        Thread.currentThread().isVirtual()
            ? Executors.newVirtualThreadPerTaskExecutor()
            : Executors.newCachedThreadPool()) {
      items.forEach(item -> futures.add(executor.submit(() -> function.apply(item))));
    }
    return futures.stream().map(Concurrency::getResult).toList();
  }

  /** Like the other form, with at most {@code parallelism} calls of {@code function} at once. */
  public static <T, R> List<R> mapInParallel(
      Collection<T> items, int parallelism, Function<T, R> function) {
    Semaphore permits = new Semaphore(parallelism, true);
    return mapInParallel(
        items,
        item -> {
          permits.acquireUninterruptibly();
          try {
            return function.apply(item);
          } finally {
            permits.release();
          }
        });
  }

  /** Like {@link #mapInParallel(Collection, Function)}, without results. */
  public static <T> void runInParallel(Collection<T> items, Consumer<T> action) {
    mapInParallel(
        items,
        item -> {
          action.accept(item);
          return true;
        });
  }

  /** Waits for {@code future} and rethrows its failure. */
  public static <R> R getResult(Future<R> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      if (e.getCause() instanceof Error cause) {
        throw cause;
      }
      throw new HarnessException("a parallel task failed", e);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /** Polls {@code condition} every 25 ms until it holds; throws after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    waitUntil(() -> description, timeout, DEFAULT_POLL_INTERVAL, condition);
  }

  /** Polls {@code condition}; {@code description} is evaluated only when the timeout expires. */
  public static void waitUntil(
      Supplier<String> description,
      Duration timeout,
      Duration pollInterval,
      BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new HarnessException(
            "timeout of " + timeout.toSeconds() + " s expired waiting for " + description.get());
      }
      sleep(pollInterval);
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /** Sets the interrupt flag again and returns an unchecked exception to throw. */
  public static HarnessException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new HarnessException("the thread was interrupted", cause);
  }
}
