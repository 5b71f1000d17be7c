package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.sync.peer.FailureDetector;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.Link;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Membership;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.Refusal;
import hometree.transport.membership.RefusedException;
import hometree.transport.membership.RetirementNotice;
import hometree.transport.membership.TransportStore;
import hometree.transport.route.Route;
import hometree.transport.route.RouteMessage;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dials and accepts connections, and runs one link per member. Thread-safe. */
final class LinkManager implements RouteService.Links {
  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);

  /** A link that ends sooner does not restart the backoff. */
  private static final Duration STABLE_LINK_AGE = Duration.ofSeconds(1);

  /** How long a link may stay silent after the ping that follows a wake or a change of network. */
  private static final Duration LINK_TEST_TIMEOUT = Duration.ofSeconds(2);

  private final DeviceId localDevice;
  private final TransportStore store;
  private final PeerDirectory directory;
  private final Listener listener;
  private final TaskGroup threads;
  private final SocketRegistry sockets = new SocketRegistry();
  private final Peers peers;
  private final Map<DeviceId, Redialer> redialers = new ConcurrentHashMap<>();

  /** Each running link, and whether its peer is on a local network. */
  private final Map<Link, Boolean> runningLinks = new ConcurrentHashMap<>();

  private final AtomicLong metadataBytes = new AtomicLong();
  private final Dialer dialer;
  private final HelloFactory hellos;
  private final RouteService routes;
  private final Acceptor acceptor;
  private final Introducer introducer;
  private volatile @Nullable TransportHandler handler;
  private volatile Runnable linkListener = () -> {};

  LinkManager(
      Tls tls,
      DeviceId household,
      AdmissionChain admissions,
      TransportStore store,
      PeerDirectory directory,
      Listener listener,
      TaskGroup threads) {
    this.localDevice = tls.getKey().getDeviceId();
    this.store = store;
    this.directory = directory;
    this.listener = listener;
    this.threads = threads;
    sockets.setEnabled(false);
    peers = new Peers(directory);
    hellos = new HelloFactory(household, admissions, listener);
    dialer = new Dialer(tls, sockets, threads, this::handleDiscovered);
    routes =
        new RouteService(
            household,
            localDevice,
            peers,
            directory,
            hellos,
            dialer,
            new Dialer(tls, sockets, threads),
            listener.getProber(),
            sockets,
            threads,
            this);
    introducer =
        new Introducer(
            Hello.ofIntroduction(household, admissions),
            dialer,
            directory,
            threads,
            this::handleDiscovered);
    acceptor = new Acceptor(tls, household, directory, sockets, threads);
  }

  /** Must precede {@link #setEnabled}. {@code linkListener} runs for each new link. */
  void setHandler(TransportHandler handler, Runnable linkListener) {
    this.handler = handler;
    directory.setNoticeListener(handler::handleRetirements);
    this.linkListener = linkListener;
  }

  /** Starts accepting, and returns the result of {@link Transport#start}. */
  CompletableFuture<?> startAccepting() {
    threads.execute(
        () -> listener.runAcceptLoop(socket -> acceptor.accept(socket, this::serveInbound)));
    threads.execute(
        () -> listener.getProber().runReceiveLoop(this::handleProbe, routes::handleDatagram));
    return CompletableFuture.allOf(
        redialers.keySet().stream()
            .filter(this::isDialable)
            .map(device -> getPeer(device).getFirstContact())
            .toArray(CompletableFuture<?>[]::new));
  }

  synchronized void setEnabled(boolean isEnabled) {
    sockets.setEnabled(isEnabled);
    routes.getRelays().setEnabled(isEnabled);
    redialers.forEach((device, redialer) -> redialer.setEnabled(isDialable(device)));
  }

  synchronized void setMembership(Membership membership) {
    Membership previous = directory.getMembership();
    directory.setMembership(membership);
    peers.getPeers().forEach(Peer::closeIfUnauthorized);
    routes.handlePresenceChange();
    if (!membership.log().equals(previous.log())) {
      runningLinks.keySet().forEach(this::sendRetirements);
    }
    for (DeviceId device : membership.active().keySet()) {
      if (!device.equals(localDevice)) {
        Redialer redialer = redialers.computeIfAbsent(device, this::createRedialer);
        if (!Objects.equals(membership.active().get(device), previous.active().get(device))) {
          redialer.dialNow();
        }
      }
    }
    redialers.forEach((device, redialer) -> redialer.setEnabled(isDialable(device)));
  }

  List<Address> getAddresses() {
    return hellos.getAddresses();
  }

  void refreshAddresses() {
    hellos.refreshAddresses();
  }

  Collection<Peer> getPeers() {
    return peers.getPeers();
  }

  List<DeviceId> listAbsentPeers() {
    return redialers.keySet().stream()
        .filter(device -> !getPeer(device).hasDirectLink() && isDialable(device))
        .toList();
  }

  boolean isConnected(DeviceId device) {
    return getPeer(device).isConnected();
  }

  RouteService getRoutes() {
    return routes;
  }

  long getMetadataBytes() {
    return metadataBytes.get();
  }

  /** Saves that the connected peers were seen, once per UTC day, so that an idle disk can sleep. */
  void refreshLastSeen() {
    Instant threshold = Instant.now().truncatedTo(ChronoUnit.DAYS);
    for (Peer peer : peers.getPeers()) {
      Instant lastSeen = store.findLastSeen(peer.getId());
      if (peer.isConnected() && lastSeen != null && lastSeen.isBefore(threshold)) {
        directory.recordSeen(peer.getId());
      }
    }
  }

  void reconnectAll() {
    testLinks(LINK_TEST_TIMEOUT, "no reply after a wake or a change of network");
    routes.getRelays().reconnectAll();
    redialers.values().forEach(Redialer::dialNow);
  }

  /** The kernel has kept the connections, and the peers may be as short of processor time. */
  void resumeAfterStall() {
    testLinks(FailureDetector.DEAD_TIMEOUT, "no reply after a stall of this device");
    routes.getRelays().resumeAfterStall();
    redialers.values().forEach(Redialer::dialNow);
  }

  /**
   * A peer that has closed its end of a link answers the ping with a reset, which causes a dial.
   */
  private void testLinks(Duration timeout, String closeReason) {
    for (Peer peer : peers.getPeers()) {
      long receivedBytes = peer.getTraffic().receivedBytes().get();
      for (Link link : peer.listLinks()) {
        link.sendPing();
        var _ =
            SilenceTimer.startTimer(
                threads,
                timeout,
                () -> {
                  if (peer.getTraffic().receivedBytes().get() == receivedBytes) {
                    link.close(closeReason);
                  }
                });
      }
    }
  }

  /** Dials the disconnected members at {@code source}, and returns whether to answer the probe. */
  private boolean handleProbe(Address source) {
    redialers.forEach((device, redialer) -> {
      if (!getPeer(device).hasDirectLink() && directory.getAddresses(device).contains(source)) {
        redialer.handleProbe(source);
      }
    });
    return sockets.isEnabled();
  }

  int countConnectedPeers() {
    return (int) peers.getPeers().stream().filter(Peer::isConnected).count();
  }

  private boolean isDialable(DeviceId device) {
    return sockets.isEnabled() && directory.isAuthorized(device);
  }

  Peer getPeer(DeviceId device) {
    return peers.getPeer(device);
  }

  @Override
  public void serveSocket(MeteredSocket socket) {
    acceptor.serveSocket(socket, this::serveInbound);
  }

  @Override
  public TransportHandler getHandler() {
    return Objects.requireNonNull(handler);
  }

  private Redialer createRedialer(DeviceId device) {
    Peer peer = getPeer(device);
    return new Redialer(
        peer::hasDirectLink,
        threads,
        SilenceClock.SYSTEM,
        () -> directory.getAddresses(device),
        this::computeMinRedialDelay,
        (targets, connectListener) -> dialLink(peer, targets, connectListener),
        new Random());
  }

  private void dialLink(Peer peer, List<Address> targets, Runnable connectListener)
      throws IOException {
    try {
      establishLink(
          peer,
          dialer.connect(
              peer.getId(),
              targets,
              Acceptor.HANDSHAKE_TIMEOUT,
              () -> {
                connectListener.run();
                peer.markDialable();
              }),
          Hello.Purpose.SYNC);
    } catch (IOException e) {
      peer.recordFailure(e);
      if (!peer.isConnected()) {
        peer.getFirstContact().complete(false);
      }
      throw e;
    }
  }

  /** Returns whether this device has links, and none of them stays within a local network. */
  boolean isAway() {
    return !runningLinks.isEmpty() && !runningLinks.containsValue(true);
  }

  /** A device that is away dials one member per {@link Backoff#MAX_DELAY}, not each of them. */
  private Duration computeMinRedialDelay() {
    return isAway() ? Backoff.MAX_DELAY.multipliedBy(listAbsentPeers().size()) : Duration.ZERO;
  }

  /** Dials {@code device} at once, after its addresses have changed. */
  void dialNow(DeviceId device) {
    prepareRedialer(device).dialNow();
  }

  /** An admitted device gets its redialer here, and not from {@link #setMembership}. */
  private synchronized Redialer prepareRedialer(DeviceId device) {
    Redialer redialer = redialers.computeIfAbsent(device, this::createRedialer);
    redialer.setEnabled(isDialable(device));
    return redialer;
  }

  void handleDiscovered(DeviceId device, Address address) {
    if (device.equals(localDevice) || directory.getMembership().retired().contains(device)) {
      return;
    }
    if (!directory.isAuthorized(device)) {
      introducer.startIntroduction(device, address);
    } else if (directory.addDiscovered(device, address)) {
      prepareRedialer(device).dialNow();
    }
  }

  @Override
  public void establishLink(Peer peer, Connection connection, Hello.Purpose purpose)
      throws IOException {
    boolean established = false;
    try {
      connection.attributeTo(peer.getTraffic());
      connection.setReadTimeout(Acceptor.HANDSHAKE_TIMEOUT);
      Hello hello =
          hellos
              .createHello(purpose, peer)
              .withKeyStatements(directory.getMembership().log().selectForHandshake());
      connection.sendFrame(hello.encode());
      Hello reply = Hello.read(connection);
      Link link = new Link(connection, hello.linkId(), reply.runId(), metadataBytes);
      link.setBypass(purpose == Hello.Purpose.BYPASS);
      established = peer.arbitrate(link, isArbiter(peer), reply.lostLinkId());
      if (established) {
        threads.execute(() -> runLink(peer, link, reply));
      }
    } catch (RefusedException e) {
      if (e.getRefusal() == Refusal.RETIRED) {
        // A member that does not trust the recovery key still honours what the key has reversed.
        Membership membership = directory.getMembership();
        store.recordVerdict(
            peer.getId(), !membership.log().hasReversed(e.getRetirements(), membership.retired()));
      }
      throw e;
    } finally {
      if (!established) {
        connection.close();
      }
    }
  }

  private void serveInbound(Connection connection, Hello hello)
      throws IOException, InterruptedException {
    if (hello.purpose() == Hello.Purpose.JOIN) {
      JoinExchange.serveRequest(connection, getHandler());
      return;
    }
    if (hello.purpose() == Hello.Purpose.FORWARDED_JOIN) {
      connection.sendFrame(Hello.ofJoin(hello.purpose()).encode());
      routes.getServer().forwardJoin(connection);
      return;
    }
    Peer peer = getPeer(connection.getDevice());
    connection.attributeTo(peer.getTraffic());
    connection.sendFrame(hellos.createHello(hello.purpose(), peer).encode());
    if (hello.purpose() == Hello.Purpose.INTRODUCTION) {
      return;
    }
    if (hello.purpose() == Hello.Purpose.DIAL_BACK) {
      peer.addStream(connection);
      peer.markRouteProven(Route.DIRECT);
      connection.setReadTimeout(Duration.ZERO);
      if (routes.getDialBack().offerConnection(connection, hello.linkId())) {
        connection.awaitClose(); // The acceptor closes the socket when this method returns.
      }
      return;
    }
    if (hello.purpose() == Hello.Purpose.STREAM) {
      peer.addStream(connection);
      routes.getServer().serveStream(connection);
      return;
    }
    Link link = new Link(connection, hello.linkId(), hello.runId(), metadataBytes);
    link.setBypass(hello.purpose() == Hello.Purpose.BYPASS);
    if (connection.getRoute() instanceof Route.Chain && !link.isBypass()) {
      throw new ProtocolException("only a bypass link can use a tunnel");
    }
    if (peer.arbitrate(link, isArbiter(peer), hello.lostLinkId())) {
      runLink(peer, link, hello);
    }
  }

  boolean isArbiter(Peer peer) {
    return localDevice.compareTo(peer.getId()) < 0;
  }

  private void runLink(Peer peer, Link link, Hello peerHello) {
    try {
      link.startWriting(threads);
      addRunningLink(
          link,
          peerHello,
          link.isDirect() && LocalHosts.isOnLink(link.getConnection().getRemoteHost()));
      store.recordVerdict(peer.getId(), false);
      directory.rememberAddresses(link.getConnection(), peerHello);
      TransportHandler.Receiver receiver = getHandler().openSession(link);
      try {
        if (countConnectedPeers() == 1) {
          // The end of isolation suggests that the network is back for the other members too.
          redialers.values().forEach(Redialer::dialNow);
        }
        threads.execute(linkListener);
        link.runReader(frame -> {
          if (RetirementNotice.isNotice(frame)) {
            getHandler().handleRetirements(RetirementNotice.decode(frame));
            return;
          }
          RouteMessage message = RouteMessage.decode(frame);
          if (message != null) {
            routes.handleMessage(peer, message);
            return;
          }
          receiver.receive(frame);
          peer.getFirstContact().complete(true);
        });
      } finally {
        receiver.close();
      }
    } catch (RuntimeException e) {
      LOG.warn("closing the link to {}", peer.getId(), e);
      link.close(String.valueOf(e.getMessage()));
    } finally {
      link.close("internal error");
      removeRunningLink(link);
      directory.recordSeen(peer.getId());
      peer.removeLink(link);
      if (!peer.hasDirectLink()) {
        routes.getDialBack().failRequests(peer.getId());
      }
      prepareRedialer(peer.getId())
          .handleLinkEnd(System.nanoTime() - link.getStartNanos() > STABLE_LINK_AGE.toNanos());
    }
  }

  private synchronized void addRunningLink(Link link, Hello peerHello, boolean isLocal) {
    runningLinks.put(link, isLocal);
    sendRetirements(link);
    if (!link.isClosed() && !link.isBypass()) {
      routes.addLink(link, peerHello, findRoutedLink(link.getDevice()).orElse(link));
    }
  }

  /** Two running copies of {@code device} have a link each, and routes use the cheaper one. */
  private Optional<Link> findRoutedLink(DeviceId device) {
    return runningLinks.keySet().stream()
        .filter(link -> link.getDevice().equals(device) && !link.isBypass() && !link.isClosed())
        .max(Comparator.comparingInt(Peer::rankLink));
  }

  /** Call it periodically. */
  void updateBypassLinks() {
    TransportHandler current = handler;
    if (current != null) {
      routes.updateBypassLinks(current.listAwaitedMembers(), current.listStalledPeers());
    }
  }

  private synchronized void removeRunningLink(Link link) {
    boolean wasAway = isAway();
    runningLinks.remove(link);
    if (runningLinks.keySet().stream()
        .noneMatch(other -> other.getDevice().equals(link.getDevice()) && !other.isBypass())) {
      routes.removeLink(link.getDevice());
    } else if (link.isDirect()) {
      findRoutedLink(link.getDevice())
          .filter(other -> !other.isDirect())
          .ifPresent(routes::routeOverLink);
    }
    if (wasAway && runningLinks.isEmpty()) {
      redialers.values().forEach(Redialer::dialNow); // Their timers were set for being away.
    }
  }

  private void sendRetirements(Link link) {
    Membership membership = directory.getMembership();
    if (membership.log().hasRetirements()) {
      link.send(RetirementNotice.of(membership).encode());
    }
  }
}
