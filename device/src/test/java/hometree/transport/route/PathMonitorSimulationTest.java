package hometree.transport.route;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentPeers;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.content.peer.IdleTimeout;
import hometree.content.peer.Protocol;
import hometree.model.DeviceId;
import hometree.testing.KnownIssues;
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

  private static final int LARGE_BYTES = 1500;
  private static final int SMALL_BYTES = 130;

  /** A drop-tail queue of 256 kbit/s, which other traffic refills with full-sized packets. */
  private static final class FullQueue {
    private static final int LIMIT_BYTES = 13_000;
    private static final long NANOS_PER_BYTE = 31_250;

    private long emptyNanos;
    private long refillNanos;

    /** Returns the delay of a packet of {@code byteCount}, or -1 if it is dropped. */
    long enqueuePacket(int byteCount, long nowNanos, Random random) {
      for (; refillNanos < nowNanos; refillNanos += random.nextInt(40_000_000)) {
        var _ = offerPacket(random.nextInt(5) == 0 ? SMALL_BYTES : LARGE_BYTES, refillNanos);
      }
      return offerPacket(byteCount, nowNanos);
    }

    private long offerPacket(int byteCount, long nowNanos) {
      long endNanos = Math.max(emptyNanos, nowNanos) + byteCount * NANOS_PER_BYTE;
      if (endNanos - nowNanos > LIMIT_BYTES * NANOS_PER_BYTE) {
        return -1;
      }
      emptyNanos = endNanos;
      return endNanos - nowNanos;
    }
  }

  /** The faults apply to what the owner sends, and {@code dropsLargePings} to what it receives. */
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

    /** The queue at the uplink of each congested device. */
    final Map<Node, FullQueue> queues = new HashMap<>();

    boolean dropsLargePings;

    /** The queueing that the owner's link has taken for its round trip. */
    Duration baselineError = Duration.ZERO;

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
      return waitForRefusal(limit, passesTcpPings, Duration.ZERO);
    }

    /** As above, for a read that has already waited for {@code elapsed}. */
    Duration waitForRefusal(Duration limit, boolean passesTcpPings, Duration elapsed) {
      ReadDeadline deadline = new ReadDeadline(elapsed, network::getMonotonicNanos);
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
          (_, method, arguments) ->
              switch (method.getName()) {
                case "getSilence" -> passesTcpPings ? Duration.ZERO : silence;
                case "getReplyAge" ->
                    (passesTcpPings ? Duration.ZERO : silence)
                        .plus(queueDelay)
                        .plusNanos(4 * hopNanos);
                case "getPathState" -> monitors.get(reader.id).getState(owner.id);
                case "subtractStalls" -> arguments[0];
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
          long queueNanos = isFromOwner ? queueDelay.toNanos() : 0;
          if (isFromOwner ? isDropped.test(probe) : dropsLargePings && isLarge(probe)) {
            return;
          }
          FullQueue queue = queues.get(sender);
          if (queue != null) {
            int byteCount = Math.max(SMALL_BYTES, probe.getPaddedBytes(LARGE_BYTES));
            queueNanos = queue.enqueuePacket(byteCount, network.getMonotonicNanos(), random);
          }
          if (queueNanos >= 0) {
            network.startTimer(
                hopNanos + queueNanos, () -> monitors.get(neighbor).handleProbe(sender.id, probe));
          }
        }

        @Override
        public long getLargeReadNanos(DeviceId device) {
          return 0;
        }

        @Override
        public long getRoundTripNanos(DeviceId neighbor) {
          return 2 * hopNanos + (neighbor.equals(owner.id) ? baselineError.toNanos() : 0);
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
          probe -> probe.getPaddedBytes(LARGE_BYTES) > 0 || scenario.random.nextDouble() < 0.5;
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
      scenario.isDropped = probe -> !isBlackHole || isLarge(probe);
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
      scenario.isDropped = probe -> isLarge(probe);
      scenario.waitForOwner(Duration.ofMillis(2400));
      scenario.waitForOwner(Duration.ofSeconds(10));
      assertThat(scenario.states).as("seed %d", seed).containsOnly(PathState.BLACK_HOLE);

      scenario.isDropped = _ -> false;
      scenario.waitForOwner(Duration.ofMillis(1200));
      scenario.waitForOwner(Duration.ofSeconds(1));
      assertThat(scenario.states).as("seed %d", seed).containsOnly(PathState.NORMAL);
    }
  }

  /** The reader has just started, so its link has never seen the path without the queue. */
  @Test
  void fullQueueIsNoBlackHoleWhateverTheBaseline() {
    Duration limit = Duration.ofSeconds(20);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.queues.put(scenario.owner, new FullQueue());
      scenario.baselineError = Duration.ofMillis(scenario.random.nextInt(400));
      assertThat(scenario.waitForRefusal(limit, false)).as("seed %d", seed).isEqualTo(limit);
    }
  }

  @Test
  void blackHoleIsRefusedInTimeBehindAFullQueue() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.queues.put(scenario.owner, new FullQueue());
      scenario.dropsLargePings = true;
      scenario.isDropped = PathMonitorSimulationTest::isLarge;
      assertThat(scenario.waitForRefusal(Duration.ofSeconds(20), true))
          .as("seed %d", seed)
          .isBetween(Protocol.REFUSAL_TIMEOUT, Protocol.PROMISED_REFUSAL_TIME);
    }
  }

  @Test
  void blackHoleThatBeginsDuringALongWaitIsRefusedInTime() {
    Duration elapsed = Duration.ofSeconds(5);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.queues.put(scenario.owner, new FullQueue());
      scenario.waitForOwner(elapsed.plusMillis(scenario.random.nextInt(1000)));
      scenario.dropsLargePings = true;
      scenario.isDropped = PathMonitorSimulationTest::isLarge;
      assertThat(scenario.waitForRefusal(Duration.ofSeconds(20), true, elapsed).minus(elapsed))
          .as("seed %d", seed)
          .isLessThan(Protocol.PROMISED_REFUSAL_TIME);
    }
  }

  @Test
  void ownersBlackHoleIsRefusedInTimeByACongestedReader() {
    assertTimelyRefusalBehindQueues(List.of(0));
  }

  /** The round trip exceeds 1 s, and the verdict takes two of them. */
  @Test
  void ownersBlackHoleIsRefusedInTimeThroughTwoCongestedDevices() {
    KnownIssues.expectFailure(
        "to be less than", () -> assertTimelyRefusalBehindQueues(List.of(0, 1)));
  }

  private static void assertTimelyRefusalBehindQueues(List<Integer> nodeIndexes) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      nodeIndexes.forEach(
          index -> scenario.queues.put(scenario.network.nodes.get(index), new FullQueue()));
      scenario.dropsLargePings = true;
      scenario.isDropped = PathMonitorSimulationTest::isLarge;
      assertThat(scenario.waitForRefusal(Duration.ofSeconds(20), true))
          .as("seed %d", seed)
          .isLessThan(Protocol.PROMISED_REFUSAL_TIME);
    }
  }

  private static boolean isLarge(PathProbe probe) {
    return probe.getPaddedBytes(LARGE_BYTES) == LARGE_BYTES;
  }
}
