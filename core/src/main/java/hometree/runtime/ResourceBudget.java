package hometree.runtime;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Divides a heap into one {@link BytePool} per {@link HeapShare}. Thread-safe. */
public final class ResourceBudget {
  /** The budget of this process. Devices that run in one process share it, like the heap. */
  public static final ResourceBudget PROCESS =
      new ResourceBudget(
          Runtime.getRuntime().maxMemory(), Runtime.getRuntime().availableProcessors());

  private static final int MAX_PARALLELISM = 8;

  private final long heapBytes;
  private final int processorCount;
  private final Map<HeapShare, BytePool> pools = new EnumMap<>(HeapShare.class);
  private final BulkPool reportPool;

  public ResourceBudget(long heapBytes, int processorCount) {
    this.heapBytes = heapBytes;
    this.processorCount = processorCount;
    for (HeapShare share : HeapShare.values()) {
      pools.put(share, new BytePool(getShareBytes(share)));
    }
    reportPool = new BulkPool(getPool(HeapShare.JOBS), getShareBytes(HeapShare.JOBS) / 2);
  }

  public static long measureUsedHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public int getProcessorCount() {
    return processorCount;
  }

  /** Returns the number of threads that one kind of parallel work may use. */
  public int getParallelism() {
    return Math.clamp(processorCount, 2, MAX_PARALLELISM);
  }

  /** Returns the size of {@code share}, for a cache or queue that counts its own bytes. */
  public long getShareBytes(HeapShare share) {
    return heapBytes * share.getPercentage() / 100;
  }

  /** Returns the pool for the temporary data of a request that grows with the tree. */
  public BulkPool getReportPool() {
    return reportPool;
  }

  /** Returns the pool from which concurrent users of {@code share} reserve their bytes. */
  public BytePool getPool(HeapShare share) {
    return Objects.requireNonNull(pools.get(share));
  }
}
