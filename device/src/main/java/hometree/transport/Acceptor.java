package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.runtime.TaskRunner;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.membership.Hello;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.Refusal;
import hometree.transport.membership.RefusedException;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and authorizes inbound connections, within limits of time and count. */
final class Acceptor {
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MEMBER_RECORD_TIMEOUT = Duration.ofSeconds(3);

  /** A restored owner that does not know the reader yet must answer it within P2's 3 s. */
  private static final Duration STREAM_RECORD_TIMEOUT = Duration.ofMillis(300);

  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

  /** Takes over a connection that may be served. */
  interface Dispatcher {
    void dispatch(Connection connection, Hello hello) throws IOException, InterruptedException;
  }

  private final Tls tls;
  private final DeviceId localDevice;
  private final DeviceId household;
  private final PeerDirectory directory;
  private final SocketRegistry sockets;
  private final TaskGroup threads;
  private final HandshakeLimiter handshakes = new HandshakeLimiter();

  Acceptor(
      Tls tls,
      DeviceId household,
      PeerDirectory directory,
      SocketRegistry sockets,
      TaskGroup threads) {
    this.tls = tls;
    this.localDevice = tls.getKey().getDeviceId();
    this.household = household;
    this.directory = directory;
    this.sockets = sockets;
    this.threads = threads;
  }

  /** Returns at once. {@code dispatcher} gets members, and non-members that request to join. */
  void accept(MeteredSocket socket, Dispatcher dispatcher) {
    if (sockets.isEnabled()) {
      handshakes.addSocket(socket);
      threads.execute(() -> serve(socket, dispatcher));
    } else {
      socket.close();
    }
  }

  /** Like {@link #accept}, on the calling thread. */
  void serveSocket(MeteredSocket socket, Dispatcher dispatcher) {
    handshakes.addSocket(socket);
    serve(socket, dispatcher);
  }

  private void serve(MeteredSocket socket, Dispatcher dispatcher) {
    TaskRunner.Timer timeout = SilenceTimer.startTimer(threads, HANDSHAKE_TIMEOUT, socket::close);
    try (socket) {
      Connection connection;
      Hello hello;
      try {
        sockets.register(socket);
        connection = tls.performHandshake(socket, null);
        hello = readAuthorizedHello(connection);
        if (hello.purpose().isOpenToNonMembers()) {
          // A non-member stays within the limits until its connection ends.
          dispatcher.dispatch(connection, hello);
          return;
        }
      } finally {
        timeout.cancel();
        handshakes.removeSocket(socket);
      }
      connection.setReadTimeout(HANDSHAKE_TIMEOUT);
      dispatcher.dispatch(connection, hello);
    } catch (IOException | InterruptedException e) {
      LOG.debug("the connection from {} ended: {}", socket.getInetAddress(), e.toString());
    }
  }

  private Hello readAuthorizedHello(Connection connection)
      throws IOException, InterruptedException {
    try {
      Hello hello = Hello.read(connection);
      Refusal refusal = findRefusal(connection.getDevice(), hello);
      if (refusal == Refusal.RETIRED) {
        throw new RefusedException(
            refusal, directory.getMembership().log().collectRetirementsOf(connection.getDevice()));
      }
      if (refusal != null) {
        throw new RefusedException(refusal);
      }
      return hello;
    } catch (RefusedException e) {
      connection.sendFrame(Hello.encodeRefusal(e));
      throw e;
    }
  }

  private @Nullable Refusal findRefusal(DeviceId device, Hello hello) throws InterruptedException {
    if (device.equals(localDevice)) {
      return Refusal.SAME_DEVICE;
    }
    if (hello.purpose().isOpenToNonMembers()) {
      return directory.getMembership().retired().contains(device) ? Refusal.RETIRED : null;
    }
    directory.offerStatements(hello.keyStatements());
    return hello.household().equals(household)
        ? directory.awaitVerdict(
            device,
            hello.admissions(),
            hello.purpose() == Hello.Purpose.STREAM ? STREAM_RECORD_TIMEOUT : MEMBER_RECORD_TIMEOUT)
        : Refusal.OTHER_HOUSEHOLD;
  }
}
