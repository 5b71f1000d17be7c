package hometree.transport.route;

import hometree.content.PathState;
import hometree.model.DeviceId;
import hometree.transport.route.PathProbe.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Derives the {@link PathState} of one device from the replies to probes. Not thread-safe. */
final class PathCondition {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(140).toNanos();

  /** A full queue drops most packets, so unanswered probes follow faster. */
  static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  /** Below a waiting read's poll interval, so that each poll tests a suspected black hole. */
  private static final long SUSPICION_INTERVAL_NANOS = Duration.ofMillis(90).toNanos();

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

  /** The interval between trials, unless a black hole is suspected. */
  private static final long TRIAL_INTERVAL_NANOS = Duration.ofMillis(700).toNanos();

  /** On a slow path, a trial is worth its bandwidth only this long after the last full segment. */
  private static final long MIN_LARGE_READ_AGE_NANOS = Duration.ofMillis(400).toNanos();

  /** What the other devices of the path report. */
  private final BlackHoleDetector remote = new BlackHoleDetector();

  private final BlackHoleDetector local = new BlackHoleDetector();
  private List<DeviceId> trialPath = List.of();
  private boolean wasTrialLost;
  private long probeSentNanos;
  private long trialSentNanos;
  private long burstNanos;
  private long delayedReplyNanos;
  private long latestRoundTripNanos;
  private int unansweredCount;

  PathCondition(long nowNanos) {
    long pastNanos = nowNanos - MAX_ROUND_TRIP_NANOS;
    probeSentNanos = pastNanos;
    trialSentNanos = pastNanos;
    burstNanos = pastNanos;
    delayedReplyNanos = pastNanos;
  }

  PathState getState(long nowNanos) {
    if (remote.isBlackHole(nowNanos) || local.isBlackHole(nowNanos)) {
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

  /**
   * Returns the probes that the caller must send along {@code currentPath} now, in order.
   *
   * @param largeReadNanos when the device's connections last delivered a full segment
   */
  List<Kind> claimProbes(List<DeviceId> currentPath, long largeReadNanos, long nowNanos) {
    if (nowNanos - probeSentNanos < getProbeIntervalNanos(nowNanos)) {
      return List.of();
    }
    probeSentNanos = nowNanos;
    unansweredCount++;
    if (isRetrying()) {
      return List.of(Kind.SMALL);
    }
    boolean isTrialDue = claimTrial(currentPath, largeReadNanos, nowNanos);
    int trialCount = isTrialDue ? 1 : 0;
    if (remote.isSuspected(nowNanos) && nowNanos - burstNanos > latestRoundTripNanos) {
      // One after the other, they would take too many round trips of a congested path.
      trialCount = BlackHoleDetector.MAX_LOSS_COUNT - remote.countLosses(nowNanos);
      burstNanos = nowNanos;
    }
    trialPath = trialCount > 0 || isSuspected(nowNanos) ? currentPath : trialPath;
    List<Kind> kinds = new ArrayList<>();
    // First, because this device's own trials may fill a queue.
    kinds.add(isTrialDue || isSuspected(nowNanos) ? Kind.TRIAL_REQUEST : Kind.SMALL);
    if (trialCount > 0) {
      Collections.nCopies(trialCount, PathProbe.TRIAL).forEach(kinds::addAll);
      kinds.add(Kind.SMALL); // Its reply has their result.
    }
    return kinds;
  }

  private boolean isSuspected(long nowNanos) {
    return remote.isSuspected(nowNanos) || local.isSuspected(nowNanos);
  }

  private long getProbeIntervalNanos(long nowNanos) {
    if (isRetrying()) {
      return RETRY_INTERVAL_NANOS;
    }
    return isSuspected(nowNanos) ? SUSPICION_INTERVAL_NANOS : PROBE_INTERVAL_NANOS;
  }

  private boolean claimTrial(List<DeviceId> currentPath, long largeReadNanos, long nowNanos) {
    boolean isSlow = isCongested(nowNanos) || latestRoundTripNanos > LONG_ROUND_TRIP_NANOS;
    boolean isRedundant =
        nowNanos - largeReadNanos < MIN_LARGE_READ_AGE_NANOS
            && getState(nowNanos) != PathState.BLACK_HOLE;
    if ((isSlow && isRedundant)
        || (nowNanos - trialSentNanos < TRIAL_INTERVAL_NANOS
            && (isSlow || (currentPath.equals(trialPath) && !wasTrialLost)))) {
      return false;
    }
    wasTrialLost = false;
    trialSentNanos = nowNanos;
    return true;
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
    wasTrialLost |= unansweredCount >= MIN_UNANSWERED_COUNT;
    unansweredCount = 0;
    if (PathProbe.TRIAL.contains(reply.kind())) {
      local.recordArrival(reply, nowNanos);
    } else {
      // The direct route is also probed beside another, but without trials.
      if (reply.path().reversed().equals(trialPath)) {
        remote.setLossCount(reply.lossCount(), nowNanos);
      }
      latestRoundTripNanos = roundTripNanos;
      if (roundTripNanos > MIN_QUEUE_NANOS + reply.unloadedNanos() * 5 / 4) {
        delayedReplyNanos = nowNanos;
      }
    }
    return isBackoffExpected(nowNanos) || roundTripNanos > LONG_ROUND_TRIP_NANOS;
  }

  private boolean isCongested(long nowNanos) {
    return nowNanos - delayedReplyNanos < CONGESTION_LIFETIME_NANOS;
  }
}
