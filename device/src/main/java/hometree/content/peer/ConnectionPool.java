package hometree.content.peer;

import hometree.content.ContentPeers;
import hometree.content.ContentStream;
import hometree.content.Deadline;
import hometree.content.ReadDeadline;
import hometree.content.cache.ChunkRun;
import hometree.model.DeviceId;
import hometree.runtime.SystemTaskRunner;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to devices, reusing idle streams to save their handshakes. Thread-safe. */
public final class ConnectionPool implements AutoCloseable {
  /**
   * A result, and the connection that the caller must pass to {@link #releaseConnection}.
   *
   * @param firstRun content of the file that the request has opened, if any was awaited
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Response(PeerConnection connection, byte[] result, @Nullable ChunkRun firstRun) {}

  private record IdleConnection(PeerConnection connection, Deadline expiry) {}

  /**
   * A copy of many small files over a long path uses this many, and a new one takes three round
   * trips.
   */
  private static final int MAX_IDLE_PER_DEVICE = 48;

  private static final Duration IDLE_LIFETIME = Protocol.IDLE_TIMEOUT.minusSeconds(10);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);

  private final ContentPeers peers;
  private final ContentThrottle throttle;
  private final Map<DeviceId, Deque<IdleConnection>> idleConnections = new HashMap<>();
  private boolean closed;

  public ConnectionPool(ContentPeers peers, ContentThrottle throttle) {
    this.peers = peers;
    this.throttle = throttle;
  }

  /** Returns the timeout after which devices other than {@code device} are asked. */
  IdleTimeout createFallbackTimeout(DeviceId device, ReadDeadline deadline) {
    return new IdleTimeout(peers, device, deadline, Protocol.SILENCE_TIMEOUT);
  }

  /** Returns the timeout after which {@code device} is unreachable. */
  public IdleTimeout createRefusalTimeout(DeviceId device, ReadDeadline deadline) {
    return new IdleTimeout(peers, device, deadline, Protocol.REFUSAL_TIMEOUT);
  }

  SearchPolicy createSearchPolicy(DeviceId owner, ReadDeadline deadline) {
    return new SearchPolicy(peers, owner, deadline);
  }

  boolean isReachable(DeviceId device) {
    return peers.isReachable(device);
  }

  /** Returns whether {@code device} is connected and has answered within the refusal timeout. */
  boolean isResponsive(DeviceId device) {
    return isReachable(device)
        && !createRefusalTimeout(device, ReadDeadline.startBefore(Protocol.BUSY_TIMEOUT))
            .isExceeded();
  }

  /**
   * Sends {@code request} to the device of {@code timeout}, and keeps the connection for the
   * caller.
   *
   * @param onReceipt runs when the device confirms that it has the request
   */
  Response send(PeerRequest request, IdleTimeout timeout, Runnable onReceipt) throws IOException {
    DeviceId device = timeout.device();
    if (!isReachable(device)) {
      throw new ConnectException("device " + device + " is not connected");
    }
    for (PeerConnection idle = takeIdle(device); idle != null; idle = takeIdle(device)) {
      if (idle.isSuperseded()) {
        idle.close();
        continue;
      }
      try {
        return sendOn(idle, request, timeout, onReceipt);
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException e) {
        LOG.debug("an idle stream to device {} had been closed: {}", device, e.toString());
      }
    }
    return sendOn(openConnection(timeout), request, timeout, onReceipt);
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
  private PeerConnection openConnection(IdleTimeout timeout) throws IOException {
    DeviceId device = timeout.device();
    CompletableFuture<PeerConnection> opened = new CompletableFuture<>();
    SystemTaskRunner.NETWORK_EXECUTOR.execute(() -> {
      try {
        ContentStream stream = peers.openStream(device, OPEN_TIMEOUT);
        opened.complete(new PeerConnection(device, stream, peers, throttle));
      } catch (IOException | RuntimeException e) {
        opened.completeExceptionally(e);
      }
    });
    try {
      return awaitConnection(opened, timeout);
    } catch (IOException e) {
      var _ = opened.thenAccept(this::releaseConnection);
      throw e;
    }
  }

  private static PeerConnection awaitConnection(Future<PeerConnection> opened, IdleTimeout timeout)
      throws IOException {
    while (true) {
      try {
        return opened.get(IdleTimeout.POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        timeout.checkDevice();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while dialing device " + timeout.device());
      }
    }
  }

  private Response sendOn(
      PeerConnection connection, PeerRequest request, IdleTimeout timeout, Runnable onReceipt)
      throws IOException {
    try {
      return new Response(connection, connection.call(request, timeout, onReceipt), null);
    } catch (IOException | RuntimeException e) {
      releaseConnection(connection);
      throw e;
    }
  }

  synchronized void closeIdle(DeviceId device) {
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
