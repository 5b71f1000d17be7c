package hometree.runtime;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Bounds the bytes that concurrent operations hold. It allocates nothing itself. Thread-safe. */
public final class BytePool {
  private static final int PERMIT_BYTES = 1024;

  private final long capacityBytes;

  /** Not fair, so that a small reservation does not queue behind a large one that must wait. */
  private final Semaphore permits;

  public BytePool(long capacityBytes) {
    int permitCount = Math.toIntExact(capacityBytes / PERMIT_BYTES);
    this.capacityBytes = (long) permitCount * PERMIT_BYTES;
    permits = new Semaphore(permitCount);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getAvailableBytes() {
    return (long) permits.availablePermits() * PERMIT_BYTES;
  }

  /** Reserves {@code byteCount} bytes without waiting, or returns null. */
  public @Nullable Reservation tryReserveBytes(long byteCount) {
    return byteCount <= capacityBytes && permits.tryAcquire(countPermits(byteCount))
        ? new Reservation(countPermits(byteCount))
        : null;
  }

  /**
   * Reserves {@code byteCount} bytes, and waits up to {@code timeout} for others to release theirs.
   *
   * @throws HometreeException {@code limit_exceeded} at once if {@code byteCount} exceeds the
   *     capacity, or {@code too_many_requests} after {@code timeout} or an interrupt
   */
  public Reservation reserveBytes(long byteCount, Duration timeout) {
    if (byteCount > capacityBytes) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request needs %d bytes of memory and this device allows %d; send a smaller request"
              .formatted(byteCount, capacityBytes));
    }
    try {
      if (permits.tryAcquire(countPermits(byteCount), timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        return new Reservation(countPermits(byteCount));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new HometreeException(
        ErrorCode.TOO_MANY_REQUESTS,
        "the request needs %d bytes of memory, which other requests hold; try again"
            .formatted(byteCount));
  }

  private static int countPermits(long byteCount) {
    return Math.toIntExact(Math.ceilDiv(byteCount, PERMIT_BYTES));
  }

  /** Reserved bytes, which the first call of {@link #close} releases. */
  public final class Reservation implements AutoCloseable {
    private final AtomicInteger permitCount;

    private Reservation(int permitCount) {
      this.permitCount = new AtomicInteger(permitCount);
    }

    /** Returns whether another reservation is waiting for bytes of this pool. */
    public boolean isContended() {
      return permits.hasQueuedThreads();
    }

    @Override
    public void close() {
      permits.release(permitCount.getAndSet(0));
    }
  }
}
