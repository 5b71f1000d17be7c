package hometree.transport.discovery;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Notices that disconnected members may have become reachable: after a wake, a change of routes, or
 * with no local event at all. See {@code journal/reconnection.md}. Thread-safe.
 */
public final class ReachabilityMonitor {
  /** One probe per tick costs 0.54 MB of IP packets an hour. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  /** A longer time between two ticks means that the process was suspended or stalled. */
  private static final long MAX_TICK_GAP_MILLIS = 2000;

  /**
   * A longer stall counts as a suspend, during which the monotonic clock of Windows advances. The
   * peers have closed their links by then: they probe after 25 s, and wait for 8 s.
   */
  private static final long MAX_STALL_MILLIS = 33_000;

  private static final int TICKS_PER_DISCOVERY_QUERY = 50;
  private static final int TICKS_PER_PROBE_ROUND = 5;

  /** A device that is away may pay for its traffic, so it searches as one of this many. */
  private static final int AWAY_GROUP_SIZE = 6;

  /** The state and the actions of the transport. */
  public interface Network {
    int countConnectedPeers();

    /** Returns whether there are links, and none of them stays within a local network. */
    boolean isAway();

    /** Returns the members that should have a link and have none. */
    List<DeviceId> listAbsentPeers();

    /** Returns the addresses of {@code device}, the one that last worked first. */
    List<Address> getAddresses(DeviceId device);

    /** Tests every link and dials every member that has none. */
    void reconnectAll();

    /** As {@link #reconnectAll}, but each connection keeps its ordinary timeout. */
    void resumeAfterStall();

    void sendDiscoveryQuery();
  }

  private final Network network;
  private final Predicate<Address> probeSender;
  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicNanos;
  private long lastTickMillis;
  private long lastTickNanos;
  private long tickCount;
  private long probeCount;
  private long nextRoundTick;

  /**
   * Creates a monitor of {@code network}.
   *
   * @param probeSender see {@link Prober#sendRequest}
   * @param wallClockMillis unlike {@code monotonicNanos}, it advances during a suspend
   */
  public ReachabilityMonitor(
      Network network,
      Predicate<Address> probeSender,
      LongSupplier wallClockMillis,
      LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    this.network = network;
    this.probeSender = probeSender;
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns how many ticks may run at once: a connected device probes at most every fourth. */
  public int getTicksPerWakeUp() {
    return network.countConnectedPeers() == 0 && !network.listAbsentPeers().isEmpty() ? 1 : 4;
  }

  /** Call it every {@link #TICK_INTERVAL}. */
  public synchronized void runTick() {
    long nowMillis = wallClockMillis.getAsLong();
    long nowNanos = monotonicNanos.getAsLong();
    long gapMillis = nowMillis - lastTickMillis;
    if (tickCount++ > 0 && gapMillis > MAX_TICK_GAP_MILLIS) {
      long suspendedMillis = gapMillis - (nowNanos - lastTickNanos) / 1_000_000;
      if (gapMillis > MAX_STALL_MILLIS || suspendedMillis > MAX_TICK_GAP_MILLIS / 2) {
        network.reconnectAll();
      } else {
        network.resumeAfterStall();
      }
    }
    lastTickMillis = nowMillis;
    lastTickNanos = nowNanos;
    long groupSize =
        Math.max(1L + network.countConnectedPeers(), network.isAway() ? AWAY_GROUP_SIZE : 1);
    // A group of n connected devices together searches at 1/n of an isolated device's rate, so the
    // smaller side of a partition, which is usually the one that moved, does most of the work.
    if (tickCount % (groupSize * groupSize) == 0) {
      probeNextPeer();
    }
    if (tickCount % (TICKS_PER_DISCOVERY_QUERY * groupSize) == 0
        && !network.listAbsentPeers().isEmpty()) {
      network.sendDiscoveryQuery();
    }
  }

  /** Probes every disconnected member, because one that is reachable suggests that others are. */
  public synchronized void handleNewLink() {
    if (tickCount >= nextRoundTick) {
      nextRoundTick = tickCount + TICKS_PER_PROBE_ROUND;
      network.listAbsentPeers().forEach(this::probePeer);
    }
  }

  /** Probes a disconnected member without waiting for the next tick, to detect a new route. */
  public synchronized void handleRouteChange() {
    probeNextPeer();
  }

  private void probeNextPeer() {
    List<DeviceId> absentPeers = network.listAbsentPeers();
    if (!absentPeers.isEmpty()) {
      probePeer(absentPeers.get(Math.floorMod(probeCount++, absentPeers.size())));
    }
  }

  private void probePeer(DeviceId device) {
    List<Address> addresses = network.getAddresses(device);
    if (!addresses.isEmpty() && probeSender.test(addresses.getFirst())) {
      network.reconnectAll();
    }
  }
}
