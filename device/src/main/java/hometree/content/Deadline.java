package hometree.content;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A point on the monotonic clock {@code nanoClock}. */
public record Deadline(long nanoTime, LongSupplier nanoClock) {
  public static Deadline after(Duration duration) {
    return new Deadline(System.nanoTime(), System::nanoTime).plus(duration);
  }

  public Deadline plus(Duration duration) {
    return new Deadline(nanoTime + duration.toNanos(), nanoClock);
  }

  public boolean hasPassed() {
    return nanoClock.getAsLong() - nanoTime >= 0;
  }

  /** Returns the remaining time, at least 1 ms because sockets take zero as no timeout. */
  Duration getRemaining() {
    return Duration.ofMillis(Math.max(1, (nanoTime - nanoClock.getAsLong()) / 1_000_000));
  }
}
