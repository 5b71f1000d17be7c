package hometree.content.cache;

import hometree.runtime.DiskEnvironment;
import hometree.runtime.DiskQueue;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the writes to the state directory that a read can do without. Thread-safe. */
public final class CacheDisk {
  private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(3);

  private final DiskQueue queue = new DiskQueue(new DiskEnvironment(), BLOCKED_THRESHOLD, () -> {});

  /** Returns the result of {@code call}, or null if it fails or the disk blocks. */
  public <T> @Nullable T tryCall(DiskQueue.Task<@Nullable T> call) {
    return DiskQueue.<@Nullable T>callWithoutBlockedDisks(() -> callOrLog(call));
  }

  /** Closes {@code resource}, in the background if the disk blocks. */
  void closeResource(AutoCloseable resource) {
    queue.closeResource(resource);
  }

  private <T> @Nullable T callOrLog(DiskQueue.Task<@Nullable T> call) {
    try {
      return queue.<@Nullable T>runCall(call);
    } catch (IOException e) {
      LoggerFactory.getLogger(CacheDisk.class)
          .debug("skipped a write to the state directory: {}", e.toString());
      return null;
    }
  }
}
