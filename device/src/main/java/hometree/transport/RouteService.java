package hometree.transport;

import hometree.content.ContentStream;
import hometree.content.PathState;
import hometree.model.DeviceId;
import hometree.runtime.SystemTaskRunner;
import hometree.runtime.TaskGroup;
import hometree.transport.channel.Connection;
import hometree.transport.channel.ConnectionRace;
import hometree.transport.channel.Link;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.discovery.Prober;
import hometree.transport.membership.Hello;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.relay.RelayPool;
import hometree.transport.route.PathMonitor;
import hometree.transport.route.Route;
import hometree.transport.route.RouteMessage;
import hometree.transport.route.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link Router} to the links, the relays and the streams. Thread-safe. */
final class RouteService implements RelayPool.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RouteService.class);

  /** While a direct neighbor's bytes keep arriving, probes would only take its bandwidth. */
  private static final Duration MIN_SILENCE_FOR_PROBES = Duration.ofMillis(200);

  /** The delay between attempts to replace a relayed link doubles within these limits. */
  private static final Duration MIN_UPGRADE_DELAY = Duration.ofSeconds(5);

  private static final Duration MAX_UPGRADE_DELAY = Duration.ofHours(1);

  /** What routes need from the links. */
  interface Links {
    TransportHandler getHandler();

    /** Serves {@code socket} like an accepted one, until it ends. */
    void serveSocket(MeteredSocket socket);

    /** Makes a link of {@code connection}, which this device has dialed, or closes it. */
    void establishLink(Peer peer, Connection connection, Hello.Purpose purpose) throws IOException;
  }

  private final DeviceId localDevice;
  private final Peers peers;
  private final PeerDirectory directory;
  private final HelloFactory hellos;
  private final SocketRegistry sockets;
  private final TaskGroup threads;
  private final Links links;
  private final RelayPool relays;
  private final Router router;
  private final LinkDatagrams datagrams;
  private final PathMonitor paths;
  private final StreamDialer dialer;
  private final StreamServer server;
  private final InterfaceSelector interfaces;
  private final BypassLinks bypassLinks;
  private final VolumeQueries volumeQueries;
  private final Set<DeviceId> pendingPings = ConcurrentHashMap.newKeySet();
  private final Set<Route.Relayed> reportedRelays = new HashSet<>();

  RouteService(
      DeviceId household,
      DeviceId localDevice,
      Peers peers,
      PeerDirectory directory,
      HelloFactory hellos,
      Dialer addressDialer,
      Dialer relayDialer,
      Prober prober,
      SocketRegistry sockets,
      TaskGroup threads,
      Links links) {
    this.localDevice = localDevice;
    this.peers = peers;
    this.directory = directory;
    this.hellos = hellos;
    this.sockets = sockets;
    this.threads = threads;
    this.links = links;
    relays = new RelayPool(household, localDevice, relayDialer, sockets, threads, this);
    router =
        new Router(
            localDevice,
            new RouterActions(peers, directory, relays, threads, this::dialRelayedLink),
            SystemTaskRunner.INSTANCE);
    datagrams = new LinkDatagrams(prober, peers);
    paths = new PathMonitor(localDevice, datagrams, router, SystemTaskRunner.INSTANCE);
    dialer =
        new StreamDialer(peers, directory, router, relays, addressDialer, hellos, sockets, threads);
    server = new StreamServer(router, dialer, threads, links::getHandler, links::serveSocket);
    interfaces = new InterfaceSelector(directory, dialer, hellos, threads);
    bypassLinks = new BypassLinks(peers, threads, this::rankRoutes, this::dialBypassLink);
    volumeQueries =
        new VolumeQueries(
            localDevice, peers, this::rankRoutes, () -> links.getHandler().reportVolumes());
  }

  VolumeQueries getVolumeQueries() {
    return volumeQueries;
  }

  RelayPool getRelays() {
    return relays;
  }

  StreamServer getServer() {
    return server;
  }

  DialBack getDialBack() {
    return dialer.getDialBack();
  }

  boolean isReachable(DeviceId device) {
    Peer peer = peers.getPeer(device);
    return peer.isConnected()
        || (router.isReachable(device)
            && sockets.isEnabled()
            && !peer.refusesThisDevice()
            && directory.isAuthorized(device));
  }

  /** Returns the routes to {@code device}, the one that a new stream would take first. */
  List<Route> rankRoutes(DeviceId device) {
    return isReachable(device) ? router.rankRoutes(device) : List.of();
  }

  ContentStream openContentStream(DeviceId device, StreamRequest request, Duration timeout)
      throws IOException {
    Peer peer = peers.getPeer(device);
    List<Route> routes = rankRoutes(device);
    boolean racesAllRoutes = routes.isEmpty() || !peer.isRouteProven(routes.getFirst());
    long startNanos = System.nanoTime();
    try {
      Connection connection = dialer.openStream(device, routes, request, timeout);
      return new RoutedStream(
          connection,
          peer,
          routes.isEmpty() ? Route.DIRECT : routes.getFirst(),
          router,
          interfaces);
    } catch (IOException e) {
      if (!paths.isBackoffExpected(device)) {
        peer.recordDialFailure(startNanos, racesAllRoutes);
      }
      throw e;
    }
  }

  PathState getPathState(DeviceId device) {
    return paths.getState(device);
  }

  /** See {@link hometree.content.ContentPeers#getSilence}. */
  Duration getSilence(DeviceId device) {
    Peer peer = peers.getPeer(device);
    return peer.isDialable() || paths.isBackoffExpected(device)
        ? peer.getSilence()
        : ChronoUnit.FOREVER.getDuration();
  }

  /**
   * Makes {@code device} send something, over whichever route still works. The caller awaits a
   * response, which it could not read while waiting for the router's lock.
   */
  void sendPing(DeviceId device) {
    if (pendingPings.add(device)) {
      threads.execute(() -> {
        try {
          probeDevice(device);
        } finally {
          pendingPings.remove(device);
        }
      });
    }
  }

  private void probeDevice(DeviceId device) {
    Peer peer = peers.getPeer(device);
    List<Route> routes = rankRoutes(device);
    paths.probeRoutes(device, routes);
    if (paths.getState(device) != PathState.CONGESTED) {
      peer.listLinks().forEach(Link::sendPing);
    }
    if (peer.hasDirectLink() && getSilence(device).compareTo(MIN_SILENCE_FOR_PROBES) < 0) {
      return;
    }
    router.probeRoutes(device);
    for (Route.Relayed relay : router.listSilentRelays(device)) {
      relays.requestTest(relay);
    }
    // A relay that passes probes and no streams would otherwise keep the reader waiting.
    if (!routes.isEmpty() && routes.getFirst() instanceof Route.Relayed relay) {
      relays.requestTest(relay);
    }
  }

  /** Tests the relay of each link that replication has found stalled. Call it periodically. */
  void testStalledLinks() {
    for (Peer peer : peers.getPeers()) {
      if (peer.isConnected() && !peer.hasDirectLink()) {
        for (Link link : peer.listLinks()) {
          if (link.getConnection().getRoute() instanceof Route.Relayed relay
              && link.getChannel().getFailureDetector().isStalled()) {
            relays.requestTest(relay);
          }
        }
      }
    }
  }

  void handleDatagram(byte[] datagram, InetSocketAddress source) {
    datagrams.handleDatagram(datagram, source, paths::handleProbe);
  }

  /** {@code routedLink} is the cheapest link to the device of {@code link}. */
  void addLink(Link link, Hello peerHello, Link routedLink) {
    datagrams.addLink(link, hellos.getRunId(), peerHello);
    routeOverLink(routedLink);
    interfaces.forgetMeasurement(link.getDevice());
    handlePresenceChange(); // The link may have admitted the device.
    if (!link.isDirect() && localDevice.compareTo(link.getDevice()) < 0) {
      scheduleUpgrade(link, MIN_UPGRADE_DELAY);
    }
  }

  void routeOverLink(Link link) {
    router.addLink(link.getDevice(), link.getConnection().getRoute());
  }

  /**
   * Links to {@code awaited}, and to the members whose changes must pass one of {@code stalled}.
   */
  void updateBypassLinks(Set<DeviceId> awaited, Set<DeviceId> stalled) {
    Set<DeviceId> required = new HashSet<>(awaited);
    required.addAll(router.findDevicesBehind(stalled));
    bypassLinks.updateLinks(required);
  }

  /** Reports that the last link to {@code device} has ended. */
  void removeLink(DeviceId device) {
    router.removeLink(device);
  }

  /** Handles a message from the link to {@code peer}. Never blocks. */
  void handleMessage(Peer peer, RouteMessage message) {
    switch (message) {
      case RouteMessage.Advertisement advertisement ->
          router.handleAdvertisement(peer.getId(), advertisement);
      case RouteMessage.Probe probe -> router.handleProbe(peer.getId(), probe);
      case RouteMessage.VolumeQuery query -> volumeQueries.handleQuery(peer, query);
      case RouteMessage.PunchRequest request ->
          dialer.getPuncher().handleRequest(peer, request.token(), sockets, links::serveSocket);
      case RouteMessage.PunchAddress address -> dialer.getPuncher().handleAddress(peer, address);
      case RouteMessage.DialBack request -> {
        if (peer.getDialBackPermits().tryAcquire()) {
          threads.execute(() -> serveDialBack(peer, request.token()));
        }
      }
    }
  }

  @Override
  public synchronized void handlePresenceChange() {
    Map<Route.Relayed, Set<DeviceId>> devices = relays.getDevices();
    reportedRelays.addAll(devices.keySet());
    for (Route.Relayed relay : reportedRelays) {
      router.setRelayedDevices(
          relay,
          devices.getOrDefault(relay, Set.of()).stream()
              .filter(directory::isAuthorized)
              .collect(Collectors.toSet()));
    }
    reportedRelays.retainAll(devices.keySet());
  }

  @Override
  public boolean expectsCall() {
    return directory.getMembership().active().size() > 1
        && peers.getPeers().stream().noneMatch(Peer::isConnected);
  }

  @Override
  public void handleProbeReply(Route.Relayed relay, DeviceId device, long sentNanos) {
    router.handleProbeReply(device, relay, sentNanos);
  }

  @Override
  public void serveSocket(MeteredSocket socket) {
    links.serveSocket(socket);
  }

  private void serveDialBack(Peer peer, long token) {
    try (Connection connection = dialOnRequest(peer, token)) {
      server.serveStream(connection);
    } catch (IOException e) {
      LOG.debug("cannot dial back to device {}: {}", peer.getId(), e.toString());
    }
  }

  private Connection dialOnRequest(Peer peer, long token) throws IOException {
    try {
      return dialer.dialStream(
          peer,
          directory.getAddresses(peer.getId()),
          hellos.createHello(Hello.Purpose.DIAL_BACK, peer, token),
          Acceptor.HANDSHAKE_TIMEOUT);
    } finally {
      peer.getDialBackPermits().release();
    }
  }

  /** Tries a simultaneous open after {@code delay}, by when a backlog has usually crossed. */
  private void scheduleUpgrade(Link link, Duration delay) {
    var _ =
        threads.schedule(
            () -> {
              Peer peer = peers.getPeer(link.getDevice());
              if (link.isClosed()) {
                return;
              }
              try {
                dialLink(peer, Hello.Purpose.SYNC, scope -> dialer.connectThroughNats(peer, scope));
              } catch (IOException e) {
                LOG.debug("the link to device {} stays relayed: {}", peer.getId(), e.toString());
                scheduleUpgrade(
                    link, Collections.min(List.of(delay.multipliedBy(2), MAX_UPGRADE_DELAY)));
              }
            },
            delay);
  }

  private void dialRelayedLink(Peer peer, Route.Relayed relay) {
    try {
      dialLink(peer, Hello.Purpose.SYNC, scope -> dialer.connectThroughRelay(peer, relay, scope));
    } catch (IOException e) {
      peer.recordFailure(e);
      relays.requestTest(relay);
    }
  }

  private void dialBypassLink(Peer peer, Route route) throws IOException {
    dialLink(
        peer,
        Hello.Purpose.BYPASS,
        scope ->
            route instanceof Route.Relayed relay
                ? dialer.connectThroughRelay(peer, relay, scope)
                : dialer.connectThroughChain(
                    peer, (Route.Chain) route, Acceptor.HANDSHAKE_TIMEOUT, scope));
  }

  private void dialLink(Peer peer, Hello.Purpose purpose, ConnectionRace.Attempt attempt)
      throws IOException {
    SocketRegistry scope = sockets.createChild();
    var timeout =
        SilenceTimer.startTimer(threads, Acceptor.HANDSHAKE_TIMEOUT, () -> scope.setEnabled(false));
    try {
      links.establishLink(peer, attempt.connect(scope), purpose);
    } catch (IOException e) {
      scope.setEnabled(false);
      throw e;
    } finally {
      timeout.cancel();
    }
  }
}
