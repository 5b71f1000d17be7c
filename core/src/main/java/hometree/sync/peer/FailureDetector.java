package hometree.sync.peer;

import java.util.function.LongSupplier;

/**
 * Judges one link by its silence while a reply is due: first as stalled, so that other peers are
 * asked, and then as dead. Thread-safe.
 */
public final class FailureDetector {
  private static final long MIN_STALL_TIMEOUT_MILLIS = 1000;
  private static final long DEAD_TIMEOUT_MILLIS = 8000;

  private final LongSupplier roundTripNanos;
  private volatile long receivedAtMillis;
  private volatile boolean isStalled;

  FailureDetector(long nowNanos, LongSupplier roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
    recordFrame(nowNanos);
  }

  /** Records the arrival of a frame, or of a part of one, at {@code nowNanos}. */
  public void recordFrame(long nowNanos) {
    receivedAtMillis = nowNanos / 1_000_000;
  }

  public long getReceivedAtMillis() {
    return receivedAtMillis;
  }

  /** Returns whether the reply to a request of {@code sentAtMillis} is overdue. */
  public boolean isOverdue(long sentAtMillis, long nowMillis) {
    return measureSilenceMillis(sentAtMillis, nowMillis)
        > MIN_STALL_TIMEOUT_MILLIS + 4 * roundTripNanos.getAsLong() / 1_000_000;
  }

  /** Marks the link as stalled if {@link #isOverdue}, and returns {@link #isStalled}. */
  public boolean detectStall(long sentAtMillis, long nowMillis) {
    if (isOverdue(sentAtMillis, nowMillis)) {
      isStalled = true;
    }
    return isStalled;
  }

  public boolean isStalled() {
    return isStalled;
  }

  public void clearStall() {
    isStalled = false;
  }

  /** Returns whether the link must be closed, given an unanswered probe of {@code sentAtMillis}. */
  public boolean isDead(long sentAtMillis, long nowMillis) {
    return measureSilenceMillis(sentAtMillis, nowMillis) > DEAD_TIMEOUT_MILLIS;
  }

  private long measureSilenceMillis(long sentAtMillis, long nowMillis) {
    return nowMillis - Math.max(sentAtMillis, receivedAtMillis);
  }
}
