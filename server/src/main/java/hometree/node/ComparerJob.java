package hometree.node;

import hometree.model.Id;
import hometree.platform.Platform;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.compare.CopyComparer;
import hometree.scan.read.LocalFiles;
import hometree.tree.service.Tree;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Drives a {@link CopyComparer} as maintenance, at the lowest I/O priority, past blocked disks. */
final class ComparerJob implements AutoCloseable {
  /** Lets commits coalesce, and is the poll interval while work is postponed. */
  private static final Duration STEP_DELAY = Duration.ofMillis(250);

  private final CopyComparer comparer;
  private final Job job;
  private volatile boolean isClosed;

  ComparerJob(
      Scheduler scheduler,
      Replica replica,
      Tree tree,
      LocalFiles localFiles,
      BooleanSupplier isPaused) {
    comparer =
        new CopyComparer(
            replica,
            tree::getBackgroundView,
            localFiles,
            () -> isClosed || isPaused.getAsBoolean(),
            () -> scheduler.getMonotonicNanos() / 1_000_000);
    job = scheduler.createSlicedJob("comparing copies", WorkClass.MAINTENANCE, this::runSlice);
    replica.addListener(_ -> job.signalAfter(STEP_DELAY));
  }

  /** See {@link CopyComparer#requestDigest}. */
  void requestDigest(Id file) {
    comparer.requestDigest(file);
    job.signal();
  }

  /** Looks for work that no commit announces: a drive that has returned, or a due retry. */
  void signal() {
    job.signal();
  }

  boolean isIdle() {
    return comparer.isIdle();
  }

  @Override
  public void close() {
    isClosed = true;
    job.close();
  }

  private boolean runSlice(BooleanSupplier isSliceOver) {
    boolean hasWork =
        DiskQueue.callWithoutBlockedDisks(
            Platform.detectPlatform()::runWithIdleIoPriority, () -> comparer.runSlice(isSliceOver));
    if (comparer.isRenewingVersions()) {
      job.skipPause();
    }
    if (!hasWork && !comparer.isIdle()) {
      job.signalAfter(STEP_DELAY);
    }
    return hasWork;
  }
}
