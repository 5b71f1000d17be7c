package hometree.replica;

import hometree.codec.MalformedDataException;
import hometree.index.ChangeRows;
import hometree.index.IndexCompaction;
import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.ReadEpochs;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowMapping;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.runtime.JobMonitor;
import hometree.runtime.Pacer;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.BaseResolver;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.store.log.Installation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One device's copy of all records. Local writes and received batches share a group commit: they
 * are made durable, then applied to the index, and only then published, acknowledged or announced.
 *
 * <p>Public methods are thread-safe. The others must be called from the apply thread.
 */
public final class Replica {
  /** Learns the outcome of commits, on the apply thread. */
  public interface CommitObserver {
    /** Follows each commit; {@code localBatches} are this device's part of it. */
    void onCommit(List<Batch> localBatches, List<Batch> receivedBatches);

    /** A stripped {@code batch} may only have a base that this replica lacks. */
    void onInvalidBatch(Batch batch, MalformedDataException cause);

    /** Follows the commit of a bulk write, and must run {@code completion} now or soon. */
    void onBulkWrite(Runnable completion);
  }

  private record WriteRequest<T>(
      Function<Transaction, T> function, CompletableFuture<T> future, boolean isBulk) {
    /** Runs the function and returns the action that reports its outcome after the commit. */
    Runnable run(Transaction transaction, Replica replica) {
      try {
        T result = transaction.runAtomically(function);
        return () -> future.complete(result);
      } catch (RuntimeException e) {
        // The caller diagnoses neither malformed data nor a table that this commit has replaced.
        RecordTable table = transaction.getSnapshot().getTable();
        return () ->
            future.completeExceptionally(
                !(e instanceof MalformedDataException)
                        && (e instanceof HometreeException
                            || table.equals(replica.snapshot.getTable()))
                    ? e
                    : table.diagnoseFailure(e));
      }
    }
  }

  /** Builds what a reader derives from an index, so that no request waits for it after a swap. */
  @FunctionalInterface
  public interface IndexPreparer {
    /**
     * Runs in the background, on a snapshot of a compacted table that is not published yet.
     *
     * @param mapping maps the rows of the published table to those of {@code compacted}
     * @return an action for the apply thread, which runs just before the index is published
     */
    Runnable prepareIndex(ReplicaSnapshot compacted, RowMapping mapping);
  }

  /** Computes the {@link hometree.index.SnapshotValues} for an image or a compaction. */
  @FunctionalInterface
  public interface ValueSource {
    /**
     * Publishes the values of the newest snapshot, and returns that snapshot.
     *
     * @param shouldStop is asked between values, and may throw to abandon the work
     */
    ReplicaSnapshot storeValues(BooleanSupplier shouldStop);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long SETTLEMENT_INTERVAL_MILLIS = 5000;
  private static final int MAX_PACED_BYTES = 16 << 10;

  /** Leaves room in a stream for any one group commit. */
  static final long STREAM_ROLLOVER_SEQUENCE = Id.MAX_SEQUENCE / 2;

  public final Environment environment;
  public final ReplicaStorage storage;

  /**
   * Held by a compaction and by {@link #verify}, before the lock of {@link #storage}. Each builds a
   * second index, and a small heap has no room for both.
   */
  final Object secondIndexLock = new Object();

  public final BatchQueue receivedBatches;

  final IndexScrubber scrubber;

  /** Whether a peer or a repair waits for the next checkpoint. */
  volatile boolean isCheckpointRequested;

  private final AtomicInteger verificationCount = new AtomicInteger();
  private final Pacer maintenancePacer;
  private final CommitPacer commitPacer;
  private final ReaderPacer readerPacer;
  private final ClockSkews clockSkews = new ClockSkews();
  private final ReceivePipeline pipeline;
  private boolean isPacedCommitPending;
  private boolean hasCommitBacklog;
  final IdleMemoryReleaser memoryReleaser;

  private final DeviceId deviceId;
  private final DriveStreams driveStreams = new DriveStreams(this);
  private final RollbackStatus rollbackStatus;

  private final List<Consumer<ReplicaSnapshot>> listeners = new CopyOnWriteArrayList<>();
  private final Queue<WriteRequest<?>> writeRequests = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCommitScheduled = new AtomicBoolean();
  private final CompletableFuture<Boolean> reopenRequest = new CompletableFuture<>();

  /** Deletes the batches of failed writes, which may otherwise appear after a restart. */
  private final List<Mutation> failedWriteCleanup = new ArrayList<>();

  /** The received batches of failed writes, by their first change. */
  private final Map<Id, Batch> unsavedBatches = new LinkedHashMap<>();

  private long nextSettlementMillis = Long.MIN_VALUE;

  private volatile ReplicaSnapshot snapshot;
  private volatile @Nullable String storageError;
  private final AtomicLong localCommitCount = new AtomicLong();
  private int rebuildCount;
  private volatile int publishedRebuildCount;
  volatile Runnable changeGuard = () -> {};

  /** By entry: writes the anchor that it had at start. */
  final Map<Id, Consumer<Transaction>> salvageAnchors = new ConcurrentHashMap<>();

  private volatile @Nullable CommitObserver observer;
  private volatile Supplier<RowPreparer> rowPreparerFactory = () -> RowPreparer.NONE;
  private volatile IndexPreparer indexPreparer = (_, _) -> () -> {};
  private IndexWriter index;
  private volatile @Nullable StreamHeader ownStream;

  private Replica(KeyValueStore store, DeviceId deviceId, Environment environment) {
    this.deviceId = deviceId;
    this.environment = environment;
    scrubber = new IndexScrubber(environment);
    maintenancePacer = environment.scheduler().createPacer(this::isMaintenanceAwaited);
    commitPacer = new CommitPacer(environment.monotonicNanos());
    readerPacer = new ReaderPacer(environment.monotonicNanos());
    memoryReleaser = new IdleMemoryReleaser(environment);
    memoryReleaser.scheduleRelease();
    storage = new ReplicaStorage(store, environment);
    ReplicaStorage.Loaded loaded = storage.loadAtStart();
    index = loaded.index();
    if (index.hasUnverifiedPages()) {
      scrubber.recordUnverifiedImage();
    }
    receivedBatches = loaded.orphanedBatches();
    pipeline =
        new ReceivePipeline(
            environment, receivedBatches, this::writeDurably, this::reportInvalidBatch);
    snapshot = index.createSnapshot();
    rollbackStatus = new RollbackStatus(this, store);
  }

  /** Loads the index from its image or from {@code store}, and returns the replica. */
  public static Replica open(KeyValueStore store, DeviceId deviceId, Environment environment) {
    return new Replica(store, deviceId, environment);
  }

  /** Opens a small replica that runs on the threads of its callers. */
  public static Replica openStandalone(KeyValueStore store, DeviceId deviceId) {
    return open(
        store,
        deviceId,
        Environment.ofSystem(new SerialExecutor(), Runnable::run, PageAllocator.HEAP));
  }

  public DriveStreams getDriveStreams() {
    return driveStreams;
  }

  public RollbackStatus getRollbackStatus() {
    return rollbackStatus;
  }

  /** Returns whether this process may append further changes to {@code stream}. */
  boolean isWritingStream(long stream) {
    StreamHeader current = ownStream;
    return current != null && current.stream() == stream;
  }

  /**
   * Returns a future that completes if the index is unusable and the store cannot supply another.
   * This replica then refuses all changes. Opening the store again repairs or salvages it.
   */
  public CompletableFuture<?> getReopenRequest() {
    return reopenRequest.copy();
  }

  public DeviceId getDeviceId() {
    return deviceId;
  }

  /** Returns the store, for reading device-local state. */
  public KeyValueStore getStore() {
    return storage.store;
  }

  /** Returns the monitor under which every background job of this device runs. */
  public JobMonitor getJobMonitor() {
    return environment.scheduler().getJobMonitor();
  }

  /** Returns the newest durable state. Never waits. */
  public ReplicaSnapshot getSnapshot() {
    return snapshot;
  }

  /** Declares that a client reads the index, whose pages are then verified in the background. */
  public void recordRead() {
    memoryReleaser.recordRead();
    scrubber.recordRead();
    environment.scheduler().getLoad().recordActivity();
  }

  /** Returns how often the snapshot's index has been replaced because it may have been damaged. */
  public int getRebuildCount() {
    return publishedRebuildCount;
  }

  /** Returns the number of this run's commits that had a change of this device. */
  public long getLocalCommitCount() {
    return localCommitCount.get();
  }

  /** Returns why the latest commit failed, or null if it succeeded. */
  public @Nullable String getStorageError() {
    return storageError;
  }

  /** Calls {@code listener} on the apply thread with each new snapshot. It must return at once. */
  public void addListener(Consumer<ReplicaSnapshot> listener) {
    listeners.add(listener);
  }

  public void removeListener(Consumer<ReplicaSnapshot> listener) {
    listeners.remove(listener);
  }

  /**
   * Makes {@code guard} run on the apply thread before the first local change of each commit. It
   * may throw to refuse the write.
   */
  public void setChangeGuard(Runnable guard) {
    changeGuard = guard;
  }

  /**
   * Calls {@code describeAnchor} for each entry that a batch after a damaged one annotates. It must
   * precede the first sync, which can reduce the record of a moved file to a bare tombstone.
   */
  public void prepareSalvage(Function<Id, @Nullable Consumer<Transaction>> describeAnchor) {
    storage.getOrphanedBatches().stream()
        .flatMap(batch -> batch.decodeChanges().stream())
        .map(change -> change.revision().key())
        .filter(key -> Fields.isAnnotation(key.field()))
        .forEach(key -> salvageAnchors.computeIfAbsent(key.subject(), describeAnchor));
  }

  public void setRowPreparerFactory(Supplier<RowPreparer> factory) {
    rowPreparerFactory = factory;
  }

  RowPreparer createRowPreparer() {
    return rowPreparerFactory.get();
  }

  public void setValueSource(ValueSource source) {
    storage.images.valueSource = source;
  }

  public void setIndexPreparer(IndexPreparer preparer) {
    indexPreparer = preparer;
  }

  /**
   * Runs {@code function} on the apply thread. The future completes once its changes are durable
   * and visible. If the function throws, nothing that it wrote is kept.
   */
  public <T> CompletableFuture<T> submit(Function<Transaction, T> function) {
    return enqueueWrite(function, false);
  }

  /**
   * Like {@link #submit}, for one of many large writes. While connected peers fall behind, the
   * future completes up to one tick late: see {@code WritePacer}.
   */
  public <T> CompletableFuture<T> submitBulk(Function<Transaction, T> function) {
    return enqueueWrite(function, true);
  }

  private <T> CompletableFuture<T> enqueueWrite(Function<Transaction, T> function, boolean isBulk) {
    CompletableFuture<T> future = new CompletableFuture<>();
    writeRequests.add(new WriteRequest<>(function, future, isBulk));
    scheduleCommit();
    return future;
  }

  /** Like {@link #submit}, but waits and rethrows. Must not be called from the apply thread. */
  public <T> T write(Function<Transaction, T> function) {
    return Futures.awaitResult(submit(function));
  }

  /**
   * Loads the store's records, on the calling thread, and compares each with the live index. A
   * damaged index is then rebuilt in the background. It first waits for a running compaction.
   *
   * @return one line for each problem; empty if the store and the index agree
   */
  public List<String> verify() {
    verificationCount.incrementAndGet();
    try {
      synchronized (secondIndexLock) {
        return storage.verify(this::getSnapshot, MemoryLimits.MAX_COMPARED_RECORDS);
      }
    } finally {
      verificationCount.decrementAndGet();
    }
  }

  /** Returns the pacer of the {@link Compactor}'s jobs, which run one at a time. */
  public Pacer getMaintenancePacer() {
    return maintenancePacer;
  }

  /** A verification needs the locks of such a job, and a checkpoint or a rebuild its turn. */
  private boolean isMaintenanceAwaited() {
    return verificationCount.get() > 0
        || isCheckpointRequested
        || getSnapshot().getTable().isDamaged();
  }

  /** Stores the index for the next start, if that saves time, and stops storing it. */
  public void closeIndexImage() {
    if (isReopenRequested()) {
      storage.images.discardImage();
    }
    storage.images.close(this::getSnapshot);
  }

  /** Makes the next local change start a new stream, as a restart does, without the reload. */
  public void endStream() {
    environment.applyExecutor().execute(() -> ownStream = null);
  }

  public void setObserver(CommitObserver observer) {
    this.observer = observer;
  }

  public int getGarbageRowCount() {
    return index.getGarbageRowCount();
  }

  /** As {@link #getGarbageRowCount}, without the tombstones. */
  int getReplacedRowCount() {
    return index.getGarbageRowCount() - index.getLooseTombstoneCount();
  }

  int getCompactedRowCount() {
    return index.getCompactedRowCount();
  }

  /** Queues {@code batch} for the next commit after which it is applicable. */
  public void receive(Batch batch) {
    receivedBatches.add(batch);
    commitReceivedBatches();
  }

  public CommitPacer getCommitPacer() {
    return commitPacer;
  }

  public ReaderPacer getReaderPacer() {
    return readerPacer;
  }

  public ClockSkews getClockSkews() {
    return clockSkews;
  }

  /** A few edits wait for a scan's pacer, and a backlog for the readers', or for a local commit. */
  private void commitReceivedBatches() {
    long delayNanos =
        receivedBatches.getByteCount() > MAX_PACED_BYTES
            ? readerPacer.getDelayNanos()
            : commitPacer.getDelayNanos();
    if (delayNanos == 0) {
      scheduleCommit();
    } else if (!isPacedCommitPending) {
      isPacedCommitPending = true;
      environment
          .scheduler()
          .startTimer(
              Duration.ofNanos(delayNanos),
              () -> environment.applyExecutor().execute(this::resumePacedCommit));
    }
  }

  private void resumePacedCommit() {
    isPacedCommitPending = false;
    if (!receivedBatches.isEmpty()) {
      commitReceivedBatches();
    }
  }

  /**
   * Merges a finished state transfer, makes it durable and publishes it in one step.
   *
   * @param preloaded a new index of exactly the transfer's records, or null
   * @throws RuntimeException if that fails; the published snapshot is then unchanged
   */
  public void install(Installation transfer, @Nullable IndexWriter preloaded) {
    requireUsableIndex();
    pipeline.discardNextGroup();
    if (preloaded != null && tryCatchUp(preloaded)) {
      storage.checkpoints.save(transfer, List.of());
      index = preloaded;
    } else {
      mergeIntoLiveIndex(transfer);
    }
    publish(List.of(), List.of());
    scheduleCommit();
  }

  /** Returns false if the store is damaged, so that only the live index holds every record. */
  private boolean tryCatchUp(IndexWriter other) {
    try {
      storage.catchUp(other, snapshot);
      return true;
    } catch (HometreeException e) {
      LOG.warn("cannot add the stored changes to a transferred index: {}", e.getMessage());
      return false;
    }
  }

  private void mergeIntoLiveIndex(Installation transfer) {
    try {
      storage.loader.merge(index, transfer);
      storage.checkpoints.save(transfer, List.of());
    } catch (IndexLoader.DamagedInstallationException | HometreeException e) {
      reloadIndex(snapshot);
      throw e;
    } catch (RuntimeException e) {
      RuntimeException failure = snapshot.getTable().diagnoseFailure(e);
      reloadIndex(snapshot);
      throw failure;
    }
  }

  private void reloadIndex(ReplicaSnapshot state) {
    try {
      index = storage.loadUpTo(state);
      rebuildCount++;
    } catch (HometreeException e) {
      LOG.error("cannot rebuild the index from the store", e);
      requestReopen();
      throw new UnusableIndexException();
    }
  }

  /** See {@link #getReopenRequest}. */
  void requestReopen() {
    reopenRequest.complete(true);
  }

  boolean isReopenRequested() {
    return reopenRequest.isDone();
  }

  private void requireUsableIndex() {
    if (isReopenRequested()) {
      throw new UnusableIndexException();
    }
  }

  /**
   * Runs {@code compaction} on the calling thread, which need not be the apply thread. Returns the
   * action that copies what was committed since and replaces the table.
   *
   * @param checkCancelled may throw to suspend {@code compaction}
   */
  Runnable prepareReplacement(IndexCompaction compaction, Runnable checkCancelled) {
    Runnable adoptPrepared =
        indexPreparer.prepareIndex(
            compaction.copySnapshot(checkCancelled), compaction.getMapping());
    compaction.catchUp(snapshot);
    compaction.verifySource(checkCancelled);
    return () -> {
      // A state transfer may have replaced the index meanwhile.
      if (index.replaceTable(compaction)) {
        adoptPrepared.run();
        publish(List.of(), List.of());
      }
    };
  }

  /**
   * Builds a new index from the store on the calling thread. Returns the action that adds what was
   * committed since and replaces the index.
   */
  Runnable prepareRebuiltIndex() {
    IndexWriter rebuilt;
    synchronized (storage) {
      rebuilt = storage.loadUpTo(snapshot);
    }
    return () -> {
      storage.catchUp(rebuilt, snapshot);
      index = rebuilt;
      rebuildCount++;
      LOG.warn(
          "the index was damaged and has been rebuilt from the store: check the disk and memory");
      publish(List.of(), List.of());
    };
  }

  /** Applies durable batches. If damage to the index prevents that, applies them to a new index. */
  private void applyBatches(Map<Batch, ChangeRows> batches) {
    try {
      batches.forEach((batch, rows) -> IndexLoader.applyBatch(index, batch, rows));
      index.updateDigest();
    } catch (RuntimeException e) {
      LOG.warn("cannot apply a commit; rebuilding the index from the store", e);
      reloadIndex(snapshot);
      storage.loader.applyBatches(index, List.copyOf(batches.keySet()));
    }
  }

  private void scheduleCommit() {
    if (!isCommitScheduled.getAndSet(true)) {
      environment.applyExecutor().execute(this::commit);
    }
  }

  private void commit() {
    isCommitScheduled.set(false);
    List<WriteRequest<?>> requests = new ArrayList<>();
    try {
      requireUsableIndex();
      // The commits of a backlog are one task, which verifies each block once.
      if (!hasCommitBacklog) {
        ReadEpochs.startEpoch();
      }
      commitRequests(requests);
      hasCommitBacklog = isCommitScheduled.get() || readerPacer.getDelayNanos() > 0;
    } catch (UnusableIndexException e) {
      while (!writeRequests.isEmpty()) {
        requests.add(writeRequests.remove());
      }
      requests.forEach(request -> request.future().completeExceptionally(e));
    }
  }

  /** Adds to {@code requests} each one that it takes from the queue. */
  private void commitRequests(List<WriteRequest<?>> requests) {
    int maxChanges = environment.limits().commitChanges();
    Map<Batch, ChangeRows> batches = new LinkedHashMap<>();
    List<Mutation> mutations = new ArrayList<>(failedWriteCleanup);
    List<Runnable> completions = new ArrayList<>();
    if (!writeRequests.isEmpty()) {
      StreamHeader stream = getOwnStream();
      Transaction transaction =
          new Transaction(snapshot, stream, environment.wallClockMillis().getAsLong(), changeGuard);
      while (transaction.getChanges().size() < maxChanges && !writeRequests.isEmpty()) {
        WriteRequest<?> request = writeRequests.remove();
        requests.add(request);
        Runnable completion = request.run(transaction, this);
        completions.add(request.isBulk() ? () -> completeBulkWrite(completion) : completion);
      }
      mutations.addAll(transaction.getLocalMutations());
      encodeLocalChanges(stream, transaction, batches);
    }
    List<Batch> local = List.copyOf(batches.keySet());
    local.forEach(batch -> mutations.add(ChangeLog.createInsertion(batch)));
    long maxReceivedChanges =
        Math.max(readerPacer.limitChanges(maxChanges), commitPacer.getChangesPerWrite());
    ReceivePipeline.Received received = pipeline.takeBatches(index, snapshot, maxReceivedChanges);
    batches.putAll(received.rows());
    mutations.addAll(received.insertions());
    try {
      if (mutations.size() > failedWriteCleanup.size()) {
        writeDurably(mutations);
        failedWriteCleanup.clear();
        storageError = null;
      }
    } catch (HometreeException e) {
      received.rows().keySet().forEach(batch -> unsavedBatches.put(batch.getFirst(), batch));
      abandonCommit(local, requests, e);
      return;
    }
    if (!batches.isEmpty()) {
      // A salvage deletes the log entries beyond the snapshot.
      if (!storage.wasDamagedAtStart()) {
        pipeline.startNextGroup(index, snapshot, batches, maxReceivedChanges);
      }
      applyBatches(batches);
      Map<Boolean, List<Batch>> byIsLocal =
          batches.keySet().stream()
              .collect(
                  Collectors.partitioningBy(batch ->
                      local.contains(batch) || driveStreams.isOpen(batch.getFirst().stream())));
      publish(byIsLocal.getOrDefault(true, List.of()), byIsLocal.getOrDefault(false, List.of()));
    }
    completions.forEach(Runnable::run);
    boolean hasMoreBatches = !batches.isEmpty() && !receivedBatches.isEmpty();
    if (writeRequests.isEmpty() && hasMoreBatches && readerPacer.getDelayNanos() > 0) {
      commitReceivedBatches();
    } else if (!writeRequests.isEmpty() || hasMoreBatches) {
      scheduleCommit();
    }
  }

  private void completeBulkWrite(Runnable completion) {
    CommitObserver current = observer;
    if (current == null) {
      completion.run();
    } else {
      current.onBulkWrite(completion);
    }
  }

  private void encodeLocalChanges(
      StreamHeader stream, Transaction transaction, Map<Batch, ChangeRows> target) {
    List<Change> changes = transaction.getChanges();
    int start = 0;
    for (Batch batch : encodeBatches(stream, transaction)) {
      index.addStream(stream);
      target.put(
          batch, index.prepareChanges(changes.subList(start, start + batch.getChangeCount())));
      start += batch.getChangeCount();
    }
  }

  /** Thread-safe. */
  List<Batch> encodeBatches(StreamHeader stream, Transaction transaction) {
    List<Change> changes = transaction.getChanges();
    // With a drive or after a restore this device has several chains of streams, and its changes
    // follow them all.
    List<Id> earlierChanges =
        Stream.concat(
                listOwnHeads(transaction.getSnapshot()).stream(),
                transaction.getDependencies().stream())
            .filter(id -> id.stream() != stream.stream())
            .toList();
    Limits limits = environment.limits();
    BaseResolver bases =
        changes.size() >= limits.getMinStrippedChanges()
            ? new SnapshotBases(transaction.getSnapshot())
            : BaseResolver.NONE;
    return Batch.encode(stream, changes, earlierChanges, limits.batchChanges(), bases);
  }

  /** Thread-safe. */
  private void writeDurably(List<Mutation> mutations) {
    commitPacer.runCommit(() -> storage.store.write(mutations, true));
  }

  private void reportInvalidBatch(Batch batch, MalformedDataException cause) {
    scheduleCommit();
    CommitObserver current = observer;
    if (current != null) {
      current.onInvalidBatch(batch, cause);
    }
  }

  /**
   * Decides the outcome of failed writes, whose batches may be in the log and would appear at any
   * later start: deletes the local ones, and applies the received ones. Runs on the apply thread.
   */
  public void settleFailedWrites(long nowMillis) {
    if ((failedWriteCleanup.isEmpty() && unsavedBatches.isEmpty())
        || nowMillis < nextSettlementMillis) {
      return;
    }
    nextSettlementMillis = nowMillis + SETTLEMENT_INTERVAL_MILLIS;
    try {
      if (!failedWriteCleanup.isEmpty()) {
        writeDurably(List.copyOf(failedWriteCleanup));
        failedWriteCleanup.clear();
      }
    } catch (HometreeException e) {
      LOG.debug("cannot delete the batches of a failed write yet: {}", e.getMessage());
      return;
    }
    unsavedBatches.values().forEach(receivedBatches::add);
    unsavedBatches.clear();
    scheduleCommit();
  }

  /**
   * Returns changes of which this replica needs at least one to apply any batch that it has
   * received. {@link Id#NONE} means that it may need none. Runs on the apply thread.
   */
  public List<Id> listBlockers(int maxCount) {
    List<Id> blockers =
        receivedBatches.streamBlockers(snapshot::getSequence).limit(maxCount + 1L).toList();
    return unsavedBatches.isEmpty() && blockers.size() <= maxCount ? blockers : List.of(Id.NONE);
  }

  /** Returns the last changes of the batches of {@link #listBlockers}. For the apply thread. */
  public VersionVector getUnappliedChanges() {
    return VersionVector.of(
        Stream.concat(
                receivedBatches.streamRunEnds(),
                unsavedBatches.values().stream().map(Batch::getLast))
            .toList());
  }

  private void abandonCommit(
      List<Batch> local, List<WriteRequest<?>> requests, HometreeException cause) {
    if (storageError == null) {
      LOG.error("cannot save changes: {}", cause.getMessage());
    }
    storageError = cause.getMessage();
    if (!local.isEmpty()) {
      // The batches may be on the disk after all, so their sequence numbers must not be reused.
      ownStream = null;
      local.forEach(batch -> failedWriteCleanup.add(ChangeLog.createDeletion(batch.getLast())));
    }
    requests.forEach(request -> request.future().completeExceptionally(cause));
    if (!writeRequests.isEmpty() || !receivedBatches.isEmpty()) {
      scheduleCommit();
    }
  }

  /**
   * The apply thread reads the household everywhere, so it is decoded where damage can be repaired.
   */
  private ReplicaSnapshot createReadableSnapshot() {
    ReplicaSnapshot created = index.createSnapshot();
    try {
      created.getHousehold();
      return created;
    } catch (RuntimeException e) {
      LOG.warn("cannot read the household's records; rebuilding the index from the store", e);
      reloadIndex(created);
      return index.createSnapshot();
    }
  }

  private void publish(List<Batch> local, List<Batch> received) {
    requireUsableIndex();
    ReplicaSnapshot published = createReadableSnapshot();
    snapshot = published;
    publishedRebuildCount = rebuildCount;
    localCommitCount.addAndGet(local.isEmpty() ? 0 : 1);
    environment.scheduler().getLoad().recordActivity();
    memoryReleaser.scheduleRelease();
    CommitObserver current = observer;
    if (current != null) {
      current.onCommit(local, received);
    }
    for (Consumer<ReplicaSnapshot> listener : listeners) {
      try {
        listener.accept(published);
      } catch (RuntimeException e) {
        LOG.error("a snapshot listener failed", e);
      }
    }
  }

  /** Returns this run's stream. Its predecessor is fixed only once it has a committed change. */
  private StreamHeader getOwnStream() {
    StreamHeader stream = ownStream;
    long sequence = stream == null ? 0 : index.getSequence(stream.stream());
    if (stream == null || sequence == 0 || sequence > STREAM_ROLLOVER_SEQUENCE) {
      Id predecessor =
          listOwnHeads(snapshot).stream()
              .filter(head -> !StreamHeader.isDriveStream(head.stream()))
              .findFirst()
              .orElse(Id.NONE);
      long id =
          LongStream.generate(environment::generateId)
              .filter(candidate -> !StreamHeader.isDriveStream(candidate))
              .findFirst()
              .orElseThrow();
      stream = new StreamHeader(id, deviceId, predecessor);
      ownStream = stream;
    }
    return stream;
  }

  /** Returns the last change of each of this device's streams that no other stream continues. */
  List<Id> listOwnHeads(ReplicaSnapshot current) {
    return current.getVector().getEntries().stream()
        .filter(head -> current.getAuthor(head).equals(deviceId))
        .toList();
  }
}
