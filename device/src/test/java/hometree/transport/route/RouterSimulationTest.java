package hometree.transport.route;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.transport.route.SimulatedNetwork.Node;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RouterSimulationTest {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("routeSeedCount", 200));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void routesMatchTheNetworkOnceFaultsStop(int seed) {
    Random random = new Random(seed);
    SimulatedNetwork network = new SimulatedNetwork(2 + random.nextInt(13), random);
    for (int step = 0; step < 120; step++) {
      Node first = network.pickNode();
      Node second = network.pickNode();
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> network.connect(first, second, Route.DIRECT);
        case 3, 4 -> network.disconnect(first, second);
        case 5 -> network.nodes.forEach(other -> network.disconnect(first, other));
        default ->
            network.setRegistered(first, random.nextInt(2), seed % 2 == 0 && random.nextBoolean());
      }
      network.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 3000)));
    }
    network.runFor(CONVERGENCE_TIMEOUT);

    for (Node node : network.nodes) {
      Set<Node> component = network.findComponent(node, _ -> true);
      assertThat(component)
          .as("the relays have joined their devices")
          .containsAll(network.listRelayed(node));
      for (Node other : network.nodes) {
        if (!other.equals(node)) {
          assertThat(node.router.isReachable(other.id)).isEqualTo(component.contains(other));
          assertRoutesWork(network, node, other);
        }
      }
      for (Node neighbor : network.listRelayedNeighbors(node)) {
        assertThat(network.findComponent(node, pair -> !pair.equals(Set.of(node, neighbor))))
            .as("no relayed link is redundant")
            .doesNotContain(neighbor);
      }
    }
    long messageCount = network.messageCount;
    network.runFor(Duration.ofHours(1));
    assertThat(network.messageCount).as("an idle network is silent").isEqualTo(messageCount);
  }

  @Test
  void deviceThatIsAloneDialsOneLinkToAHomeOfThirteen() {
    SimulatedNetwork network = new SimulatedNetwork(14, new Random(1));
    List<Node> home = network.nodes.subList(1, 14);
    home.forEach(node -> home.forEach(other -> network.connect(node, other, Route.DIRECT)));
    network.runFor(CONVERGENCE_TIMEOUT);
    network.nodes.reversed().forEach(node -> network.setRegistered(node, 0, true));
    network.runFor(CONVERGENCE_TIMEOUT);

    assertThat(network.relayedDialCount).isEqualTo(1);
    assertThat(network.listRelayedNeighbors(network.nodes.getFirst())).hasSize(1);
  }

  @Test
  void silentLinkGivesWayToAChainWithinASecondAndReturnsOnceItAnswers() {
    SimulatedNetwork network = new SimulatedNetwork(3, new Random(1));
    network.nodes.forEach(
        node -> network.nodes.forEach(other -> network.connect(node, other, Route.DIRECT)));
    network.runFor(CONVERGENCE_TIMEOUT);
    Node reader = network.nodes.get(0);
    Node owner = network.nodes.get(1);
    Route chain = new Route.Chain(List.of(network.nodes.get(2).id), 2);

    network.silentPairs.add(Set.of(reader, owner));
    probeForASecond(network, reader, owner.id);
    assertThat(reader.router.rankRoutes(owner.id)).containsExactly(chain, Route.DIRECT);
    assertThat(reader.answeredDevices).containsExactly(owner.id);

    network.silentPairs.clear();
    probeForASecond(network, reader, owner.id);
    assertThat(reader.router.rankRoutes(owner.id)).containsExactly(Route.DIRECT, chain);
  }

  @Test
  void routeArrivesNoLaterThanTheFirstChangeOverANewLink() {
    SimulatedNetwork network = new SimulatedNetwork(4, new Random(1));
    Node nas = network.nodes.get(0);
    Node desktop = network.nodes.get(1);
    Node laptop = network.nodes.get(2);
    network.connect(nas, desktop, Route.DIRECT);
    network.connect(nas, network.nodes.get(3), Route.DIRECT);
    network.runFor(Duration.ofNanos(1)); // The NAS has just advertised.
    network.connect(nas, laptop, Route.DIRECT);
    network.runFor(Duration.ofMillis(100).minusNanos(2)); // No link of this seed is as slow.

    assertThat(laptop.router.isReachable(desktop.id)).isTrue();
    assertThat(desktop.router.isReachable(laptop.id)).isTrue();
  }

  /** Each route must exist, and the first must be as cheap as any in the real graph. */
  private static void assertRoutesWork(SimulatedNetwork network, Node node, Node target) {
    List<Route> routes = node.router.rankRoutes(target.id);
    assertThat(routes.isEmpty()).isEqualTo(!node.router.isReachable(target.id));
    for (Route route : routes) {
      assertThat(network.findCost(node, route, target)).isEqualTo(route.cost());
    }
    if (!routes.isEmpty()) {
      assertThat(routes.getFirst().cost()).isEqualTo(network.findMinCost(node, target));
      node.answeredDevices.clear();
      node.router.probeRoutes(target.id);
      network.runFor(Duration.ofSeconds(5));
      assertThat(node.answeredDevices.contains(target.id))
          .isEqualTo(!routes.equals(List.of(Route.DIRECT)));
    }
  }

  private static void probeForASecond(SimulatedNetwork network, Node node, DeviceId target) {
    for (int count = 0; count < 10; count++) {
      node.router.probeRoutes(target);
      network.runFor(Duration.ofMillis(100));
    }
  }
}
