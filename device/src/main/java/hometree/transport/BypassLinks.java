package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.channel.Link;
import hometree.transport.route.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@linkplain Link#isBypass bypass link} to each member that needs a link and has none,
 * over a chain or a relay. Thread-safe.
 */
final class BypassLinks {
  private static final Logger LOG = LoggerFactory.getLogger(BypassLinks.class);

  /** How long a link outlasts the need for it, which a nearly full disk interrupts. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  interface LinkDialer {
    void dialLink(Peer peer, Route route) throws IOException;
  }

  private final Peers peers;
  private final TaskGroup threads;
  private final Function<DeviceId, List<Route>> rankRoutes;
  private final LinkDialer dialer;

  /** When each member that this device has dialed last needed a link. */
  private final Map<DeviceId, Long> requiredNanos = new HashMap<>();

  private final Set<DeviceId> pendingDials = new HashSet<>();

  BypassLinks(
      Peers peers,
      TaskGroup threads,
      Function<DeviceId, List<Route>> rankRoutes,
      LinkDialer dialer) {
    this.peers = peers;
    this.threads = threads;
    this.rankRoutes = rankRoutes;
    this.dialer = dialer;
  }

  /** Dials those of {@code required} that have no link, and closes idle links. Never blocks. */
  synchronized void updateLinks(Set<DeviceId> required) {
    long nowNanos = threads.getMonotonicNanos();
    for (DeviceId device : required) {
      requiredNanos.replace(device, nowNanos);
      Peer peer = peers.getPeer(device);
      List<Route> routes = peer.isConnected() ? List.of() : rankRoutes.apply(device);
      if (!routes.isEmpty() && pendingDials.add(device)) {
        requiredNanos.put(device, nowNanos);
        threads.execute(() -> dialRoutes(peer, routes));
      }
    }
    for (var entry : Map.copyOf(requiredNanos).entrySet()) {
      if (nowNanos - entry.getValue() > IDLE_TIMEOUT.toNanos()) {
        requiredNanos.remove(entry.getKey());
        peers.getPeer(entry.getKey()).listLinks().stream()
            .filter(Link::isBypass)
            .forEach(link -> link.close("other members pass the changes on"));
      }
    }
  }

  private void dialRoutes(Peer peer, List<Route> routes) {
    try {
      for (Route route : routes) {
        try {
          if (!peer.isConnected() && !(route instanceof Route.Direct)) {
            dialer.dialLink(peer, route);
          }
        } catch (IOException e) {
          LOG.debug("cannot link to device {} over {}: {}", peer.getId(), route, e.toString());
        }
      }
    } finally {
      synchronized (this) {
        pendingDials.remove(peer.getId());
      }
    }
  }
}
