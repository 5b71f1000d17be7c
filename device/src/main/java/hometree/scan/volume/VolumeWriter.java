package hometree.scan.volume;

import hometree.codec.BodyCodec;
import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.DriveStreams;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeStatus.State;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes of one volume's records, and keeps its marker and scan position current. For
 * the scanner's thread, after {@link VolumeGuard#checkVolume} has succeeded.
 *
 * <p>A change is durable before the marker names it, and a position is in the marker before it is
 * replicated. So no crash makes the replica look restored, or the disk look like an old copy.
 *
 * <p>On a fixed disk, a change is durable in the store. On a portable drive it is durable in the
 * {@link DriveLog}, and the replica gets it only after the marker has named it.
 */
public final class VolumeWriter {
  /** This device committed {@code lastChange} while the marker named {@code markedChange}. */
  private record LastCommit(Id markedChange, Id lastChange) {}

  private final Replica replica;
  private final DriveLog driveLog;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private final DriveWriteFailures writeFailures;
  private final ForeignScans foreignScans;
  private final UnconfirmedDisks unconfirmedDisks;
  private volatile @Nullable LastCommit lastCommit;
  private boolean hasSeenAllMountPoints;

  /** Whether another host has committed since the scanner last had no findings. */
  private boolean areFindingsOutdated;

  /** The volume's marker as it was last read or written. */
  private @Nullable Marker marker;

  /** False while {@link #lastCommit} is that of an earlier run, which may have found changes. */
  private boolean hasCommitted;

  VolumeWriter(
      Replica replica,
      Attachment attachment,
      VolumeFileSystem fileSystem,
      DriveBundles bundles,
      ForeignScans foreignScans,
      UnconfirmedDisks unconfirmedDisks) {
    this.unconfirmedDisks = unconfirmedDisks;
    this.replica = replica;
    this.fileSystem = fileSystem;
    volume = attachment.volume();
    driveLog = new DriveLog(replica, attachment.root(), fileSystem, bundles);
    writeFailures = new DriveWriteFailures(replica, volume, fileSystem);
    this.foreignScans = foreignScans;
    byte[] stored = replica.getStore().get(createLastCommitKey());
    if (stored != null) {
      ByteReader reader = new ByteReader(stored);
      lastCommit = new LastCommit(reader.readId(), reader.readId());
    }
  }

  /**
   * Returns whether changes must go through {@link #commitOnDrive}: the volume is portable, has had
   * a marker, and has not been accepted while it was unwritable.
   */
  public boolean commitsOnDrive() {
    return isPortable()
        && !isAheadOfMarker()
        && (marker != null
            || ScanPosition.findLatest(replica.getSnapshot(), volume).generation() > 0);
  }

  /**
   * Commits {@code write} on the drive, then applies it, and returns its local mutations for the
   * caller to store.
   *
   * @param beforeMarker writes what must be durable on the drive with the commit
   * @throws ScanStoppedException if the drive refuses a write; the commit may still take effect
   */
  public List<Mutation> commitOnDrive(
      FileStatus root,
      Consumer<Transaction> write,
      Runnable beforeMarker,
      boolean advancesPosition) {
    Marker previous = Objects.requireNonNull(marker);
    boolean advances = advancesPosition || isOtherHostOrCopy(previous, root);
    ScanPosition position = advances ? computeNextPosition(root) : previous.position();
    DriveStreams.PreparedCommit commit =
        replica
            .getDriveStreams()
            .prepareCommit(
                volume,
                transaction -> {
                  addDependencyIfCovered(transaction, getLastChange());
                  write.accept(transaction);
                  if (advances) {
                    writePosition(transaction, position);
                  }
                });
    Marker next;
    try {
      List<String> segments = driveLog.writeSegment(previous, commit.batches());
      beforeMarker.run();
      // During a suspend, the drive may have been to another host and back.
      Marker current = Marker.readFrom(fileSystem);
      if (current == null) {
        throw new IOException("its marker is missing");
      }
      if (!previous.equals(current)) {
        throw createOutdatedFailure();
      }
      next =
          createMarker(
              position, commit.getLastChange(), segments, mergeGenerations(previous, position));
      next.writeTo(fileSystem);
    } catch (IOException e) {
      throw writeFailures.recordFailure(ScanStoppedException.describeFailure(e));
    }
    marker = next;
    writeFailures.clearFailure();
    replica.getDriveStreams().applyBatches(commit.batches());
    driveLog.deleteObsoleteSegments(previous, next);
    return commit.localMutations();
  }

  /** Makes the next check try a drive again that has refused a write. */
  public void clearWriteFailure() {
    writeFailures.clearFailure();
  }

  /** Reports that no pass is open and no edit is pending. */
  public void markFindingsCurrent() {
    areFindingsOutdated = false;
  }

  /**
   * Throws if pending edits may result from a comparison with records that another host has
   * replaced.
   */
  public void requireCurrentFindings() {
    if (areFindingsOutdated) {
      throw createOutdatedFailure();
    }
  }

  private static ScanStoppedException createOutdatedFailure() {
    return new ScanStoppedException(
        State.WAITING, "the volume's marker has changed meanwhile; the scan starts again");
  }

  /** Starts the commit of {@code write} in the store. */
  public CompletableFuture<?> submitChanges(Consumer<Transaction> write, boolean isBulk) {
    hasCommitted = true;
    Id markedChange = getMarkedChange();
    Function<Transaction, LastCommit> function =
        transaction -> {
          addDependencyIfCovered(transaction, markedChange);
          write.accept(transaction);
          Id next = transaction.getNextId();
          Id last = new Id(next.stream(), next.sequence() - 1);
          transaction.putLocal(
              new Mutation(
                  createLastCommitKey(),
                  new ByteWriter().writeId(markedChange).writeId(last).toByteArray()));
          return new LastCommit(markedChange, last);
        };
    return (isBulk ? replica.submitBulk(function) : replica.submit(function))
        .thenAccept(commit -> lastCommit = commit);
  }

  /**
   * Returns whether this device has committed a change since the marker was written, as on a full
   * disk.
   */
  public boolean isAheadOfMarker() {
    return !getLastChange().equals(getMarkedChange());
  }

  /**
   * Makes the marker name the last commit, if the disk is writable. No commit may be in progress.
   *
   * @param advancesPosition whether earlier copies of the disk become old copies
   */
  public void updateMarker(FileStatus root, boolean advancesPosition) {
    Marker current = marker;
    if (current != null && isPortable()) {
      if (isAheadOfMarker()) {
        tryCommitOnDrive(root, _ -> {});
      }
    } else if (advancesPosition
        || (current != null && (!hasCommitted || isOtherHostOrCopy(current, root)))) {
      advancePosition(root);
    } else if (current != null) {
      tryWriteMarker(
          createMarker(current.position(), getLastChange(), List.of(), current.generations()));
    }
  }

  /** Returns whether {@code observed} is the marker as it was last read or written. */
  boolean isKnownMarker(Marker observed) {
    return observed.equals(marker);
  }

  /** Takes note of the disk's marker, and adds a new restriction or confirmation to an own one. */
  void observeMarker(@Nullable Marker observed) {
    Marker previous = marker;
    marker = observed != null && observed.volume().equals(volume) ? observed : null;
    areFindingsOutdated |=
        previous != null
            && marker != null
            && !marker.writer().equals(replica.getDeviceId())
            && !marker.equals(previous);
    if (marker != null
        && marker.writer().equals(replica.getDeviceId())
        && replica.getSnapshot().covers(marker.restriction())) {
      Marker restricted =
          createMarker(
              marker.position(), marker.lastChange(), marker.segments(), marker.generations());
      if (!restricted.equals(marker)) {
        tryWriteMarker(restricted);
      }
    }
  }

  /**
   * Makes this device the volume's host, in a change that follows those of all earlier hosts.
   *
   * @param acceptsUnwritableDrive whether this device records a drive that cannot hold the commits,
   *     until its marker changes
   */
  void claimVolume(FileStatus root, boolean acceptsUnwritableDrive) {
    if (commitsOnDrive() && tryCommitOnDrive(root, this::writeClaim)) {
      return;
    }
    if (commitsOnDrive() && !acceptsUnwritableDrive) {
      // Other devices read the unchanged files through the host.
      replica.write(this::writeClaim);
    } else {
      Futures.awaitResult(submitChanges(this::writeClaim, false));
      updateMarker(root, true);
    }
  }

  /** Imports the commits that a drive's marker lists, and returns why that failed, or null. */
  @Nullable String importCommits() {
    return marker == null ? null : driveLog.importSegments(marker);
  }

  /**
   * Throws {@link ScanStoppedException} if the volume's changes must be committed on a drive that
   * cannot hold them.
   */
  void requireWritableDrive(FileStatus root) {
    if (marker == null && commitsOnDrive()) {
      advancePosition(root);
    }
    String cause = commitsOnDrive() ? findWriteObstacle() : null;
    if (cause != null) {
      throw writeFailures.createWait(cause);
    }
  }

  private boolean tryCommitOnDrive(FileStatus root, Consumer<Transaction> write) {
    if (findWriteObstacle() != null) {
      return false;
    }
    try {
      commitOnDrive(root, write, () -> {}, true);
      return true;
    } catch (ScanStoppedException e) {
      if (e.getState() == State.UNAVAILABLE || findWriteObstacle() == null) {
        throw e;
      }
      return false;
    }
  }

  private @Nullable String findWriteObstacle() {
    return writeFailures.findObstacle(marker);
  }

  private boolean isPortable() {
    return getRecord(replica.getSnapshot()).portable();
  }

  private Volume getRecord(ReplicaSnapshot snapshot) {
    return Objects.requireNonNull(snapshot.getHousehold().volumes().get(volume));
  }

  private boolean isOtherHostOrCopy(Marker current, FileStatus root) {
    return !current.writer().equals(replica.getDeviceId())
        || current.position().rootIdentity() != root.identity();
  }

  private ScanPosition computeNextPosition(FileStatus root) {
    long latest = ScanPosition.findLatest(replica.getSnapshot(), volume).generation();
    return new ScanPosition(
        Math.max(latest, marker == null ? 0 : marker.position().generation()) + 1, root.identity());
  }

  private static void addDependencyIfCovered(Transaction transaction, Id change) {
    if (!change.isNone() && transaction.getSnapshot().covers(change)) {
      transaction.addDependency(change);
    }
  }

  /**
   * Gives {@code position} to the outdated marker of a current disk, and returns the disk's marker.
   */
  Marker replaceRestoredMarker(Marker restored, ScanPosition position) {
    Revision ownPosition =
        replica.getSnapshot().findWinner(ScanPosition.createKey(volume, replica.getDeviceId()));
    boolean isOwn = restored.writer().equals(replica.getDeviceId());
    if (!restored.isCoveredBy(replica.getSnapshot())
        || (isOwn && !replica.getSnapshot().covers(restored.restriction()))) {
      return restored;
    }
    Id lastChange = isOwn && ownPosition != null ? ownPosition.id() : restored.lastChange();
    Marker replacement =
        createMarker(
            position, lastChange, restored.segments(), mergeGenerations(restored, position));
    return tryWriteMarker(replacement) ? replacement : restored;
  }

  void setMountPointsRecorded(boolean areRecorded) {
    hasSeenAllMountPoints = areRecorded;
  }

  private Id writeClaim(Transaction transaction) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    ScanPosition.listRevisions(snapshot, volume)
        .forEach(position -> transaction.addDependency(position.id()));
    Volume record = getRecord(snapshot);
    return transaction.putResolved(
        RecordKey.ofEntity(volume),
        BodyCodec.encodeVolume(
            new Volume(record.name(), replica.getDeviceId(), record.portable())));
  }

  private void advancePosition(FileStatus root) {
    long latest = ScanPosition.findLatest(replica.getSnapshot(), volume).generation();
    ScanPosition next = computeNextPosition(root);
    Id lastChange = getLastChange().isNone() ? volume : getLastChange();
    boolean isMarked =
        tryWriteMarker(createMarker(next, lastChange, List.of(), mergeGenerations(marker, next)));
    if (isMarked || latest == 0) {
      replica.write(transaction ->
          writePosition(transaction, isMarked ? next : new ScanPosition(0, root.identity())));
    }
  }

  private Id writePosition(Transaction transaction, ScanPosition position) {
    RecordKey key = ScanPosition.createKey(volume, replica.getDeviceId());
    RecordState previous = transaction.findState(key);
    boolean areMountPointsRecorded =
        hasSeenAllMountPoints
            || ScanPosition.areMountPointsRecorded(transaction.getSnapshot(), volume);
    Id revision = transaction.putResolved(key, position.encodeBody(areMountPointsRecorded));
    foreignScans.recordOwnPosition(previous, revision);
    return revision;
  }

  private boolean tryWriteMarker(Marker next) {
    boolean isWritten = replica.getCommitPacer().runWrite(() -> next.tryWriteTo(fileSystem));
    if (isWritten) {
      marker = next;
    }
    return isWritten;
  }

  private Id getMarkedChange() {
    return marker == null ? Id.NONE : marker.lastChange();
  }

  private Id getLastChange() {
    LastCommit commit = lastCommit;
    return commit != null
            && commit.markedChange().equals(getMarkedChange())
            && replica.getSnapshot().covers(commit.lastChange())
        ? commit.lastChange()
        : getMarkedChange();
  }

  private Marker createMarker(
      ScanPosition position,
      Id lastChange,
      List<String> segments,
      Map<DeviceId, Long> generations) {
    Id restriction = new AttachmentRecords(replica).findRestriction(volume);
    return new Marker(
        volume,
        position,
        replica.getDeviceId(),
        lastChange,
        segments,
        restriction,
        generations,
        unconfirmedDisks.containsDisk(volume));
  }

  /** Returns generations that cover {@code previous}, every known position and {@code own}. */
  private Map<DeviceId, Long> mergeGenerations(@Nullable Marker previous, ScanPosition own) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Map<DeviceId, Long> generations = new TreeMap<>();
    if (previous != null && previous.volume().equals(volume)) {
      generations.putAll(previous.generations());
      generations.merge(previous.writer(), previous.position().generation(), Math::max);
    }
    for (Revision revision : ScanPosition.listRevisions(snapshot, volume)) {
      ScanPosition position = ScanPosition.decodeBody(revision.body());
      if (position != null) {
        // A marker of 0.2.0 may follow unsynced scans by any earlier host of this root.
        long generation =
            previous != null
                    && previous.volume().equals(volume)
                    && previous.generations().isEmpty()
                    && position.rootIdentity() == own.rootIdentity()
                ? Math.max(position.generation(), previous.position().generation())
                : position.generation();
        generations.merge(snapshot.getAuthor(revision.id()), generation, Math::max);
      }
    }
    generations.merge(replica.getDeviceId(), own.generation(), Math::max);
    generations.keySet().removeAll(snapshot.getHousehold().retiredDevices());
    return generations.size() <= Marker.MAX_GENERATIONS ? generations : Map.of();
  }

  private byte[] createLastCommitKey() {
    return LocalKey.VOLUME_WRITER.startKey().writeId(volume).toByteArray();
  }
}
