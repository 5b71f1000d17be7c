package hometree.transport.route;

import hometree.model.DeviceId;
import hometree.runtime.TaskRunner;
import hometree.runtime.WorkClass;
import hometree.transport.address.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Routers on links with random delays, and two relays, in virtual time. The two ends of a link
 * notice its end at different times, as after a timeout.
 */
final class SimulatedNetwork implements TaskRunner {
  private static final int UNREACHABLE_COST = 1_000_000;
  private static final List<Route.Relayed> RELAYS =
      List.of(new Route.Relayed(new Address("a", 1)), new Route.Relayed(new Address("b", 1)));

  private record Event(long dueNanos, long sequence, Runnable action) {}

  /** Its delay is constant, so messages keep their order. */
  private static final class Link {
    final Route route;
    final long delayNanos;

    Link(Route route, long delayNanos) {
      this.route = route;
      this.delayNanos = delayNanos;
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final Set<Set<Node>> silentPairs = new HashSet<>();
  long messageCount;
  int relayedDialCount;

  private final Random random;
  private final Map<Set<Node>, Link> links = new HashMap<>();
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long nextSequence;

  final class Node implements Router.Network {
    final DeviceId id = new DeviceId(random.nextLong(), 0);
    final Router router = new Router(id, this, SimulatedNetwork.this);
    final Set<DeviceId> answeredDevices = new HashSet<>();
    private final Set<Route.Relayed> relays = new HashSet<>();

    /** The links as this node believes them to be. */
    private final Map<Node, Link> knownLinks = new HashMap<>();

    @Override
    public void sendMessage(DeviceId neighbor, RouteMessage message) {
      Node receiver = getNode(neighbor);
      Link link = knownLinks.get(receiver);
      messageCount++;
      schedule(
          link.delayNanos,
          () -> {
            if (link.equals(findLink(this, receiver))
                && !silentPairs.contains(Set.of(this, receiver))) {
              switch (RouteMessage.decode(message.encode())) {
                case RouteMessage.Advertisement copy ->
                    receiver.router.handleAdvertisement(id, copy);
                case RouteMessage.Probe copy -> receiver.router.handleProbe(id, copy);
                default -> throw new AssertionError(message);
              }
            }
          });
    }

    @Override
    public void sendRelayedProbe(Route.Relayed relay, DeviceId device, long sentNanos) {
      if (getNode(device).relays.contains(relay)) {
        schedule(pickDelayNanos(), () -> router.handleProbeReply(device, relay, sentNanos));
      }
    }

    @Override
    public void handleReply(DeviceId device, long sentNanos) {
      answeredDevices.add(device);
    }

    @Override
    public void handleUnreachable(DeviceId device) {
      answeredDevices.remove(device);
    }

    @Override
    public void dialRelayedLink(DeviceId device, Route.Relayed relay) {
      relayedDialCount++;
      Node callee = getNode(device);
      schedule(
          5 * pickDelayNanos(),
          () -> {
            if (relays.contains(relay) && callee.relays.contains(relay)) {
              connect(this, callee, relay);
            }
          });
    }

    @Override
    public void closeRelayedLink(DeviceId neighbor) {
      Node other = getNode(neighbor);
      Link link = knownLinks.get(other);
      schedule(0, () -> closeLink(this, other, link, link.delayNanos));
    }

    private void forgetLink(Node other, Link link) {
      if (knownLinks.remove(other, link)) {
        router.removeLink(other.id);
      }
    }
  }

  SimulatedNetwork(int nodeCount, Random random) {
    this.random = random;
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new Node());
    }
  }

  Node pickNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** As in the transport, only a direct link replaces a link that works. */
  void connect(Node first, Node second, Route route) {
    Link existing = findLink(first, second);
    if (!first.equals(second) && (existing == null || route.cost() < existing.route.cost())) {
      Link link = new Link(route, pickDelayNanos());
      links.put(Set.of(first, second), link);
      first.knownLinks.put(second, link);
      second.knownLinks.put(first, link);
      first.router.addLink(second.id, route);
      second.router.addLink(first.id, route);
    }
  }

  void disconnect(Node first, Node second) {
    Link link = findLink(first, second);
    if (link != null) {
      closeLink(first, second, link, Duration.ofSeconds(random.nextBoolean() ? 0 : 30).toNanos());
    }
  }

  void setRegistered(Node node, int relayIndex, boolean isRegistered) {
    Route.Relayed relay = RELAYS.get(relayIndex);
    if (isRegistered ? !node.relays.add(relay) : !node.relays.remove(relay)) {
      return;
    }
    for (Node other : nodes) {
      Link link = findLink(node, other);
      if (link != null && link.route.equals(relay)) {
        disconnect(node, other);
      }
      other.router.setRelayedDevices(
          relay,
          listRelayed(other).stream()
              .filter(third -> other.relays.contains(relay) && third.relays.contains(relay))
              .map(third -> third.id)
              .collect(Collectors.toSet()));
    }
  }

  List<Node> listRelayed(Node node) {
    return nodes.stream()
        .filter(
            other -> !other.equals(node) && other.relays.stream().anyMatch(node.relays::contains))
        .toList();
  }

  List<Node> listRelayedNeighbors(Node node) {
    return nodes.stream()
        .filter(other -> getLinkCost(node, other) == Route.RELAYED_HOP_COST)
        .toList();
  }

  Set<Node> findComponent(Node start, Predicate<Set<Node>> linkFilter) {
    Set<Node> component = new HashSet<>(Set.of(start));
    for (int round = 0; round < nodes.size(); round++) {
      links.keySet().stream()
          .filter(pair -> linkFilter.test(pair) && pair.stream().anyMatch(component::contains))
          .forEach(component::addAll);
    }
    return component;
  }

  /** Returns the real cost of {@code route}, which is huge if a part of it does not exist. */
  int findCost(Node node, Route route, Node target) {
    if (route instanceof Route.Relayed) {
      return node.relays.contains(route) && target.relays.contains(route)
          ? route.cost()
          : UNREACHABLE_COST;
    }
    int cost = 0;
    Node previous = node;
    for (DeviceId member :
        route instanceof Route.Chain chain ? chain.members() : List.<DeviceId>of()) {
      cost += getLinkCost(previous, getNode(member));
      previous = getNode(member);
    }
    return cost + getLinkCost(previous, target);
  }

  /** Runs Bellman-Ford on the real links. */
  int findMinCost(Node node, Node target) {
    Map<Node, Integer> costs = new HashMap<>(Map.of(node, 0));
    for (int round = 0; round < nodes.size(); round++) {
      Map.copyOf(costs)
          .forEach((from, cost) ->
              nodes.forEach(to -> costs.merge(to, cost + getLinkCost(from, to), Math::min)));
    }
    return Math.min(
        costs.get(target),
        listRelayed(node).contains(target) ? Route.RELAYED_HOP_COST : UNREACHABLE_COST);
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.element().dueNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public void execute(WorkClass workClass, Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer startTimer(long delayNanos, Runnable callback) {
    Event event = new Event(nowNanos + delayNanos, nextSequence++, callback);
    events.add(event);
    return () -> events.remove(event);
  }

  private void schedule(long delayNanos, Runnable action) {
    var _ = startTimer(delayNanos, action);
  }

  private void closeLink(Node closer, Node other, Link link, long noticeDelayNanos) {
    links.remove(Set.of(closer, other), link);
    closer.forgetLink(other, link);
    schedule(noticeDelayNanos, () -> other.forgetLink(closer, link));
  }

  private Link findLink(Node first, Node second) {
    return first.equals(second) ? null : links.get(Set.of(first, second));
  }

  private int getLinkCost(Node first, Node second) {
    Link link = findLink(first, second);
    return link == null ? UNREACHABLE_COST : link.route.cost();
  }

  private Node getNode(DeviceId id) {
    return nodes.stream().filter(node -> node.id.equals(id)).findAny().orElseThrow();
  }

  private long pickDelayNanos() {
    return Duration.ofMillis(1 + random.nextInt(100)).toNanos();
  }
}
