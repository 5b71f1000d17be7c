package hometree.scan.compare;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.runtime.ResourceBudget;
import hometree.scan.compare.HashingJobs.Outcome;
import hometree.scan.read.LocalFiles;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads many files of one volume in a few tasks of its disk, because a change of threads costs more
 * than reading a small file. Only the first task reads large files, so that a hard disk does not
 * seek between them. Not thread-safe.
 */
final class BatchReader {
  private static final int TASK_COUNT = Math.clamp(ResourceBudget.PROCESS.getParallelism(), 2, 3);

  /** Reading this many files takes longer than starting a task. */
  private static final int MIN_FILES_PER_TASK = 64;

  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final LocalFiles localFiles;
  private List<HashingJobs> jobsByTask;

  BatchReader(Replica replica, ReplicaSnapshot snapshot, LocalFiles localFiles) {
    this.replica = replica;
    this.snapshot = snapshot;
    this.localFiles = localFiles;
    jobsByTask = createJobs();
  }

  /** The tasks take turns with one probe, which may write the volume's records. */
  private List<HashingJobs> createJobs() {
    LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    LocalFiles.StorageProbe sharedProbe =
        file -> {
          synchronized (probe) {
            return probe.readStorage(file);
          }
        };
    return Stream.generate(() -> new HashingJobs(replica, snapshot, localFiles, sharedProbe))
        .limit(TASK_COUNT)
        .toList();
  }

  /**
   * Applies {@code readRow} to {@code rows}, which are on the volume of {@code file}. Returns the
   * outcomes of the first few, at least one, of which at most one is an unfinished job.
   */
  List<Outcome> readFiles(
      Id file,
      int[] rows,
      BiFunction<HashingJobs, Integer, Outcome> readRow,
      BooleanSupplier isExpired) {
    Batch batch = new Batch(rows, readRow, isExpired);
    List<Runnable> tasks =
        IntStream.range(0, Math.clamp(rows.length / MIN_FILES_PER_TASK, 1, TASK_COUNT))
            .mapToObj(index -> batch.createTask(jobsByTask.get(index), index == 0))
            .toList();
    boolean hasEnded = localFiles.runOnDisk(file, tasks);
    batch.isStopped = true;
    if (!hasEnded) {
      jobsByTask = createJobs();
    }
    return IntStream.range(0, hasEnded ? batch.nextIndex.get() : rows.length)
        .<Outcome>mapToObj(index ->
            Objects.requireNonNullElse(batch.outcomes.get(index), new HashingJobs.Failure()))
        .toList();
  }

  /** Thread-safe. */
  private final class Batch {
    final AtomicInteger nextIndex = new AtomicInteger();
    final AtomicReferenceArray<@Nullable Outcome> outcomes;
    volatile boolean isStopped;
    private final int[] rows;
    private final BiFunction<HashingJobs, Integer, Outcome> readRow;
    private final BooleanSupplier isExpired;

    Batch(
        int[] rows, BiFunction<HashingJobs, Integer, Outcome> readRow, BooleanSupplier isExpired) {
      this.rows = rows;
      this.readRow = readRow;
      this.isExpired = isExpired;
      outcomes = new AtomicReferenceArray<>(rows.length);
    }

    Runnable createTask(HashingJobs jobs, boolean readsLargeFiles) {
      return () -> {
        int index;
        while (!isStopped
            && (index = nextIndex.get()) < rows.length
            && (readsLargeFiles
                || snapshot.getTable().getSize(rows[index]) <= HashingJobs.BUFFER_BYTES)) {
          if (nextIndex.compareAndSet(index, index + 1)) {
            Outcome outcome = readRow.apply(jobs, rows[index]);
            outcomes.set(index, outcome);
            if (outcome instanceof HashingJobs.Job || isExpired.getAsBoolean()) {
              isStopped = true;
            }
          }
        }
      };
    }
  }
}
