package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.channel.Connection;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.route.RouteMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Connection reversal: obtains a stream from a device behind a NAT or firewall by asking it, on the
 * link, to dial this one. See {@code journal/dial-back.md}. Thread-safe.
 */
final class DialBack {
  /** Per requesting device. Further requests are dropped, and their reader repeats them. */
  static final int MAX_PENDING_DIAL_COUNT = 64;

  private record Request(DeviceId device, long token) {}

  private final Map<Request, CompletableFuture<Connection>> requests = new ConcurrentHashMap<>();

  /** Returns a connection that {@code peer} has dialed, and registers it with {@code scope}. */
  Connection requestConnection(Peer peer, Duration timeout, SocketRegistry scope)
      throws IOException {
    Request request = new Request(peer.getId(), ThreadLocalRandom.current().nextLong());
    CompletableFuture<Connection> result = new CompletableFuture<>();
    requests.put(request, result);
    try {
      scope.addDisableListener(() -> result.completeExceptionally(new IOException("cancelled")));
      if (!peer.hasDirectLink()) {
        throw new IOException("device " + peer.getId() + " has disconnected");
      }
      peer.sendMessage(new RouteMessage.DialBack(request.token()));
      Connection connection = awaitResult(result, timeout);
      scope.register(connection.getSocket());
      return connection;
    } catch (IOException e) {
      result.completeExceptionally(e);
      var _ = result.thenAccept(Connection::close);
      throw e;
    } finally {
      requests.remove(request);
    }
  }

  /** Returns whether a request with {@code token} has taken ownership of {@code connection}. */
  boolean offerConnection(Connection connection, long token) {
    CompletableFuture<Connection> result = requests.get(new Request(connection.getDevice(), token));
    return result != null && result.complete(connection);
  }

  /** Fails the requests to {@code device}, whose last link has ended. */
  void failRequests(DeviceId device) {
    requests.forEach((request, result) -> {
      if (request.device().equals(device)) {
        result.completeExceptionally(new IOException("device " + device + " has disconnected"));
      }
    });
  }

  /** Waits for what the other device sends in response to a request on the link. */
  static <T> T awaitResult(CompletableFuture<T> result, Duration timeout) throws IOException {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException(
          "no connection in either direction within " + timeout.toMillis() + " ms");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a stream");
    }
  }
}
