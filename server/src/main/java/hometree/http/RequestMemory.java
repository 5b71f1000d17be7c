package hometree.http;

import hometree.runtime.BulkPool;
import hometree.runtime.BytePool;
import hometree.runtime.BytePool.Reservation;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import java.util.List;

/**
 * Bounds the heap of the requests in progress. Request bodies take at most half of it and large
 * pages three eighths, so neither waits for the other, and ordinary pages wait for none. A listing
 * in one response can last minutes, so it takes its heap from the jobs. Thread-safe.
 */
final class RequestMemory {
  static final RequestMemory PROCESS = new RequestMemory(ResourceBudget.PROCESS);

  private final BytePool pool;
  private final BulkPool bodyPool;
  private final BulkPool largePagePool;
  private final BulkPool listingPool;

  private RequestMemory(ResourceBudget budget) {
    pool = budget.getPool(HeapShare.HTTP);
    bodyPool = new BulkPool(pool, pool.getCapacityBytes() / 2);
    largePagePool = new BulkPool(pool, pool.getCapacityBytes() * 3 / 8);
    listingPool =
        new BulkPool(budget.getPool(HeapShare.JOBS), budget.getShareBytes(HeapShare.JOBS) / 4);
  }

  Reservation reserveBytes(long byteCount) {
    return pool.reserveBytes(byteCount, BulkPool.TIMEOUT);
  }

  List<Reservation> reserveBody(long byteCount) {
    return bodyPool.reserveBytes(byteCount);
  }

  List<Reservation> reserveLargePage(long byteCount) {
    return largePagePool.reserveBytes(byteCount);
  }

  List<Reservation> reserveListing(long byteCount) {
    return listingPool.reserveBytes(byteCount);
  }
}
