package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.channel.Connection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Connection reversal: obtains a content stream from a device behind a NAT or firewall by asking
 * it, on the link, to dial this one. See {@code journal/dial-back.md}. Thread-safe.
 */
final class DialBack {
  /** No replication message has this type. An 8-byte token follows it. */
  private static final byte FRAME_TYPE = (byte) 0xf0;

  private static final int FRAME_BYTES = 1 + Long.BYTES;

  /** Per requesting device. Further requests are dropped, and their reader repeats them. */
  static final int MAX_PENDING_DIAL_COUNT = 64;

  interface DirectDial {
    Connection connect() throws IOException;
  }

  private record Request(DeviceId device, long token) {}

  private final TaskGroup threads;
  private final Map<Request, CompletableFuture<Connection>> requests = new ConcurrentHashMap<>();

  DialBack(TaskGroup threads) {
    this.threads = threads;
  }

  /** Returns the token of {@code frame} if it is a request to dial back. */
  static OptionalLong findToken(byte[] frame) {
    return frame.length == FRAME_BYTES && frame[0] == FRAME_TYPE
        ? OptionalLong.of(ByteBuffer.wrap(frame).getLong(1))
        : OptionalLong.empty();
  }

  /**
   * Races {@code directDial} against a connection that {@code peer} dials. The direct dial starts
   * one attempt delay earlier, unless the previous stream was dialed back.
   */
  Connection openStream(Peer peer, Duration timeout, DirectDial directDial) throws IOException {
    Request request = new Request(peer.getId(), ThreadLocalRandom.current().nextLong());
    CompletableFuture<Connection> result = new CompletableFuture<>();
    requests.put(request, result);
    threads.execute(() -> {
      try {
        Connection connection = directDial.connect();
        if (!result.complete(connection)) {
          connection.close();
        }
      } catch (IOException e) {
        if (!peer.isConnected()) {
          result.completeExceptionally(e);
        }
      }
    });
    byte[] frame =
        ByteBuffer.allocate(FRAME_BYTES).put(FRAME_TYPE).putLong(request.token()).array();
    var timer =
        threads.schedule(
            () -> peer.listLinks().forEach(link -> link.send(frame)),
            Duration.ofNanos(peer.isDialingBack() ? 0 : Dialer.ATTEMPT_DELAY_NANOS));
    try {
      Connection connection = awaitConnection(result, timeout);
      peer.setDialingBack(connection.getDialedAddress() == null);
      return connection;
    } catch (IOException e) {
      result.completeExceptionally(e);
      var _ = result.thenAccept(Connection::close);
      throw e;
    } finally {
      timer.cancel();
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

  private static Connection awaitConnection(CompletableFuture<Connection> result, Duration timeout)
      throws IOException {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException(
          "no connection in either direction within " + timeout.toMillis() + " ms");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a content stream");
    }
  }
}
