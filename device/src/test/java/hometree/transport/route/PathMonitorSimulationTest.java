package hometree.transport.route;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentPeers;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.content.peer.IdleTimeout;
import hometree.content.peer.Protocol;
import hometree.model.DeviceId;
import hometree.transport.route.SimulatedNetwork.Node;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A reader probes an owner through one forwarding member, in virtual time. */
class PathMonitorSimulationTest {
  private static final int SEED_COUNT = 200;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The faults apply to what the owner sends. */
  private static final class Scenario {
    final Random random;
    final SimulatedNetwork network;
    final Node reader;
    final Node owner;
    final long hopNanos;
    final Map<DeviceId, PathMonitor> monitors = new HashMap<>();
    final Set<PathState> states = EnumSet.noneOf(PathState.class);
    Duration queueDelay = Duration.ZERO;
    Predicate<PathProbe> isDropped = _ -> false;
    Duration maxSilence = Duration.ZERO;
    Duration silence = Duration.ZERO;

    Scenario(int seed) {
      random = new Random(seed);
      network = new SimulatedNetwork(3, random);
      reader = network.nodes.get(0);
      owner = network.nodes.get(2);
      hopNanos = Duration.ofMillis(random.nextInt(1, 76)).toNanos();
      network.connect(reader, network.nodes.get(1), Route.DIRECT);
      network.connect(network.nodes.get(1), owner, Route.DIRECT);
      network.runFor(Duration.ofSeconds(5));
      for (Node node : network.nodes) {
        monitors.put(node.id, new PathMonitor(node.id, createNetwork(node), node.router, network));
      }
    }

    /** Polls as a waiting read does, and records the states and the longest silence. */
    void waitForOwner(Duration duration) {
      states.clear();
      maxSilence = Duration.ZERO;
      for (long count = duration.dividedBy(POLL_INTERVAL); count > 0; count--) {
        List<Route> routes = reader.router.rankRoutes(owner.id);
        monitors.get(reader.id).probeRoutes(owner.id, routes);
        network.runFor(POLL_INTERVAL);
        states.add(monitors.get(reader.id).getState(owner.id));
        silence =
            reader.answeredDevices.remove(owner.id) ? Duration.ZERO : silence.plus(POLL_INTERVAL);
        maxSilence = silence.compareTo(maxSilence) > 0 ? silence : maxSilence;
      }
    }

    /** Returns when a read that gets no content is refused, or {@code limit} if it still waits. */
    Duration waitForRefusal(Duration limit, boolean passesTcpPings) {
      ReadDeadline deadline = new ReadDeadline(Duration.ZERO, network::getMonotonicNanos);
      IdleTimeout timeout =
          new IdleTimeout(
              createPeers(passesTcpPings), owner.id, deadline, Protocol.REFUSAL_TIMEOUT);
      while (!timeout.isExceeded() && deadline.getElapsed().compareTo(limit) < 0) {
        waitForOwner(POLL_INTERVAL);
      }
      return deadline.getElapsed();
    }

    private ContentPeers createPeers(boolean passesTcpPings) {
      InvocationHandler handler =
          (_, method, _) ->
              switch (method.getName()) {
                case "getSilence" -> passesTcpPings ? Duration.ZERO : silence;
                case "getReplyAge" ->
                    (passesTcpPings ? Duration.ZERO : silence)
                        .plus(queueDelay)
                        .plusNanos(4 * hopNanos);
                case "getPathState" -> monitors.get(reader.id).getState(owner.id);
                default -> throw new UnsupportedOperationException(method.getName());
              };
      return (ContentPeers)
          Proxy.newProxyInstance(
              ContentPeers.class.getClassLoader(), new Class<?>[] {ContentPeers.class}, handler);
    }

    private PathMonitor.Network createNetwork(Node sender) {
      return new PathMonitor.Network() {
        @Override
        public void sendProbe(DeviceId neighbor, PathProbe probe) {
          boolean isFromOwner = sender.equals(owner);
          if (!isFromOwner || !isDropped.test(probe)) {
            network.startTimer(
                hopNanos + (isFromOwner ? queueDelay.toNanos() : 0),
                () -> monitors.get(neighbor).handleProbe(sender.id, probe));
          }
        }

        @Override
        public long getRoundTripNanos(DeviceId neighbor) {
          return 2 * hopNanos;
        }

        @Override
        public void keepLinkAlive(DeviceId neighbor) {}
      };
    }
  }

  @Test
  void lossyPathIsNormalAndItsRepliesCountOnlyIfItIsLong() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.isDropped = _ -> scenario.random.nextDouble() < 0.02;
      scenario.waitForOwner(Duration.ofSeconds(20));
      assertThat(scenario.states).as("seed %d", seed).containsOnly(PathState.NORMAL);
      boolean isLongPath = 4 * scenario.hopNanos > Duration.ofMillis(150).toNanos();
      assertThat(scenario.maxSilence.toSeconds())
          .as("seed %d", seed)
          .isEqualTo(isLongPath ? 0 : 20);
    }
  }

  @Test
  void congestedOwnerIsHeardUntilItIsCutOff() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.queueDelay = Duration.ofMillis(400);
      scenario.waitForOwner(Duration.ofSeconds(1));
      scenario.isDropped =
          probe -> probe.kind() == PathProbe.Kind.LARGE || scenario.random.nextDouble() < 0.5;
      scenario.waitForOwner(Duration.ofSeconds(20));
      assertThat(scenario.maxSilence).as("seed %d", seed).isLessThan(Duration.ofMillis(1800));
      assertThat(scenario.states)
          .contains(PathState.CONGESTED)
          .doesNotContain(PathState.BLACK_HOLE);

      scenario.isDropped = _ -> true;
      scenario.waitForOwner(Duration.ofMillis(2400));
      assertThat(scenario.maxSilence)
          .as("seed %d", seed)
          .isGreaterThanOrEqualTo(Duration.ofMillis(1800));
    }
  }

  @Test
  void readWaitsOutCongestionAndIsRefusedInTimeAfterACutOrInABlackHole() {
    Duration limit = Duration.ofSeconds(20);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.queueDelay = Duration.ofMillis(scenario.random.nextInt(200, 500));
      scenario.isDropped = _ -> scenario.random.nextDouble() < 0.2;
      assertThat(scenario.waitForRefusal(limit, false)).as("seed %d", seed).isEqualTo(limit);

      boolean isBlackHole = scenario.random.nextBoolean();
      scenario.queueDelay = Duration.ZERO;
      scenario.isDropped = probe -> !isBlackHole || probe.kind() == PathProbe.Kind.LARGE;
      assertThat(scenario.waitForRefusal(limit, isBlackHole))
          .as("seed %d", seed)
          .isBetween(Protocol.REFUSAL_TIMEOUT, Duration.ofSeconds(3));
    }
  }

  @Test
  void blackHoleIsFoundBeforeTheRefusalAndEndsWithIt() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.waitForOwner(Duration.ofMillis(scenario.random.nextInt(2000)));
      scenario.isDropped = probe -> probe.kind() == PathProbe.Kind.LARGE;
      scenario.waitForOwner(Duration.ofMillis(2400));
      scenario.waitForOwner(Duration.ofSeconds(10));
      assertThat(scenario.states).as("seed %d", seed).containsOnly(PathState.BLACK_HOLE);

      scenario.isDropped = _ -> false;
      scenario.waitForOwner(Duration.ofMillis(1200));
      scenario.waitForOwner(Duration.ofSeconds(1));
      assertThat(scenario.states).as("seed %d", seed).containsOnly(PathState.NORMAL);
    }
  }
}
