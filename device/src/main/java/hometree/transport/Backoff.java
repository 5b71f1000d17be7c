package hometree.transport;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The delay between connection attempts is a twentieth of the outage so far, so that reconnection
 * adds at most 5% to any outage. Not thread-safe.
 */
final class Backoff {
  static final Duration MIN_DELAY = Duration.ofMillis(100);

  /** With one attempt this leaves half of the 60 seconds that convergence may take. */
  static final Duration MAX_DELAY = Duration.ofSeconds(20);

  private static final int OUTAGE_DIVISOR = 20;

  private final LongSupplier nanoClock;
  private final RandomGenerator random;
  private long outageStartNanos;

  Backoff(LongSupplier nanoClock, RandomGenerator random) {
    this.nanoClock = nanoClock;
    this.random = random;
    outageStartNanos = nanoClock.getAsLong();
  }

  void reset() {
    outageStartNanos = nanoClock.getAsLong();
  }

  /** Returns the next delay, with jitter, for a base delay of at least {@code minimum}. */
  long computeDelayNanos(Duration minimum) {
    long delayNanos =
        Math.max(
            minimum.toNanos(),
            Math.min(
                (nanoClock.getAsLong() - outageStartNanos) / OUTAGE_DIVISOR, MAX_DELAY.toNanos()));
    return random.nextLong(delayNanos / 2, delayNanos);
  }
}
