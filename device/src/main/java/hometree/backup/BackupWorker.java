package hometree.backup;

import hometree.content.Deadline;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.runtime.Job;
import hometree.runtime.Pacer;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one backup on its host, in a job of its own, so that a disk that blocks stops no other. The
 * job yields to clients and peers, unless one of them waits for a command. Thread-safe.
 */
final class BackupWorker implements AutoCloseable {
  /** Lets commits coalesce. */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(20);

  /** A volume is attached within this time after a start. */
  private static final Duration START_TIME = Duration.ofSeconds(10);

  private static final String UNMANAGED_DISK_PROBLEM =
      "its volume's disk is not marked as managed, so no copy counts; on its host, run `hometree volume add PATH --name NAME --managed` to let hometree write there";

  final String id;
  final Id volume;
  private final BackupContext context;
  private final Deadline startEnd = Deadline.after(START_TIME);
  private final Job job;
  private final CommandQueue commands;
  private volatile @Nullable OpenBackup open;
  private final Pacer pacer;
  private volatile boolean isPlanCancelled;
  private volatile boolean isClosed;
  private @Nullable Revision openedAttachment;

  BackupWorker(BackupContext context, Backup backup) {
    this.context = context;
    this.id = backup.id();
    this.volume = backup.volume();
    job =
        context
            .scheduler()
            .createJob("backing up " + backup.sourcePath(), WorkClass.BLOCKING, this::runOnce);
    commands = new CommandQueue(context.scheduler()::getMonotonicNanos, job::signal);
    pacer = context.scheduler().createPacer(() -> isClosed || commands.hasCallers());
    job.signal();
  }

  /** Requests a run, because the tree has changed. */
  void signalChange() {
    job.signalAfter(COMMIT_DELAY);
  }

  /**
   * Returns the backup if its catalog is readable, or else null. Waits until {@code deadline} while
   * the device starts or the catalog is being opened.
   */
  @Nullable OpenBackup awaitOpen(Deadline deadline) {
    while (open == null
        && !deadline.hasPassed()
        && (!startEnd.hasPassed() || context.directories().apply(volume) != null)) {
      job.signal();
      LockSupport.parkNanos(COMMIT_DELAY.toNanos());
    }
    return open;
  }

  /** Runs {@code command} in the job, and returns its result. */
  <T> T runCommand(Function<OpenBackup, T> command) {
    return commands.runCommand(() -> applyCommand(command));
  }

  /** As {@link #runCommand}, but returns no result after {@code timeout}. */
  <T> Optional<T> tryRunCommand(Duration timeout, Function<OpenBackup, T> command) {
    return commands.tryRunCommand(timeout, () -> applyCommand(command));
  }

  /** As {@link #runCommand}, for a {@code command} that makes a running plan useless. */
  <T> T runCommandInsteadOfPlan(Function<OpenBackup, T> command) {
    isPlanCancelled = true;
    try {
      return runCommand(command);
    } finally {
      isPlanCancelled = false;
    }
  }

  /** Closes the catalog, which the next run opens again. Must be called from the job. */
  void closeBackup() {
    OpenBackup closed = open;
    open = null;
    if (closed != null) {
      closed.close();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    job.close();
    closeBackup();
  }

  private <T> T applyCommand(Function<OpenBackup, T> command) {
    try {
      return command.apply(requireOpen());
    } catch (RuntimeException e) {
      markStale();
      throw e;
    }
  }

  /** Called from the job between the steps of any long work. */
  private void finishStep() {
    pacer.yieldIfDue();
    commands.recordProgress();
  }

  private void finishPlanStep() {
    finishStep();
    if (isClosed || isPlanCancelled) {
      throw new CancellationException();
    }
  }

  private void runOnce() {
    pacer.startSlice();
    advanceBackup();
    finishStep();
  }

  private void advanceBackup() {
    commands.runQueuedCommands();
    Backup backup = Backup.find(context.replica().getSnapshot(), id);
    ManagedDirectory directory = context.directories().apply(volume);
    if (backup == null || !context.isReady().getAsBoolean() || directory == null) {
      closeBackup();
      job.signalAfter(Duration.ofSeconds(1)); // Plugging in a drive need not write a record.
      return;
    }
    if (directory.lacksFlag()) {
      withdrawCopies(backup);
      job.signalAfter(Scheduler.POLL_INTERVAL);
      return;
    }
    try {
      job.signalAfter(requireOpen().advanceBackup(backup));
    } catch (HometreeException e) {
      markStale();
      HostReport.read(context.replica().getSnapshot(), backup)
          .withProblem(e.getMessage())
          .publishIfChanged(context.replica(), backup);
      throw e;
    } catch (RuntimeException e) {
      markStale();
      throw e;
    }
  }

  /**
   * A person has accepted a disk on which no copy can be read. The next catalog publishes its own.
   */
  private void withdrawCopies(Backup backup) {
    closeBackup();
    HostReport report = HostReport.read(context.replica().getSnapshot(), backup);
    if (!report.problem().equals(UNMANAGED_DISK_PROBLEM)) {
      CopyPublisher.withdrawCopies(context.replica(), backup, _ -> true);
      new HostReport(report.keepDays(), 0, 0, 0, 0, UNMANAGED_DISK_PROBLEM)
          .publishIfChanged(context.replica(), backup);
    }
  }

  private void markStale() {
    OpenBackup current = open;
    if (current != null) {
      current.markStale();
    }
  }

  private OpenBackup requireOpen() {
    Backup backup = Backup.find(context.replica().getSnapshot(), id);
    ManagedDirectory directory =
        backup == null ? null : context.directories().apply(backup.volume());
    if (backup == null || directory == null) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "the backup's volume is not attached; plug in or mount its drive");
    }
    OpenBackup current = open;
    // A drive can visit another host and return between two runs. Each move is a new revision.
    Revision attachment = context.replica().getSnapshot().findWinner(RecordKey.ofEntity(volume));
    if (current == null || current.isStale() || !Objects.equals(attachment, openedAttachment)) {
      if (current != null) {
        current.close();
      }
      current =
          new OpenBackup(
              context, backup, directory, job::signal, this::finishStep, this::finishPlanStep);
      open = current;
      openedAttachment = attachment;
    }
    return current;
  }
}
