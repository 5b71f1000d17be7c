package hometree.replica;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.StreamHeader;
import hometree.replica.SharedOrphans.SharedBatch;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles <i>orphaned</i> batches, which are intact but follow a damaged one that no connected peer
 * could replace. It moves them from the log to the {@link OrphanStore}, has {@link Salvager} copy
 * this device's edits, and applies them if the missing changes ever arrive. A batch is deleted only
 * once the replica holds its changes or their copies. Each step is one bounded transaction, and a
 * restart resumes the work. Confined to the apply thread.
 */
public final class SalvageScheduler {
  private final Replica replica;
  private final StreamDirectory directory;
  private final Runnable onLogRepaired;
  private final OrphanStore orphans;

  /** The orphaned batches that are still in the log. */
  private List<Batch> loggedOrphans;

  private final SharedOrphans sharedOrphans = new SharedOrphans();

  private volatile boolean isFirstPassDue;
  private boolean isLogDamaged;
  private boolean isStepRunning;
  private long checkedChangeCount = -1;
  private @Nullable Salvager salvager;

  /** {@code onLogRepaired} runs once the log holds no damaged or orphaned batch. */
  public SalvageScheduler(Replica replica, StreamDirectory directory, Runnable onLogRepaired) {
    this.replica = replica;
    this.directory = directory;
    this.onLogRepaired = onLogRepaired;
    orphans = new OrphanStore(replica.getStore());
    loggedOrphans = replica.storage.getOrphanedBatches();
    isLogDamaged = replica.storage.wasDamagedAtStart();
    isFirstPassDue = hasUnreadOrphans(replica.getSnapshot());
  }

  /**
   * Returns whether the replica still lacks saved changes of this device that it will copy. A scan
   * would record their files a second time. Thread-safe.
   */
  public boolean isFirstPassDue() {
    return isFirstPassDue;
  }

  private boolean hasUnreadOrphans(ReplicaSnapshot snapshot) {
    return Stream.concat(loggedOrphans.stream(), listOwnBatches().stream().filter(orphans::isNew))
        .anyMatch(batch -> !snapshot.covers(batch.getLast()));
  }

  /** Returns whether peers have supplied what an orphaned batch lacked, and it is still queued. */
  public static boolean isApplyingOrphans(Replica replica) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return replica.storage.getOrphanedBatches().stream()
        .filter(batch -> isApplicable(batch, snapshot))
        .map(batch -> new Id(batch.getFirst().stream(), batch.getFirst().sequence() - 1))
        .anyMatch(
            applied -> replica.receivedBatches.getContiguousEnd(applied) > applied.sequence());
  }

  /** Starts the next step, if one is due. The replica must not be recovering. */
  public void startNextStep() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    isFirstPassDue = isFirstPassDue && hasUnreadOrphans(snapshot);
    if (isStepRunning || snapshot.getChangeCount() == checkedChangeCount) {
      return;
    }
    checkedChangeCount = snapshot.getChangeCount();
    List<Batch> firstBatches = orphans.listFirstBatches();
    List<SharedBatch> shared = sharedOrphans.listBatches(snapshot);
    shared.stream()
        .filter(batch -> batch.isApplicable(snapshot))
        .filter(batch -> firstBatches.stream().map(Batch::getLast).noneMatch(batch.last()::equals))
        .forEach(batch -> replica.receive(SharedOrphans.readBatch(snapshot, batch.parts())));
    List<RecordKey> obsoleteParts = listObsoleteParts(shared, snapshot);
    if (isLogDamaged) {
      runStep(this::moveOrphansFromLog);
    } else if (!obsoleteParts.isEmpty()) {
      runStep(transaction -> {
        obsoleteParts.forEach(
            key -> transaction.putResolved(key, Body.ofTombstone(RecordType.PROPERTY)));
        return () -> {};
      });
    } else if (firstBatches.stream().anyMatch(batch -> snapshot.covers(batch.getLast()))) {
      List<Batch> applied =
          takeGroup(
              orphans.getBatches().stream().filter(batch -> snapshot.covers(batch.getLast())));
      runStep(transaction -> orphans.removeBatches(transaction, applied));
    } else if (firstBatches.stream().anyMatch(batch -> isApplicable(batch, snapshot))) {
      runStep(transaction -> queueApplicableBatches(transaction.getSnapshot()));
    } else if (!firstBatches.isEmpty()) {
      copyEditsIfDue(snapshot);
    }
  }

  /** Returns the properties that hold this device's shared batches that have been applied. */
  private List<RecordKey> listObsoleteParts(List<SharedBatch> shared, ReplicaSnapshot snapshot) {
    return shared.stream()
        .filter(batch ->
            snapshot.covers(batch.last())
                && snapshot.getAuthor(batch.last()).equals(replica.getDeviceId()))
        .flatMap(batch -> batch.parts().stream())
        .toList();
  }

  private Runnable moveOrphansFromLog(Transaction transaction) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    if (loggedOrphans.isEmpty()) {
      replica.storage.getUnusableLogEntries().stream()
          .filter(last -> !snapshot.covers(last))
          .forEach(last -> transaction.putLocal(ChangeLog.createDeletion(last)));
      return () -> {
        isLogDamaged = false;
        onLogRepaired.run();
      };
    }
    List<Batch> group = takeGroup(loggedOrphans.stream());
    List<Batch> moved = group.stream().filter(batch -> !snapshot.covers(batch.getLast())).toList();
    moved.forEach(batch -> transaction.putLocal(ChangeLog.createDeletion(batch.getLast())));
    replica.receivedBatches.removeAll(moved);
    Runnable trackBatches = orphans.addBatches(transaction, moved);
    return () -> {
      trackBatches.run();
      loggedOrphans = loggedOrphans.subList(group.size(), loggedOrphans.size());
    };
  }

  private Runnable queueApplicableBatches(ReplicaSnapshot snapshot) {
    BatchQueue queue = new BatchQueue();
    orphans.getBatches().forEach(queue::add);
    int maxChanges = replica.environment.limits().commitChanges();
    takeGroup(queue.takeApplicable(snapshot::getSequence, maxChanges).stream())
        .forEach(batch -> replica.receive(new Batch(batch.getBytes())));
    // The scanner must compare its disks with the entries in these batches.
    return replica.getRollbackStatus()::addReport;
  }

  private void copyEditsIfDue(ReplicaSnapshot snapshot) {
    if (salvager == null || (salvager.isFinished() && salvager.canCopyDeferredEdit(snapshot))) {
      runStep(_ -> {
        Salvager created = new Salvager(replica, orphans, listOwnBatches());
        return () -> salvager = created;
      });
    } else if (!salvager.isFinished()) {
      runStep(salvager::copyNextBatches);
    } else if (salvager.hasReplacedOriginals()
        && orphans.listFirstBatches().stream().allMatch(this::isOwnBatch)) {
      runStep(transaction -> orphans.removeBatches(transaction, List.copyOf(orphans.getBatches())));
    }
  }

  /** Another device still has its own changes, and sends them when it connects. */
  private List<Batch> listOwnBatches() {
    orphans.listFirstBatches().stream()
        .map(Batch::getStreamHeader)
        .filter(Objects::nonNull)
        .forEach(directory::add);
    return orphans.getBatches().stream().filter(this::isOwnBatch).toList();
  }

  private boolean isOwnBatch(Batch batch) {
    StreamHeader header = directory.find(batch.getLast().stream());
    return header == null || header.device().equals(replica.getDeviceId());
  }

  /** {@code step} returns the action that follows its commit. A failed step is repeated later. */
  private void runStep(Function<Transaction, Runnable> step) {
    isStepRunning = true;
    CompletableFuture<Runnable> completion = replica.submit(step);
    var _ =
        completion.whenCompleteAsync(
            (_, _) -> {
              isStepRunning = false;
              checkedChangeCount = -1;
              if (replica
                  .getJobMonitor()
                  .runJob("salvaging edits", () -> Futures.awaitResult(completion).run())) {
                startNextStep();
              } else {
                // A full disk must not withhold the tree.
                isFirstPassDue = false;
              }
            },
            replica.environment.applyExecutor());
  }

  /** Returns as many of the first {@code batches} as fit into one commit. */
  static List<Batch> takeGroup(Stream<Batch> batches) {
    List<Batch> group = new ArrayList<>();
    long byteCount = 0;
    for (Iterator<Batch> iterator = batches.iterator();
        iterator.hasNext() && byteCount < MemoryLimits.MAX_COMMIT_BYTES; ) {
      group.add(iterator.next());
      byteCount += group.getLast().getByteCount();
    }
    return group;
  }

  private static boolean isApplicable(Batch batch, ReplicaSnapshot snapshot) {
    return snapshot.getSequence(batch.getFirst().stream()) == batch.getFirst().sequence() - 1
        && snapshot.covers(batch.getDependencies());
  }
}
