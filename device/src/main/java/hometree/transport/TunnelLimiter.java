package hometree.transport;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the tunnels that a device forwards. At the limit, a new one replaces the one that has been
 * idle longest, or else waits. Thread-safe.
 */
final class TunnelLimiter {
  /** A read abandons a stream that is silent for this long, so none is waiting on it. */
  static final Duration MIN_IDLE_TIME = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The right to forward one tunnel. */
  final class Permit implements AutoCloseable {
    private final Runnable closeTunnel;

    /** The tunnel cannot be idle while its next hop is being dialed. */
    private volatile boolean isEstablished;

    private volatile long activeNanos;

    private Permit(Runnable closeTunnel) {
      this.closeTunnel = closeTunnel;
    }

    void recordActivity() {
      activeNanos = nanoClock.getAsLong();
      isEstablished = true;
    }

    @Override
    public void close() {
      releasePermit(this);
    }
  }

  private final int maxCount;
  private final LongSupplier nanoClock;
  private final Set<Permit> permits = new HashSet<>();
  private int waiterCount;

  TunnelLimiter(int maxCount, LongSupplier nanoClock) {
    this.maxCount = maxCount;
    this.nanoClock = nanoClock;
  }

  /** {@code closeTunnel} must not block. It runs if a later tunnel replaces this one. */
  synchronized Permit acquirePermit(Duration timeout, Runnable closeTunnel) throws IOException {
    long startNanos = nanoClock.getAsLong();
    while (permits.size() >= maxCount && !tryEvictIdle()) {
      if (waiterCount >= maxCount || nanoClock.getAsLong() - startNanos >= timeout.toNanos()) {
        throw new IOException("this device is forwarding its limit of " + maxCount + " tunnels");
      }
      waiterCount++;
      try {
        TimeUnit.NANOSECONDS.timedWait(this, POLL_INTERVAL.toNanos());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a tunnel to end");
      } finally {
        waiterCount--;
      }
    }
    Permit permit = new Permit(closeTunnel);
    permits.add(permit);
    return permit;
  }

  private synchronized void releasePermit(Permit permit) {
    permits.remove(permit);
    notifyAll();
  }

  private boolean tryEvictIdle() {
    long nowNanos = nanoClock.getAsLong();
    Optional<Permit> idlest =
        permits.stream()
            .filter(permit ->
                permit.isEstablished && nowNanos - permit.activeNanos >= MIN_IDLE_TIME.toNanos())
            .max(Comparator.comparingLong(permit -> nowNanos - permit.activeNanos));
    idlest.ifPresent(permit -> {
      permits.remove(permit);
      permit.closeTunnel.run();
    });
    return idlest.isPresent();
  }
}
