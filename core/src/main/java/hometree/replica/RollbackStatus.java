package hometree.replica;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.replica.RestoreRecord.Phase;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this device knows about changes that its store has lost. A proven loss is pending until the
 * changes are back, every member has had nothing more to send, or the operator has accepted it.
 * Both the loss and its end survive restarts. Thread-safe. See {@code
 * journal/settling-a-restore.md}.
 */
public final class RollbackStatus {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackStatus.class);
  private static final byte[] KEY = LocalKey.RESTORE_RECORD.getKey();

  private final Replica replica;
  private final KeyValueStore store;
  private final RestoreRecord record;
  private final AtomicLong reportCount = new AtomicLong();
  private final AtomicLong forgetCount = new AtomicLong();
  private final Map<DeviceId, List<Id>> blockersByCaughtUpPeer = new ConcurrentHashMap<>();
  private final Set<Id> markersOfThisRun = ConcurrentHashMap.newKeySet();
  private final Set<Id> witnessesOfThisRun = ConcurrentHashMap.newKeySet();
  private volatile boolean isKnown;
  private volatile boolean isCopy;
  private volatile boolean isProven;
  private volatile boolean isLossAccepted;
  private volatile boolean isCatchUpRequested;
  private volatile boolean isUnsaved;

  /** No restore happens while a process runs, so all its evidence is of one restore. */
  private boolean hasOpenedRestore;

  RollbackStatus(Replica replica, KeyValueStore store) {
    this.replica = replica;
    this.store = store;
    record = RestoreRecord.decode(store.get(KEY));
    isProven = hasPendingLoss();
  }

  /** Returns whether a ready peer's vector has been searched for lost changes. */
  public boolean isKnown() {
    return isKnown;
  }

  public void markKnown() {
    isKnown = true;
  }

  /** Returns whether the store lacks changes that it once held, and that may still arrive. */
  public boolean hasPendingLoss() {
    return !replica.getSnapshot().covers(record.lost);
  }

  /** Returns a vector that names every change of {@link #hasPendingLoss}. */
  public VersionVector getLostChanges() {
    return record.lost;
  }

  /**
   * Returns whether the store may lack a person's edits: it is a copy that no ready peer has
   * checked and the operator has not accepted, or a witness or a token has proven a pending loss.
   */
  public boolean isSuspected() {
    return (isCopy && !isKnown && !isLossAccepted) || (record.mayLackEdits && hasPendingLoss());
  }

  /**
   * Returns whether volumes must wait for a peer. A bundle may predate a revocation, so it ends
   * only this part of a suspicion.
   */
  public boolean delaysScans() {
    return isSuspected() && hasOtherMembers() && (hasPendingLoss() || !record.isRecoveredByBundle);
  }

  public synchronized void markRecoveredByBundle() {
    if (record.phase == Phase.OPEN) {
      record.isRecoveredByBundle = true;
      trySave();
    }
  }

  /** Returns whether the store may lack restrictions and receipts. */
  public boolean isRestricted() {
    return isSuspected() || hasPendingLoss();
  }

  /** Returns whether the store was provably rolled back, and that was not settled at the start. */
  public boolean isProven() {
    return isProven;
  }

  public void markProven() {
    isProven = true;
  }

  /** Returns how often a peer has revealed lost changes. */
  public long getReportCount() {
    return reportCount.get();
  }

  public void addReport() {
    reportCount.incrementAndGet();
  }

  /** Records that the state directory is a copy. {@code copyId} differs between two copies. */
  public synchronized void markSuspected(long copyId) {
    isCopy = true;
    if (record.phase == Phase.NONE || record.copyId != copyId) {
      openRestore();
      record.copyId = copyId;
      trySave();
    }
  }

  /** Reports that this device has written a marker that names {@code held} to {@code volume}. */
  public void reportMarker(Id volume, VersionVector held) {
    if (markersOfThisRun.add(volume) || !findUnreported(held).isEmpty()) {
      synchronized (this) {
        addEvidence(held, !record.checkedMarkers.contains(volume));
        markChecked(record.checkedMarkers, volume);
      }
    }
  }

  /**
   * Reports that a witness names {@code held}, which the store once covered.
   *
   * @param volume the volume of that witness, or {@link Id#NONE} for the user's witness or a token
   * @param members the other members at that time; empty if the witness does not name them
   */
  public synchronized void reportWitness(
      Id volume, VersionVector held, boolean hadOtherMembers, Collection<DeviceId> members) {
    witnessesOfThisRun.add(volume);
    if (!findUnreported(held).isEmpty()) {
      record.mayLackEdits = true;
      record.hadOtherMembers |= hadOtherMembers;
      record.formerMembers.addAll(members);
      addEvidence(held, !volume.isNone() && !record.checkedWitnesses.contains(volume));
    }
    markChecked(record.checkedWitnesses, volume);
  }

  /**
   * @param mayBelongToRecord whether {@code held} is from a disk that has been absent since the
   *     recorded restore
   */
  private void addEvidence(VersionVector held, boolean mayBelongToRecord) {
    List<Id> missing = findUnreported(held);
    if (missing.isEmpty()) {
      return;
    }
    if (record.phase == Phase.NONE
        || !(mayBelongToRecord || missing.stream().allMatch(record.endedStreams::covers))) {
      openRestore();
    }
    if (record.phase == Phase.OPEN) {
      isProven = true;
      record.lost = record.lost.join(VersionVector.of(missing));
    } else {
      record.waived = record.waived.join(VersionVector.of(missing));
      clearLoss();
    }
    isUnsaved = true;
  }

  private void markChecked(Set<Id> checkedVolumes, Id volume) {
    if (record.phase != Phase.NONE && (checkedVolumes.add(volume) || isUnsaved)) {
      trySave();
    }
  }

  private List<Id> findUnreported(VersionVector held) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return held.getEntries().stream()
        .filter(id -> !snapshot.covers(id) && !record.lost.covers(id) && !record.waived.covers(id))
        .toList();
  }

  /** What was settled or accepted for an earlier restore does not count for this one. */
  private void openRestore() {
    if (!hasOpenedRestore) {
      hasOpenedRestore = true;
      record.phase = Phase.OPEN;
      record.endedStreams = findEndedStreams();
      record.isRecoveredByBundle = false;
      record.exhaustedMembers.clear();
      record.acceptedVolumes.clear();
      record.checkedMarkers.clear();
      record.checkedMarkers.addAll(markersOfThisRun);
      record.checkedWitnesses.clear();
      record.checkedWitnesses.addAll(witnessesOfThisRun);
    }
  }

  /** Returns whether the household has, or had in the lost state, a member besides this device. */
  public boolean hasOtherMembers() {
    return record.hadOtherMembers || streamOtherMembers().findAny().isPresent();
  }

  /** Returns the active members besides this device, with those that only the lost state had. */
  public Set<DeviceId> listOtherMembers() {
    return streamOtherMembers().collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the members that may have more to send, if a restore or a volume waits for that. */
  public Set<DeviceId> listAwaitedMembers() {
    return record.phase != Phase.OPEN && !isCatchUpRequested
        ? Set.of()
        : streamOtherMembers()
            .filter(member -> isCatchUpRequested ? !hasCaughtUpWith(member) : !isExhausted(member))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the names of {@link #listAwaitedMembers}, sorted and separated by commas. */
  public String describeAwaitedMembers() {
    return listAwaitedMembers().stream()
        .map(replica.getSnapshot().getHousehold()::getDeviceName)
        .sorted()
        .collect(Collectors.joining(", "));
  }

  private boolean isExhausted(DeviceId member) {
    return record.exhaustedMembers.contains(member) || hasCaughtUpWith(member);
  }

  private Stream<DeviceId> streamOtherMembers() {
    Household household = replica.getSnapshot().getHousehold();
    return Stream.concat(
            household.getActiveMembers().stream().map(Member::id),
            record.formerMembers.stream()
                .filter(member -> !household.retiredDevices().contains(member)))
        .filter(member -> !member.equals(replica.getDeviceId()));
  }

  /**
   * Returns whether this process has, at some time, held every change that {@code peer} held, and
   * knows of no change that would let it apply a batch that it had received.
   */
  public boolean hasCaughtUpWith(DeviceId peer) {
    List<Id> blockers = blockersByCaughtUpPeer.get(peer);
    return blockers != null && blockers.stream().noneMatch(replica.getSnapshot()::covers);
  }

  /** Returns whether {@link #hasCaughtUpWith} holds for every other member. */
  public boolean hasCaughtUpWithAll() {
    return streamOtherMembers().allMatch(this::hasCaughtUpWith);
  }

  /** Makes {@link #listAwaitedMembers} name members until {@link #hasCaughtUpWithAll} holds. */
  public void requestCatchUp() {
    isCatchUpRequested = true;
  }

  /** {@code blockers} are the peer's {@link Replica#listBlockers}. */
  public void markCaughtUpWith(DeviceId peer, List<Id> blockers) {
    blockersByCaughtUpPeer.put(peer, blockers);
  }

  public void forgetCaughtUpPeers() {
    forgetCount.incrementAndGet();
    blockersByCaughtUpPeer.clear();
  }

  /** Returns the number of calls of {@link #forgetCaughtUpPeers}. */
  public long getForgetCount() {
    return forgetCount.get();
  }

  /**
   * Settles the restore if no member is awaited, and retries a failed save. Call it periodically.
   */
  public void update() {
    if (isCatchUpRequested && hasCaughtUpWithAll()) {
      isCatchUpRequested = false;
    }
    if (record.phase != Phase.OPEN && !isUnsaved) {
      return;
    }
    synchronized (this) {
      if (record.phase == Phase.OPEN) {
        blockersByCaughtUpPeer.forEach((peer, blockers) ->
            isUnsaved |= blockers.isEmpty() && record.exhaustedMembers.add(peer));
        if (streamOtherMembers().findAny().isPresent()
            && streamOtherMembers().allMatch(this::isExhausted)) {
          settleRestore();
        }
      }
      if (isUnsaved) {
        trySave();
      }
    }
  }

  /** Returns whether the operator has told this device to record {@code volume} without peers. */
  public boolean isVolumeAccepted(Id volume) {
    return record.acceptedVolumes.contains(volume);
  }

  public boolean isAnyVolumeAccepted() {
    return !record.acceptedVolumes.isEmpty();
  }

  public synchronized void markVolumeAccepted(Id volume) {
    if (record.phase == Phase.OPEN && record.acceptedVolumes.add(volume)) {
      trySave();
    }
  }

  /** Returns whether this device continues without {@code change}, which it has lost. */
  public boolean isWaived(Id change) {
    return isLossAccepted || (!change.isNone() && record.waived.covers(change));
  }

  /** Returns whether a restore was detected, and some member may have more to send. */
  public boolean isRestoreOpen() {
    return record.phase == Phase.OPEN;
  }

  /** Continues without the lost changes, durably. Throws if the store refuses the write. */
  public synchronized void acceptLoss() {
    openRestore();
    settleRestore();
    isLossAccepted = true;
    save();
  }

  private void settleRestore() {
    if (hasPendingLoss()) {
      LOG.warn(
          "this device continues without the lost changes up to {}",
          record.lost.getEntries().stream()
              .filter(id -> !replica.getSnapshot().covers(id))
              .toList());
    }
    // A client's token may name a later change of a stream that ended before this run.
    record.waived = record.waived.join(record.lost).join(findEndedStreams());
    record.phase = Phase.SETTLED;
    clearLoss();
    isUnsaved = true;
  }

  private VersionVector findEndedStreams() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return VersionVector.of(
        snapshot.getFullVector().getEntries().stream()
            .map(Id::stream)
            .filter(stream -> isEndedOwnStream(snapshot, stream))
            .map(stream -> new Id(stream, Id.MAX_SEQUENCE))
            .toList());
  }

  private boolean isEndedOwnStream(ReplicaSnapshot snapshot, long stream) {
    StreamHeader header = snapshot.findStreamHeader(stream);
    return header != null
        && header.device().equals(replica.getDeviceId())
        && !StreamHeader.isDriveStream(stream)
        && !replica.isWritingStream(stream);
  }

  private void clearLoss() {
    record.lost = VersionVector.EMPTY;
    record.mayLackEdits = false;
    record.hadOtherMembers = false;
    record.formerMembers.clear();
    record.exhaustedMembers.clear();
    record.acceptedVolumes.clear();
  }

  private void save() {
    isUnsaved = true;
    store.putDurably(KEY, record.encode());
    isUnsaved = false;
  }

  private void trySave() {
    try {
      save();
    } catch (HometreeException e) {
      LOG.debug("cannot save the state of the restore yet: {}", e.getMessage());
    }
  }
}
