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

  /** The latest instant of a refusal that the holders delay. It leaves 0.4 s of P2's 3 s. */
  private static final Duration MAX_HOLDER_TIME = Duration.ofMillis(2600);

  private static final Duration REROUTING_TIME = Duration.ofMillis(700);

  private final LongSupplier nanoClock;
  private final long startNanos;
  private @Nullable Deadline holderDeadline;

  /** The elapsed time at which the read last waited behind others for a stream. */
  private volatile long queuedNanos;

  /** When a source last reported that it is working on the read, if one has. */
  private volatile @Nullable Long heartbeatNanos;

  /** The elapsed time at which the current black hole was first seen, if there is one. */
  private volatile @Nullable Duration blackHoleOnset;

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

  /** Returns a deadline that started {@code elapsed} ago. */
  public static ReadDeadline startBefore(Duration elapsed) {
    return new ReadDeadline(elapsed, System::nanoTime);
  }

  public static ReadDeadline startNow() {
    return new ReadDeadline(System.nanoTime());
  }

  /** Returns a deadline that starts now, on the same clock. */
  public ReadDeadline startAnother() {
    return new ReadDeadline(Duration.ZERO, nanoClock);
  }

  public long getStartNanos() {
    return startNanos;
  }

  /** Returns until when a device that keeps answering may work on the read. */
  public Deadline getBusyDeadline() {
    return new Deadline(
        startNanos + Protocol.BUSY_TIMEOUT.toNanos(), () -> nanoClock.getAsLong() - queuedNanos);
  }

  /** Counts every {@link #getBusyDeadline} from now. Any thread may call it. */
  public void restartBusyTimeout() {
    queuedNanos = getElapsed().toNanos();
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

  /**
   * Returns whether a black hole ends the wait. One that appears after the promised time of a
   * refusal is a new fault, and the read first gets {@link #REROUTING_TIME} to find another route.
   * Any thread may call it.
   *
   * @param isBlackHole the current state of the path
   */
  public boolean isBlackHoleFinal(boolean isBlackHole, Duration maxProgressAge) {
    Duration elapsed = getElapsed();
    Duration onset = isBlackHole ? Objects.requireNonNullElse(blackHoleOnset, elapsed) : null;
    blackHoleOnset = onset;
    return onset != null
        && getProgressAge().compareTo(maxProgressAge) >= 0
        && (onset.compareTo(Protocol.PROMISED_REFUSAL_TIME) < 0
            || elapsed.minus(onset).compareTo(REROUTING_TIME) >= 0);
  }

  /** Returns whether a source has just reported that it is working on the read. */
  public boolean isSourceBusy() {
    return heartbeatNanos != null && getProgressAge().compareTo(MIN_ANSWER_TIME) < 0;
  }

  /** Returns whether an unreachable owner would have been refused by now, whatever its fault. */
  public boolean isRefusalDue() {
    return getElapsed().compareTo(Protocol.REFUSAL_TIMEOUT.plus(MIN_ANSWER_TIME)) >= 0;
  }

  /** Returns until when holders may answer. The first call fixes it for the whole read. */
  public Deadline getHolderDeadline() {
    if (holderDeadline == null) {
      Duration elapsed = getElapsed();
      Duration end =
          Collections.max(List.of(Protocol.REFUSAL_TIMEOUT, elapsed.plus(MIN_ANSWER_TIME)));
      // A read that is older has waited for an owner that was heard.
      if (elapsed.compareTo(Protocol.PROMISED_REFUSAL_TIME) < 0) {
        end = Collections.min(List.of(end, MAX_HOLDER_TIME));
      }
      holderDeadline = new Deadline(startNanos, nanoClock).plus(end);
    }
    return holderDeadline;
  }
}
