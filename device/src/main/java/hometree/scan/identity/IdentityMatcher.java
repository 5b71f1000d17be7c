package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Edges;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the edges and the evidence that follow from a replica's changes. After reading the rows of
 * a table once, its work is proportional to the new rows and the components that they concern.
 * Thread-safe.
 */
public final class IdentityMatcher {
  /** Time for the target of a move to be recorded before the vacated path counts as evidence. */
  private static final long PATH_DELAY_MILLIS = 2000;

  private static final int MAX_EDITS_PER_TRANSACTION = 1024;

  private final Replica replica;
  private final AttachedDisks disks;
  private final DeletionArrivals arrivals;
  private final PathRefusals refusals;
  private final HiddenDeletions hiddenDeletions = new HiddenDeletions();
  private final LongSupplier wallClockMillis;
  private final AtomicBoolean isFullRoundRequested = new AtomicBoolean();
  private final List<Consumer<Transaction>> edits = new ArrayList<>();

  /** The sources that remain to be matched by path. */
  private RoaringBitmap pathSources = new RoaringBitmap();

  private volatile @Nullable ChangeTracker tracker;

  /** The change count of the last round that is complete; -1 during a round. */
  private volatile long examinedChangeCount = -1;

  public IdentityMatcher(Replica replica, AttachedDisks disks, LongSupplier wallClockMillis) {
    this.replica = replica;
    this.disks = disks;
    this.arrivals = new DeletionArrivals(replica.getStore(), this::addEdit);
    this.refusals = new PathRefusals(replica.getStore(), this::addEdit);
    this.wallClockMillis = wallClockMillis;
  }

  public boolean isBehind() {
    return isFullRoundRequested.get()
        || examinedChangeCount != replica.getSnapshot().getChangeCount();
  }

  /** Makes the next round examine every component, for changes that no record shows. */
  public void requestFullRound() {
    isFullRoundRequested.set(true);
  }

  /**
   * Examines the changes since the previous call, and returns whether a match by path was postponed
   * to a later call.
   *
   * @param isAfterRescan whether the disks have just been scanned, so that nothing is postponed
   */
  public synchronized boolean processChanges(boolean isAfterRescan) {
    // Read before the snapshot, which then includes everything that a finished scan has found.
    boolean isScanning = disks.isScanning();
    examinedChangeCount = -1;
    MatchContext context = createContext();
    ChangeTracker current = tracker;
    if (current == null || !current.appliesTo(context)) {
      current = new ChangeTracker(context.snapshot().getTable(), context.roles());
      tracker = current;
      pathSources.clear();
    }
    boolean isComplete = false;
    try {
      RoaringBitmap members =
          current.takeAffectedMembers(context, isFullRoundRequested.getAndSet(false));
      new MatchRound(context, current, refusals, pathSources, this::addEdit)
          .examineComponents(members);
      commitEdits();
      MatchContext connected = createContext();
      if (current.appliesTo(connected)) {
        matchPaths(
            connected,
            current,
            source ->
                source.row() < context.snapshot().getRowCount()
                    && (isAfterRescan
                        || (!isScanning && getAgeMillis(source, context) >= PATH_DELAY_MILLIS)));
      }
      isComplete = true;
      examinedChangeCount = context.snapshot().getChangeCount();
      return !pathSources.isEmpty();
    } finally {
      if (!isComplete) {
        edits.clear();
        tracker = null;
      }
    }
  }

  /** Returns the annotated entry that was deleted from this path and is back, or null. */
  public @Nullable Id findReturnedEntry(
      Id volume,
      VolumeFileSystem fileSystem,
      VolumePath directory,
      FileName name,
      FileStatus status) {
    Source hidden =
        hiddenDeletions.findSource(
            replica::getSnapshot,
            this::createContext,
            wallClockMillis.getAsLong(),
            new HiddenDeletions.Location(volume, directory.resolve(name)));
    if (hidden != null && hidden.type() == status.type()) {
      return hidden.id();
    }
    ChangeTracker current = tracker;
    if (current == null || !current.hasSources()) {
      return null;
    }
    RoaringBitmap records =
        current.findSourceRecords(SourceIndex.computeKey(directory.resolve(name)));
    for (int record : records) {
      MatchContext context = createContext();
      Source source = current.appliesTo(context) ? Source.findSource(context, record) : null;
      if (source != null
          && source.volume().equals(volume)
          && source.path().equals(directory.resolve(name))
          && Edges.findAliasTarget(context.snapshot(), source.id()) == null
          && ReturnedEntries.isReturnOf(
              context.snapshot(),
              new PathMatcher(context, current, refusals),
              source,
              fileSystem,
              status)) {
        return source.id();
      }
    }
    for (int record : records) {
      MatchContext context = createContext();
      Source source = current.appliesTo(context) ? Source.findSource(context, record) : null;
      if (source != null
          && source.volume().equals(volume)
          && source.type() == status.type()
          && KeptOriginalMatcher.isDroppedBySave(context, source, directory.resolve(name))) {
        return source.id();
      }
    }
    return null;
  }

  /** Returns the time since the deletion, also if the clock has been set back. */
  private static long getAgeMillis(Source source, MatchContext context) {
    return Math.abs(context.nowMillis() - source.getWinnerMillis());
  }

  private void matchPaths(MatchContext context, ChangeTracker current, Predicate<Source> isDue) {
    PathMatcher pathMatcher = new PathMatcher(context, current, refusals);
    Matches matches = new Matches(context, current);
    RoaringBitmap postponed = new RoaringBitmap();
    for (int record : pathSources) {
      Source source = Source.findSource(context, record);
      if (source == null) {
        continue;
      }
      Candidate replacement = pathMatcher.findReplacement(source);
      if (replacement != null && isDue.test(source)) {
        matches.addMatch(source, replacement, Matches.Evidence.PATH);
        matches.drainEdges(this::addEdit);
      } else if (replacement != null
          || (getAgeMillis(source, context) < EntryHistory.SAVE_WINDOW_MILLIS
              && !pathMatcher.hasReappeared(source))) {
        // The rename of a directory can fill the path without a new row for the file.
        postponed.add(record);
      }
    }
    pathSources = postponed;
    commitEdits();
  }

  private MatchContext createContext() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    VolumeRoles roles = VolumeRoles.readFrom(snapshot, replica.getDeviceId(), disks.getVolumes());
    return new MatchContext(
        snapshot,
        replica.getDeviceId(),
        roles,
        disks,
        arrivals,
        replica.getClockSkews(),
        wallClockMillis.getAsLong());
  }

  private void addEdit(Consumer<Transaction> edit) {
    edits.add(edit);
    if (edits.size() == MAX_EDITS_PER_TRANSACTION) {
      commitEdits();
    }
  }

  private void commitEdits() {
    if (!edits.isEmpty()) {
      List<Consumer<Transaction>> batch = List.copyOf(edits);
      edits.clear();
      replica.write(transaction -> {
        batch.forEach(edit -> edit.accept(transaction));
        return batch.size();
      });
    }
  }
}
