package hometree.transport.route;

import hometree.content.PathState;
import hometree.model.DeviceId;
import hometree.transport.route.PathProbe.Kind;
import java.time.Duration;
import java.util.List;

/** Derives the {@link PathState} of one device from the replies to probes. Not thread-safe. */
final class PathCondition {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(140).toNanos();

  /** A full queue drops most packets, so unanswered probes follow faster. */
  static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  private static final int MIN_UNANSWERED_COUNT = 4;
  private static final int MAX_UNANSWERED_COUNT = 64;

  /** A reply is delayed if it is this late, and a quarter of the unloaded round trip. */
  private static final long MIN_QUEUE_NANOS = Duration.ofMillis(100).toNanos();

  /** On a longer path, two retransmissions can outlast a read's timeout even without a queue. */
  private static final long LONG_ROUND_TRIP_NANOS = Duration.ofMillis(150).toNanos();

  private static final long CONGESTION_LIFETIME_NANOS = Duration.ofMillis(600).toNanos();

  /** TCP's retransmission backoff outlasts the queue that caused it. */
  private static final long BACKOFF_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

  /** An older reply may be a replay. */
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofSeconds(5).toNanos();

  /** At 2% loss each way, chance loses this many large probes in a row once in 400,000 times. */
  private static final int BLACK_HOLE_LOSS_COUNT = 4;

  private static final long LOSS_LIFETIME_NANOS = Duration.ofSeconds(4).toNanos();

  /** The interval between large probes unless a black hole is suspected. */
  private static final long LARGE_PROBE_INTERVAL_NANOS = Duration.ofMillis(700).toNanos();

  private List<DeviceId> path = List.of();
  private long probeSentNanos;
  private long largeProbeSentNanos;
  private long answeredLargeProbeSentNanos;
  private long delayedReplyNanos;
  private long lossNanos;
  private int lossCount;
  private int unansweredCount;

  PathCondition(long nowNanos) {
    long pastNanos = nowNanos - MAX_ROUND_TRIP_NANOS;
    probeSentNanos = pastNanos;
    largeProbeSentNanos = pastNanos;
    answeredLargeProbeSentNanos = pastNanos;
    delayedReplyNanos = pastNanos;
    lossNanos = pastNanos;
  }

  PathState getState(long nowNanos) {
    if (countLosses(nowNanos) >= BLACK_HOLE_LOSS_COUNT) {
      return PathState.BLACK_HOLE;
    }
    return isCongested(nowNanos) ? PathState.CONGESTED : PathState.NORMAL;
  }

  /** Returns whether recent congestion explains why the device's connections are silent. */
  boolean isBackoffExpected(long nowNanos) {
    return nowNanos - delayedReplyNanos < BACKOFF_LIFETIME_NANOS;
  }

  /** Returns whether the next probe is due after {@link #RETRY_INTERVAL_NANOS}. */
  boolean isRetrying() {
    return unansweredCount >= MIN_UNANSWERED_COUNT && unansweredCount < MAX_UNANSWERED_COUNT;
  }

  /** Returns the probes that the caller must send along {@code currentPath} now, in order. */
  List<Kind> claimProbes(List<DeviceId> currentPath, long nowNanos) {
    if (nowNanos - probeSentNanos < (isRetrying() ? RETRY_INTERVAL_NANOS : PROBE_INTERVAL_NANOS)) {
      return List.of();
    }
    probeSentNanos = nowNanos;
    unansweredCount++;
    int currentLossCount = countLosses(nowNanos);
    boolean isLargeDue =
        !currentPath.equals(path)
            || (currentLossCount > 0 && currentLossCount < BLACK_HOLE_LOSS_COUNT)
            || nowNanos - largeProbeSentNanos >= LARGE_PROBE_INTERVAL_NANOS;
    // A full queue drops large packets first, so their loss would show nothing.
    if (!isLargeDue || isCongested(nowNanos) || isRetrying()) {
      return List.of(Kind.SMALL);
    }
    path = currentPath;
    largeProbeSentNanos = nowNanos;
    return List.of(Kind.LARGE, Kind.AFTER_LARGE);
  }

  /**
   * Returns whether {@code reply} counts as an answer of the device. On a short path without
   * congestion it does not, because a firewall may pass datagrams and no connection.
   */
  boolean recordReply(PathProbe reply, long nowNanos) {
    long roundTripNanos = nowNanos - reply.sentNanos();
    if (roundTripNanos < 0 || roundTripNanos > MAX_ROUND_TRIP_NANOS) {
      return false;
    }
    // The baseline of a link that opened during congestion includes the queue, so losses count too.
    if (unansweredCount > MIN_UNANSWERED_COUNT && roundTripNanos > LONG_ROUND_TRIP_NANOS) {
      delayedReplyNanos = nowNanos;
    }
    unansweredCount = 0;
    if (reply.kind() == Kind.LARGE) {
      answeredLargeProbeSentNanos = reply.sentNanos();
      lossCount = 0;
    } else if (roundTripNanos > MIN_QUEUE_NANOS + reply.unloadedNanos() * 5 / 4) {
      delayedReplyNanos = nowNanos;
    } else if (reply.kind() == Kind.AFTER_LARGE
        && reply.sentNanos() - answeredLargeProbeSentNanos > 0) {
      lossCount = countLosses(nowNanos) + 1;
      lossNanos = nowNanos;
    }
    return isBackoffExpected(nowNanos) || roundTripNanos > LONG_ROUND_TRIP_NANOS;
  }

  private boolean isCongested(long nowNanos) {
    return nowNanos - delayedReplyNanos < CONGESTION_LIFETIME_NANOS;
  }

  private int countLosses(long nowNanos) {
    return nowNanos - lossNanos < LOSS_LIFETIME_NANOS ? lossCount : 0;
  }
}
