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
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore.Mutation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes of one volume's records, and keeps its marker and scan position current. For
 * the scanner's thread, after {@link VolumeGuard#checkVolume} has succeeded.
 *
 * <p>A change is durable before the marker names it, and a position is in the marker before it is
 * replicated. So no crash makes the replica look restored, or the disk look like an old copy.
 */
public final class VolumeWriter {
  /** This device committed {@code lastChange} while the marker named {@code markedChange}. */
  private record LastCommit(Id markedChange, Id lastChange) {}

  private final Replica replica;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private final ForeignEntries foreignEntries;
  private final Set<Id> seenPositions = new HashSet<>();
  private volatile @Nullable LastCommit lastCommit;
  private volatile boolean hasSupersededForeignPosition;
  private boolean hasSeenAllMountPoints;
  private long seenRollbackCount;

  /** The volume's marker as it was last read or written. */
  private @Nullable Marker marker;

  /** False while {@link #lastCommit} is that of an earlier run, which may have found changes. */
  private boolean hasCommitted;

  VolumeWriter(Replica replica, Id volume, VolumeFileSystem fileSystem) {
    this.replica = replica;
    this.volume = volume;
    this.fileSystem = fileSystem;
    foreignEntries = new ForeignEntries(volume, replica.getDeviceId());
    byte[] stored = replica.getStore().get(createLastCommitKey());
    if (stored != null) {
      ByteReader reader = new ByteReader(stored);
      lastCommit = new LastCommit(reader.readId(), reader.readId());
    }
  }

  /** Starts the commit of {@code write}, which changes the volume's records. */
  public CompletableFuture<?> submitChanges(Consumer<Transaction> write, boolean isBulk) {
    hasCommitted = true;
    Id markedChange = getMarkedChange();
    Function<Transaction, LastCommit> function =
        transaction -> {
          if (!markedChange.isNone() && transaction.getSnapshot().covers(markedChange)) {
            transaction.addDependency(markedChange);
          }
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
    if (advancesPosition
        || (current != null
            && (!hasCommitted
                || !current.writer().equals(replica.getDeviceId())
                || current.position().rootIdentity() != root.identity()))) {
      advancePosition(root);
    } else if (current != null) {
      tryWriteMarker(createMarker(current.position(), getLastChange(), current.generations()));
    }
  }

  /** Takes note of the disk's marker, and adds a new restriction to this device's own. */
  void observeMarker(@Nullable Marker observed) {
    marker = observed != null && observed.volume().equals(volume) ? observed : null;
    if (marker != null
        && marker.writer().equals(replica.getDeviceId())
        && replica.getSnapshot().covers(marker.restriction())) {
      Marker restricted =
          createMarker(marker.position(), marker.lastChange(), marker.generations());
      if (!restricted.equals(marker)) {
        tryWriteMarker(restricted);
      }
    }
  }

  /** Makes this device the volume's host, in a change that follows those of all earlier hosts. */
  void claimVolume(FileStatus root) {
    Futures.awaitResult(submitChanges(this::writeClaim, false));
    updateMarker(root, true);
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
    Marker replacement = createMarker(position, lastChange, mergeGenerations(restored, position));
    return tryWriteMarker(replacement) ? replacement : restored;
  }

  void setMountPointsRecorded(boolean areRecorded) {
    hasSeenAllMountPoints = areRecorded;
  }

  /**
   * Returns whether another host's scan, or one that a restore lost, has arrived since the previous
   * call.
   */
  boolean pollForeignScans(BooleanSupplier isRecovering) {
    List<Id> current =
        ScanPosition.listRevisions(replica.getSnapshot(), volume).stream()
            .map(Revision::id)
            .toList();
    seenPositions.retainAll(current);
    long rollbackCount = replica.getRollbackStatus().getReportCount();
    boolean hasForeignEntries = foreignEntries.pollArrivals(replica.getSnapshot());
    boolean hasArrived =
        seenPositions.addAll(current)
            || hasForeignEntries
            || hasSupersededForeignPosition
            || rollbackCount != seenRollbackCount;
    hasSupersededForeignPosition = false;
    // Not every commit has a position. The lost changes have all arrived once the recovery ends.
    if (!isRecovering.getAsBoolean()) {
      seenRollbackCount = rollbackCount;
    }
    return hasArrived;
  }

  private void writeClaim(Transaction transaction) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    ScanPosition.listRevisions(snapshot, volume)
        .forEach(position -> transaction.addDependency(position.id()));
    Volume record = Objects.requireNonNull(snapshot.getHousehold().volumes().get(volume));
    transaction.putResolved(
        RecordKey.ofEntity(volume),
        BodyCodec.encodeVolume(
            new Volume(record.name(), replica.getDeviceId(), record.portable())));
  }

  private void advancePosition(FileStatus root) {
    long latest = ScanPosition.findLatest(replica.getSnapshot(), volume).generation();
    long generation = Math.max(latest, marker == null ? 0 : marker.position().generation());
    ScanPosition next = new ScanPosition(generation + 1, root.identity());
    Id lastChange = getLastChange().isNone() ? volume : getLastChange();
    boolean isMarked =
        tryWriteMarker(createMarker(next, lastChange, mergeGenerations(marker, next)));
    if (isMarked || latest == 0) {
      replica.write(transaction ->
          writePosition(transaction, isMarked ? next : new ScanPosition(0, root.identity())));
    }
  }

  private Id writePosition(Transaction transaction, ScanPosition position) {
    RecordKey key = ScanPosition.createKey(volume, replica.getDeviceId());
    RecordState previous = transaction.findState(key);
    if (previous != null && !previous.areLeavesSeen(seenPositions::contains)) {
      hasSupersededForeignPosition = true;
    }
    boolean areMountPointsRecorded =
        hasSeenAllMountPoints
            || ScanPosition.areMountPointsRecorded(transaction.getSnapshot(), volume);
    Id revision = transaction.putResolved(key, position.encodeBody(areMountPointsRecorded));
    seenPositions.add(revision);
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
      ScanPosition position, Id lastChange, Map<DeviceId, Long> generations) {
    Id restriction = new AttachmentRecords(replica).findRestriction(volume);
    return new Marker(
        volume, position, replica.getDeviceId(), lastChange, restriction, generations);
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
    return KeySpace.SCAN.startKey().writeByte('w').writeId(volume).toByteArray();
  }
}
