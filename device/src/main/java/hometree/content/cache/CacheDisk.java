package hometree.content.cache;

import hometree.runtime.DiskEnvironment;
import hometree.runtime.DiskQueue;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Puts timeouts on the I/O of reads in the state directory. Its writes can block while its files
 * stay readable, as during a snapshot, so the two have separate queues. Thread-safe.
 */
public final class CacheDisk {
  private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(3);

  private final DiskQueue writeQueue = createQueue();
  private final DiskQueue readQueue = createQueue();

  /**
   * Returns the result of {@code call}, which may write or wait for a writer's lock, or null if it
   * fails or the disk blocks.
   */
  public <T> @Nullable T tryCall(DiskQueue.Task<@Nullable T> call) {
    return DiskQueue.<@Nullable T>callWithoutBlockedDisks(() -> callOrLog(writeQueue, call));
  }

  /** As {@link #tryCall} for a {@code call} that only reads, with the timeouts of a client. */
  <T> @Nullable T tryRead(DiskQueue.Task<@Nullable T> call) {
    return callOrLog(readQueue, call);
  }

  /** Closes {@code resource}, in the background if the disk blocks. */
  void closeResource(AutoCloseable resource) {
    writeQueue.closeResource(resource);
  }

  /** Returns the age of the oldest unanswered call, or zero. */
  public Duration getLongestDelay() {
    Duration writeDelay = writeQueue.getMonitor().getLongestDelay();
    Duration readDelay = readQueue.getMonitor().getLongestDelay();
    return writeDelay.compareTo(readDelay) > 0 ? writeDelay : readDelay;
  }

  private static DiskQueue createQueue() {
    return new DiskQueue(new DiskEnvironment(), BLOCKED_THRESHOLD, () -> {});
  }

  private static <T> @Nullable T callOrLog(DiskQueue queue, DiskQueue.Task<@Nullable T> call) {
    try {
      return queue.<@Nullable T>runCall(call);
    } catch (IOException e) {
      LoggerFactory.getLogger(CacheDisk.class)
          .debug("skipped I/O in the state directory: {}", e.toString());
      return null;
    }
  }
}
