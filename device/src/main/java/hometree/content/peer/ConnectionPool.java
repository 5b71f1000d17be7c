package hometree.content.peer;

import hometree.content.ContentPeers;
import hometree.content.ContentStream;
import hometree.content.ReadDeadline;
import hometree.content.cache.ChunkRun;
import hometree.content.peer.Attempt.Stage;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.SystemTaskRunner;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests to devices, reusing idle streams to save their handshakes. A request for which a
 * device has no room waits. Thread-safe.
 */
public final class ConnectionPool implements AutoCloseable {
  /**
   * A result, and the connection that the caller must pass to {@link #releaseConnection}.
   *
   * @param firstRun content of the file that the request has opened, if any was awaited
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Response(PeerConnection connection, byte[] result, @Nullable ChunkRun firstRun) {}

  /** Few, because a relay counts idle streams too. */
  private static final int LASTING_IDLE_COUNT = 8;

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);

  private final ContentPeers peers;
  private final ContentThrottle throttle;
  private final Map<DeviceId, StreamQueue<PeerConnection>> queues = new ConcurrentHashMap<>();
  private volatile boolean closed;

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

  /** Sends {@code request} to the device of {@code attempt}, and keeps the connection. */
  Response send(PeerRequest request, Attempt attempt) throws IOException {
    DeviceId device = attempt.getDevice();
    StreamQueue<PeerConnection> queue = getQueue(device);
    for (boolean isRepeated = false; ; isRepeated = true) {
      requireReachable(device);
      PeerConnection idle = queue.awaitTurn(isRepeated, () -> checkQueuedAttempt(attempt, queue));
      attempt.setStage(Stage.SENT);
      try {
        if (idle == null) {
          PeerConnection opened = openConnection(attempt.getTimeout(), queue);
          return sendOn(opened, request, attempt, queue::recordAdmission);
        }
        if (!idle.isSuperseded()) {
          return sendOn(idle, request, attempt, () -> {});
        }
        idle.close();
      } catch (ServerBusyException e) {
        queue.recordSaturation();
      } catch (IOException e) {
        if (idle == null || e instanceof SocketTimeoutException) {
          throw e;
        }
        LOG.debug("an idle stream to device {} had been closed: {}", device, e.toString());
      }
    }
  }

  void releaseConnection(PeerConnection connection) {
    if (!connection.releaseFile() || !getQueue(connection.getDevice()).offerIdle(connection)) {
      connection.close();
    } else if (closed) {
      closeIdle(connection.getDevice());
    }
  }

  @Override
  public void close() {
    closed = true;
    queues.values().forEach(StreamQueue::closeIdle);
  }

  private void requireReachable(DeviceId device) throws ConnectException {
    if (!isReachable(device)) {
      throw new ConnectException("device " + device + " is not connected");
    }
  }

  private void checkQueuedAttempt(Attempt attempt, StreamQueue<PeerConnection> queue)
      throws IOException {
    attempt.setStage(Stage.QUEUED);
    if (attempt.isCancelled() || closed) {
      throw new InterruptedIOException("the request is no longer needed");
    }
    // For as long as the queue advances, the wait does not count against the device's time.
    attempt.getTimeout().deadline().restartBusyTimeout();
    if (attempt.getTimeout().deadline().getElapsed().compareTo(Protocol.BUSY_TIMEOUT) >= 0
        && queue.getReceiptAge().compareTo(Protocol.BUSY_TIMEOUT) >= 0) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "other reads have taken all of its streams for a minute; read fewer files at once");
    }
    requireReachable(attempt.getDevice());
    attempt.getTimeout().checkDevice();
  }

  /** Dials on another thread, so that this one can watch the device meanwhile. */
  private PeerConnection openConnection(IdleTimeout timeout, StreamQueue<PeerConnection> queue)
      throws IOException {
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
    } finally {
      queue.endDial();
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
      PeerConnection connection, PeerRequest request, Attempt attempt, Runnable onReceipt)
      throws IOException {
    Runnable recordReceipt =
        () -> {
          attempt.setStage(Stage.RECEIVED);
          getQueue(attempt.getDevice()).recordReceipt();
          onReceipt.run();
        };
    try {
      return new Response(
          connection, connection.call(request, attempt.getTimeout(), recordReceipt), null);
    } catch (IOException | RuntimeException e) {
      releaseConnection(connection);
      throw e;
    }
  }

  void closeIdle(DeviceId device) {
    getQueue(device).closeIdle();
  }

  private StreamQueue<PeerConnection> getQueue(DeviceId device) {
    return queues.computeIfAbsent(
        device, _ -> new StreamQueue<>(LASTING_IDLE_COUNT, PeerConnection::close));
  }
}
