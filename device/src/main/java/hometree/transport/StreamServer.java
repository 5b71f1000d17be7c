package hometree.transport;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.content.peer.ContentServer;
import hometree.model.DeviceId;
import hometree.runtime.SystemTaskRunner;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.TunnelSocket;
import hometree.transport.route.Route;
import hometree.transport.route.Router;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the streams that other devices request, and forwards their tunnels. Thread-safe. */
final class StreamServer {
  private static final Logger LOG = LoggerFactory.getLogger(StreamServer.class);
  private static final int MAX_FORWARDED_JOIN_COUNT = 16;
  private static final int TUNNEL_BUFFER_BYTES = 16 * 1024;

  private final Router router;
  private final StreamDialer dialer;
  private final Executor executor;
  private final Supplier<TransportHandler> handlerSupplier;
  private final Consumer<MeteredSocket> tunnelServer;

  /** A tunnel takes two virtual threads and the buffers of two connections. */
  private final TunnelLimiter memberTunnels =
      new TunnelLimiter(ContentServer.MAX_STREAM_COUNT, System::nanoTime);

  /** Separate, so that non-members cannot take the tunnels of members. */
  private final Semaphore joinPermits = new Semaphore(MAX_FORWARDED_JOIN_COUNT);

  /** {@code tunnelServer} serves a tunnel that ends here like an accepted socket, and blocks. */
  StreamServer(
      Router router,
      StreamDialer dialer,
      Executor executor,
      Supplier<TransportHandler> handlerSupplier,
      Consumer<MeteredSocket> tunnelServer) {
    this.router = router;
    this.dialer = dialer;
    this.executor = executor;
    this.handlerSupplier = handlerSupplier;
    this.tunnelServer = tunnelServer;
  }

  /** Serves a member's stream, whose hellos have been exchanged, until it ends. */
  void serveStream(Connection connection) throws IOException {
    connection.setReadTimeout(Acceptor.HANDSHAKE_TIMEOUT);
    StreamRequest request = StreamRequest.decode(connection.readHandshakeFrame());
    connection.setReadTimeout(Duration.ZERO);
    switch (request.service()) {
      case CONTENT -> handlerSupplier.get().serveContent(connection.getDevice(), connection);
      case UPLOAD ->
          SystemTaskRunner.runBlocking(
              () -> handlerSupplier.get().serveUploads(connection.getDevice(), connection));
      case PADDING -> SystemTaskRunner.runBlocking(() -> InterfaceSelector.sendPadding(connection));
      case TUNNEL -> {
        if (connection.getRoute() instanceof Route.Chain) {
          throw new ProtocolException("a tunnel cannot carry another tunnel");
        }
        if (request.path().isEmpty()) {
          Route route = new Route.Chain(List.of(connection.getDevice()), 2);
          tunnelServer.accept(new TunnelSocket(connection, route));
        } else {
          try (TunnelLimiter.Permit permit =
              memberTunnels.acquirePermit(Acceptor.HANDSHAKE_TIMEOUT, connection::close)) {
            forwardTunnel(connection, request.path(), permit::recordActivity);
          }
        }
      }
    }
  }

  /**
   * Connects a non-member to the inviter that it names. The inviter authenticates it, and the
   * caller limits the connection's duration.
   */
  void forwardJoin(Connection connection) throws IOException {
    DeviceId inviter;
    try {
      inviter = new ByteReader(connection.readHandshakeFrame()).readDeviceId();
    } catch (MalformedDataException e) {
      throw new ProtocolException("malformed request to forward a join: " + e.getMessage());
    }
    List<Route> routes = router.isReachable(inviter) ? router.rankRoutes(inviter) : List.of();
    if (!routes.isEmpty() && !(connection.getRoute() instanceof Route.Chain)) {
      List<DeviceId> path = new ArrayList<>(List.of(inviter));
      if (routes.getFirst() instanceof Route.Chain chain) {
        path.addAll(0, chain.members());
      }
      if (!joinPermits.tryAcquire()) {
        throw new IOException("this device has reached its limit of forwarded joins");
      }
      try {
        forwardTunnel(connection, path, () -> {});
      } finally {
        joinPermits.release();
      }
    }
  }

  private void forwardTunnel(Connection inbound, List<DeviceId> path, Runnable activityListener)
      throws IOException {
    try (Connection outbound = dialer.openTunnel(path, Acceptor.HANDSHAKE_TIMEOUT)) {
      // Both threads can be blocked on the other connection when one is closed.
      inbound.getSocket().addCloseListener(_ -> outbound.close());
      outbound.getSocket().addCloseListener(_ -> inbound.close());
      executor.execute(() -> copyBytes(outbound, inbound, activityListener));
      activityListener.run();
      copyBytes(inbound, outbound, activityListener);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields does leave its carrier.
  private static void copyBytes(Connection source, Connection target, Runnable activityListener) {
    try (source;
        target) {
      byte[] buffer = new byte[TUNNEL_BUFFER_BYTES];
      for (int count; (count = source.getInput().read(buffer)) >= 0; ) {
        target.getOutput().write(buffer, 0, count);
        activityListener.run();
        if (count == buffer.length) {
          Thread.yield(); // A tunnel that never waits would keep its carrier from the links.
        }
      }
    } catch (IOException e) {
      LOG.debug("the tunnel from {} has ended: {}", source.getDevice(), e.toString());
    }
  }
}
