package hometree.sync.peer;

import hometree.runtime.SilenceClock;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Judges one link by its silence while a reply is due: first as stalled, so that other peers are
 * asked, and then as dead. Thread-safe.
 */
public final class FailureDetector {
  /** The silence after which a link that owes a reply is closed. */
  public static final Duration DEAD_TIMEOUT = Duration.ofSeconds(8);

  private static final long MIN_STALL_TIMEOUT_MILLIS = 1000;

  private final SilenceClock clock;
  private final LongSupplier roundTripNanos;
  private volatile long receivedAtMillis;
  private volatile boolean isStalled;

  FailureDetector(long nowNanos, SilenceClock clock, LongSupplier roundTripNanos) {
    this.clock = clock;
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
    return measureSilenceMillis(sentAtMillis, nowMillis) > DEAD_TIMEOUT.toMillis();
  }

  private long measureSilenceMillis(long sentAtMillis, long nowMillis) {
    long startMillis = Math.max(sentAtMillis, receivedAtMillis);
    return clock.measureNanos(startMillis * 1_000_000, nowMillis * 1_000_000) / 1_000_000;
  }
}
