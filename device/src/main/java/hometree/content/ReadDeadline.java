package hometree.content;

import hometree.content.peer.Protocol;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time limits of one read, all counted from one instant: the arrival of its request or, during
 * a transfer, its last bytes. Dialing, holders, copies and restarts share it. Not thread-safe.
 */
public final class ReadDeadline {
  /** The least time in which a reachable device is expected to answer. */
  private static final Duration MIN_ANSWER_TIME =
      Protocol.REFUSAL_TIMEOUT.minus(Protocol.SILENCE_TIMEOUT);

  private final LongSupplier nanoClock;
  private final long startNanos;
  private @Nullable Deadline holderDeadline;

  /** When a source last reported that it is working on the read, if one has. */
  private volatile @Nullable Long heartbeatNanos;

  /**
   * Counts the queueing since {@code arrivalNanos}, as far as that leaves the owner {@link
   * #MIN_ANSWER_TIME} before a cached revision is served without its confirmation.
   */
  ReadDeadline(long arrivalNanos) {
    nanoClock = System::nanoTime;
    long nowNanos = nanoClock.getAsLong();
    long maxQueueingNanos = Protocol.SILENCE_TIMEOUT.minus(MIN_ANSWER_TIME).toNanos();
    startNanos = nowNanos - Math.min(nowNanos - arrivalNanos, maxQueueingNanos);
  }

  /** Creates a deadline that started {@code elapsed} ago on {@code nanoClock}. */
  public ReadDeadline(Duration elapsed, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong() - elapsed.toNanos();
  }

  /** Continues a read that has waited for {@code elapsed} and has received no content yet. */
  public static ReadDeadline resumeAfter(Duration elapsed) {
    return startBefore(
        Collections.min(List.of(elapsed, Protocol.REFUSAL_TIMEOUT.plus(MIN_ANSWER_TIME))));
  }

  /** Returns a deadline that started {@code elapsed} ago. */
  public static ReadDeadline startBefore(Duration elapsed) {
    return new ReadDeadline(elapsed, System::nanoTime);
  }

  public static ReadDeadline startNow() {
    return new ReadDeadline(System.nanoTime());
  }

  public long getStartNanos() {
    return startNanos;
  }

  /** Returns until when a device that keeps answering may work on the read. */
  public Deadline getBusyDeadline() {
    return new Deadline(startNanos + Protocol.BUSY_TIMEOUT.toNanos(), nanoClock);
  }

  public Duration getElapsed() {
    return Duration.ofNanos(nanoClock.getAsLong() - startNanos);
  }

  /** Notes that a source is waiting for its disk. Any thread may call it. */
  public void recordHeartbeat() {
    heartbeatNanos = nanoClock.getAsLong();
  }

  /** Returns how long the read has had neither bytes nor a heartbeat. Any thread may call it. */
  public Duration getProgressAge() {
    return Duration.ofNanos(
        nanoClock.getAsLong() - Objects.requireNonNullElse(heartbeatNanos, startNanos));
  }

  /** Returns how long the stream of a holder may be silent. */
  public Duration getHolderSilenceLimit() {
    Duration remaining = Protocol.REFUSAL_TIMEOUT.minus(getElapsed());
    // A holder that was found late has half of the time, so that the refusal is not late too.
    return Collections.max(
        List.of(remaining, MIN_ANSWER_TIME.dividedBy(allowsRetryOfHolder() ? 1 : 2)));
  }

  /** Returns whether a holder that has stalled can be given another try before the refusal. */
  public boolean allowsRetryOfHolder() {
    return getElapsed().compareTo(Protocol.REFUSAL_TIMEOUT.plus(MIN_ANSWER_TIME.dividedBy(2))) < 0;
  }

  /** Returns until when holders may answer. The first call fixes it for the whole read. */
  public Deadline getHolderDeadline() {
    if (holderDeadline == null) {
      holderDeadline =
          new Deadline(startNanos + Protocol.REFUSAL_TIMEOUT.toNanos(), nanoClock)
              .extendTo(MIN_ANSWER_TIME);
    }
    return holderDeadline;
  }
}
