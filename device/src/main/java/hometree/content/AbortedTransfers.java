package hometree.content;

import hometree.model.Revision;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The responses that this device has ended short. Clients such as rclone then request the rest
 * without naming a version, and would splice two. Thread-safe.
 */
public final class AbortedTransfers {
  /** A slow client notices the abort only after it has drained the sockets' buffers. */
  static final Duration RETENTION = Duration.ofMinutes(10);

  private static final int MAX_TRANSFER_COUNT = 1024;

  private record Transfer(
      String userAgent, Revision revision, long startPosition, long endPosition, long abortNanos) {}

  private final LongSupplier nanoClock;
  private final Deque<Transfer> transfers = new ArrayDeque<>();

  AbortedTransfers(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records a transfer of {@code revision} that failed before it reached {@code endPosition}. */
  public synchronized void addTransfer(
      String userAgent, Revision revision, long startPosition, long endPosition) {
    if (transfers.size() == MAX_TRANSFER_COUNT) {
      transfers.removeFirst();
    }
    transfers.addLast(
        new Transfer(userAgent, revision, startPosition, endPosition, nanoClock.getAsLong()));
  }

  /** Forgets the transfers to {@code userAgent} that {@code current} has made outdated. */
  public synchronized void removeOutdatedTransfers(String userAgent, Revision current) {
    transfers.removeIf(transfer -> isOutdated(transfer, userAgent, current));
  }

  /** Returns whether {@code position} is inside an outdated transfer to {@code userAgent}. */
  public synchronized boolean mayResumeOtherVersion(
      String userAgent, Revision current, long position) {
    long nowNanos = nanoClock.getAsLong();
    transfers.removeIf(transfer -> nowNanos - transfer.abortNanos() > RETENTION.toNanos());
    return transfers.stream()
        .anyMatch(transfer ->
            isOutdated(transfer, userAgent, current)
                && position > transfer.startPosition()
                && position < transfer.endPosition());
  }

  private static boolean isOutdated(Transfer transfer, String userAgent, Revision current) {
    return transfer.userAgent().equals(userAgent)
        && transfer.revision().key().equals(current.key())
        && !transfer.revision().contentVersion().equals(current.contentVersion());
  }
}
