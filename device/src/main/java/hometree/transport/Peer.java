package hometree.transport;

import hometree.model.DeviceId;
import hometree.sync.peer.PeerChannel;
import hometree.transport.channel.Connection;
import hometree.transport.channel.Link;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.Traffic;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.Refusal;
import hometree.transport.membership.RefusedException;
import hometree.transport.route.Route;
import hometree.transport.route.RouteMessage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The connections to one device. Thread-safe. */
final class Peer {
  /** Frames of a dead run can still be in flight for this long after its successor connects. */
  private static final long CLONE_OVERLAP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final String UNAUTHORIZED_REASON = "the device, or its inviter, is retired";
  private static final byte[] ACCEPT_VERDICT = {1};
  private static final byte[] DUPLICATE_VERDICT = {0};

  private final DeviceId id;
  private final PeerDirectory directory;
  private final Traffic traffic = new Traffic();
  private final Map<Long, Link> linksByRun = new HashMap<>();
  private final List<Connection> streams = new ArrayList<>();
  private final CompletableFuture<Boolean> firstContact = new CompletableFuture<>();
  private final Semaphore dialBackPermits = new Semaphore(DialBack.MAX_PENDING_DIAL_COUNT);
  private volatile boolean connected;

  private volatile boolean hasDirectLink;

  /** Whether a connection has reached the device since a route to it was last lost. */
  private volatile boolean dialable;

  private volatile long dialedNanos;

  /** The route on which a stream has last reached the device, since its last new link. */
  private volatile @Nullable Route provenRoute;

  private volatile long provenNanos;

  /** When the newest probe or request that the device has answered was sent, on any route. */
  private volatile @Nullable Long answeredNanos;

  /** Whether the device dialed the last content stream that this one requested. */
  private volatile boolean isDialingBack;

  private long lostLinkId;
  private volatile boolean refusesThisDevice;
  private @Nullable String lastError;

  Peer(DeviceId id, PeerDirectory directory) {
    this.id = id;
    this.directory = directory;
  }

  DeviceId getId() {
    return id;
  }

  Traffic getTraffic() {
    return traffic;
  }

  boolean isConnected() {
    return connected;
  }

  Semaphore getDialBackPermits() {
    return dialBackPermits;
  }

  boolean isDialingBack() {
    return isDialingBack;
  }

  void setDialingBack(boolean isDialingBack) {
    this.isDialingBack = isDialingBack;
  }

  boolean hasInboundLink() {
    return listLinks().stream()
        .anyMatch(link -> link.isDirect() && link.getConnection().getDialedAddress() == null);
  }

  boolean hasPunchedLink() {
    return findPunchedSocket().isPresent();
  }

  /** Returns the socket of a link that a simultaneous open has created. */
  Optional<MeteredSocket> findPunchedSocket() {
    return listLinks().stream()
        .map(link -> link.getConnection().getSocket())
        .filter(MeteredSocket::isPunched)
        .findFirst();
  }

  boolean hasDirectLink() {
    return hasDirectLink;
  }

  boolean refusesThisDevice() {
    return refusesThisDevice;
  }

  void markDialable() {
    dialedNanos = System.nanoTime();
    dialable = true;
  }

  /** Like {@link #markDialable}, for a stream on {@code route}. */
  void markRouteProven(Route route) {
    provenNanos = System.nanoTime();
    provenRoute = route;
    markDialable();
  }

  boolean isRouteProven(Route route) {
    return dialable && route.equals(provenRoute);
  }

  void clearDialable() {
    dialable = false;
  }

  /**
   * Reports the failure of a dial that began at {@code startNanos}. Unless another has succeeded
   * since, the next one races all routes, and the device is not dialable if this one did and no
   * open stream has received anything meanwhile: those streams may fill a forwarder or a relay.
   */
  synchronized void recordDialFailure(long startNanos, boolean hasRacedAllRoutes) {
    if (provenNanos - startNanos < 0) {
      provenRoute = null;
    }
    if (dialedNanos - startNanos < 0
        && hasRacedAllRoutes
        && streams.stream()
            .noneMatch(open -> !open.isClosed() && open.getSocket().hasReceivedSince(startNanos))) {
      clearDialable();
    }
  }

  void sendMessage(RouteMessage message) {
    byte[] frame = message.encode();
    listLinks().forEach(link -> link.send(frame));
  }

  synchronized void recordReply(long sentNanos) {
    Long previousNanos = answeredNanos;
    if (previousNanos == null || sentNanos - previousNanos > 0) {
      answeredNanos = sentNanos;
    }
  }

  /** Like {@link #recordReply}, for a reply that did not arrive on one of this peer's sockets. */
  void recordProbeReply(long sentNanos) {
    traffic.arrivalNanos().set(System.nanoTime());
    recordReply(sentNanos);
  }

  /** See {@link hometree.content.ContentPeers#getReplyAge}. */
  Duration getReplyAge() {
    findChannel().ifPresent(channel -> recordReply(channel.getAnsweredNanos()));
    Long sentNanos = answeredNanos;
    return sentNanos == null
        ? ChronoUnit.FOREVER.getDuration()
        : Duration.ofNanos(System.nanoTime() - sentNanos);
  }

  boolean isDialable() {
    return dialable;
  }

  /** Returns how long ago the device last sent anything. */
  Duration getSilence() {
    return Duration.ofNanos(System.nanoTime() - traffic.arrivalNanos().get());
  }

  /** Returns the channel of the link that has most recently answered, if there is a link. */
  synchronized Optional<PeerChannel> findChannel() {
    return linksByRun.values().stream()
        .map(Link::getChannel)
        .max(Comparator.comparingLong(PeerChannel::getAnsweredNanos));
  }

  synchronized List<Link> listLinks() {
    return List.copyOf(linksByRun.values());
  }

  /** Completes when a first frame was delivered (true) or a first attempt has failed (false). */
  CompletableFuture<Boolean> getFirstContact() {
    return firstContact;
  }

  synchronized long getLostLinkId() {
    return lostLinkId;
  }

  /**
   * Decides with the other side whether {@code link} is used, and adds it if so. One device of each
   * pair is the arbiter: it keeps a run's link for as long as that works, so the first link wins
   * when both sides dial at once, and it sends its verdict as the first frame. A direct link
   * replaces a relayed one, and either replaces a bypass link.
   *
   * @param peerLostLinkId a link that the peer has closed, though this side may not have noticed
   */
  boolean arbitrate(Link link, boolean arbiter, long peerLostLinkId) throws IOException {
    if (!arbiter) {
      boolean accepted = Arrays.equals(link.getConnection().readHandshakeFrame(), ACCEPT_VERDICT);
      if (accepted) {
        replaceLink(link);
      }
      return accepted;
    }
    if (offerLink(link, peerLostLinkId)) {
      return true;
    }
    link.getConnection().sendFrame(DUPLICATE_VERDICT);
    return false;
  }

  private synchronized boolean offerLink(Link link, long peerLostLinkId) throws IOException {
    Link existing = linksByRun.get(link.getRunId());
    if (existing != null
        && !existing.isClosed()
        && existing.getId() != peerLostLinkId
        && rankLink(existing) >= rankLink(link)) {
      return false;
    }
    link.send(ACCEPT_VERDICT); // Before other threads can queue frames on the link.
    replaceLink(link);
    return true;
  }

  static int rankLink(Link link) {
    return link.isBypass() ? 0 : link.isDirect() ? 2 : 1;
  }

  private synchronized void replaceLink(Link link) throws IOException {
    requireAuthorized();
    if (link.isClosed()) {
      throw new IOException("the connection was closed during its handshake");
    }
    Link replaced = linksByRun.put(link.getRunId(), link);
    if (replaced != null) {
      replaced.close("replaced by a new connection");
    }
    connected = true;
    provenNanos = System.nanoTime();
    provenRoute = link.getConnection().getDialedAddress() != null ? Route.DIRECT : null;
    if (link.getConnection().getSocket().isPunched()) {
      markDialable();
    }
    hasDirectLink = linksByRun.values().stream().anyMatch(Link::isDirect);
    refusesThisDevice = false;
    lastError = null;
  }

  synchronized void removeLink(Link link) {
    if (linksByRun.remove(link.getRunId(), link)) {
      lostLinkId = link.getId();
      connected = !linksByRun.isEmpty();
      hasDirectLink = linksByRun.values().stream().anyMatch(Link::isDirect);
      if (!connected) {
        lastError = link.getCloseReason();
      }
      if (link.isDirect() && !hasDirectLink) {
        dialable = false;
        // A stream on another route ends with the link or the registration that carries it.
        streams.stream()
            .filter(stream -> stream.getRoute() instanceof Route.Direct)
            .forEach(Connection::close);
      }
    }
  }

  /** Closes the links and reports the peer as disconnected before their threads have ended. */
  synchronized void disconnect(String reason) {
    for (Link link : List.copyOf(linksByRun.values())) {
      link.close(reason);
      removeLink(link);
    }
  }

  synchronized void addStream(Connection stream) throws IOException {
    requireAuthorized();
    streams.removeIf(Connection::isClosed);
    streams.add(stream);
  }

  /** Call it after each change of membership. Connections still in their hello are refused. */
  synchronized void closeIfUnauthorized() {
    if (!directory.isAuthorized(id)) {
      linksByRun.values().forEach(link -> link.close(UNAUTHORIZED_REASON));
      closeStreams();
    }
  }

  synchronized void recordFailure(IOException failure) {
    if (!connected) {
      lastError = failure.getMessage() != null ? failure.getMessage() : "the connection was closed";
      refusesThisDevice =
          failure instanceof RefusedException refused
              && refused.getRefusal() != Refusal.NOT_A_MEMBER;
    }
  }

  synchronized PeerState getState(@Nullable Instant lastSeen, @Nullable Route route) {
    return new PeerState(
        connected,
        route,
        isCloned(),
        refusesThisDevice,
        traffic.sentBytes().get(),
        traffic.receivedBytes().get(),
        lastSeen,
        lastError);
  }

  private boolean isCloned() {
    for (Link older : linksByRun.values()) {
      for (Link newer : linksByRun.values()) {
        if (older.getStartNanos() - newer.getStartNanos() < 0
            && older.getLastReceiveNanos() - newer.getStartNanos() > CLONE_OVERLAP_NANOS) {
          return true;
        }
      }
    }
    return false;
  }

  private void requireAuthorized() throws IOException {
    if (!directory.isAuthorized(id)) {
      throw new IOException(UNAUTHORIZED_REASON);
    }
  }

  private void closeStreams() {
    streams.forEach(Connection::close);
    streams.clear();
  }
}
