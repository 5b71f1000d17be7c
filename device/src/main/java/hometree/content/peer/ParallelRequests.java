package hometree.content.peer;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.peer.Attempt.Stage;
import hometree.content.peer.ConnectionPool.Response;
import hometree.model.HometreeException;
import hometree.runtime.SystemTaskRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Requests that run at once, each on its own stream and thread. Not thread-safe. */
final class ParallelRequests implements AutoCloseable {
  record Outcome(Attempt attempt, CompletableFuture<Response> response) {}

  /** The chunk that a device must deliver, because a small reply does not show that it can. */
  record FirstChunk(ContentKey key, long position) {}

  private final ConnectionPool pool;
  private final List<Outcome> pendingOutcomes = new ArrayList<>();
  private final BlockingQueue<Outcome> completedOutcomes = new LinkedBlockingQueue<>();

  ParallelRequests(ConnectionPool pool) {
    this.pool = pool;
  }

  void startAttempt(Attempt attempt, PeerRequest request, @Nullable FirstChunk chunk) {
    Outcome outcome = new Outcome(attempt, new CompletableFuture<>());
    pendingOutcomes.add(outcome);
    SystemTaskRunner.BLOCKING_EXECUTOR.execute(() -> {
      try {
        Response response = pool.send(request, attempt);
        outcome
            .response()
            .complete(
                chunk == null || attempt.isCancelled()
                    ? response
                    : addChunk(response, chunk, attempt));
      } catch (IOException | RuntimeException | Error e) {
        outcome.response().completeExceptionally(e);
      }
      completedOutcomes.add(outcome);
    });
  }

  /** Returns an attempt that completes within {@link IdleTimeout#POLL_INTERVAL}, or null. */
  @Nullable Outcome awaitOutcome() throws InterruptedException {
    return claimOutcome(
        completedOutcomes.poll(IdleTimeout.POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** Returns an attempt that has completed, or null. */
  @Nullable Outcome pollOutcome() {
    return claimOutcome(completedOutcomes.poll());
  }

  /** Releases the connection of each pending attempt once it has one. */
  @Override
  public void close() {
    for (Outcome outcome : pendingOutcomes) {
      outcome.attempt().cancel();
      var _ = outcome.response().thenAccept(late -> pool.releaseConnection(late.connection()));
    }
  }

  private @Nullable Outcome claimOutcome(@Nullable Outcome outcome) {
    pendingOutcomes.remove(outcome);
    return outcome;
  }

  private static Response addChunk(Response response, FirstChunk chunk, Attempt attempt)
      throws IOException {
    attempt.setStage(Stage.OPENED);
    PeerConnection connection = response.connection();
    try {
      long end = chunk.position() + ChunkRun.CHUNK_BYTES;
      ChunkRun run =
          connection.read(chunk.key(), chunk.position(), end, attempt.getTimeout(), _ -> {});
      return new Response(connection, response.result(), run);
    } catch (IOException | HometreeException e) {
      connection.abortTransfer(e);
      throw e;
    }
  }
}
