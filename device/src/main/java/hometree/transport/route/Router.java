package hometree.transport.route;

import hometree.model.DeviceId;
import hometree.runtime.TaskRunner;
import hometree.transport.route.RouteMessage.Advertisement;
import hometree.transport.route.RouteMessage.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The routing table of one device. It exchanges link states with the neighbors, probes routes, and
 * decides which relayed links are needed. Thread-safe, and no method blocks.
 */
public final class Router {
  /** Changes within this time of an advertisement are sent together, unless they add a device. */
  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** The router's actions. It holds its lock meanwhile, so none may block or call it. */
  public interface Network {
    /** Sends {@code message} on the link to {@code neighbor}. */
    void sendMessage(DeviceId neighbor, RouteMessage message);

    /** Sends a probe through a relay. Its reply is passed to {@link #handleProbeReply}. */
    void sendRelayedProbe(Route.Relayed relay, DeviceId device, long sentNanos);

    /** Reports that {@code device} has answered a probe that was sent at {@code sentNanos}. */
    void handleReply(DeviceId device, long sentNanos);

    /** Reports that no route leads to {@code device} any more. */
    void handleUnreachable(DeviceId device);

    /** Starts one attempt to establish a link to {@code device} through {@code relay}. */
    void dialRelayedLink(DeviceId device, Route.Relayed relay);

    void closeRelayedLink(DeviceId neighbor);
  }

  private final DeviceId localDevice;
  private final Network network;
  private final TaskRunner clock;
  private final RelayedLinkPolicy relayedLinks;
  private final Map<DeviceId, Route> links = new TreeMap<>();
  private final Map<DeviceId, Advertisement> receivedAdvertisements = new HashMap<>();
  private final Map<DeviceId, Advertisement> sentAdvertisements = new HashMap<>();
  private final Map<Route.Relayed, Set<DeviceId>> relayedDevices = new LinkedHashMap<>();
  private final Map<DeviceId, RouteHealth> health = new HashMap<>();
  private Topology topology;
  private volatile Set<DeviceId> reachableDevices = Set.of();
  private boolean isUpdateScheduled;
  private boolean isTopologyOutdated;
  private long nextUpdateNanos;

  /** {@code clock} supplies the time and the timers. */
  public Router(DeviceId localDevice, Network network, TaskRunner clock) {
    this.localDevice = localDevice;
    this.network = network;
    this.clock = clock;
    relayedLinks = new RelayedLinkPolicy(localDevice, clock, this::dialRelayedLink);
    topology = new Topology(localDevice, Map.of(), Map.of());
    nextUpdateNanos = clock.getMonotonicNanos();
  }

  /** Takes no lock. */
  public boolean isReachable(DeviceId device) {
    return reachableDevices.contains(device);
  }

  /** Returns the routes to {@code device} in the order in which to try them. */
  public synchronized List<Route> rankRoutes(DeviceId device) {
    return getHealth(device).rankRoutes(listRoutes(device), clock.getMonotonicNanos());
  }

  /** Returns the devices to which every chain leads through one of {@code members}. */
  public synchronized Set<DeviceId> findDevicesBehind(Set<DeviceId> members) {
    return members.isEmpty() ? Set.of() : topology.findDevicesBehind(members);
  }

  /** Returns the shortest round trip of a probe on {@code route}, or zero if it is unknown. */
  public synchronized Duration getRoundTrip(DeviceId device, Route route) {
    return Duration.ofNanos(getHealth(device).getRoundTripNanos(route));
  }

  /** Returns whether {@code route} has left a probe unanswered for too long. */
  public synchronized boolean isSilent(DeviceId device, Route route) {
    return getHealth(device).isSilent(route, clock.getMonotonicNanos());
  }

  /** Returns the relays that have left a probe to {@code device} unanswered for too long. */
  public synchronized List<Route.Relayed> listSilentRelays(DeviceId device) {
    return listRelays(device).stream().filter(relay -> isSilent(device, relay)).toList();
  }

  /** Adds or replaces the link to {@code neighbor}. Call it before passing the link's messages. */
  public synchronized void addLink(DeviceId neighbor, Route route) {
    links.put(neighbor, route);
    // A device whose only link is this one sends nothing, so a pair exchanges no advertisements.
    sentAdvertisements.put(
        neighbor,
        new Advertisement(Map.of(localDevice, Map.of(neighbor, route instanceof Route.Relayed))));
    receivedAdvertisements.put(
        neighbor,
        new Advertisement(Map.of(neighbor, Map.of(localDevice, route instanceof Route.Relayed))));
    health.remove(neighbor);
    updateTopology();
    sendAdvertisement(neighbor);
  }

  public synchronized void removeLink(DeviceId neighbor) {
    links.remove(neighbor);
    receivedAdvertisements.remove(neighbor);
    sentAdvertisements.remove(neighbor);
    updateTopology();
  }

  /** Sets the members that are registered with {@code relay}; none if this device is not. */
  public synchronized void setRelayedDevices(Route.Relayed relay, Set<DeviceId> devices) {
    if (devices.isEmpty()) {
      relayedDevices.remove(relay);
    } else {
      relayedDevices.put(relay, Set.copyOf(devices));
    }
    updateTopology();
  }

  public synchronized void handleAdvertisement(DeviceId neighbor, Advertisement advertisement) {
    if (links.containsKey(neighbor)) {
      receivedAdvertisements.put(neighbor, advertisement);
      if (isUpdateScheduled && !addsDevice(advertisement)) {
        isTopologyOutdated = true; // When a household returns, all neighbors advertise at once.
      } else {
        updateTopology();
      }
    }
  }

  /**
   * Forwards, answers or records {@code probe}, if its path leads from {@code neighbor} to here.
   */
  public synchronized void handleProbe(DeviceId neighbor, Probe probe) {
    List<DeviceId> path = probe.path();
    List<DeviceId> remaining = Route.findRemainingPath(path, neighbor, localDevice);
    if (remaining == null) {
      return;
    }
    if (!remaining.isEmpty()) {
      if (links.containsKey(remaining.getFirst())) {
        network.sendMessage(remaining.getFirst(), probe);
      }
    } else if (!probe.isReply()) {
      network.sendMessage(neighbor, new Probe(path.reversed(), true, probe.sentNanos()));
    } else {
      handlePathReply(path.reversed(), probe.sentNanos());
    }
  }

  /** Records the reply to a probe that this device has sent along {@code path}. */
  synchronized void handlePathReply(List<DeviceId> path, long sentNanos) {
    DeviceId device = path.getLast();
    listRoutes(device).stream()
        .filter(route -> !(route instanceof Route.Relayed))
        .filter(route -> Route.createPath(localDevice, route, device).equals(path))
        .forEach(route -> handleProbeReply(device, route, sentNanos));
  }

  public synchronized void handleProbeReply(DeviceId device, Route route, long sentNanos) {
    long nowNanos = clock.getMonotonicNanos();
    if (isReachable(device) && nowNanos - sentNanos >= 0) {
      getHealth(device).recordReply(route, sentNanos, nowNanos);
      network.handleReply(device, sentNanos);
    }
  }

  /** Reports that a stream on {@code route} has delivered no bytes, as in an MTU black hole. */
  public synchronized void recordStall(DeviceId device, Route route) {
    getHealth(device).recordStall(route, clock.getMonotonicNanos());
  }

  /** Tests the routes to {@code device}. Rate-limited; call it while waiting for that device. */
  public synchronized void probeRoutes(DeviceId device) {
    long nowNanos = clock.getMonotonicNanos();
    List<Route> routes = listRoutes(device);
    if (routes.equals(List.of(Route.DIRECT))) {
      return; // There is nothing to choose, and the link has pings of its own.
    }
    getHealth(device)
        .claimProbes(routes, nowNanos)
        .forEach(route -> sendProbe(device, route, nowNanos));
  }

  /** See {@link hometree.content.ContentStream#probeRoundTripNanos}. */
  public synchronized long probeRoundTripNanos(DeviceId device, Route route) {
    long nowNanos = clock.getMonotonicNanos();
    if (!listRoutes(device).contains(route)) {
      return Long.MAX_VALUE;
    }
    if (getHealth(device).claimProbe(route, nowNanos)) {
      sendProbe(device, route, nowNanos);
    }
    return getHealth(device).getRecentRoundTripNanos(route, nowNanos);
  }

  private void sendProbe(DeviceId device, Route route, long nowNanos) {
    if (route instanceof Route.Relayed relay) {
      network.sendRelayedProbe(relay, device, nowNanos);
    } else {
      List<DeviceId> path = Route.createPath(localDevice, route, device);
      network.sendMessage(path.get(1), new Probe(path, false, nowNanos));
    }
  }

  private List<Route> listRoutes(DeviceId device) {
    List<Route> routes = new ArrayList<>();
    if (Route.DIRECT.equals(links.get(device))) {
      routes.add(Route.DIRECT);
    }
    routes.addAll(listRelays(device));
    routes.addAll(topology.findChains(device));
    return routes;
  }

  private List<Route.Relayed> listRelays(DeviceId device) {
    return relayedDevices.entrySet().stream()
        .filter(entry -> entry.getValue().contains(device))
        .map(Map.Entry::getKey)
        .toList();
  }

  private RouteHealth getHealth(DeviceId device) {
    return health.computeIfAbsent(device, _ -> new RouteHealth());
  }

  private boolean addsDevice(Advertisement advertisement) {
    return !advertisement.links().values().stream()
        .allMatch(neighbors -> topology.getComponent().containsAll(neighbors.keySet()));
  }

  private void updateTopology() {
    isTopologyOutdated = false;
    Map<DeviceId, Boolean> localLinks = new HashMap<>();
    links.forEach((neighbor, route) -> localLinks.put(neighbor, route instanceof Route.Relayed));
    Set<DeviceId> previousComponent = topology.getComponent();
    topology = new Topology(localDevice, localLinks, receivedAdvertisements);
    if (!previousComponent.containsAll(topology.getComponent())) {
      // At once, so that a new device's route is known wherever its changes arrive.
      links.keySet().forEach(this::sendAdvertisement);
    }
    Set<DeviceId> previousDevices = reachableDevices;
    Set<DeviceId> devices = new HashSet<>(topology.getComponent());
    relayedDevices.values().forEach(devices::addAll);
    devices.remove(localDevice);
    reachableDevices = devices;
    health.keySet().retainAll(devices);
    previousDevices.stream()
        .filter(device -> !devices.contains(device))
        .forEach(network::handleUnreachable);
    relayedLinks.update(topology.getComponent(), relayedDevices);
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      var _ =
          clock.startTimer(
              Math.max(0, nextUpdateNanos - clock.getMonotonicNanos()), this::sendUpdates);
    }
  }

  private synchronized void sendUpdates() {
    if (isTopologyOutdated) {
      updateTopology();
    }
    isUpdateScheduled = false;
    nextUpdateNanos = clock.getMonotonicNanos() + UPDATE_INTERVAL_NANOS;
    for (DeviceId neighbor : links.keySet()) {
      sendAdvertisement(neighbor);
      if (topology.isRedundant(neighbor)) {
        network.closeRelayedLink(neighbor);
      }
    }
  }

  private void sendAdvertisement(DeviceId neighbor) {
    Advertisement advertisement = topology.createAdvertisement(neighbor);
    if (!advertisement.equals(sentAdvertisements.put(neighbor, advertisement))) {
      network.sendMessage(neighbor, advertisement);
      nextUpdateNanos = clock.getMonotonicNanos() + UPDATE_INTERVAL_NANOS;
    }
  }

  private synchronized void dialRelayedLink() {
    relayedLinks.dialIfDue(topology.getComponent(), relayedDevices, network::dialRelayedLink);
  }
}
