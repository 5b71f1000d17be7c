package hometree.http;

import hometree.runtime.BytePool;
import hometree.runtime.BytePool.Reservation;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import java.time.Duration;
import java.util.List;

/**
 * Bounds the heap of the requests in progress. Request bodies and large pages take at most three
 * quarters of it, so ordinary listings never wait for them. Thread-safe.
 */
final class RequestMemory {
  static final RequestMemory PROCESS =
      new RequestMemory(ResourceBudget.PROCESS.getPool(HeapShare.HTTP), Duration.ofSeconds(30));

  private final BytePool pool;
  private final BytePool bulkLimit;
  private final Duration timeout;

  /** A reservation fails with {@code too_many_requests} after waiting for {@code timeout}. */
  RequestMemory(BytePool pool, Duration timeout) {
    this.pool = pool;
    this.bulkLimit = new BytePool(pool.getCapacityBytes() * 3 / 4);
    this.timeout = timeout;
  }

  Reservation reserveBytes(long byteCount) {
    return pool.reserveBytes(byteCount, timeout);
  }

  /**
   * Reserves for a body or a large page. {@code byteCount} is a worst case, so a request that
   * exceeds half of the pool is not refused: such requests run one at a time.
   */
  List<Reservation> reserveBulkBytes(long byteCount) {
    long cappedCount = Math.min(byteCount, pool.getCapacityBytes() / 2);
    Reservation bulk = bulkLimit.reserveBytes(cappedCount, timeout);
    try {
      return List.of(bulk, reserveBytes(cappedCount));
    } catch (RuntimeException e) {
      bulk.close();
      throw e;
    }
  }
}
