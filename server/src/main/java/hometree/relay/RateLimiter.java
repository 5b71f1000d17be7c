package hometree.relay;

import java.time.Duration;

/** A token bucket that may go into debt, and holds the units of {@code burst}. Thread-safe. */
final class RateLimiter {
  private final double nanosPerUnit;
  private final long burstNanos;

  /** When the bucket is or was empty, with no debt. */
  private long emptyNanos;

  RateLimiter(long unitsPerSecond, Duration burst, long nowNanos) {
    nanosPerUnit = 1e9 / unitsPerSecond;
    burstNanos = burst.toNanos();
    emptyNanos = nowNanos - burstNanos;
  }

  /** Takes {@code unitCount}, and returns how long the caller must wait before it takes more. */
  synchronized long consume(long unitCount, long nowNanos) {
    long delayNanos =
        Math.max(emptyNanos - nowNanos, -burstNanos) + (long) (unitCount * nanosPerUnit);
    emptyNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }
}
