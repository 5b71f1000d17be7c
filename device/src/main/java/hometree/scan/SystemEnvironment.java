package hometree.scan;

import hometree.replica.Futures;
import hometree.runtime.ResourceBudget;
import hometree.runtime.Scheduler;
import hometree.runtime.TaskGroup;
import hometree.runtime.WorkClass;
import hometree.scan.disk.ScanEnvironment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;

/** The operating system's clocks and threads. */
public class SystemEnvironment implements ScanEnvironment {
  private final hometree.runtime.Scheduler scheduler;
  private final CompletableFuture<?> startUp;

  public SystemEnvironment() {
    this(hometree.runtime.Scheduler.ofSystem(), CompletableFuture.completedFuture(true));
  }

  /** Delayed tasks and worker pools wait until {@code startUp} is done, normally or not. */
  public SystemEnvironment(hometree.runtime.Scheduler scheduler, CompletableFuture<?> startUp) {
    this.scheduler = scheduler;
    this.startUp = startUp;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public ScanEnvironment createScannerEnvironment() {
    return startUp.isDone() ? this : new SystemEnvironment(scheduler, startUp.copy());
  }

  @Override
  public void endStartUpDelay() {
    startUp.cancel(false);
  }

  @Override
  public Scheduler createScheduler(String threadName) {
    TaskGroup group = createGroup(threadName, WorkClass.BLOCKING, 1);
    return new Scheduler() {
      @Override
      public void schedule(Duration delay, Runnable task) {
        if (delay.isPositive()) {
          group.schedule(() -> executeAfterStart(group, task), delay);
        } else {
          group.execute(task);
        }
      }

      @Override
      public void close() {
        group.close();
      }
    };
  }

  /** The pool has no threads while it is idle. */
  @Override
  public WorkerPool createWorkerPool(String threadPrefix, BlockingQueue<Runnable> queue) {
    TaskGroup group =
        createGroup(threadPrefix, WorkClass.REPLICATION, ResourceBudget.PROCESS.getParallelism());
    return new WorkerPool() {
      @Override
      public void execute(Runnable task) {
        queue.add(task);
        executeAfterStart(group, () -> Optional.ofNullable(queue.poll()).ifPresent(Runnable::run));
      }

      @Override
      public void close() {
        group.cancelTasks();
      }
    };
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    return Futures.awaitResult(future);
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return Futures.awaitCompletion(future, timeout);
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  private void executeAfterStart(TaskGroup group, Runnable task) {
    var _ = startUp.whenComplete((_, _) -> group.execute(task));
  }

  private TaskGroup createGroup(String name, WorkClass workClass, int parallelism) {
    return new TaskGroup(scheduler, name, scheduler.createExecutor(workClass, parallelism));
  }
}
