package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Connects to a device through the first of its addresses that works, as in RFC 8305. */
final class Dialer {
  static final long ATTEMPT_DELAY_NANOS = Duration.ofMillis(150).toNanos();

  /** Allows one retransmitted SYN; after that a new attempt is faster than TCP's own backoff. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** {@code host} is one IP address of {@code address}, or null before the lookup. */
  private record Target(Address address, @Nullable InetAddress host) {}

  private record Outcome(
      MeteredSocket socket, @Nullable Connection connection, @Nullable IOException failure) {}

  private final Tls tls;
  private final SocketRegistry sockets;
  private final Executor executor;
  private final BiConsumer<DeviceId, Address> mismatchListener;

  Dialer(Tls tls, SocketRegistry sockets, Executor executor) {
    this(tls, sockets, executor, (_, _) -> {});
  }

  /** {@code mismatchListener} gets each device that answers instead of the expected one. */
  Dialer(
      Tls tls,
      SocketRegistry sockets,
      Executor executor,
      BiConsumer<DeviceId, Address> mismatchListener) {
    this.mismatchListener = mismatchListener;
    this.tls = tls;
    this.sockets = sockets;
    this.executor = executor;
  }

  /** Returns a connection whose other side has proved that it is {@code device}. */
  Connection connect(DeviceId device, List<Address> addresses, Duration timeout)
      throws IOException {
    return connect(device, addresses, timeout, () -> {});
  }

  /** {@code connectListener} runs for each TCP connection, before its TLS handshake. */
  Connection connect(
      DeviceId device, List<Address> addresses, Duration timeout, Runnable connectListener)
      throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    // An attempt adds the further IP addresses of its host name before it reports its outcome.
    Queue<Target> targets = new ConcurrentLinkedQueue<>();
    addresses.forEach(address -> targets.add(new Target(address, null)));
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    List<MeteredSocket> attempts = new ArrayList<>();
    IOException firstFailure = null;
    boolean hasTimedOut = false;
    try {
      for (int failureCount = 0; failureCount < attempts.size() || !targets.isEmpty(); ) {
        Target target = targets.poll();
        if (target != null) {
          MeteredSocket socket = new MeteredSocket();
          attempts.add(socket);
          sockets.register(socket);
          executor.execute(() ->
              outcomes.add(attemptConnection(socket, device, target, targets, connectListener)));
        }
        long remainingNanos = deadline - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new SocketTimeoutException("no answer from " + addresses + " in time");
        }
        Outcome outcome =
            outcomes.poll(Math.min(remainingNanos, ATTEMPT_DELAY_NANOS), TimeUnit.NANOSECONDS);
        if (outcome != null && outcome.connection() != null) {
          attempts.remove(outcome.socket());
          return outcome.connection();
        }
        if (outcome != null) {
          failureCount++;
          firstFailure = firstFailure == null ? outcome.failure() : firstFailure;
          hasTimedOut |= outcome.failure() instanceof SocketTimeoutException;
        }
      }
      if (firstFailure == null) {
        throw new IOException("no address is known");
      }
      // An address that timed out may work at the next attempt.
      throw hasTimedOut ? new SocketTimeoutException(firstFailure.getMessage()) : firstFailure;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while connecting to " + addresses);
    } finally {
      attempts.forEach(MeteredSocket::close);
    }
  }

  /** Returns the first IP address of {@code target}, and adds the others to {@code targets}. */
  private static InetAddress resolveHost(Target target, Queue<Target> targets) throws IOException {
    if (target.host() != null) {
      return target.host();
    }
    InetAddress[] hosts = InetAddress.getAllByName(target.address().host());
    Arrays.stream(hosts).skip(1).forEach(host -> targets.add(new Target(target.address(), host)));
    return hosts[0];
  }

  private Outcome attemptConnection(
      MeteredSocket socket,
      DeviceId device,
      Target target,
      Queue<Target> targets,
      Runnable connectListener) {
    Address address = target.address();
    try {
      socket.connect(
          new InetSocketAddress(resolveHost(target, targets), address.port()),
          CONNECT_TIMEOUT_MILLIS);
      connectListener.run();
      Connection connection = tls.performHandshake(socket, address);
      if (!connection.getDevice().equals(device)) {
        mismatchListener.accept(connection.getDevice(), address);
        throw new IOException("another device answers there");
      }
      return new Outcome(socket, connection, null);
    } catch (IOException e) {
      socket.close();
      String message = address + ": " + e.getMessage();
      return new Outcome(
          socket,
          null,
          e instanceof SocketTimeoutException
              ? new SocketTimeoutException(message)
              : new IOException(message, e));
    }
  }
}
