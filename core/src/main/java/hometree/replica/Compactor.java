package hometree.replica;

import hometree.index.IndexCompaction;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import hometree.runtime.LoadSignal;
import hometree.runtime.Pacer;
import hometree.store.log.Manifest;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to compact, scrub or rebuild the index, write an image or a checkpoint and trim the
 * log, and runs one such job at a time in the background. Jobs wait for bulk traffic to end and
 * give way to it, unless the log or the replaced rows have outgrown their caps, the log has a
 * damaged entry, a peer needs the checkpoint, or the image is overdue. A {@link Pacer} makes them
 * yield to clients and peers.
 */
public final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final long QUIET_MILLIS = LoadSignal.QUIET_PERIOD.toMillis();
  private static final long TRIM_INTERVAL_MILLIS = 10_000;
  private static final long JOB_INTERVAL_MILLIS = 1000;

  /** A checkpoint rewrites every record, so the log may first grow by this fraction of them. */
  private static final int CHECKPOINT_GROWTH_DIVISOR = 4;

  private static final int GARBAGE_ROW_DIVISOR = 3;

  /** A quiet device with a small index compacts this fraction of the least replaced rows. */
  private static final int IDLE_GARBAGE_DIVISOR = 8;

  /** This many times the replaced rows that cause a compaction make it urgent. */
  private static final int URGENT_GARBAGE_FACTOR = 2;

  /** A suspended compaction occupies memory and disk, so it becomes urgent after this time. */
  private static final long MAX_COMPACTION_MILLIS = 10_000;

  /**
   * A cancelled checkpoint is lost work, so each doubles the next one's quiet period up to this.
   */
  private static final long MAX_CHECKPOINT_QUIET_MILLIS = 40_000;

  /** A comparison of copies is bulk traffic for hours, and a crash in it must cost no rebuild. */
  static final long MAX_IMAGE_DELAY_MILLIS = 30_000;

  /** What a change adds to start-up, as the size of a typical one. */
  private static final int BYTES_PER_CHANGE = 12;

  /** What a batch adds to start-up and to the store beyond its changes. */
  private static final int BYTES_PER_BATCH = 128;

  private final Replica replica;
  private final LoadSignal load;
  private final Pacer pacer;
  private final Environment environment;
  private final UnaryOperator<VersionVector> heldByAll;
  private final BooleanSupplier hasPeers;

  private boolean isRunning;
  private long batchesSinceCheckpoint;
  private long recentChangeCount;

  private volatile long checkpointInUseUntilMillis = Long.MIN_VALUE;
  private long nextJobAtMillis = Long.MIN_VALUE;
  private long nextTrimAtMillis = Long.MIN_VALUE;
  private long verifyStoreAtMillis;
  private long mergeCheckChangeCount;
  private boolean isScrubbing;
  private @Nullable VersionVector trimmedThrough;
  private long checkpointQuietMillis = QUIET_MILLIS;
  private long compactionStartMillis;
  private long imageDeadlineMillis = Long.MAX_VALUE;

  /** The compaction that is running or suspended. A running job owns this field. */
  private @Nullable IndexCompaction compaction;

  /**
   * {@code heldByAll} returns the part of a full vector that no peer needs from the log. {@code
   * hasPeers} must be thread-safe.
   */
  public Compactor(
      Replica replica, UnaryOperator<VersionVector> heldByAll, BooleanSupplier hasPeers) {
    this.hasPeers = hasPeers;
    this.replica = replica;
    this.load = replica.environment.scheduler().getLoad();
    this.pacer = replica.getMaintenancePacer();
    this.environment = replica.environment;
    this.heldByAll = heldByAll;
    batchesSinceCheckpoint = replica.storage.getBatchCountAtStart();
    load.recordBulkWork();
    verifyStoreAtMillis =
        replica.getStore().hasUnverifiedFiles()
            ? environment.getMonotonicMillis() + QUIET_MILLIS
            : Long.MAX_VALUE;
  }

  /** Makes the next job a checkpoint. Thread-safe. */
  public void requestCheckpoint() {
    replica.isCheckpointRequested = true;
  }

  public void recordBatch(int changeCount) {
    batchesSinceCheckpoint++;
    recentChangeCount += changeCount;
    if (recentChangeCount >= environment.limits().bulkChanges()) {
      postponeJobs();
    }
  }

  /** Makes the jobs that are not urgent wait, as bulk traffic does. */
  public void postponeJobs() {
    load.recordBulkWork();
  }

  /**
   * Postpones a checkpoint that is not urgent, because the peer that is fetching the current one
   * would fetch its changed chunks again. Thread-safe.
   */
  public void recordChunkRequest() {
    checkpointInUseUntilMillis = environment.getMonotonicMillis() + QUIET_MILLIS;
  }

  public void tick(long nowMillis) {
    recentChangeCount = 0;
    if (replica.isReopenRequested()) {
      return;
    }
    if (!isRunning && replica.getSnapshot().getTable().isDamaged()) {
      rebuildIndex();
    }
    if (isRunning || (nowMillis < nextJobAtMillis && !replica.isCheckpointRequested)) {
      return;
    }
    nextJobAtMillis = nowMillis + JOB_INTERVAL_MILLIS;
    Limits limits = environment.limits();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    scrubIfDue(nowMillis);
    if (mergeCheckChangeCount != snapshot.getChangeCount()) {
      mergeCheckChangeCount = snapshot.getChangeCount();
      replica
          .getJobMonitor()
          .runJob("merging salvaged folders", () -> Salvager.mergeSalvagedFolders(replica));
    }
    Manifest checkpoint = replica.storage.checkpoints.findWholeCheckpoint(VersionVector.EMPTY);
    VersionVector checkpointed = checkpoint == null ? VersionVector.EMPTY : checkpoint.vector();
    long checkpointBytes = checkpoint == null ? 0 : checkpoint.getByteCount();
    long logBytes =
        BYTES_PER_BATCH * batchesSinceCheckpoint
            + BYTES_PER_CHANGE * (snapshot.getChangeCount() - countInstalledChanges());
    // A state transfer leaves the replica's records spread over several checkpoints.
    boolean isFragmented =
        replica.storage.checkpoints.getCommitted().size() > (checkpoint == null ? 0 : 1);
    // A checkpoint of a crawl's new records would be as large as the log that it replaces.
    long nextCheckpointBytes =
        Math.max(checkpointBytes, BYTES_PER_CHANGE * (long) replica.getCompactedRowCount());
    boolean isUrgent =
        replica.isCheckpointRequested
            || replica.storage.hasRedundantDamage()
            || logBytes > 2 * Math.max(limits.maxLogBytes(), nextCheckpointBytes);
    boolean isLogLong =
        logBytes
                > Math.max(
                    limits.minCheckpointLogBytes(), checkpointBytes / CHECKPOINT_GROWTH_DIVISOR)
            || snapshot.getStreamCount() - checkpointed.getEntries().size()
                > limits.maxLogStreams();
    boolean mayReplaceCheckpoint =
        !load.hasBulkWorkWithin(Duration.ofMillis(checkpointQuietMillis))
            && nowMillis >= checkpointInUseUntilMillis;
    if (compaction != null && !compaction.getMapping().appliesTo(snapshot.getTable())) {
      compaction = null;
    }
    long maxGarbageRowCount =
        Math.max(
            limits.minGarbageRows() / IDLE_GARBAGE_DIVISOR,
            replica.getCompactedRowCount() / GARBAGE_ROW_DIVISOR);
    long urgentGarbageRowCount =
        Math.max(limits.minGarbageRows(), snapshot.getRecordCount() / GARBAGE_ROW_DIVISOR);
    boolean isCompactionUrgent =
        replica.getReplacedRowCount() > URGENT_GARBAGE_FACTOR * urgentGarbageRowCount
            || (compaction != null && nowMillis - compactionStartMillis > MAX_COMPACTION_MILLIS);
    boolean isImageDue = replica.storage.images.isWriteDue(snapshot);
    imageDeadlineMillis =
        isImageDue
            ? Math.min(imageDeadlineMillis, nowMillis + MAX_IMAGE_DELAY_MILLIS)
            : Long.MAX_VALUE;
    boolean isImageOverdue = nowMillis >= imageDeadlineMillis;
    if (isUrgent) {
      // A log that has only outgrown its cap must not hold up the clients of the same backlog.
      boolean isAwaited = replica.isCheckpointRequested || replica.storage.hasRedundantDamage();
      writeCheckpoint(snapshot, isAwaited ? () -> {} : pacer::yieldIfDue);
    } else if (nowMillis >= verifyStoreAtMillis) {
      // The check of the store's tables is one native call.
      if (!load.isUrgent()) {
        verifyStore();
      }
    } else if (isCompactionUrgent) {
      compactIndex(snapshot, nowMillis, pacer::yieldIfDue);
    } else if (compaction == null && isImageDue && (isQuiet() || isImageOverdue)) {
      // This precedes the long jobs, so that a crash during them costs no rebuild.
      writeImage(snapshot, isImageOverdue ? () -> requireTable(snapshot) : this::requireQuiet);
    } else if (compaction == null && mayReplaceCheckpoint && (isLogLong || isFragmented)) {
      // This precedes a compaction, so that the two do not need their extra disk space at once.
      checkpointQuietMillis = Math.min(2 * checkpointQuietMillis, MAX_CHECKPOINT_QUIET_MILLIS);
      writeCheckpoint(snapshot, this::requireQuiet);
    } else if (isQuiet()
        && checkpoint != null
        && nowMillis >= nextTrimAtMillis
        && !checkpointed.equals(replica.storage.getTrimmedVector())) {
      // This is short, so it does not wait for the long jobs.
      nextTrimAtMillis = nowMillis + TRIM_INTERVAL_MILLIS;
      trimLog(heldByAll.apply(checkpointed));
    } else if (isQuiet()
        && (compaction != null || replica.getGarbageRowCount() > maxGarbageRowCount)) {
      compactIndex(snapshot, nowMillis, this::requireQuiet);
    }
  }

  /** Counts the changes that a start takes from checkpoints, those of state transfers included. */
  private long countInstalledChanges() {
    return replica.storage.checkpoints.getCommitted().stream()
        .mapToLong(installation -> installation.getLastManifest().vector().countChanges())
        .max()
        .orElse(0);
  }

  /** Runs beside the other jobs, which a device in constant use would otherwise never reach. */
  private void scrubIfDue(long nowMillis) {
    if (!isScrubbing && replica.scrubber.isScrubDue(nowMillis)) {
      isScrubbing = true;
      BackgroundJobs.startJob(
          replica,
          "scrubbing the index",
          () -> {
            replica.scrubber.scrubTable(() -> replica.getSnapshot().getTable());
            return () -> {};
          },
          _ -> isScrubbing = false);
    }
  }

  private void verifyStore() {
    runJob(
        "verifying the store",
        () -> {
          OptionalLong batchCount = OptionalLong.empty();
          try {
            batchCount = replica.storage.verifyStore(replica::getSnapshot, pacer::yieldIfDue);
            if (batchCount.isEmpty()) {
              requestCheckpoint();
            }
          } catch (HometreeException e) {
            LOG.error("cannot verify the store: {}", e.getMessage());
            if (e.getCode() == ErrorCode.DAMAGED_DATA) {
              replica.requestReopen();
            }
          }
          long storedBatchCount = batchCount.orElse(0);
          return () -> {
            verifyStoreAtMillis = Long.MAX_VALUE;
            batchesSinceCheckpoint = Math.max(batchesSinceCheckpoint, storedBatchCount);
          };
        });
  }

  private void rebuildIndex() {
    compaction = null;
    runJob(
        "rebuilding the index",
        () -> {
          replica.storage.images.deleteImage();
          return replica.prepareRebuiltIndex();
        },
        replica::requestReopen);
  }

  private boolean isQuiet() {
    return !load.hasBulkWork();
  }

  private void requireQuiet() {
    pacer.yieldIfDue();
    if (!isQuiet() && !replica.isCheckpointRequested) {
      throw new CancellationException("bulk traffic needs the processor");
    }
  }

  private void requireTable(ReplicaSnapshot snapshot) {
    pacer.yieldIfDue();
    if (!replica.getSnapshot().getTable().equals(snapshot.getTable())) {
      throw new CancellationException("a state transfer has replaced the index");
    }
  }

  private void writeImage(ReplicaSnapshot snapshot, Runnable checkCancelled) {
    runJob(
        "storing the index",
        () -> {
          replica.storage.images.writeImage(snapshot, checkCancelled);
          return () -> imageDeadlineMillis = Long.MAX_VALUE;
        });
  }

  /** Continues the suspended compaction, or starts one of {@code snapshot}. */
  private void compactIndex(ReplicaSnapshot snapshot, long nowMillis, Runnable checkCancelled) {
    if (compaction == null) {
      compactionStartMillis = nowMillis;
    }
    runJob(
        "compacting the index",
        () -> {
          synchronized (replica.secondIndexLock) {
            return continueCompaction(snapshot, checkCancelled);
          }
        });
  }

  /** Returns the action that replaces the table. */
  private Runnable continueCompaction(ReplicaSnapshot snapshot, Runnable checkCancelled) {
    IndexCompaction current =
        compaction != null
            ? compaction
            : new IndexCompaction(replica.storage.images.storeValues(snapshot, checkCancelled));
    compaction = null;
    try {
      Runnable replaceTable = replica.prepareReplacement(current, checkCancelled);
      LOG.info(
          "compacted the index in {} ms", environment.getMonotonicMillis() - compactionStartMillis);
      return replaceTable;
    } catch (CancellationException e) {
      compaction = current;
      throw e;
    }
  }

  private void writeCheckpoint(ReplicaSnapshot snapshot, Runnable checkCancelled) {
    long checkpointId = environment.generateId();
    long batchCount = batchesSinceCheckpoint;
    VersionVector trimmable = heldByAll.apply(snapshot.getFullVector());
    boolean wasRequested = replica.isCheckpointRequested;
    replica.isCheckpointRequested = false;
    // One thread suffices unless a peer is waiting.
    Executor helpers =
        task -> {
          if (wasRequested || replica.isCheckpointRequested) {
            environment.backgroundExecutor().execute(task);
          }
        };
    runJob(
        "writing a checkpoint",
        () -> {
          long startMillis = environment.getMonotonicMillis();
          Manifest manifest =
              replica.storage.writeCheckpoint(snapshot, checkpointId, helpers, checkCancelled);
          LOG.info(
              "wrote a checkpoint of {} bytes in {} ms",
              manifest.getByteCount(),
              environment.getMonotonicMillis() - startMillis);
          // Requests that arrived meanwhile were most likely for this checkpoint; others recur.
          replica.isCheckpointRequested = false;
          trimAndReclaim(trimmable);
          return () -> {
            batchesSinceCheckpoint -= batchCount;
            trimmedThrough = trimmable;
            checkpointQuietMillis = QUIET_MILLIS;
          };
        });
  }

  private void trimAndReclaim(VersionVector trimmable) {
    // Every peer needs the log of a device that is away, and none could relay a state transfer.
    long maxLogBytes = environment.limits().maxLogBytes() * (hasPeers.getAsBoolean() ? 1 : 2);
    if (replica.storage.trimLog(trimmable, load.hasBacklog(), maxLogBytes)
        > environment.limits().minCheckpointLogBytes() / 2) {
      replica.storage.store.reclaimSpace();
    }
  }

  private void trimLog(VersionVector trimmable) {
    if (Objects.equals(trimmable, trimmedThrough)) {
      return;
    }
    runJob(
        "trimming the log",
        () -> {
          trimAndReclaim(trimmable);
          return () -> trimmedThrough = trimmable;
        });
  }

  private void runJob(String jobName, Supplier<Runnable> job) {
    runJob(
        jobName,
        job,
        () -> {
          nextJobAtMillis = environment.getMonotonicMillis() + QUIET_MILLIS;
          nextTrimAtMillis = nextJobAtMillis;
        });
  }

  private void runJob(String jobName, Supplier<Runnable> job, Runnable onFailure) {
    isRunning = true;
    BackgroundJobs.startJob(
        replica,
        jobName,
        () -> {
          pacer.startSlice();
          return job.get();
        },
        hasFailed -> {
          isRunning = false;
          if (hasFailed) {
            onFailure.run();
          }
        });
  }
}
