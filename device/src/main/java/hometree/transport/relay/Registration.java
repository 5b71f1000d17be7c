package hometree.transport.relay;

import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.transport.address.RelayUrl;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.route.Route;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One control connection to a relay, and the data connections that end with it. Thread-safe, except
 * that one thread calls {@link #handleNextMessage}.
 */
public final class Registration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);

  /** The limit for a handshake, a data connection's setup, and the answer to a ping. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_PENDING_ANSWER_COUNT = 64;
  private static final Duration TRAFFIC_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_DEVICE_COUNT = 1024;

  /** Below the time for which a relay keeps a connection without a ticket. */
  private static final Duration SPARE_LIFETIME = Duration.ofSeconds(3);

  /** What the relay reports. No method may block, except {@link #serveSocket}. */
  public interface Listener {
    default void handlePresenceChange() {}

    /** Returns whether this device will call another as soon as it is registered. */
    default boolean expectsCall() {
      return false;
    }

    default void handleProbeReply(DeviceId device, long sentNanos) {}

    /** Takes ownership of a data connection whose other end will start a TLS handshake. */
    default void serveSocket(MeteredSocket socket) {
      socket.close();
    }
  }

  private final Route.Relayed route;
  private final DeviceId localDevice;
  private final Connection control;
  private final RelayMessage.Registered grant;
  private final SocketRegistry dataSockets;
  private final TaskGroup threads;
  private final Listener listener;
  private final Duration roundTrip;
  private final Map<DeviceId, Long> handles = new ConcurrentHashMap<>();
  private final AtomicLong sequence = new AtomicLong();
  private final Semaphore answerPermits = new Semaphore(MAX_PENDING_ANSWER_COUNT);

  /** Bounds the threads that wait for a relay that has stopped reading. */
  private final Semaphore sendPermits = new Semaphore(MAX_PENDING_ANSWER_COUNT);

  /** A connection without a ticket, which saves the first call a round trip. */
  private final AtomicReference<@Nullable CompletableFuture<MeteredSocket>> spare =
      new AtomicReference<>();

  private volatile Runnable forwardingListener = () -> {};
  private boolean isAwaitingPing;

  /** When the awaited ping was sent, or else when the last one was answered. */
  private long pingNanos;

  /** Connects to the relay of {@code url}, and registers {@code localDevice} with its token. */
  public Registration(
      RelayUrl url,
      DeviceId localDevice,
      Dialer dialer,
      SocketRegistry sockets,
      TaskGroup threads,
      Listener listener)
      throws IOException {
    this.localDevice = localDevice;
    this.threads = threads;
    this.listener = listener;
    pingNanos = threads.getMonotonicNanos();
    route = new Route.Relayed(url.address());
    dataSockets = sockets.createChild();
    control = dialer.withScope(sockets).connect(url.key(), List.of(url.address()), TIMEOUT);
    control.getSocket().addCloseListener(_ -> dataSockets.setEnabled(false));
    try {
      if (listener.expectsCall()) {
        openSpare();
      }
      long startNanos = threads.getMonotonicNanos();
      control.setReadTimeout(TIMEOUT);
      control.sendFrame(
          new RelayMessage.Register(RelayMessage.PROTOCOL_VERSION, url.token()).encode());
      if (!(readMessage() instanceof RelayMessage.Registered registered)) {
        throw new ProtocolException("the relay has not confirmed the registration");
      }
      grant = registered;
      roundTrip = Duration.ofNanos(threads.getMonotonicNanos() - startNanos);
    } catch (IOException e) {
      control.close();
      throw e;
    }
  }

  /** Returns the other registered devices that hold the token. They need not be members. */
  public Set<DeviceId> getDevices() {
    return Set.copyOf(handles.keySet());
  }

  /** Returns a socket that the relay will splice to {@code device}. */
  public MeteredSocket connect(DeviceId device, SocketRegistry scope) throws IOException {
    Long handle = handles.get(device);
    if (handle == null) {
      throw new IOException("the device is not registered with relay " + route.address());
    }
    // After a change of the NAT's address, the call would work and the first probe would then end
    // the control connection, and with it the call. This ping ends it first.
    sendMessage(new RelayMessage.Ping());
    CompletableFuture<MeteredSocket> pending = spare.getAndSet(null);
    if (pending == null) {
      return call(handle, scope, TIMEOUT);
    }
    try {
      MeteredSocket socket = pending.join();
      scope.register(socket);
      socket.getOutputStream().write(signTicket(handle).encode());
      return socket;
    } catch (CompletionException e) {
      throw new IOException("cannot connect to relay " + route.address(), e.getCause());
    }
  }

  /** See {@link RelayPool#observeAddress}. */
  InetSocketAddress observeAddress(MeteredSocket socket, Duration timeout) throws IOException {
    connectSocket(socket, timeout);
    socket.getOutputStream().write(signTicket(Ticket.OBSERVER_HANDLE).encode());
    socket.setSoTimeout((int) timeout.toMillis());
    // The relay closes first, so that this port is free again at once.
    return Ticket.decodeObservation(
        socket.getInputStream().readNBytes(RelayMessage.MAX_FRAME_BYTES));
  }

  /** Runs {@code listener} whenever bytes of another device's call arrive. */
  void setForwardingListener(Runnable listener) {
    forwardingListener = listener;
  }

  /** Handles the next message or the next ping, and fails if a ping has gone unanswered. */
  public void handleNextMessage() throws IOException {
    long remainingNanos =
        isAwaitingPing
            ? TIMEOUT.toNanos() - SilenceClock.SYSTEM.measureNanos(pingNanos)
            : RelayMessage.PING_INTERVAL.toNanos() - (threads.getMonotonicNanos() - pingNanos);
    if (remainingNanos <= 0) {
      if (isAwaitingPing) {
        throw new SocketTimeoutException(
            "no answer to a ping within " + TIMEOUT.toSeconds() + " s");
      }
      isAwaitingPing = true;
      pingNanos = threads.getMonotonicNanos();
      sendMessage(new RelayMessage.Ping());
      return;
    }
    RelayMessage message;
    try {
      control.setReadTimeout(Duration.ofNanos(remainingNanos));
      message = readMessage();
    } catch (SocketTimeoutException e) {
      return;
    }
    switch (message) {
      case RelayMessage.Presence presence -> updatePresence(presence);
      case RelayMessage.Call call -> {
        if (answerPermits.tryAcquire()) {
          threads.execute(() -> answerCall(call));
        }
      }
      case RelayMessage.Probe(DeviceId device, boolean isReply, long sentNanos) -> {
        if (isReply) {
          listener.handleProbeReply(device, sentNanos);
        } else {
          sendMessage(new RelayMessage.Probe(device, true, sentNanos));
        }
      }
      case RelayMessage.Ping _ -> {
        isAwaitingPing = false;
        pingNanos = threads.getMonotonicNanos();
      }
      default -> throw new ProtocolException("unexpected relay message " + message);
    }
  }

  /** Never blocks. Drops {@code message} if many are waiting to be sent. */
  void sendMessage(RelayMessage message) {
    if (sendPermits.tryAcquire()) {
      threads.execute(() -> {
        try {
          synchronized (control) {
            control.sendFrame(message.encode());
          }
        } catch (IOException e) {
          close();
        } finally {
          sendPermits.release();
        }
      });
    }
  }

  /**
   * Returns whether the relay forwards bytes: those of a call from this device to itself, within
   * {@code baseTimeout} and six round trips, or those of other data connections with no pause of
   * that length.
   */
  boolean testForwarding(Duration baseTimeout) {
    long startNanos = threads.getMonotonicNanos();
    Duration timeout = baseTimeout.plus(roundTrip.multipliedBy(6));
    try (MeteredSocket socket = call(grant.handle(), dataSockets, timeout)) {
      if (awaitByte(socket, startNanos, timeout)) {
        return true;
      }
    } catch (IOException e) {
      LOG.debug("the test of relay {} has failed: {}", route.address(), e.toString());
    }
    // Bytes that were queued before a fault may have arrived at the start of the test.
    long endNanos = threads.getMonotonicNanos() + timeout.toNanos();
    while (hasForwardedWithin(timeout)) {
      if (threads.getMonotonicNanos() - endNanos >= 0) {
        return true;
      }
      LockSupport.parkNanos(TRAFFIC_POLL_INTERVAL.toNanos());
    }
    return false;
  }

  /** This device answers its own call, so a stall of this process delays the byte. */
  private static boolean awaitByte(MeteredSocket socket, long startNanos, Duration timeout)
      throws IOException {
    InputStream input = socket.getInputStream();
    socket.setSoTimeout((int) TRAFFIC_POLL_INTERVAL.toMillis());
    while (true) {
      try {
        return input.read() >= 0;
      } catch (SocketTimeoutException e) {
        if (SilenceClock.SYSTEM.measureNanos(startNanos) >= timeout.toNanos()) {
          throw e;
        }
      }
    }
  }

  /** Returns whether a data connection has received bytes within {@code interval}. */
  boolean hasForwardedWithin(Duration interval) {
    return dataSockets.hasReceivedSince(threads.getMonotonicNanos() - interval.toNanos());
  }

  @Override
  public void close() {
    control.close();
  }

  private void updatePresence(RelayMessage.Presence presence) throws ProtocolException {
    if (presence.handle() == 0) {
      handles.remove(presence.device());
    } else if (handles.size() < MAX_DEVICE_COUNT) {
      handles.put(presence.device(), presence.handle());
    } else {
      throw new ProtocolException("the relay lists more than " + MAX_DEVICE_COUNT + " devices");
    }
    listener.handlePresenceChange();
  }

  private void answerCall(RelayMessage.Call call) {
    try {
      MeteredSocket socket;
      try {
        socket = openDataSocket(new Ticket.Callee(call.secret()).encode(), dataSockets, TIMEOUT);
      } finally {
        answerPermits.release();
      }
      if (call.caller().equals(localDevice)) {
        try (socket) {
          socket.getOutputStream().write(0);
        }
      } else {
        socket.setArrivalListener(_ -> forwardingListener.run());
        listener.serveSocket(socket);
      }
    } catch (IOException e) {
      LOG.debug("cannot answer a call through relay {}: {}", route.address(), e.toString());
    }
  }

  private MeteredSocket call(long calleeHandle, SocketRegistry scope, Duration timeout)
      throws IOException {
    return openDataSocket(signTicket(calleeHandle).encode(), scope, timeout);
  }

  private Ticket signTicket(long calleeHandle) {
    return Ticket.Caller.sign(
        grant.handle(), calleeHandle, sequence.incrementAndGet(), grant.secret());
  }

  /** Dials the control connection's host, because a name may stand for several relays. */
  private void connectSocket(MeteredSocket socket, Duration timeout) throws IOException {
    socket.connect(
        new InetSocketAddress(control.getRemoteHost(), route.address().port()),
        (int) timeout.toMillis());
  }

  private void openSpare() {
    CompletableFuture<MeteredSocket> pending = new CompletableFuture<>();
    spare.set(pending);
    dataSockets.addDisableListener(() -> pending.completeExceptionally(new IOException("closed")));
    threads.execute(() -> {
      try {
        pending.complete(openDataSocket(new byte[0], dataSockets, SPARE_LIFETIME));
      } catch (IOException e) {
        pending.completeExceptionally(e);
      }
    });
    var _ =
        threads.schedule(
            () -> {
              if (spare.compareAndSet(pending, null)) {
                var _ = pending.thenAccept(MeteredSocket::close);
              }
            },
            SPARE_LIFETIME);
  }

  private MeteredSocket openDataSocket(byte[] ticket, SocketRegistry scope, Duration timeout)
      throws IOException {
    MeteredSocket socket = new MeteredSocket();
    socket.setRoute(route);
    try {
      dataSockets.register(socket);
      scope.register(socket);
      connectSocket(socket, timeout);
      socket.getOutputStream().write(ticket);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  private RelayMessage readMessage() throws IOException {
    try {
      RelayMessage message = RelayMessage.decode(control.readFrame(RelayMessage.MAX_FRAME_BYTES));
      if (message instanceof RelayMessage.Refused refused) {
        throw new IOException("refused: " + refused.reason().replaceAll("\\p{C}", "?"));
      }
      return message;
    } catch (MalformedDataException e) {
      throw new ProtocolException("malformed relay message: " + e.getMessage());
    }
  }
}
