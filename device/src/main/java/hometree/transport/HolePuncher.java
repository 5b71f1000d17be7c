package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.relay.RelayPool;
import hometree.transport.route.RouteMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * TCP simultaneous open through two NATs. Each side learns the public address of a local port from
 * a relay, sends it on the link, and dials the other's from that port. See {@code
 * journal/hole-punching.md}. Thread-safe.
 */
final class HolePuncher {
  /** It allows two retransmitted SYNs. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private record Attempt(DeviceId device, long token) {}

  private final RelayPool relays;
  private final Executor executor;
  private final Map<Attempt, CompletableFuture<Address>> peerAddresses = new ConcurrentHashMap<>();

  /** The public host, if the NAT kept the local port when that was last observed. */
  private volatile @Nullable InetAddress portPreservingHost;

  HolePuncher(RelayPool relays, Executor executor) {
    this.relays = relays;
    this.executor = executor;
  }

  /** Returns a socket to {@code peer}, which serves its end like an accepted one. */
  MeteredSocket requestSocket(Peer peer, SocketRegistry scope) throws IOException {
    Attempt attempt = new Attempt(peer.getId(), ThreadLocalRandom.current().nextLong());
    CompletableFuture<Address> peerAddress = new CompletableFuture<>();
    peerAddresses.put(attempt, peerAddress);
    peer.sendMessage(new RouteMessage.PunchRequest(attempt.token()));
    return openSocket(peer, attempt, peerAddress, scope);
  }

  /** Answers {@link #requestSocket} in the background, and passes the socket to {@code server}. */
  void handleRequest(Peer peer, long token, SocketRegistry scope, Consumer<MeteredSocket> server) {
    if (!peer.getDialBackPermits().tryAcquire()) {
      return;
    }
    Attempt attempt = new Attempt(peer.getId(), token);
    CompletableFuture<Address> peerAddress = new CompletableFuture<>();
    peerAddresses.put(attempt, peerAddress);
    executor.execute(() -> {
      MeteredSocket socket;
      try {
        socket = openSocket(peer, attempt, peerAddress, scope);
      } catch (IOException e) {
        LoggerFactory.getLogger(HolePuncher.class)
            .debug("no simultaneous open with device {}: {}", peer.getId(), e.toString());
        return;
      } finally {
        peer.getDialBackPermits().release();
      }
      server.accept(socket);
    });
  }

  void handleAddress(Peer peer, RouteMessage.PunchAddress message) {
    CompletableFuture<Address> result =
        peerAddresses.get(new Attempt(peer.getId(), message.token()));
    if (result != null) {
      result.complete(message.address());
    }
  }

  private MeteredSocket openSocket(
      Peer peer, Attempt attempt, CompletableFuture<Address> peerAddress, SocketRegistry scope)
      throws IOException {
    MeteredSocket socket = new MeteredSocket();
    try {
      scope.register(socket);
      Address publicAddress = bindSocket(socket, peer, scope);
      peer.sendMessage(new RouteMessage.PunchAddress(attempt.token(), publicAddress));
      Address target = DialBack.awaitResult(peerAddress, TIMEOUT);
      InetAddress host =
          target
              .findLiteralHost()
              .filter(LocalHosts::isPublic)
              .orElseThrow(() -> new IOException("address " + target + " is not public"));
      socket.connect(new InetSocketAddress(host, target.port()), (int) TIMEOUT.toMillis());
      socket.markPunched(publicAddress);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    } finally {
      peerAddresses.remove(attempt);
    }
  }

  /** Binds {@code socket}, and returns the public address that its packets will have. */
  private Address bindSocket(MeteredSocket socket, Peer peer, SocketRegistry scope)
      throws IOException {
    InetAddress knownHost = portPreservingHost;
    if (knownHost != null && peer.hasPunchedLink()) {
      socket.bind(null); // Saves two round trips, and works while no relay does.
      return Address.of(knownHost, socket.getLocalPort());
    }
    int localPort;
    InetSocketAddress observed;
    try (MeteredSocket observer = new MeteredSocket()) {
      scope.register(observer);
      observer.setReuseAddress(true);
      observer.bind(null);
      localPort = observer.getLocalPort();
      observed = relays.observeAddress(observer, TIMEOUT);
    } catch (IOException e) {
      // A cone NAT gives the link's port the same public address for every destination. The
      // connection differs from the link as long as the peer dials from a new port.
      MeteredSocket linkSocket = peer.findPunchedSocket().orElseThrow(() -> e);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(linkSocket.getLocalPort()));
      return linkSocket.getPunchedAddress();
    }
    if (!LocalHosts.isPublic(observed.getAddress())) {
      throw new IOException("the relay sees the address " + observed + ", which is not public");
    }
    portPreservingHost = observed.getPort() == localPort ? observed.getAddress() : null;
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(localPort));
    return Address.of(observed.getAddress(), observed.getPort());
  }
}
