package hometree.scan.commit;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.baseline.InodeLog;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import hometree.scan.volume.VolumeGuard;
import hometree.store.KeyValueStore.Mutation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted edits of all passes over one volume. Records and baselines commit together. A
 * full batch commits in the background while the next one fills; both count as pending.
 */
public final class EditBatch {
  public static final int MAX_EDITS = 4096;

  private static final long MIN_COMMIT_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * A batch fills this many times as long as a commit takes, which leaves the disk to the crawl.
   */
  private static final int COMMIT_DELAY_FACTOR = 20;

  /** A marker write costs two fsyncs on the user's disk, so a long crawl makes few of them. */
  private static final long POSITION_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** The part of a body that comes from the bytes of an entry. */
  public record Content(long modifiedMillis, long takenSeconds, Id contentVersion) {}

  /** Is called after each commit, while {@link #collectContestedNames} still includes its edits. */
  public interface CommitListener {
    void onCommit();

    /** Is called when a reading of {@code directory} has not found {@code names}. */
    void onAbsentNames(Directory directory, Set<FileName> names);
  }

  private final Replica replica;
  private final ScanEnvironment environment;
  private final BaselineTable baselines;
  private final VolumeGuard guard;
  private final InodeLog inodeLog;
  private final EditWriter writer;
  private final Set<CommitListener> listeners = new HashSet<>();
  private PendingEdits filling = new PendingEdits();
  private PendingEdits committing = new PendingEdits();
  private CompletableFuture<?> commitResult = CompletableFuture.completedFuture(0);
  private volatile long commitDelayNanos = MIN_COMMIT_DELAY_NANOS;
  private long entryChangeCount;
  private long firstEditNanos;
  private long positionNanos;
  private boolean isPositionBehind;

  private boolean isMarkerBehind;

  public EditBatch(
      Replica replica,
      ScanEnvironment environment,
      BaselineTable baselines,
      VolumeGuard guard,
      InodeLog inodeLog,
      AttachedDisks disks) {
    this.replica = replica;
    this.environment = environment;
    this.baselines = baselines;
    this.guard = guard;
    this.inodeLog = inodeLog;
    writer = new EditWriter(baselines, disks);
    positionNanos = environment.getMonotonicNanos() - POSITION_INTERVAL_NANOS;
  }

  /** Adds a new record. A new {@code directory} receives its ID at the commit. */
  public void createEntry(DiskEntry entry, Baseline baseline, @Nullable Directory directory) {

    trackEntry(entry);
    if (directory != null) {
      filling.createdDirectories.add(directory);
    }
    addEdit(new Edit.Creation(entry, baselines.reserveSlot(baseline), directory));
  }

  /** Adds a revision of {@code id} with the directory, name and size of {@code entry}. */
  public void updateEntry(Id id, DiskEntry entry, Content content, Baseline baseline) {
    trackEntry(entry);
    filling.records.add(id);
    if (entry.status().isDirectory()) {
      filling.parents.put(id, entry.directory());
    }
    addEdit(new Edit.Update(id, entry, content, baseline));
  }

  /** Adds a revision that describes the same state of the disk as the current one. */
  public void reviseRecord(Id id, Body body, Baseline baseline) {
    filling.records.add(id);
    addEdit(new Edit.Rewrite(id, body, baseline));
  }

  /** Adds a new content version that is committed in the store, even while the volume waits. */
  public void renewVersion(Revision winner, Baseline baseline) {
    filling.records.add(winner.key().subject());
    addEdit(new Edit.Renewal(winner, baseline));
  }

  public void deleteRecord(Id id, Body deletion) {
    filling.hasDiskChanges = true;
    filling.records.add(id);
    addEdit(new Edit.Rewrite(id, deletion, null));
  }

  /** Adds a revision that supersedes every leaf of {@code key}. */
  public void putResolved(RecordKey key, Body body) {
    filling.records.add(key.subject());
    addEdit(new Edit.Resolution(key, body));
  }

  /** Deletes {@code dropped}, and makes its ID resolve to its duplicate {@code kept}. */
  public void mergeDuplicate(Revision dropped, Id kept) {
    Id id = dropped.key().subject();
    filling.records.add(id);
    addEdit(new Edit.Merge(id, dropped.body().asDeleted(), kept));
  }

  /** Adds a change that is local to this device. */
  public void putBaseline(Id id, Baseline baseline) {
    filling.records.add(id);
    addEdit(new Edit.BaselineUpdate(id, baseline));
  }

  /** Returns how many entries of the disk have been added as new or changed, ever. */
  public long getEntryChangeCount() {
    return entryChangeCount;
  }

  public boolean isEmpty() {
    return filling.edits.isEmpty() && committing.edits.isEmpty();
  }

  public boolean isFull() {
    return filling.edits.size() >= MAX_EDITS;
  }

  public boolean isPending(Id id) {
    return filling.records.contains(id) || committing.records.contains(id);
  }

  public @Nullable Directory findPendingParent(Id directory) {
    return filling.parents.getOrDefault(directory, committing.parents.get(directory));
  }

  public void addListener(CommitListener listener) {
    listeners.add(listener);
  }

  public void removeListener(CommitListener listener) {
    listeners.remove(listener);
  }

  /** Tells the open listings, which may have read {@code names} before they vanished. */
  public void announceAbsentNames(Directory directory, Set<FileName> names) {
    listeners.forEach(listener -> listener.onAbsentNames(directory, names));
  }

  /** Adds to {@code names} what other listings are writing into {@code directory}. */
  public void collectContestedNames(Directory directory, Set<FileName> names) {
    committing.collectContestedNames(directory, names);
    filling.collectContestedNames(directory, names);
  }

  public void commitIfDue() {
    if (isFull()) {
      updateMarkerIfDue();
      startCommit();
    } else if (!filling.edits.isEmpty()
        && environment.getMonotonicNanos() - firstEditNanos > commitDelayNanos) {
      commit();
    } else if (commitResult.isDone()) {
      awaitCommit();
      updateMarkerIfDue();
    }
  }

  /** Returns once every edit is visible. */
  public void commit() {
    boolean hasRevisions = filling.hasRevisions;
    if (!filling.edits.isEmpty()) {
      startCommit();
    }
    awaitCommit();
    if (hasRevisions && replica.getCommitPacer().getPauseNanos() == 0) {
      updateMarker();
    } else if (hasRevisions) {
      updateMarkerIfDue();
    }
  }

  /** Like {@link #commit}, but creations may stay pending if they are the only edits. */
  public void commitRevisions() {
    if (filling.records.isEmpty()) {
      awaitCommit();
    } else {
      commit();
    }
  }

  /** Commits, and leaves every earlier copy of the disk recognisable as old. */
  public void commitWithPosition() {
    awaitCommit();
    if (!filling.edits.isEmpty() || baselines.hasDirtyPages()) {
      startCommit();
    }
    updateMarker();
  }

  /** Drops the edits that are not being committed, and the listeners. */
  public void discard() {
    listeners.clear();
    guard.getWriter().markFindingsCurrent();
    if (commitResult.handle((_, failure) -> failure != null).join()) {
      baselines.load();
      // A failed write may still have reached the store, so that a baseline is ahead of its record.
      // A damaged row can be the cause of the failure, and decoding it would throw again.
      ReplicaSnapshot snapshot = replica.getSnapshot();
      for (Id id : committing.records) {
        int row = Records.findRow(snapshot, id);
        Baseline baseline = baselines.find(id);
        if (row != RecordTable.NONE
            && snapshot.isLive(row)
            && baseline != null
            && !baseline.isBoundTo(snapshot.getTable().getRevisionId(row))) {
          baselines.markWritten(id);
        }
      }
    }
    baselines.cancelReservations();
    isMarkerBehind = false;
    commitResult = CompletableFuture.completedFuture(0);
    committing = new PendingEdits();
    filling = new PendingEdits();
    positionNanos = environment.getMonotonicNanos() - POSITION_INTERVAL_NANOS;
  }

  private void updateMarkerIfDue() {
    if (isMarkerBehind
        && environment.getMonotonicNanos() - positionNanos > POSITION_INTERVAL_NANOS) {
      updateMarker();
    }
  }

  private void updateMarker() {
    awaitCommit();

    if (isPositionBehind || guard.getWriter().isAheadOfMarker()) {
      guard.getWriter().updateMarker(guard.checkVolume(), isPositionBehind);
      positionNanos = environment.getMonotonicNanos();
    }
    isMarkerBehind = false;
    isPositionBehind = false;
  }

  private void startCommit() {
    awaitCommit();
    guard.requireRecovered();
    if (filling.hasRevisions) {
      // Entries are read by path, at which another disk may have been mounted since the last check.
      FileStatus root = guard.checkVolume();
      guard.getWriter().requireCurrentFindings();
      if (guard.getWriter().commitsOnDrive()) {
        commitOnDrive(root);
        return;
      }
    }
    committing = filling;
    filling = new PendingEdits();
    isMarkerBehind |= committing.hasRevisions;
    isPositionBehind |= committing.hasDiskChanges;
    List<Edit> edits = committing.edits;
    boolean isBulk = edits.size() >= MAX_EDITS;
    long startNanos = environment.getMonotonicNanos();
    CompletableFuture<?> result =
        committing.hasRevisions
            ? guard
                .getWriter()
                .submitChanges(transaction -> writer.writeEdits(transaction, edits), isBulk)
            : replica.submit(transaction -> writer.writeEdits(transaction, edits));
    commitResult = isBulk ? result : result.thenRun(() -> updateCommitDelay(startNanos));
  }

  private void commitOnDrive(FileStatus root) {
    committing = filling;
    filling = new PendingEdits();
    List<Edit> edits = committing.edits;
    long startNanos = environment.getMonotonicNanos();
    try {
      List<Mutation> baselinePages =
          guard
              .getWriter()
              .commitOnDrive(
                  root,
                  transaction -> writer.writeEdits(transaction, edits),
                  inodeLog::appendChanges,
                  committing.hasDiskChanges);
      Function<Transaction, Integer> write =
          transaction -> writer.finishDriveCommit(transaction, edits, baselinePages);
      commitResult =
          edits.size() < MAX_EDITS
              ? replica.submit(write).thenRun(() -> updateCommitDelay(startNanos))
              : replica.submitBulk(write);
    } catch (RuntimeException | Error e) {
      commitResult = CompletableFuture.failedFuture(e);
      throw e;
    }
  }

  private void updateCommitDelay(long commitStartNanos) {
    commitDelayNanos =
        Math.clamp(
            COMMIT_DELAY_FACTOR * (environment.getMonotonicNanos() - commitStartNanos),
            MIN_COMMIT_DELAY_NANOS,
            POSITION_INTERVAL_NANOS);
  }

  private void awaitCommit() {
    Futures.awaitResult(commitResult);
    if (!committing.edits.isEmpty()) {
      inodeLog.appendChanges();
      committing.createdDirectories.forEach(Directory::markCommitted);
      filling.indexNewDirectories();
      listeners.forEach(CommitListener::onCommit);
      committing = new PendingEdits();
    }
  }

  private void addEdit(Edit edit) {
    if (filling.edits.isEmpty()) {
      firstEditNanos = environment.getMonotonicNanos();
    }
    filling.edits.add(edit);
    filling.hasRevisions |= !(edit instanceof Edit.BaselineUpdate || edit instanceof Edit.Renewal);
  }

  private void trackEntry(DiskEntry entry) {
    entryChangeCount++;
    filling.hasDiskChanges = true;
    filling.addEntry(entry);
  }

  /** Commits this batch, and then groups the hard links that were recorded separately. */
  public void mergeLinkGroups() {
    commit();
    new LinkGroupMerger(replica, baselines, writer.disks()).mergeGroups();
  }
}
