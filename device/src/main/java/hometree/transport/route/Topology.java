package hometree.transport.route;

import hometree.model.DeviceId;
import hometree.transport.route.RouteMessage.Advertisement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The graph of links as one device knows it. Not thread-safe, because it caches its chains.
 *
 * <p>A device's links are taken from the neighbor that is closest to it, as in the shortest path
 * topology algorithm (SPTA), so advertisements need neither sequence numbers nor flooding. A link
 * is usable only if its far end does not contradict it.
 */
final class Topology {
  /** The devices from some device up to a target, both included. */
  private record Path(List<DeviceId> devices, int cost) {}

  private record Edge(DeviceId lower, DeviceId higher) {
    static final Comparator<Edge> ORDER =
        Comparator.comparing(Edge::lower).thenComparing(Edge::higher);

    static Edge of(DeviceId first, DeviceId second) {
      return first.compareTo(second) < 0 ? new Edge(first, second) : new Edge(second, first);
    }
  }

  private final DeviceId localDevice;
  private final Map<DeviceId, Map<DeviceId, Boolean>> links = new TreeMap<>();
  private final Set<DeviceId> component;
  private final Map<DeviceId, List<Route.Chain>> chainsByTarget = new HashMap<>();

  /**
   * Creates the graph of {@code localDevice}.
   *
   * @param localLinks its neighbors, and whether the link to each is relayed
   * @param advertisements the latest one of each neighbor
   */
  Topology(
      DeviceId localDevice,
      Map<DeviceId, Boolean> localLinks,
      Map<DeviceId, Advertisement> advertisements) {
    this.localDevice = localDevice;
    links.put(localDevice, new TreeMap<>(localLinks));
    Map<DeviceId, DeviceId> firstHops = new HashMap<>(Map.of(localDevice, localDevice));
    Queue<DeviceId> queue = new ArrayDeque<>(getLinks(localDevice).keySet());
    queue.forEach(neighbor -> firstHops.put(neighbor, neighbor));
    for (DeviceId device = queue.poll(); device != null; device = queue.poll()) {
      DeviceId firstHop = Objects.requireNonNull(firstHops.get(device));
      Advertisement source = advertisements.get(firstHop);
      Map<DeviceId, Boolean> neighbors = source == null ? null : source.links().get(device);
      if (neighbors != null) {
        links.put(device, neighbors);
        for (DeviceId neighbor : neighbors.keySet()) {
          if (firstHops.putIfAbsent(neighbor, firstHop) == null) {
            queue.add(neighbor);
          }
        }
      }
    }
    component = findComponent(this::isUsable);
  }

  /** Returns the devices to which a link or a chain leads, and this device. */
  Set<DeviceId> getComponent() {
    return component;
  }

  /** See {@link Router#findDevicesBehind}. */
  Set<DeviceId> findDevicesBehind(Set<DeviceId> members) {
    Set<DeviceId> devices = new HashSet<>(component);
    devices.removeAll(findComponent((from, to) -> !members.contains(from) && isUsable(from, to)));
    return devices;
  }

  Advertisement createAdvertisement(DeviceId receiver) {
    Map<DeviceId, Map<DeviceId, Boolean>> selection = new TreeMap<>(links);
    selection.keySet().removeAll(getLinks(receiver).keySet());
    selection.remove(receiver);
    selection.put(localDevice, getLinks(localDevice));
    return new Advertisement(selection);
  }

  /** Returns the cheapest chain to {@code target} that starts at each neighbor. */
  List<Route.Chain> findChains(DeviceId target) {
    return chainsByTarget.computeIfAbsent(target, this::computeChains);
  }

  /** Runs Dijkstra's algorithm backwards from {@code target}. */
  private List<Route.Chain> computeChains(DeviceId target) {
    List<Route.Chain> chains = new ArrayList<>();
    Set<DeviceId> visited = new HashSet<>(Set.of(localDevice));
    Queue<Path> queue =
        new PriorityQueue<>(
            Comparator.comparingInt(Path::cost).thenComparing(path -> path.devices().getFirst()));
    Map<DeviceId, Integer> queuedCosts = new HashMap<>();
    queue.add(new Path(List.of(target), 0));
    for (Path path = queue.poll(); path != null; path = queue.poll()) {
      List<DeviceId> devices = path.devices();
      DeviceId start = devices.getFirst();
      if (!visited.add(start)) {
        continue;
      }
      if (devices.size() > 1 && isUsable(localDevice, start)) {
        chains.add(
            new Route.Chain(
                devices.subList(0, devices.size() - 1), path.cost() + getCost(localDevice, start)));
      }
      if (devices.size() + 1 >= RouteMessage.MAX_PATH_LENGTH) {
        continue;
      }
      for (DeviceId previous : links.keySet()) {
        int queuedCost = queuedCosts.getOrDefault(previous, Integer.MAX_VALUE);
        // In a full mesh, the first test ends nearly every iteration.
        if (queuedCost <= path.cost() + 1 || visited.contains(previous)) {
          continue;
        }
        int cost = path.cost() + getCost(previous, start);
        if (cost < queuedCost && isUsable(previous, start)) {
          queuedCosts.put(previous, cost);
          queue.add(new Path(Stream.concat(Stream.of(previous), devices.stream()).toList(), cost));
        }
      }
    }
    return chains;
  }

  /**
   * Returns whether the relayed link to {@code neighbor} is outside the minimum spanning forest, in
   * which direct links come first. All devices can therefore close such links at the same time.
   */
  boolean isRedundant(DeviceId neighbor) {
    Edge edge = Edge.of(localDevice, neighbor);
    return isRelayed(localDevice, neighbor)
        && findComponent((from, to) ->
                getLinks(to).containsKey(from)
                    && (!isRelayed(from, to) || Edge.ORDER.compare(Edge.of(from, to), edge) < 0))
            .contains(neighbor);
  }

  private Set<DeviceId> findComponent(BiPredicate<DeviceId, DeviceId> linkFilter) {
    Set<DeviceId> visited = new HashSet<>(Set.of(localDevice));
    Queue<DeviceId> queue = new ArrayDeque<>(visited);
    for (DeviceId device = queue.poll(); device != null; device = queue.poll()) {
      for (DeviceId neighbor : getLinks(device).keySet()) {
        if (!visited.contains(neighbor) && linkFilter.test(device, neighbor)) {
          visited.add(neighbor);
          queue.add(neighbor);
        }
      }
    }
    return visited;
  }

  private boolean isUsable(DeviceId from, DeviceId to) {
    return getLinks(from).containsKey(to)
        && (from.equals(localDevice) || !links.containsKey(to) || getLinks(to).containsKey(from));
  }

  private boolean isRelayed(DeviceId from, DeviceId to) {
    return getLinks(from).getOrDefault(to, false);
  }

  private int getCost(DeviceId from, DeviceId to) {
    return isRelayed(from, to) ? Route.RELAYED_HOP_COST : 1;
  }

  private Map<DeviceId, Boolean> getLinks(DeviceId device) {
    return links.getOrDefault(device, Map.of());
  }
}
