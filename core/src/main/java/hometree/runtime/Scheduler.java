package hometree.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs all of a device's work other than the apply thread's and the HTTP server's. It has one
 * {@link LoadSignal} and one failure policy, and gets time and threads only from its {@link
 * TaskRunner}. Thread-safe.
 */
public final class Scheduler {
  /** How long a shutdown waits for work that a disk or a socket blocks. */
  public static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  /** How often an active device looks for what no event reports, such as a change of network. */
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final TaskRunner runner;
  private final LoadSignal load;
  private final JobMonitor jobMonitor = new JobMonitor();
  private final PollTimer pollTimer = new PollTimer(this);
  private final Executor interactiveExecutor;
  private final Executor replicationExecutor;

  /** {@code parallelism} limits the interactive and the replication executor, each. */
  public Scheduler(TaskRunner runner, int parallelism) {
    this.runner = runner;
    load = new LoadSignal(runner::getMonotonicNanos);
    interactiveExecutor = createExecutor(WorkClass.INTERACTIVE, parallelism);
    replicationExecutor = createExecutor(WorkClass.REPLICATION, parallelism);
  }

  /** Returns a new scheduler on the threads of this process. It needs no closing; its jobs do. */
  public static Scheduler ofSystem() {
    return new Scheduler(SystemTaskRunner.INSTANCE, ResourceBudget.PROCESS.getParallelism());
  }

  public long getMonotonicNanos() {
    return runner.getMonotonicNanos();
  }

  public LoadSignal getLoad() {
    return load;
  }

  public JobMonitor getJobMonitor() {
    return jobMonitor;
  }

  /**
   * Returns the shared executor of {@code workClass}. Interactive and replication tasks may be
   * queued, so they must not wait for a later task of their class.
   */
  public Executor getExecutor(WorkClass workClass) {
    return switch (workClass) {
      case INTERACTIVE -> interactiveExecutor;
      case REPLICATION -> replicationExecutor;
      case MAINTENANCE, BLOCKING, NETWORK -> task -> execute(workClass, task);
    };
  }

  /** Returns an executor that runs {@code parallelism} tasks at once, in order of submission. */
  public Executor createExecutor(WorkClass workClass, int parallelism) {
    return new LimitedExecutor(task -> execute(workClass, task), parallelism);
  }

  /**
   * Returns a job that runs {@code work} after each {@link Job#signal}.
   *
   * @param name the subject of "... failed", such as "writing a checkpoint"
   */
  public Job createJob(String name, WorkClass workClass, Runnable work) {
    return createSlicedJob(
        name,
        workClass,
        _ -> {
          work.run();
          return false;
        });
  }

  /** Like {@link #createJob}, for long work, which is resumed until none remains. */
  public Job createSlicedJob(String name, WorkClass workClass, Job.SlicedWork work) {
    return new Job(this, name, workClass, work);
  }

  /**
   * Returns a pacer for background work that is not a {@link WorkClass#MAINTENANCE} job.
   *
   * @param isAwaited returns whether a client or a peer waits for that work or its locks; it must
   *     be thread-safe and not block
   */
  public Pacer createPacer(BooleanSupplier isAwaited) {
    return new Pacer(runner, load, isAwaited);
  }

  /** Calls {@code callback}, which must not block, after {@code delay}. */
  public TaskRunner.Timer startTimer(Duration delay, Runnable callback) {
    return runner.startTimer(Math.max(0, delay.toNanos()), callback);
  }

  PollTimer getPollTimer() {
    return pollTimer;
  }

  void execute(WorkClass workClass, Runnable task) {
    runner.execute(workClass, task);
  }
}
