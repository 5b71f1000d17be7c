package hometree.content;

import hometree.content.ConnectionPool.Response;
import hometree.content.cache.ContentKey;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replication.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks devices in parallel for a file, and takes the first that opens it. Holders have until the
 * deadline; the owner has as long as it is heard.
 */
final class HolderSearch {
  private static final Logger LOG = LoggerFactory.getLogger(HolderSearch.class);

  private final ConnectionPool pool;
  private final Deadline deadline;
  private final List<CompletableFuture<?>> attempts = new ArrayList<>();
  private final CompletableFuture<@Nullable Response> result = new CompletableFuture<>();

  HolderSearch(ConnectionPool pool, Deadline deadline) {
    this.pool = pool;
    this.deadline = deadline;
  }

  void askOwner(DeviceId owner, PeerRequest request) {
    attempts.add(startAttempt(owner, request, true));
  }

  void askHolder(DeviceId device, ContentKey key) {
    attempts.add(
        startAttempt(device, PeerRequest.ofOpenExact(key, deadline), false)
            .completeOnTimeout(false, deadline.getRemaining().toMillis(), TimeUnit.MILLISECONDS));
  }

  /**
   * Returns the first response, or null once every attempt has failed.
   *
   * @throws HometreeException if the owner answers that the file has changed or is gone
   */
  @Nullable Response awaitResponse() {
    var _ =
        CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> result.complete(null));
    return Futures.awaitResult(result);
  }

  private CompletableFuture<Boolean> startAttempt(
      DeviceId device, PeerRequest request, boolean isOwner) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        Response response = pool.sendUntilSilent(device, request, deadline, () -> !result.isDone());
        if (!result.complete(response)) {
          pool.releaseConnection(response.connection());
        }
      } catch (IOException | HometreeException e) {
        LOG.debug("device {} did not open the file: {}", device, e.toString());
        if (isOwner
            && e instanceof HometreeException refusal
            && refusal.getCode() != ErrorCode.OWNER_UNREACHABLE) {
          result.completeExceptionally(refusal);
        }
      } finally {
        ended.complete(true);
      }
    });
    return ended;
  }
}
