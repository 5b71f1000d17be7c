package hometree.transport.route;

import hometree.transport.route.PathProbe.Kind;
import java.time.Duration;

/**
 * Tests one direction of a path for an MTU black hole, at its receiving end. A <em>trial</em> is a
 * full-sized probe, followed at once by as many bytes in small parts. A full queue that drops the
 * first also drops a part, so the verdict needs no knowledge of the path's delay or load. Not
 * thread-safe.
 */
final class BlackHoleDetector {
  /** At 2% loss on each of two hops, chance fails this many trials in a row once in 400,000. */
  static final int MAX_LOSS_COUNT = 4;

  /** A verdict outlasts a cut of the path, after which the trials would take too long again. */
  private static final long LOSS_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  private long trialId;
  private boolean hasLargeProbeArrived;
  private int partCount;
  private long lossNanos;
  private int lossCount;

  boolean isBlackHole(long nowNanos) {
    return countLosses(nowNanos) == MAX_LOSS_COUNT;
  }

  /** Returns whether further trials should follow at once. */
  boolean isSuspected(long nowNanos) {
    return countLosses(nowNanos) > 0 && !isBlackHole(nowNanos);
  }

  /** Returns the consecutive trials of which only the large probe was lost. */
  int countLosses(long nowNanos) {
    return nowNanos - lossNanos < LOSS_LIFETIME_NANOS ? lossCount : 0;
  }

  /** Adopts the result of the detector at the other end. */
  void setLossCount(int count, long nowNanos) {
    lossCount = count;
    lossNanos = nowNanos;
  }

  /** Records a probe of a trial. */
  void recordArrival(PathProbe probe, long nowNanos) {
    if (probe.sentNanos() != trialId) {
      trialId = probe.sentNanos();
      hasLargeProbeArrived = false;
      partCount = 0;
    }
    if (probe.kind() == Kind.LARGE) {
      hasLargeProbeArrived = true;
      lossCount = 0;
    } else if (++partCount == PathProbe.PART_COUNT && !hasLargeProbeArrived) {
      setLossCount(Math.min(countLosses(nowNanos) + 1, MAX_LOSS_COUNT), nowNanos);
    }
  }
}
