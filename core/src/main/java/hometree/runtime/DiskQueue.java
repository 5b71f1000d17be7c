package hometree.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The bulkhead of one disk: it runs I/O on threads of its own, so that callers can time out
 * although a system call cannot be cancelled. A task that has timed out still runs to its end.
 * Thread-safe.
 *
 * <p>A caller times out only while {@link #getMonitor} has an unanswered call:
 *
 * <ul>
 *   <li>A client waits {@link #CLIENT_TIMEOUT}, in which a disk can spin up.
 *   <li>A client that finds the disk blocked waits {@link #RETRY_TIMEOUT}. It is not refused
 *       outright, because the cause may be one file, one nested mount, or writes alone.
 *   <li>Within {@link #callWithoutBlockedDisks}, a caller waits until the disk counts as blocked.
 *   <li>Beyond {@link #MAX_WAITING_TASKS}, a caller does not wait for a blocked or silent disk.
 * </ul>
 */
public final class DiskQueue {
  /** Most disks spin up within this time. */
  public static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(10);

  /** Less than the 60 s for which another device waits, so that it receives the cause. */
  public static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(55);

  public static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

  /** A quarter of the inbound content streams of the smallest device. */
  public static final int MAX_WAITING_TASKS = 32;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Bound within {@link #callWithoutBlockedDisks}, to its {@code taskWrapper}. */
  private static final ScopedValue<Executor> TASK_WRAPPER = ScopedValue.newInstance();

  private static final ScopedValue<DiskQueue> RUNNING_QUEUE = ScopedValue.newInstance();

  /** Work that does I/O. */
  @FunctionalInterface
  public interface Task<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** The caller has stopped waiting. That says nothing about the files on the disk. */
  public static final class DiskTimeoutException extends IOException {
    private static final long serialVersionUID = 1;

    DiskTimeoutException(Duration delay) {
      super("the disk has not answered for " + delay.toSeconds() + " s");
    }
  }

  private final DiskEnvironment environment;
  private final DiskMonitor monitor;
  private final AtomicInteger taskCount = new AtomicInteger();

  /** The parameters are those of {@link DiskMonitor}. */
  public DiskQueue(DiskEnvironment environment, Duration blockedThreshold, Runnable onUnblocked) {
    this.environment = environment;
    monitor = new DiskMonitor(environment::getMonotonicNanos, blockedThreshold, onUnblocked);
  }

  /** Runs {@code work}, which has other disks to serve or another source for its result. */
  public static <T extends @Nullable Object> T callWithoutBlockedDisks(Supplier<T> work) {
    return callWithoutBlockedDisks(Runnable::run, work);
  }

  /** Each task of {@code work} runs inside {@code taskWrapper}, which may set its I/O priority. */
  public static <T extends @Nullable Object> T callWithoutBlockedDisks(
      Executor taskWrapper, Supplier<T> work) {
    return ScopedValue.where(TASK_WRAPPER, taskWrapper).call(work::get);
  }

  public DiskMonitor getMonitor() {
    return monitor;
  }

  /** Returns whether the calling thread runs a task of this queue, and so never times out. */
  public boolean isInTask() {
    return RUNNING_QUEUE.isBound() && RUNNING_QUEUE.get().equals(this);
  }

  /** As {@link #runTask}, for a {@code call} that the monitor times as a whole. */
  public <T extends @Nullable Object> T runCall(Task<T> call) throws IOException {
    return runTask(() -> monitor.timeCall(call));
  }

  /**
   * Returns the result of {@code task}, which reports its own calls to the monitor. A result that
   * arrives after the timeout is closed if it is {@link AutoCloseable}.
   */
  public <T extends @Nullable Object> T runTask(Task<T> task) throws IOException {
    if (isInTask()) {
      return task.run();
    }
    boolean isExcess = taskCount.get() >= MAX_WAITING_TASKS;
    requireResponsive(isExcess);
    return awaitResult(submitTask(task), isExcess);
  }

  /** As {@link #runTask}, for {@code tasks} that run at the same time. */
  public void runTasks(List<Runnable> tasks) throws IOException {
    requireResponsive(/* isExcess= */ false);
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (Runnable task : tasks) {
      results.add(
          submitTask(() -> {
            task.run();
            return true;
          }));
    }
    for (CompletableFuture<Boolean> result : results) {
      awaitResult(result, /* isExcess= */ false);
    }
  }

  private <T extends @Nullable Object> T awaitResult(CompletableFuture<T> result, boolean isExcess)
      throws IOException {
    try {
      awaitCompletion(result, isExcess);
    } catch (DiskTimeoutException e) {
      result.completeExceptionally(e);
    }
    if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    }
    switch (result.exceptionNow()) {
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Throwable failure -> throw (Error) failure;
    }
  }

  /** Starts {@code task} only for the monitor to time it, unless a call is already unanswered. */
  public void startProbe(Task<Boolean> task) {
    if (monitor.getLongestDelay().isZero()) {
      var _ = submitTask(task);
    }
  }

  /** Closes {@code resource}, in the background if the disk is blocked. */
  public void closeResource(AutoCloseable resource) {
    if (isInTask()) {
      closeOrLog(resource);
      return;
    }
    CompletableFuture<Boolean> result =
        submitTask(() -> {
          closeOrLog(resource);
          return true;
        });
    while (!result.isDone() && !monitor.isBlocked()) {
      environment.awaitCompletion(result, POLL_INTERVAL);
    }
  }

  /** Waits for {@code future}, which a thread completes that may itself wait for the disk. */
  public void awaitCompletion(CompletableFuture<?> future) throws DiskTimeoutException {
    awaitCompletion(future, /* isExcess= */ false);
  }

  private void awaitCompletion(CompletableFuture<?> future, boolean isExcess)
      throws DiskTimeoutException {
    long deadlineNanos =
        environment.getMonotonicNanos()
            + (monitor.isBlocked() ? RETRY_TIMEOUT : CLIENT_TIMEOUT).toNanos();
    environment.awaitCompletion(future, POLL_INTERVAL);
    while (!future.isDone()) {
      requireResponsive(isExcess);
      if (environment.getMonotonicNanos() - deadlineNanos >= 0 && monitor.isBlocked()) {
        throw new DiskTimeoutException(monitor.getLongestDelay());
      }
      environment.awaitCompletion(future, POLL_INTERVAL);
    }
  }

  private void requireResponsive(boolean isExcess) throws DiskTimeoutException {
    if (((isExcess || TASK_WRAPPER.isBound()) && monitor.isBlocked())
        || (isExcess && monitor.isSilent())) {
      throw new DiskTimeoutException(monitor.getLongestDelay());
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> submitTask(Task<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Executor wrapper = TASK_WRAPPER.orElse(Runnable::run);
    Runnable boundTask =
        () -> ScopedValue.where(RUNNING_QUEUE, this).run(() -> completeResult(result, task));
    taskCount.incrementAndGet();
    environment.execute(() -> wrapper.execute(boundTask));
    return result;
  }

  private <T extends @Nullable Object> void completeResult(
      CompletableFuture<T> result, Task<T> task) {
    try {
      T value = task.run();
      if (!result.complete(value) && value instanceof AutoCloseable abandoned) {
        closeOrLog(abandoned);
      }
    } catch (IOException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    } finally {
      taskCount.decrementAndGet();
    }
  }

  private void closeOrLog(AutoCloseable resource) {
    try (DiskMonitor.Call _ = monitor.startCall()) {
      resource.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(DiskQueue.class).warn("cannot close {}", resource, e);
    }
  }
}
