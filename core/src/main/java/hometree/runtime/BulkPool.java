package hometree.runtime;

import hometree.runtime.BytePool.Reservation;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * The part of a pool that one kind of large request may take. Those requests wait for each other,
 * and leave the rest of the pool to its other users. Thread-safe.
 */
public final class BulkPool {
  /** A reservation fails with {@code too_many_requests} after waiting this long. */
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A computation this small takes no more than any request does, and so waits for none. */
  private static final long MAX_UNRESERVED_BYTES = 64 << 10;

  private final BytePool pool;
  private final BytePool limit;

  public BulkPool(BytePool pool, long capacityBytes) {
    this.pool = pool;
    this.limit = new BytePool(capacityBytes);
  }

  /**
   * {@code byteCount} is a worst case, so one beyond three quarters of the capacity is capped and
   * not refused: such requests run one at a time, beside smaller ones.
   */
  public List<Reservation> reserveBytes(long byteCount) {
    long cappedCount = Math.min(byteCount, limit.getCapacityBytes() * 3 / 4);
    Reservation bulk = limit.reserveBytes(cappedCount, TIMEOUT);
    try {
      return List.of(bulk, pool.reserveBytes(cappedCount, TIMEOUT));
    } catch (RuntimeException e) {
      bulk.close();
      throw e;
    }
  }

  /** Runs {@code computation}, which must not reserve again, with {@code byteCount} reserved. */
  public <T> T computeResult(long byteCount, Supplier<T> computation) {
    List<Reservation> reservations =
        byteCount <= MAX_UNRESERVED_BYTES ? List.of() : reserveBytes(byteCount);
    try {
      return computation.get();
    } finally {
      reservations.forEach(Reservation::close);
    }
  }
}
