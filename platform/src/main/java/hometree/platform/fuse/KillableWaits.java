package hometree.platform.fuse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.replica.Futures;
import hometree.runtime.DiskEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Ends a request's wait for content when its caller is killed. The kernel keeps that process until
 * the reply. It reports handled signals too, but programs expect no EINTR from a regular file.
 */
final class KillableWaits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String PENDING_SIGNALS_KEY = "SigPnd:";
  private static final long SIGKILL_MASK = 1L << 8;

  private final DiskEnvironment threads = new DiskEnvironment();
  private final Libfuse library;

  KillableWaits(Libfuse library) {
    this.library = library;
  }

  /**
   * Returns the result of {@code work} for the request at {@code requestAddress}.
   *
   * @throws CancellationException if {@code threadId} is killed; {@code onAbandoned} then gets the
   *     result
   */
  <T> T awaitResult(long requestAddress, int threadId, Supplier<T> work, Consumer<T> onAbandoned) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(work, threads);
    while (!result.isDone()) {
      threads.awaitCompletion(result, POLL_INTERVAL);
      if (!result.isDone()
          && (int) library.callFunction("fuse_req_interrupted", requestAddress) != 0
          && mayBeKilled(threadId)) {
        var _ = result.thenAccept(onAbandoned);
        throw new CancellationException("thread " + threadId + " was killed");
      }
    }
    return Futures.awaitResult(result);
  }

  /** Every fatal signal makes SIGKILL pending. A caller in another PID namespace has no status. */
  private static boolean mayBeKilled(int threadId) {
    try {
      return Files.readAllLines(Path.of("/proc/" + threadId + "/status"), ISO_8859_1).stream()
          .filter(line -> line.startsWith(PENDING_SIGNALS_KEY))
          .map(line -> line.substring(PENDING_SIGNALS_KEY.length()).strip())
          .anyMatch(mask -> (Long.parseUnsignedLong(mask, 16) & SIGKILL_MASK) != 0);
    } catch (IOException e) {
      return true;
    }
  }
}
