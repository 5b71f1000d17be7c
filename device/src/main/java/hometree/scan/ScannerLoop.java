package hometree.scan;

import hometree.model.Id;
import hometree.scan.disk.ScanEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Alternates between the posted tasks and the steps of one scanner, on a single thread. */
final class ScannerLoop {
  /** The scanner. Its methods are called on the loop's thread. */
  interface Handler {
    /** Runs a posted task, and returns whether another may run before the next step. */
    boolean runTask(Runnable task);

    /** Does the next step, and returns the nanoseconds until another is due. */
    long runNextStep();

    /** Releases everything after a close or an unexpected failure. */
    void terminate();
  }

  private static final long NOT_BUSY = Long.MIN_VALUE;
  private static final Duration LONG_ITERATION = Duration.ofSeconds(2);

  private final ScanEnvironment environment;
  private final ScanEnvironment.Scheduler thread;
  private final Handler handler;
  private final Set<CompletableFuture<Boolean>> pendingCommands = ConcurrentHashMap.newKeySet();
  private final Map<Id, CompletableFuture<Boolean>> queuedCommands = new ConcurrentHashMap<>();
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final AtomicBoolean isIterationScheduled = new AtomicBoolean();
  private final Queue<Runnable> outcomes = new ArrayDeque<>();
  private final AtomicLong busySinceNanos = new AtomicLong(NOT_BUSY);
  private volatile boolean isClosing;
  private @Nullable Long timerDueNanos;

  ScannerLoop(ScanEnvironment environment, String threadName, Handler handler) {
    this.environment = environment;
    this.handler = handler;
    thread = environment.createScheduler(threadName);
  }

  void start() {
    thread.schedule(Duration.ZERO, this::runIteration);
  }

  void close() {
    isClosing = true;
    thread.execute(this::terminate);
    thread.close();
  }

  boolean isClosed() {
    return isClosing;
  }

  /** Returns true at most once for each {@link #LONG_ITERATION} of one iteration. Thread-safe. */
  boolean pollLongIteration() {
    long sinceNanos = busySinceNanos.get();
    long nowNanos = environment.getMonotonicNanos();
    return sinceNanos != NOT_BUSY
        && nowNanos - sinceNanos >= LONG_ITERATION.toNanos()
        && busySinceNanos.compareAndSet(sinceNanos, nowNanos);
  }

  /** Returns whether a caller waits for a command or for the loop's end. Thread-safe. */
  boolean isAwaited() {
    return isClosing || !pendingCommands.isEmpty();
  }

  void failCommands() {
    pendingCommands.forEach(command -> command.complete(false));
  }

  /** Runs {@code command} on the loop. The result is false if it fails or the loop ends. */
  @SuppressWarnings("UndefinedEquals") // A CompletableFuture compares by identity.
  CompletableFuture<Boolean> submit(Supplier<CompletableFuture<Boolean>> command) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    environment.endStartUpDelay();
    pendingCommands.add(result);
    var _ = result.whenComplete((_, _) -> pendingCommands.remove(result));
    post(() -> {
      try {
        var _ = command.get().thenAccept(finished -> outcomes.add(() -> result.complete(finished)));
      } catch (RuntimeException | Error e) {
        outcomes.add(() -> result.complete(false));
        throw e;
      }
    });
    if (isClosing) {
      result.complete(false);
    }
    return result;
  }

  /**
   * Like {@link #submit}, but returns the result of an earlier command for {@code file} if that has
   * not started. Readers repeat their requests, which must not lengthen the queue.
   */
  CompletableFuture<Boolean> submitUnlessQueued(
      Id file, Supplier<CompletableFuture<Boolean>> command) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    CompletableFuture<Boolean> queued = queuedCommands.putIfAbsent(file, result);
    if (queued != null) {
      return queued;
    }
    var _ =
        submit(
                () -> {
                  queuedCommands.remove(file, result);
                  return command.get();
                })
            .thenAccept(finished -> {
              queuedCommands.remove(file, result);
              result.complete(finished);
            });
    return result;
  }

  void post(Runnable task) {
    tasks.add(task);
    if (!isIterationScheduled.getAndSet(true)) {
      thread.execute(() -> {
        isIterationScheduled.set(false);
        runIteration();
      });
    }
  }

  private void runIteration() {
    if (isClosing) {
      return;
    }
    busySinceNanos.set(environment.getMonotonicNanos());
    try {
      // A step can wait for several fsyncs, so one step per task would limit a crawl to one
      // directory per saved file.
      for (int count = tasks.size(); count > 0; count--) {
        if (!handler.runTask(tasks.remove())) {
          break;
        }
      }
      long delayNanos = handler.runNextStep();
      // Callers continue only now, when the status reflects their command.
      while (!outcomes.isEmpty()) {
        outcomes.remove().run();
      }
      startTimer(tasks.isEmpty() ? delayNanos : 0);
    } catch (RuntimeException | Error e) {
      terminate();
      throw e;
    } finally {
      busySinceNanos.set(NOT_BUSY);
    }
  }

  /** Makes sure that an iteration runs within {@code delayNanos}. */
  private void startTimer(long delayNanos) {
    long dueNanos = environment.getMonotonicNanos() + delayNanos;
    if (timerDueNanos == null || dueNanos - timerDueNanos < 0) {
      timerDueNanos = dueNanos;
      thread.schedule(Duration.ofNanos(delayNanos), () -> fireTimer(dueNanos));
    }
  }

  /** Does nothing if an earlier timer has replaced the one for {@code dueNanos}. */
  private void fireTimer(long dueNanos) {
    if (timerDueNanos != null && timerDueNanos == dueNanos) {
      timerDueNanos = null;
      runIteration();
    }
  }

  private void terminate() {
    isClosing = true;
    handler.terminate();
  }
}
