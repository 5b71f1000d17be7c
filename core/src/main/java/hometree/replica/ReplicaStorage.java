package hometree.replica;

import hometree.codec.MalformedDataException;
import hometree.index.IndexWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.store.log.CheckpointStore;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The long operations on a replica's checkpoints and log. Thread-safe: they exclude each other, so
 * that nothing is deleted while it is being loaded, but they do not block commits.
 */
public final class ReplicaStorage {
  /** An index, and the stored batches that follow a damaged part of the store. */
  record Loaded(IndexWriter index, BatchQueue orphanedBatches) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

  final KeyValueStore store;
  public final ChangeLog log;
  public final CheckpointStore checkpoints;
  final IndexLoader loader;
  final ImageKeeper images;

  private final Environment environment;
  private final List<Id> unusableLogEntries = new ArrayList<>();
  private List<Batch> orphanedBatches = List.of();
  private boolean wasDamagedAtStart;
  private long batchCountAtStart;
  private volatile boolean hasRedundantDamage;
  private volatile VersionVector trimmedVector = VersionVector.EMPTY;
  private volatile @Nullable Manifest incompleteManifest;

  ReplicaStorage(KeyValueStore store, Environment environment) {
    this.store = store;
    this.environment = environment;
    log = new ChangeLog(store);
    checkpoints = new CheckpointStore(store, this::reportDamage);
    loader =
        new IndexLoader(
            log, checkpoints, environment.backgroundExecutor(), () -> hasRedundantDamage = true);
    images = new ImageKeeper(environment, checkpoints, loader);
  }

  /** Returns whether {@link #loadAtStart} had to leave out stored changes. */
  public boolean wasDamagedAtStart() {
    return wasDamagedAtStart;
  }

  /** Returns whether a load has skipped a damaged log entry that is not yet trimmed. */
  boolean hasRedundantDamage() {
    return hasRedundantDamage;
  }

  /** Returns the intact batches that {@link #loadAtStart} could not apply. */
  List<Batch> getOrphanedBatches() {
    return orphanedBatches;
  }

  /** Returns the last ID of each damaged or orphaned batch. */
  List<Id> getUnusableLogEntries() {
    return unusableLogEntries;
  }

  /** Returns how many batches {@link #loadAtStart} applied on top of the checkpoints. */
  long getBatchCountAtStart() {
    return batchCountAtStart;
  }

  /** Returns the changes before the start of the log, as of the latest {@link #trimLog}. */
  public VersionVector getTrimmedVector() {
    return trimmedVector;
  }

  /** Returns the stored chunks of the checkpoint that is being written, until it is committed. */
  public @Nullable Manifest findIncompleteManifest() {
    return incompleteManifest;
  }

  /** Loads everything that is intact. What is damaged is left for peers to supply again. */
  synchronized Loaded loadAtStart() {
    ImageKeeper.Restored restored = images.restoreIndex(!store.hasUnverifiedFiles());
    if (restored != null) {
      batchCountAtStart = restored.batchCount();
      return new Loaded(restored.index(), new BatchQueue());
    }
    while (true) {
      IndexWriter index = new IndexWriter(environment.pageAllocator());
      try {
        IndexLoader.Result result =
            loader.load(
                index,
                id -> true,
                (last, cause) -> {
                  unusableLogEntries.add(last);
                  reportDamage(cause);
                });
        batchCountAtStart = result.appliedBatchCount();
        orphanedBatches = result.orphaned().getBatches();
        orphanedBatches.forEach(batch -> unusableLogEntries.add(batch.getLast()));
        wasDamagedAtStart |= !orphanedBatches.isEmpty();
        // A transfer whose dependencies are lost cannot be merged, and is fetched again.
        wasDamagedAtStart |=
            checkpoints.removeIf(
                item -> item.isCommitted() && !index.covers(item.getLastManifest().vector()));
        return new Loaded(index, result.orphaned());
      } catch (IndexLoader.DamagedInstallationException e) {
        reportDamage(e);
        checkpoints.removeIf(installation -> installation.id() == e.installationId);
      }
    }
  }

  /**
   * Makes the checks that a start with a large store leaves out.
   *
   * @return the number of batches beyond the checkpoints, or empty if a batch or chunk is damaged
   * @throws HometreeException with {@code DAMAGED_DATA} if both copies of the store are damaged
   */
  OptionalLong verifyStore(Supplier<ReplicaSnapshot> snapshots, Runnable yieldIfDue) {
    store.verifyChecksums(yieldIfDue);
    synchronized (this) {
      try {
        return OptionalLong.of(loader.scanStore(snapshots.get(), yieldIfDue));
      } catch (MalformedDataException e) {
        LOG.error(
            "stored records are damaged, and are replaced from the index: {}", e.getMessage());
        return OptionalLong.empty();
      }
    }
  }

  /** Returns a new index with exactly the state of {@code snapshot}. */
  synchronized IndexWriter loadUpTo(ReplicaSnapshot snapshot) {
    IndexWriter index = new IndexWriter(environment.pageAllocator());
    catchUp(index, snapshot);
    return index;
  }

  /**
   * Advances {@code index} to exactly the state of {@code snapshot}.
   *
   * @throws HometreeException if the store is damaged
   */
  synchronized void catchUp(IndexWriter index, ReplicaSnapshot snapshot) {
    catchUp(index, snapshot, loader);
  }

  private static void catchUp(IndexWriter index, ReplicaSnapshot snapshot, IndexLoader source) {
    try {
      source.load(
          index,
          snapshot::covers,
          (last, cause) -> LOG.warn("log entry {}: {}", last, cause.getMessage()));
    } catch (IndexLoader.DamagedInstallationException e) {
      throw new HometreeException(ErrorCode.DAMAGED_DATA, String.valueOf(e.getMessage()), e);
    }
    if (!index.covers(snapshot.getVector())) {
      throw new MalformedDataException("the store lacks changes that the index holds");
    }
  }

  /**
   * Writes a checkpoint of {@code snapshot} and deletes the checkpoints that it covers.
   *
   * @see CheckpointWriter#writeChunks
   */
  public synchronized Manifest writeCheckpoint(
      ReplicaSnapshot snapshot, long checkpointId, Executor helpers, Runnable checkCancelled) {
    checkpoints.deleteUnreferenced();
    Manifest manifest;
    try {
      manifest =
          new CheckpointWriter(
                  store,
                  checkpoints,
                  snapshot,
                  checkpointId,
                  environment.limits().chunkRevisions(),
                  written -> incompleteManifest = written)
              .writeChunks(helpers, checkCancelled);
      checkpoints.save(Installation.ofWholeCheckpoint(manifest), List.of());
    } finally {
      incompleteManifest = null;
    }
    checkpoints.removeIf(item ->
        item.isCommitted()
            && item.id() != checkpointId
            && manifest.vector().covers(item.getLastManifest().vector()));
    checkpoints.deleteUnreferenced();
    return manifest;
  }

  /**
   * Deletes the batches that a whole checkpoint covers and that every member holds or that are
   * damaged. If the covered batches that remain cost a peer more than the checkpoint, or exceed a
   * cap, deletes those too.
   *
   * @param isLogInUse doubles the size limit, because a peer that is fetching a backlog would have
   *     to continue with a state transfer
   * @return the number of bytes deleted
   */
  public long trimLog(VersionVector heldByAll, boolean isLogInUse) {
    return trimLog(heldByAll, isLogInUse, environment.limits().maxLogBytes());
  }

  /** As the other overload, with the cap {@code maxLogBytes}. */
  synchronized long trimLog(VersionVector heldByAll, boolean isLogInUse, long maxLogBytes) {
    Manifest checkpoint = checkpoints.findWholeCheckpoint(VersionVector.EMPTY);
    List<Mutation> confirmed = new ArrayList<>();
    List<Mutation> unconfirmed = new ArrayList<>();
    long[] byteCounts = new long[2];
    // By stream: the last change before the unconfirmed batches.
    Map<Long, Long> unconfirmedStreams = new HashMap<>();
    log.forEachEntry((last, bytes) -> {
      if (checkpoint != null && checkpoint.vector().covers(last)) {
        boolean isConfirmed = heldByAll.covers(last) || !IndexLoader.isIntact(bytes);
        (isConfirmed ? confirmed : unconfirmed).add(ChangeLog.createDeletion(last));
        byteCounts[isConfirmed ? 0 : 1] += bytes.length;
        if (!isConfirmed) {
          unconfirmedStreams.computeIfAbsent(
              last.stream(), _ -> new Batch(bytes).getFirst().sequence() - 1);
        }
      }
    });
    Limits limits = environment.limits();
    long checkpointBytes = checkpoint == null ? 0 : checkpoint.getByteCount();
    long maxBytes =
        Math.min(maxLogBytes, Math.max(limits.minCheckpointLogBytes(), checkpointBytes));
    if (byteCounts[1] > (isLogInUse ? 2 : 1) * maxBytes
        || unconfirmedStreams.size() > limits.maxLogStreams()) {
      confirmed.addAll(unconfirmed);
      byteCounts[0] += byteCounts[1];
      unconfirmedStreams.clear();
    }
    store.write(confirmed, false);
    if (checkpoint != null) {
      hasRedundantDamage = false;
      trimmedVector =
          unconfirmedStreams.isEmpty()
              ? checkpoint.vector()
              : VersionVector.of(
                  checkpoint.vector().getEntries().stream()
                      .map(last ->
                          new Id(
                              last.stream(),
                              unconfirmedStreams.getOrDefault(last.stream(), last.sequence())))
                      .toList());
    }
    return byteCounts[0];
  }

  /** {@code maxRecordCount} is that of {@link StoreComparison#requireEqualRecords}. */
  synchronized List<String> verify(Supplier<ReplicaSnapshot> snapshots, long maxRecordCount) {
    List<String> problems = new ArrayList<>();
    try {
      store.verifyChecksums();
      log.forEachEntry((last, bytes) -> verifyLogEntry(last, bytes, problems));
      // By now a compaction that this call has waited for has replaced the table.
      ReplicaSnapshot live = snapshots.get();
      live.getTable().verifyPages(() -> {});
      StoreComparison.requireEqualRecords(live, maxRecordCount, range -> loadRange(live, range));
    } catch (HometreeException e) {
      problems.add(e.getMessage());
    }
    if (!problems.isEmpty()) {
      images.discardImage();
    }
    return problems;
  }

  private ReplicaSnapshot loadRange(ReplicaSnapshot snapshot, SubjectRange range) {
    IndexWriter index = new IndexWriter(environment.pageAllocator());
    catchUp(index, snapshot, loader.restrictSubjects(range));
    return index.createSnapshot();
  }

  private static void verifyLogEntry(Id last, byte[] bytes, List<String> problems) {
    try {
      new Batch(bytes).decodeChanges();
    } catch (MalformedDataException e) {
      problems.add("log entry " + last + " is damaged: " + e.getMessage());
    }
  }

  private void reportDamage(RuntimeException cause) {
    LOG.error("stored records are damaged and will be fetched from peers: {}", cause.getMessage());
    wasDamagedAtStart = true;
  }
}
