package hometree.replica;

import java.util.concurrent.atomic.AtomicLong;

/** What peers have told this process about changes that its store has lost. Thread-safe. */
public final class RollbackStatus {
  private final AtomicLong reportCount = new AtomicLong();
  private volatile boolean isKnown;
  private volatile boolean isSuspected;
  private volatile boolean isProven;

  RollbackStatus() {}

  /** Returns whether a ready peer's vector has been searched for lost changes. */
  public boolean isKnown() {
    return isKnown;
  }

  /**
   * Returns whether the store is a copy that neither a ready peer has checked nor the operator has
   * accepted. It may then lack restrictions and receipts.
   */
  public boolean isSuspected() {
    return isSuspected && !isKnown;
  }

  /** Returns whether a peer or a bundle has shown this process that its store was rolled back. */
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
}
