package hometree.transport;

import hometree.content.ContentStream;
import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.channel.Connection;
import hometree.transport.channel.Link;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Membership;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.RetirementNotice;
import hometree.transport.membership.TransportStore;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dials and accepts connections, and runs one link per member. Thread-safe. */
final class LinkManager {
  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);

  /** A link that ends sooner does not restart the backoff. */
  private static final Duration STABLE_LINK_AGE = Duration.ofSeconds(1);

  /** How long a link may stay silent after the ping that follows a wake or a change of network. */
  private static final Duration LINK_TEST_TIMEOUT = Duration.ofSeconds(2);

  private final DeviceId localDevice;
  private final DeviceId household;
  private final AdmissionChain admissions;
  private final TransportStore store;
  private final PeerDirectory directory;
  private final Listener listener;
  private final TaskGroup threads;
  private final SecureRandom random = new SecureRandom();
  private final long runId = random.nextLong();
  private final SocketRegistry sockets = new SocketRegistry();
  private final Map<DeviceId, Peer> peers = new ConcurrentHashMap<>();
  private final Map<DeviceId, Redialer> redialers = new ConcurrentHashMap<>();
  private final Set<Link> runningLinks = new HashSet<>();
  private final AtomicLong metadataBytes = new AtomicLong();
  private final Dialer dialer;
  private final DialBack dialBack;
  private final Acceptor acceptor;
  private final Introducer introducer;
  private volatile List<Address> addresses;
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
    this.household = household;
    this.admissions = admissions;
    this.store = store;
    this.directory = directory;
    this.listener = listener;
    this.threads = threads;
    sockets.setEnabled(false);
    addresses = listener.findAddresses();
    dialer = new Dialer(tls, sockets, threads, this::handleDiscovered);
    dialBack = new DialBack(threads);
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
    this.linkListener = linkListener;
  }

  /** Starts accepting, and returns the result of {@link Transport#start}. */
  CompletableFuture<?> startAccepting() {
    threads.execute(
        () -> listener.runAcceptLoop(socket -> acceptor.accept(socket, this::serveInbound)));
    threads.execute(() -> listener.getProber().runReceiveLoop(this::handleProbe));
    return CompletableFuture.allOf(
        redialers.keySet().stream()
            .filter(this::isDialable)
            .map(device -> getPeer(device).getFirstContact())
            .toArray(CompletableFuture<?>[]::new));
  }

  synchronized void setEnabled(boolean isEnabled) {
    sockets.setEnabled(isEnabled);
    redialers.forEach((device, redialer) -> redialer.setEnabled(isDialable(device)));
  }

  synchronized void setMembership(Membership membership) {
    Membership previous = directory.getMembership();
    directory.setMembership(membership);
    peers.values().forEach(Peer::closeIfUnauthorized);
    if (!membership.retired().equals(previous.retired())) {
      runningLinks.forEach(this::sendRetirements);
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
    return addresses;
  }

  void refreshAddresses() {
    addresses = listener.findAddresses();
  }

  Collection<Peer> getPeers() {
    return peers.values();
  }

  List<DeviceId> listAbsentPeers() {
    return redialers.keySet().stream()
        .filter(device -> !isConnected(device) && isDialable(device))
        .toList();
  }

  boolean isConnected(DeviceId device) {
    Peer peer = peers.get(device);
    return peer != null && peer.isConnected();
  }

  long getMetadataBytes() {
    return metadataBytes.get();
  }

  /** Saves that the connected peers were seen, once per UTC day, so that an idle disk can sleep. */
  void refreshLastSeen() {
    Instant threshold = Instant.now().truncatedTo(ChronoUnit.DAYS);
    for (Peer peer : peers.values()) {
      Instant lastSeen = store.findLastSeen(peer.getId());
      if (peer.isConnected() && lastSeen != null && lastSeen.isBefore(threshold)) {
        recordSeen(peer);
      }
    }
  }

  ContentStream openStream(DeviceId device, Duration timeout) throws IOException {
    if (!directory.isAuthorized(device)) {
      throw new IOException("the device is not an active member");
    }
    Peer peer = getPeer(device);
    DialBack.DirectDial directDial =
        () -> dialStream(peer, createHello(Hello.Purpose.CONTENT, peer), timeout);
    return peer.hasInboundLink()
        ? dialBack.openStream(peer, timeout, directDial)
        : directDial.connect();
  }

  private void serveDialBack(Peer peer, long token) {
    try (Connection connection = dialOnRequest(peer, token)) {
      getHandler().serveContent(peer.getId(), connection);
    } catch (IOException e) {
      LOG.debug("cannot dial back to device {}: {}", peer.getId(), e.toString());
    }
  }

  private Connection dialOnRequest(Peer peer, long token) throws IOException {
    try {
      return dialStream(
          peer, createHello(Hello.Purpose.DIAL_BACK, peer, token), Acceptor.HANDSHAKE_TIMEOUT);
    } finally {
      peer.getDialBackPermits().release();
    }
  }

  private Connection dialStream(Peer peer, Hello hello, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    DeviceId device = peer.getId();
    Connection connection =
        dialer.connect(device, directory.getAddresses(device), timeout, peer::markDialable);
    try {
      connection.attributeTo(peer.getTraffic());
      peer.addStream(connection);
      connection.sendFrame(hello.encode());
      connection.setReadTimeout(timeout.minusNanos(System.nanoTime() - startNanos));
      Hello.read(connection);
      connection.setReadTimeout(Duration.ZERO);
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * A peer that has closed its end of a link answers the ping with a reset, which causes a dial.
   */
  void reconnectAll() {
    for (Peer peer : peers.values()) {
      long receivedBytes = peer.getTraffic().receivedBytes().get();
      for (Link link : peer.listLinks()) {
        link.sendPing();
        var _ =
            threads.schedule(
                () -> {
                  if (peer.getTraffic().receivedBytes().get() == receivedBytes) {
                    link.close("no reply after a wake or a change of network");
                  }
                },
                LINK_TEST_TIMEOUT);
      }
    }
    redialers.values().forEach(Redialer::dialNow);
  }

  /** Dials the disconnected members at {@code source}, and returns whether to answer the probe. */
  private boolean handleProbe(Address source) {
    redialers.forEach((device, redialer) -> {
      if (!isConnected(device) && directory.getAddresses(device).contains(source)) {
        redialer.handleProbe(source);
      }
    });
    return sockets.isEnabled();
  }

  int countConnectedPeers() {
    return (int) peers.values().stream().filter(Peer::isConnected).count();
  }

  private boolean isDialable(DeviceId device) {
    return sockets.isEnabled() && directory.isAuthorized(device);
  }

  Peer getPeer(DeviceId device) {
    return peers.computeIfAbsent(device, _ -> new Peer(device, directory));
  }

  TransportHandler getHandler() {
    return Objects.requireNonNull(handler);
  }

  private Redialer createRedialer(DeviceId device) {
    Peer peer = getPeer(device);
    return new Redialer(
        peer,
        threads,
        () -> directory.getAddresses(device),
        (targets, connectListener) -> dialLink(peer, targets, connectListener));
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

  private Hello createHello(Hello.Purpose purpose, Peer peer) {
    return createHello(purpose, peer, random.nextLong());
  }

  private Hello createHello(Hello.Purpose purpose, Peer peer, long linkId) {
    return new Hello(
        purpose,
        household,
        runId,
        linkId,
        peer.getLostLinkId(),
        listener.getObservablePort(),
        addresses,
        admissions);
  }

  private void dialLink(Peer peer, List<Address> targets, Runnable connectListener)
      throws IOException {
    Connection connection =
        dialer.connect(peer.getId(), targets, Acceptor.HANDSHAKE_TIMEOUT, connectListener);
    boolean established = false;
    try {
      connection.attributeTo(peer.getTraffic());
      connection.setReadTimeout(Acceptor.HANDSHAKE_TIMEOUT);
      Hello hello = createHello(Hello.Purpose.SYNC, peer);
      connection.sendFrame(hello.encode());
      Hello reply = Hello.read(connection);
      Link link = new Link(connection, hello.linkId(), reply.runId(), metadataBytes);
      established = peer.arbitrate(link, isArbiter(peer), reply.lostLinkId());
      if (established) {
        threads.execute(() -> runLink(peer, link, reply));
      }
    } catch (RefusedException e) {
      if (e.getRefusal() == Refusal.RETIRED) {
        store.recordVerdict(peer.getId(), true);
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
    Peer peer = getPeer(connection.getDevice());
    connection.attributeTo(peer.getTraffic());
    connection.sendFrame(createHello(hello.purpose(), peer).encode());
    if (hello.purpose() == Hello.Purpose.INTRODUCTION) {
      return;
    }
    if (hello.purpose() == Hello.Purpose.DIAL_BACK) {
      peer.addStream(connection);
      peer.markDialable();
      connection.setReadTimeout(Duration.ZERO);
      if (dialBack.offerConnection(connection, hello.linkId())) {
        connection.awaitClose(); // The acceptor closes the socket when this method returns.
      }
      return;
    }
    if (hello.purpose() == Hello.Purpose.CONTENT) {
      peer.addStream(connection);
      connection.setReadTimeout(Duration.ZERO);
      getHandler().serveContent(peer.getId(), connection);
      return;
    }
    Link link = new Link(connection, hello.linkId(), hello.runId(), metadataBytes);
    if (peer.arbitrate(link, isArbiter(peer), hello.lostLinkId())) {
      runLink(peer, link, hello);
    }
  }

  boolean isArbiter(Peer peer) {
    return localDevice.compareTo(peer.getId()) < 0;
  }

  private void runLink(Peer peer, Link link, Hello peerHello) {
    try {
      threads.execute(link::runWriter);
      addRunningLink(link);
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
          OptionalLong token = DialBack.findToken(frame);
          if (token.isPresent()) {
            if (peer.getDialBackPermits().tryAcquire()) {
              threads.execute(() -> serveDialBack(peer, token.getAsLong()));
            }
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
      recordSeen(peer);
      peer.removeLink(link);
      if (!peer.isConnected()) {
        dialBack.failRequests(peer.getId());
      }
      prepareRedialer(peer.getId())
          .handleLinkEnd(System.nanoTime() - link.getStartNanos() > STABLE_LINK_AGE.toNanos());
    }
  }

  private synchronized void addRunningLink(Link link) {
    runningLinks.add(link);
    sendRetirements(link);
  }

  private synchronized void removeRunningLink(Link link) {
    runningLinks.remove(link);
  }

  private void sendRetirements(Link link) {
    Membership membership = directory.getMembership();
    if (!membership.retired().isEmpty()) {
      link.send(new RetirementNotice(membership.retired(), membership.active().keySet()).encode());
    }
  }

  private void recordSeen(Peer peer) {
    store.recordContact(peer.getId(), store.getAddresses(peer.getId()));
  }
}
