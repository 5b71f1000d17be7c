package hometree.transport.relay;

/** The delay between attempts to register with one relay, before jitter. Not thread-safe. */
final class RelayBackoff {
  private static final long MIN_DELAY_MILLIS = 500;

  /** With jitter, it spreads the devices of a restarted relay over half of this time. */
  private static final long MAX_DELAY_MILLIS = 20_000;

  /** As for direct dials, a silent end of an outage adds about a twentieth of its length. */
  private static final int OUTAGE_DIVISOR = 20;

  private long delayMillis = MIN_DELAY_MILLIS;
  private long outageStartNanos;

  RelayBackoff(long nowNanos) {
    outageStartNanos = nowNanos;
  }

  /** Starts again after a registration that worked. */
  void recordSuccess(long nowNanos) {
    delayMillis = MIN_DELAY_MILLIS / 2;
    outageStartNanos = nowNanos;
  }

  /** Starts again after a wake or a change of network. */
  void recordEvent(long nowNanos) {
    delayMillis = MIN_DELAY_MILLIS;
    outageStartNanos = nowNanos;
  }

  /**
   * Returns the delay after a failed attempt.
   *
   * @param isCutOff whether the attempt has timed out and this device has no link. No event reports
   *     the end of that, and the attempts cost a relay nothing meanwhile.
   */
  long computeDelayMillis(long nowNanos, boolean isCutOff) {
    long outageMillis = (nowNanos - outageStartNanos) / 1_000_000;
    long limitMillis =
        isCutOff
            ? Math.clamp(outageMillis / OUTAGE_DIVISOR, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS)
            : MAX_DELAY_MILLIS;
    delayMillis = Math.min(2 * delayMillis, limitMillis);
    return delayMillis;
  }
}
