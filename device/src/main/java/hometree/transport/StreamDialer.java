package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.ConnectionRace;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.channel.TunnelSocket;
import hometree.transport.dial.Dialer;
import hometree.transport.membership.Hello;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.relay.RelayPool;
import hometree.transport.route.Route;
import hometree.transport.route.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Opens streams to members, each over the first of their routes that works. Thread-safe. */
final class StreamDialer {
  /** With six round trips, how long a route has before the next is tried as well. */
  private static final Duration ROUTE_DELAY = Duration.ofMillis(400);

  private static final int MAX_RACED_ROUTE_COUNT = 4;

  private final Peers peers;
  private final PeerDirectory directory;
  private final Router router;
  private final RelayPool relays;
  private final Dialer dialer;
  private final HelloFactory hellos;
  private final SocketRegistry sockets;
  private final Executor executor;
  private final DialBack dialBack = new DialBack();
  private final HolePuncher puncher;

  StreamDialer(
      Peers peers,
      PeerDirectory directory,
      Router router,
      RelayPool relays,
      Dialer dialer,
      HelloFactory hellos,
      SocketRegistry sockets,
      Executor executor) {
    this.peers = peers;
    this.directory = directory;
    this.router = router;
    this.relays = relays;
    this.dialer = dialer;
    this.hellos = hellos;
    this.sockets = sockets;
    this.executor = executor;
    puncher = new HolePuncher(relays, executor);
  }

  DialBack getDialBack() {
    return dialBack;
  }

  HolePuncher getPuncher() {
    return puncher;
  }

  /** Opens a stream to {@code device} over one of {@code routes}, or directly if there is none. */
  Connection openStream(
      DeviceId device, List<Route> routes, StreamRequest request, Duration timeout)
      throws IOException {
    return openStream(device, routes, request, timeout, sockets);
  }

  /** Returns a stream to the first device of {@code path} whose bytes are forwarded to the last. */
  Connection openTunnel(List<DeviceId> path, Duration timeout) throws IOException {
    return openTunnel(path, timeout, sockets);
  }

  /** Dials a stream to {@code peer} at one of {@code addresses}, and exchanges the hellos. */
  Connection dialStream(Peer peer, List<Address> addresses, Hello hello, Duration timeout)
      throws IOException {
    return dialStream(peer, addresses, hello, timeout, sockets);
  }

  /** Returns a TLS connection to {@code peer} through {@code relay}, before any hello. */
  Connection connectThroughRelay(Peer peer, Route.Relayed relay, SocketRegistry scope)
      throws IOException {
    return connectOver(relays.connect(relay, peer.getId(), scope), peer);
  }

  /** Returns a TLS connection to {@code peer} through {@code chain}, before any hello. */
  Connection connectThroughChain(
      Peer peer, Route.Chain chain, Duration timeout, SocketRegistry scope) throws IOException {
    List<DeviceId> path = Stream.concat(chain.members().stream(), Stream.of(peer.getId())).toList();
    return connectOver(new TunnelSocket(openTunnel(path, timeout, scope), chain), peer);
  }

  /** Returns a TLS connection to {@code peer} by a simultaneous open, before any hello. */
  Connection connectThroughNats(Peer peer, SocketRegistry scope) throws IOException {
    return connectOver(puncher.requestSocket(peer, scope), peer);
  }

  private Connection openTunnel(List<DeviceId> path, Duration timeout, SocketRegistry scope)
      throws IOException {
    List<Route> routes =
        router.rankRoutes(path.getFirst()).stream()
            .filter(route -> !(route instanceof Route.Chain))
            .toList();
    if (routes.isEmpty()) {
      throw new IOException("there is no link to device " + path.getFirst());
    }
    StreamRequest request =
        new StreamRequest(StreamRequest.Service.TUNNEL, path.subList(1, path.size()));
    return openStream(path.getFirst(), routes, request, timeout, scope);
  }

  private Connection openStream(
      DeviceId device,
      List<Route> routes,
      StreamRequest request,
      Duration timeout,
      SocketRegistry scope)
      throws IOException {
    if (!directory.isAuthorized(device)) {
      throw new IOException("the device is not an active member");
    }
    Peer peer = peers.getPeer(device);
    Connection connection;
    if (routes.isEmpty() || routes.equals(List.of(Route.DIRECT))) {
      connection = connectDirectly(peer, timeout, scope);
    } else {
      Duration roundTrip = router.getRoundTrip(device, routes.getFirst());
      ConnectionRace race =
          new ConnectionRace(
              executor,
              ROUTE_DELAY.plus(roundTrip.multipliedBy(6)),
              () -> peer.isRouteProven(routes.getFirst()));
      // More handshakes would only load the link of a device that answers on no route.
      Stream.concat(
              routes.stream().limit(1),
              routes.stream().skip(1).filter(route -> !router.isSilent(device, route)))
          .limit(MAX_RACED_ROUTE_COUNT)
          .forEach(route -> race.addAttempt(child -> connect(peer, route, timeout, child)));
      connection = race.awaitWinner(scope, timeout, "device " + device);
    }
    try {
      connection.sendFrame(request.encode());
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private Connection connect(Peer peer, Route route, Duration timeout, SocketRegistry scope)
      throws IOException {
    Hello hello = hellos.createHello(Hello.Purpose.STREAM, peer);
    return switch (route) {
      case Route.Direct _ -> connectDirectly(peer, timeout, scope);
      case Route.Relayed relay ->
          exchangeHellos(connectThroughRelay(peer, relay, scope), peer, hello, timeout);
      case Route.Chain chain ->
          exchangeHellos(connectThroughChain(peer, chain, timeout, scope), peer, hello, timeout);
    };
  }

  private Connection connectOver(MeteredSocket socket, Peer peer) throws IOException {
    // Only the far end sends on such a socket, so its first byte shows that the route works.
    socket.setArrivalListener(_ -> peer.markRouteProven(socket.getRoute()));
    return dialer.connectOver(socket, peer.getId());
  }

  /** If the peer dialed the link, races both directions, the one that last worked first. */
  private Connection connectDirectly(Peer peer, Duration timeout, SocketRegistry scope)
      throws IOException {
    Hello hello = hellos.createHello(Hello.Purpose.STREAM, peer);
    if (peer.hasPunchedLink()) {
      ConnectionRace race = new ConnectionRace(executor, timeout);
      race.addAttempt(
          child -> exchangeHellos(connectThroughNats(peer, child), peer, hello, timeout));
      return race.awaitWinner(scope, timeout, "device " + peer.getId());
    }
    ConnectionRace.Attempt outbound =
        child -> dialStream(peer, directory.getAddresses(peer.getId()), hello, timeout, child);
    if (!peer.hasInboundLink()) {
      return outbound.connect(scope);
    }
    List<ConnectionRace.Attempt> attempts =
        List.of(outbound, child -> dialBack.requestConnection(peer, timeout, child));
    ConnectionRace race =
        new ConnectionRace(executor, Dialer.ATTEMPT_DELAY, () -> peer.isRouteProven(Route.DIRECT));
    (peer.isDialingBack() ? attempts.reversed() : attempts).forEach(race::addAttempt);
    Connection connection = race.awaitWinner(scope, timeout, "device " + peer.getId());
    peer.setDialingBack(connection.getDialedAddress() == null);
    return connection;
  }

  private Connection dialStream(
      Peer peer, List<Address> addresses, Hello hello, Duration timeout, SocketRegistry scope)
      throws IOException {
    long startNanos = System.nanoTime();
    Connection connection =
        dialer.withScope(scope).connect(peer.getId(), addresses, timeout, peer::markDialable);
    // Only after TLS, because another device may accept TCP connections at one of the addresses.
    peer.markRouteProven(Route.DIRECT);
    return exchangeHellos(
        connection, peer, hello, timeout.minusNanos(System.nanoTime() - startNanos));
  }

  private static Connection exchangeHellos(
      Connection connection, Peer peer, Hello hello, Duration timeout) throws IOException {
    try {
      connection.attributeTo(peer.getTraffic());
      peer.addStream(connection);
      connection.sendFrame(hello.encode());
      connection.setReadTimeout(timeout);
      Hello.read(connection);
      connection.setReadTimeout(Duration.ZERO);
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }
}
