package hometree.replica;

import hometree.model.DeviceId;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What peers have told this process about changes that its store has lost. Thread-safe. */
public final class RollbackStatus {
  private final AtomicLong reportCount = new AtomicLong();
  private final Set<DeviceId> caughtUpPeers = ConcurrentHashMap.newKeySet();
  private volatile boolean isKnown;
  private volatile boolean isSuspected;
  private volatile boolean isProven;
  private volatile boolean isLossAccepted;
  private volatile boolean isBehindMarker;
  private volatile boolean isScanAccepted;

  RollbackStatus() {}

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

  /** Returns whether this process has, at some time, held every change that {@code peer} held. */
  public boolean hasCaughtUpWith(DeviceId peer) {
    return caughtUpPeers.contains(peer);
  }

  public void markCaughtUpWith(DeviceId peer) {
    caughtUpPeers.add(peer);
  }

  /** Returns whether the operator has told this process to continue without its lost changes. */
  public boolean isLossAccepted() {
    return isLossAccepted;
  }

  public void markLossAccepted() {
    isLossAccepted = true;
  }
}
