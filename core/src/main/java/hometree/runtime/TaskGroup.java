package hometree.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * The tasks and timers of one component, which end with it. Those submitted later are discarded.
 * Thread-safe.
 */
public final class TaskGroup implements Executor, AutoCloseable {
  private final Scheduler scheduler;
  private final String name;
  private final Executor executor;
  private final Map<Object, TaskRunner.Timer> timers = new HashMap<>();
  private final List<Thread> runningThreads = new ArrayList<>();
  private int unfinishedCount;
  private boolean isClosed;
  private boolean isCancelled;

  /** Creates a group whose tasks run on {@code executor}, which is one of {@code scheduler}'s. */
  public TaskGroup(Scheduler scheduler, String name, Executor executor) {
    this.scheduler = scheduler;
    this.name = name;
    this.executor = executor;
  }

  /** Returns a group that gives each task a virtual thread of this process. */
  public static TaskGroup ofNetworkTasks(String name) {
    Scheduler scheduler = Scheduler.ofSystem();
    return new TaskGroup(scheduler, name, scheduler.getExecutor(WorkClass.NETWORK));
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      unfinishedCount++;
    }
    executor.execute(() -> runTask(task));
  }

  /** Returns the clock of {@link #schedule}. */
  public long getMonotonicNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Runs {@code task} after {@code delay}. */
  public synchronized TaskRunner.Timer schedule(Runnable task, Duration delay) {
    Object key = new Object();
    if (!isClosed) {
      timers.put(
          key,
          scheduler.startTimer(
              delay,
              () -> {
                cancelTimer(key);
                execute(task);
              }));
    }
    return () -> cancelTimer(key);
  }

  /** Discards the delayed and the queued tasks and interrupts the running ones. Never waits. */
  public synchronized void cancelTasks() {
    rejectTasks();
    isCancelled = true;
    runningThreads.forEach(Thread::interrupt);
  }

  /** Discards the delayed tasks, and waits up to {@link Scheduler#CLOSE_TIMEOUT} for the others. */
  @Override
  public synchronized void close() {
    rejectTasks();
    long deadlineNanos = scheduler.getMonotonicNanos() + Scheduler.CLOSE_TIMEOUT.toNanos();
    try {
      while (unfinishedCount > 0 && scheduler.getMonotonicNanos() < deadlineNanos) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - scheduler.getMonotonicNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (unfinishedCount > 0) {
      LoggerFactory.getLogger(TaskGroup.class)
          .warn("{} tasks of {} are still running at shutdown", unfinishedCount, name);
    }
  }

  private void rejectTasks() {
    isClosed = true;
    timers.values().forEach(TaskRunner.Timer::cancel);
    timers.clear();
  }

  private synchronized void cancelTimer(Object key) {
    TaskRunner.Timer timer = timers.remove(key);
    if (timer != null) {
      timer.cancel();
    }
  }

  private void runTask(Runnable task) {
    try {
      if (registerThread()) {
        task.run();
      }
    } finally {
      finishTask();
    }
  }

  /** Returns false if the calling thread's task is cancelled. */
  private synchronized boolean registerThread() {
    return !isCancelled && runningThreads.add(Thread.currentThread());
  }

  private synchronized void finishTask() {
    if (runningThreads.remove(Thread.currentThread()) && isCancelled) {
      var _ = Thread.interrupted(); // The thread goes on to other groups' tasks.
    }
    unfinishedCount--;
    notifyAll();
  }
}
