package hometree.content;

import hometree.model.DeviceId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to devices, reusing idle streams to save their handshakes. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
  /** A result, and the connection that the caller must pass to {@link #releaseConnection}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Response(PeerConnection connection, byte[] result) {}

  private record IdleConnection(PeerConnection connection, Deadline expiry) {}

  private static final int MAX_IDLE_PER_DEVICE = 6;
  private static final Duration IDLE_LIFETIME = Protocol.IDLE_TIMEOUT.minusSeconds(10);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);

  private final ContentPeers peers;
  private final ContentThrottle throttle;
  private final Map<DeviceId, RoundTripEstimate> roundTrips = new ConcurrentHashMap<>();
  private final Map<DeviceId, Deque<IdleConnection>> idleConnections = new HashMap<>();
  private boolean closed;

  ConnectionPool(ContentPeers peers, ContentThrottle throttle) {
    this.peers = peers;
    this.throttle = throttle;
  }

  /** Returns the limit for a first attempt that starts now. */
  SilenceLimit startWait(DeviceId device) {
    return SilenceLimit.startWait(peers, device, Protocol.SILENCE_TIMEOUT);
  }

  /** Returns whether {@code device} is connected and has answered within the refusal timeout. */
  boolean isResponsive(DeviceId device) {
    return peers.isConnected(device)
        && !SilenceLimit.ofRefusal(peers, device, Deadline.after(Duration.ZERO)).isExceeded();
  }

  /**
   * Sends {@code request} to the device of {@code limit}, and keeps the connection for the caller.
   */
  Response send(PeerRequest request, SilenceLimit limit) throws IOException {
    DeviceId device = limit.device();
    if (!peers.isConnected(device)) {
      throw new ConnectException("device " + device + " is not connected");
    }
    for (PeerConnection idle = takeIdle(device); idle != null; idle = takeIdle(device)) {
      try {
        return sendOn(idle, request, limit);
      } catch (SocketTimeoutException e) {
        if (!limit.isExceeded()) {
          // The device is heard and the stream is not, so the other idle ones may be dead too.
          closeIdle(device);
        }
        throw e;
      } catch (IOException e) {
        LOG.debug("an idle stream to device {} had been closed: {}", device, e.toString());
      }
    }
    return sendOn(openConnection(limit), request, limit);
  }

  /**
   * Like {@link #send}, but replaces streams that time out for as long as {@code device} is heard
   * and {@code isNeeded}, up to the deadline of {@code request}.
   *
   * @param deadline before which the device's silence does not end the wait
   */
  Response sendUntilSilent(
      DeviceId device, PeerRequest request, Deadline deadline, BooleanSupplier isNeeded)
      throws IOException {
    SilenceLimit limit = SilenceLimit.ofRefusal(peers, device, deadline);

    while (true) {
      try {
        return send(request, limit);
      } catch (SocketTimeoutException e) {
        if (limit.isExceeded() || request.deadline().hasPassed() || !isNeeded.getAsBoolean()) {
          throw e;
        }
      }
    }
  }

  /** Sends a request that opens no file, and returns its result. */
  byte[] fetchResult(DeviceId device, PeerRequest request) throws IOException {
    Response response =
        sendUntilSilent(device, request, Deadline.after(Protocol.REFUSAL_TIMEOUT), () -> true);
    releaseConnection(response.connection());
    return response.result();
  }

  void releaseConnection(PeerConnection connection) {
    if (!connection.releaseFile() || !addIdle(connection)) {
      connection.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    idleConnections.keySet().forEach(this::closeIdle);
  }

  /** Dials on another thread, so that this one can watch the device meanwhile. */
  private PeerConnection openConnection(SilenceLimit limit) throws IOException {
    DeviceId device = limit.device();
    RoundTripEstimate roundTrip = roundTrips.computeIfAbsent(device, _ -> new RoundTripEstimate());
    CompletableFuture<PeerConnection> opened = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .name("content-dialer")
        .start(() -> {
          try {
            ContentStream stream = peers.openStream(device, OPEN_TIMEOUT);
            opened.complete(new PeerConnection(device, stream, roundTrip, throttle));
          } catch (IOException | RuntimeException e) {
            opened.completeExceptionally(e);
          }
        });
    try {
      return awaitConnection(opened, limit);
    } catch (IOException e) {
      var _ = opened.thenAccept(this::releaseConnection);
      throw e;
    }
  }

  private static PeerConnection awaitConnection(Future<PeerConnection> opened, SilenceLimit limit)
      throws IOException {
    while (true) {
      try {
        return opened.get(SilenceLimit.POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        limit.checkDevice();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while dialing device " + limit.device());
      }
    }
  }

  private Response sendOn(PeerConnection connection, PeerRequest request, SilenceLimit limit)
      throws IOException {
    try {
      return new Response(connection, connection.call(request, limit));
    } catch (IOException | RuntimeException e) {
      releaseConnection(connection);
      throw e;
    }
  }

  private synchronized void closeIdle(DeviceId device) {
    Deque<IdleConnection> queue = getIdleQueue(device);
    queue.forEach(idle -> idle.connection().close());
    queue.clear();
  }

  private synchronized boolean addIdle(PeerConnection connection) {
    Deque<IdleConnection> queue = getIdleQueue(connection.getDevice());
    return !closed
        && queue.size() < MAX_IDLE_PER_DEVICE
        && queue.offerLast(new IdleConnection(connection, Deadline.after(IDLE_LIFETIME)));
  }

  private synchronized @Nullable PeerConnection takeIdle(DeviceId device) {
    Deque<IdleConnection> queue = getIdleQueue(device);
    while (!queue.isEmpty() && queue.getFirst().expiry().hasPassed()) {
      queue.removeFirst().connection().close();
    }
    return queue.isEmpty() ? null : queue.removeLast().connection();
  }

  private Deque<IdleConnection> getIdleQueue(DeviceId device) {
    return idleConnections.computeIfAbsent(device, _ -> new ArrayDeque<>());
  }
}
