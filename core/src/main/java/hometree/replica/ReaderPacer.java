package hometree.replica;

import hometree.index.ReplicaSnapshot;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps a backlog from being applied faster than the listings in use are prepared. A request waits
 * for the preparation of every published commit, so at most two small ones may be pending.
 * Thread-safe. See {@code journal/pages-during-a-backlog.md}.
 */
public final class ReaderPacer {
  /** A preparation that takes longer is no reason to stop replicating. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();
  private static final long ACTIVE_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier monotonicNanos;
  private long requestedAtNanos = Long.MIN_VALUE;

  // Positions are change counts, which a compaction keeps.
  private long lastRequestedCount;
  private long earlierRequestedCount;
  private long preparedCount;

  ReaderPacer(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Records that a client is browsing, and that {@code snapshot} is about to be prepared. */
  public synchronized void recordRequest(ReplicaSnapshot snapshot) {
    requestedAtNanos = monotonicNanos.getAsLong();
    earlierRequestedCount = lastRequestedCount;
    lastRequestedCount = snapshot.getChangeCount();
  }

  public synchronized void recordPreparation(ReplicaSnapshot snapshot) {
    preparedCount = Math.max(preparedCount, snapshot.getChangeCount());
  }

  /** Returns how long received batches should wait before they ask again, or 0. */
  synchronized long getDelayNanos() {
    return preparedCount < earlierRequestedCount
            && monotonicNanos.getAsLong() < requestedAtNanos + MAX_DELAY_NANOS
        ? POLL_INTERVAL_NANOS
        : 0;
  }

  /** Returns the received changes after which a commit is closed. */
  synchronized int limitChanges(int maxChanges) {
    return monotonicNanos.getAsLong() < requestedAtNanos + ACTIVE_NANOS
        ? Math.ceilDiv(maxChanges, 2)
        : maxChanges;
  }
}
