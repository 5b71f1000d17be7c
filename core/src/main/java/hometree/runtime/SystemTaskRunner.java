package hometree.runtime;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * The threads of this process: one timer, and per {@link WorkClass} a pool that is empty when idle.
 * Thread-safe.
 */
public final class SystemTaskRunner implements TaskRunner {
  /** Longer than the longest poll interval, so that a poll creates no thread. */
  private static final Duration THREAD_IDLE_TIMEOUT = Duration.ofSeconds(15);

  public static final SystemTaskRunner INSTANCE = new SystemTaskRunner();

  /** Gives each task a thread, for I/O that is neither simulated nor ended with a component. */
  public static final Executor BLOCKING_EXECUTOR =
      task -> INSTANCE.execute(WorkClass.BLOCKING, task);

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
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        THREAD_IDLE_TIMEOUT.toNanos(),
        TimeUnit.NANOSECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
