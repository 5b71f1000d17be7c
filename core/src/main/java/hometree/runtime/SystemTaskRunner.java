package hometree.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * The threads of this process: one timer, and per {@link WorkClass} a pool that is empty when idle.
 * Thread-safe.
 */
public final class SystemTaskRunner implements TaskRunner {
  /** Work that may wait for a disk. */
  @FunctionalInterface
  public interface BlockingTask {
    void run() throws IOException;
  }

  /** Longer than the poll interval of an active device, whose polls then create no thread. */
  private static final Duration THREAD_IDLE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * A blocked state directory can hold two carriers, in a write to the store and one to the log.
   */
  private static final int SPARE_CARRIER_COUNT = 2;

  static {
    // By default a readable socket wakes a poller, a virtual sub-poller and only then its reader.
    System.getProperties().putIfAbsent("jdk.pollerMode", "SYSTEM_THREADS");
    System.getProperties()
        .putIfAbsent(
            "jdk.virtualThreadScheduler.parallelism",
            Integer.toString(ResourceBudget.PROCESS.getParallelism() + SPARE_CARRIER_COUNT));
  }

  public static final SystemTaskRunner INSTANCE = new SystemTaskRunner();

  /** Gives each task a thread, for I/O that is neither simulated nor ended with a component. */
  public static final Executor BLOCKING_EXECUTOR =
      task -> INSTANCE.execute(WorkClass.BLOCKING, task);

  /** As {@link #BLOCKING_EXECUTOR}, for {@link WorkClass#NETWORK}. */
  public static final Executor NETWORK_EXECUTOR = task -> INSTANCE.execute(WorkClass.NETWORK, task);

  private final List<ExecutorService> pools =
      Arrays.stream(WorkClass.values()).map(SystemTaskRunner::createPool).toList();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("timer").daemon().factory());

  private SystemTaskRunner() {
    timer.setRemoveOnCancelPolicy(true);
  }

  /** Runs {@code task} on {@link #BLOCKING_EXECUTOR} after {@code delay}. */
  public static void executeAfter(Duration delay, Runnable task) {
    INSTANCE.startTimer(delay.toNanos(), () -> BLOCKING_EXECUTOR.execute(task));
  }

  /** Runs {@code task} on a platform thread, and waits for it even if interrupted. */
  public static void runBlocking(BlockingTask task) throws IOException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    BLOCKING_EXECUTOR.execute(() -> {
      try {
        task.run();
        result.complete(true);
      } catch (IOException | RuntimeException | Error e) {
        result.completeExceptionally(new CompletionException(e));
      }
    });
    try {
      result.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw e;
      }
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // pools is in the order of WorkClass.values().
  public void execute(WorkClass workClass, Runnable task) {
    pools.get(workClass.ordinal()).execute(task);
  }

  @Override
  public Timer startTimer(long delayNanos, Runnable callback) {
    Future<?> future =
        timer.schedule(() -> runCallback(callback), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public boolean trySleep(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
    return !Thread.currentThread().isInterrupted();
  }

  /** The timer would keep a failure in a future that nobody reads. */
  private static void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(SystemTaskRunner.class).error("a timer callback failed", e);
    }
  }

  private static ExecutorService createPool(WorkClass workClass) {
    String namePrefix = workClass.name().toLowerCase(Locale.ROOT) + "-";
    if (workClass == WorkClass.NETWORK) {
      return Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name(namePrefix, 0).factory());
    }
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        THREAD_IDLE_TIMEOUT.toNanos(),
        TimeUnit.NANOSECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
