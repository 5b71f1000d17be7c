package hometree.content.peer;

import hometree.content.peer.ConnectionPool.Response;
import hometree.model.DeviceId;
import hometree.runtime.SystemTaskRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests that run at once, each on its own stream and thread. Not thread-safe. */
final class ParallelRequests implements AutoCloseable {
  /** One request to {@code device}; {@code receipt} completes with the first frame in return. */
  record Attempt(
      DeviceId device, CompletableFuture<Boolean> receipt, CompletableFuture<Response> response) {}

  private final ConnectionPool pool;
  private final List<Attempt> pendingAttempts = new ArrayList<>();
  private final List<Response> deferredResponses = new ArrayList<>();
  private final BlockingQueue<Attempt> completedAttempts = new LinkedBlockingQueue<>();

  ParallelRequests(ConnectionPool pool) {
    this.pool = pool;
  }

  void startAttempt(PeerRequest request, IdleTimeout timeout) {
    Attempt attempt =
        new Attempt(timeout.device(), new CompletableFuture<>(), new CompletableFuture<>());
    pendingAttempts.add(attempt);
    SystemTaskRunner.BLOCKING_EXECUTOR.execute(() -> {
      try {
        attempt
            .response()
            .complete(pool.send(request, timeout, () -> attempt.receipt().complete(true)));
      } catch (IOException | RuntimeException | Error e) {
        attempt.response().completeExceptionally(e);
      }
      completedAttempts.add(attempt);
    });
  }

  /** Tests the attempts that {@link #pollCompleted} has not returned. */
  boolean hasPending(Predicate<Attempt> filter) {
    return pendingAttempts.stream().anyMatch(filter);
  }

  /** Returns an attempt that completes within {@link IdleTimeout#POLL_INTERVAL}, or null. */
  @Nullable Attempt pollCompleted() throws InterruptedException {
    Attempt attempt =
        completedAttempts.poll(IdleTimeout.POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    pendingAttempts.remove(attempt);
    return attempt;
  }

  /** Keeps {@code response} until {@link #takeDeferredResponse} or {@link #close}. */
  void deferResponse(Response response) {
    deferredResponses.add(response);
  }

  boolean hasDeferredResponse() {
    return !deferredResponses.isEmpty();
  }

  /** Returns the first deferred response of a device that passes {@code filter}, or null. */
  @Nullable Response takeDeferredResponse(Predicate<DeviceId> filter) {
    Response response =
        deferredResponses.stream()
            .filter(candidate -> filter.test(candidate.connection().getDevice()))
            .findFirst()
            .orElse(null);
    deferredResponses.remove(response);
    return response;
  }

  /** Releases the connection of each pending attempt once it has one. */
  @Override
  public void close() {
    deferredResponses.forEach(response -> pool.releaseConnection(response.connection()));
    for (Attempt attempt : pendingAttempts) {
      var _ = attempt.response().thenAccept(late -> pool.releaseConnection(late.connection()));
    }
  }
}
