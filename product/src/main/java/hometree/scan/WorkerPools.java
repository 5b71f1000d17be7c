package hometree.scan;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that do a scanner's disk I/O. */
final class WorkerPools {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  private WorkerPools() {}

  /** Returns a pool that has no threads while it is idle. */
  @SuppressWarnings("ThreadPriorityCheck") // A crawl yields the processors to requests.
  static ExecutorService createPool(String threadPrefix, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            queue,
            Thread.ofPlatform()
                .name(threadPrefix, 0)
                .daemon()
                .priority(Thread.MIN_PRIORITY)
                .factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
