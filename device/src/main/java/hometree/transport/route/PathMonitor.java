package hometree.transport.route;

import hometree.content.PathState;
import hometree.model.DeviceId;
import hometree.runtime.TaskRunner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells why a device's connections are silent. It probes with datagrams, which do not wait for
 * TCP's retransmissions. See {@code journal/congested-paths.md}. Thread-safe.
 */
public final class PathMonitor {
  /** The monitor's actions. None may block. */
  public interface Network {
    /** Sends {@code probe} in a datagram, if there is a direct link to {@code neighbor}. */
    void sendProbe(DeviceId neighbor, PathProbe probe);

    /** Returns the shortest round trip of the link to {@code neighbor}. */
    long getRoundTripNanos(DeviceId neighbor);

    /** Restarts the timeout of the link to {@code neighbor}. */
    void keepLinkAlive(DeviceId neighbor);
  }

  private final DeviceId localDevice;
  private final Network network;
  private final Router router;
  private final TaskRunner clock;
  private final Map<DeviceId, PathCondition> conditions = new HashMap<>();

  public PathMonitor(DeviceId localDevice, Network network, Router router, TaskRunner clock) {
    this.router = router;
    this.localDevice = localDevice;
    this.network = network;
    this.clock = clock;
  }

  public synchronized PathState getState(DeviceId device) {
    return getCondition(device).getState(clock.getMonotonicNanos());
  }

  /**
   * Returns whether recent congestion explains why the connections to {@code device} are silent.
   */
  public synchronized boolean isBackoffExpected(DeviceId device) {
    return getCondition(device).isBackoffExpected(clock.getMonotonicNanos());
  }

  /**
   * Probes the first of {@code rankedRoutes}, and the direct one, which TCP's backoff may have
   * demoted. Rate-limited; call it while waiting for {@code device}.
   */
  public void probeRoutes(DeviceId device, List<Route> rankedRoutes) {
    if (rankedRoutes.isEmpty() || rankedRoutes.getFirst() instanceof Route.Relayed) {
      return;
    }
    List<DeviceId> path = Route.createPath(localDevice, rankedRoutes.getFirst(), device);
    long nowNanos = clock.getMonotonicNanos();
    List<PathProbe.Kind> kinds;
    synchronized (this) {
      kinds = getCondition(device).claimProbes(path, nowNanos);
      if (!kinds.isEmpty() && getCondition(device).isRetrying()) {
        var _ =
            clock.startTimer(
                PathCondition.RETRY_INTERVAL_NANOS, () -> probeRoutes(device, rankedRoutes));
      }
    }
    kinds.forEach(kind -> startProbe(path, kind, nowNanos));
    if (!kinds.isEmpty() && rankedRoutes.indexOf(Route.DIRECT) > 0) {
      startProbe(List.of(localDevice, device), PathProbe.Kind.SMALL, nowNanos);
    }
  }

  /**
   * Forwards, answers or records {@code probe}, if its path leads from {@code neighbor} to here.
   */
  public void handleProbe(DeviceId neighbor, PathProbe probe) {
    List<DeviceId> path = probe.path();
    int index = path.indexOf(localDevice);
    if (index < 1 || !path.get(index - 1).equals(neighbor)) {
      return;
    }
    if (probe.keepsLinksAlive()) {
      network.keepLinkAlive(neighbor);
    }
    if (index + 1 < path.size()) {
      forwardProbe(path.get(index + 1), probe);
    } else if (!probe.isReply()) {
      network.sendProbe(neighbor, probe.createReply());
    } else if (recordReply(probe)) {
      router.handlePathReply(path.reversed(), probe.sentNanos());
    }
  }

  private void startProbe(List<DeviceId> path, PathProbe.Kind kind, long nowNanos) {
    forwardProbe(
        path.get(1),
        new PathProbe(path, kind, false, isBackoffExpected(path.getLast()), nowNanos, 0));
  }

  private void forwardProbe(DeviceId neighbor, PathProbe probe) {
    network.sendProbe(
        neighbor, probe.isReply() ? probe : probe.addHop(network.getRoundTripNanos(neighbor)));
  }

  private synchronized boolean recordReply(PathProbe reply) {
    PathCondition condition = conditions.get(reply.path().getFirst());
    return condition != null && condition.recordReply(reply, clock.getMonotonicNanos());
  }

  private PathCondition getCondition(DeviceId device) {
    return conditions.computeIfAbsent(device, _ -> new PathCondition(clock.getMonotonicNanos()));
  }
}
