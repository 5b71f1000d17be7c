package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.replica.Futures;
import hometree.runtime.DiskEnvironment;
import hometree.scan.disk.ScanEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Runs the scanning threads of one process as events. */
record SimulatedScanEnvironment(World world, SimulatedProcess process, DiskBlocker blocker)
    implements ScanEnvironment {
  @Override
  public long getWallClockMillis() {
    return world.getWallClockMillis(process.machine);
  }

  @Override
  public long getMonotonicNanos() {
    return world.getMonotonicNanos();
  }

  /** Unless the disk is blocked, it answers at once, so its tasks run on the calling thread. */
  @Override
  public DiskEnvironment createDiskEnvironment(Path root) {
    return new DiskEnvironment() {
      @Override
      public long getMonotonicNanos() {
        return world.events.getNowMicros() * 1000;
      }

      @Override
      public void execute(Runnable task) {
        blocker.runQueueTask(process, root.getFileName().toString(), task);
      }

      @Override
      public void awaitCompletion(CompletableFuture<?> future, Duration timeout) {
        if (!future.isDone()) {
          waitForCompletion(future, timeout);
        }
      }
    };
  }

  @Override
  public Scheduler createScheduler(String threadName) {
    return new SimulatedThread(process, new ArrayDeque<>(), () -> world.random.nextLong(200));
  }

  /** A listing takes a millisecond, or sometimes as long as a slow disk needs. */
  @Override
  public WorkerPool createWorkerPool(String threadPrefix, BlockingQueue<Runnable> queue) {
    SimulatedThread thread =
        new SimulatedThread(
            process,
            queue,
            () -> world.random.nextLong((world.random.nextInt(20) == 0 ? 800 : 2) * MILLISECOND));
    return new WorkerPool() {
      @Override
      public void execute(Runnable task) {
        thread.execute(task);
      }

      @Override
      public void close() {
        thread.isClosed = true;
        queue.clear();
      }
    };
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    process.waitUntil(future::isDone);
    return Futures.awaitResult(future);
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    waitForCompletion(future, timeout);
    if (future.isDone()) {
      Futures.awaitResult(future);
    }
    return future.isDone();
  }

  /** Without a blocked disk nothing may need its {@code timeout}, so a hang is a violation. */
  private void waitForCompletion(CompletableFuture<?> future, Duration timeout) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    if (blocker.isBlocking(process)) {
      process.schedule(TimeUnit.MICROSECONDS.convert(timeout), () -> timer.complete(true));
    }
    process.waitUntil(() -> future.isDone() || timer.isDone());
  }

  @Override
  public void sleep(Duration duration) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    process.schedule(TimeUnit.MICROSECONDS.convert(duration), () -> timer.complete(true));
    awaitResult(timer);
  }

  /** Runs the tasks of a queue one at a time, each after a latency. */
  private static final class SimulatedThread implements Scheduler {
    private final SimulatedProcess process;
    private final Queue<Runnable> tasks;
    private final LongSupplier latencyMicros;
    private boolean isRunning;
    private boolean isClosed;

    SimulatedThread(SimulatedProcess process, Queue<Runnable> tasks, LongSupplier latencyMicros) {
      this.process = process;
      this.tasks = tasks;
      this.latencyMicros = latencyMicros;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      if (delay.isPositive()) {
        process.schedule(Math.ceilDiv(delay.toNanos(), 1000), () -> execute(task));
      } else if (!isClosed) {
        tasks.add(task);
        process.schedule(latencyMicros.getAsLong(), this::runNextTask);
      }
    }

    @Override
    public void close() {
      isClosed = true;
      process.waitUntil(() -> tasks.isEmpty() && !isRunning);
    }

    private void runNextTask() {
      if (isRunning) {
        process.schedule(MILLISECOND, this::runNextTask);
      } else if (!tasks.isEmpty()) {
        isRunning = true;
        process.runBlockingTask(tasks.remove());
        isRunning = false;
      }
    }
  }
}
