package hometree.replica;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What peers have told this process about changes that its store has lost. Thread-safe. */
public final class RollbackStatus {
  private final AtomicLong reportCount = new AtomicLong();
  private final Map<DeviceId, List<Id>> blockersByCaughtUpPeer = new ConcurrentHashMap<>();
  private final Supplier<ReplicaSnapshot> snapshots;
  private volatile boolean isKnown;
  private volatile boolean isSuspected;
  private volatile boolean isProven;
  private volatile boolean isLossAccepted;
  private volatile boolean isBehindMarker;
  private volatile boolean isScanAccepted;
  private volatile boolean hadOtherMembers;

  RollbackStatus(Supplier<ReplicaSnapshot> snapshots) {
    this.snapshots = snapshots;
  }

  /** Returns whether a ready peer's vector has been searched for lost changes. */
  public boolean isKnown() {
    return isKnown;
  }

  /**
   * Returns whether the store is a copy or a snapshot that neither a ready peer has checked nor the
   * operator has accepted.
   */
  public boolean isSuspected() {
    return isSuspected && !isKnown;
  }

  /**
   * Returns whether the store is suspected or has provably lost changes, and neither a ready peer
   * has checked nor the operator has accepted it. It may then lack restrictions and receipts.
   */
  public boolean isRestricted() {
    return isSuspected() || (isBehindMarker && !isKnown && !isLossAccepted);
  }

  /** Records that the marker of a volume names changes that the store has lost. */
  public void markBehindMarker() {
    isProven = true;
    isBehindMarker = true;
  }

  /** Returns whether the operator has told this process to record a volume without its peers. */
  public boolean isScanAccepted() {
    return isScanAccepted;
  }

  /** Returns whether the lost state had other members, whose enrolment may be lost with it. */
  public boolean hadOtherMembers() {
    return hadOtherMembers;
  }

  public void markHadOtherMembers() {
    hadOtherMembers = true;
  }

  public void markScanAccepted() {
    isScanAccepted = true;
  }

  /**
   * Returns whether a peer, a bundle or a marker has shown this process that its store was rolled
   * back.
   */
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

  public void markKnown() {
    isKnown = true;
  }

  public void markSuspected() {
    isSuspected = true;
  }

  public void clearSuspicion() {
    isSuspected = false;
  }

  public void addReport() {
    reportCount.incrementAndGet();
  }

  /**
   * Returns whether this process has, at some time, held every change that {@code peer} held, and
   * knows of no change that would let it apply a batch that it had received.
   */
  public boolean hasCaughtUpWith(DeviceId peer) {
    List<Id> blockers = blockersByCaughtUpPeer.get(peer);
    return blockers != null && blockers.stream().noneMatch(snapshots.get()::covers);
  }

  /** {@code blockers} are the peer's {@link Replica#listBlockers}. */
  public void markCaughtUpWith(DeviceId peer, List<Id> blockers) {
    blockersByCaughtUpPeer.put(peer, blockers);
  }

  public void forgetCaughtUpPeers() {
    blockersByCaughtUpPeer.clear();
  }

  /** Returns whether the operator has told this process to continue without its lost changes. */
  public boolean isLossAccepted() {
    return isLossAccepted;
  }

  public void markLossAccepted() {
    isLossAccepted = true;
  }
}
