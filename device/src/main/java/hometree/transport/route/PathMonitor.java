package hometree.transport.route;

import hometree.content.PathState;
import hometree.model.DeviceId;
import hometree.runtime.TaskRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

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

    /** Returns when a connection of {@code device} last delivered a full segment. */
    long getLargeReadNanos(DeviceId device);

    /** Restarts the timeout of the link to {@code neighbor}. */
    void keepLinkAlive(DeviceId neighbor);
  }

  private record Flow(DeviceId prober, DeviceId target, boolean isReply) {}

  private final DeviceId localDevice;
  private final Network network;
  private final Router router;
  private final TaskRunner clock;
  private final Map<DeviceId, PathCondition> conditions = new HashMap<>();

  /**
   * Judges the trials of other devices, also those that this one forwards: a full queue further on
   * would hide their result.
   */
  private final Map<Flow, BlackHoleDetector> detectors = new HashMap<>();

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
      forgetBlackHole(device);
      return;
    }
    List<DeviceId> path = Route.createPath(localDevice, rankedRoutes.getFirst(), device);
    long nowNanos = clock.getMonotonicNanos();
    long largeReadNanos = network.getLargeReadNanos(device);
    List<PathProbe.Kind> kinds;
    synchronized (this) {
      kinds = getCondition(device).claimProbes(path, largeReadNanos, nowNanos);
      if (!kinds.isEmpty() && getCondition(device).isRetrying()) {
        var _ =
            clock.startTimer(
                PathCondition.RETRY_INTERVAL_NANOS, () -> probeRoutes(device, rankedRoutes));
      }
    }
    long sentNanos = nowNanos;
    for (PathProbe.Kind kind : kinds) {
      sentNanos -= kind == PathProbe.Kind.LARGE ? 1 : 0; // It also identifies the trial.
      startProbe(path, kind, sentNanos);
    }
    if (!kinds.isEmpty() && rankedRoutes.indexOf(Route.DIRECT) > 0) {
      startProbe(List.of(localDevice, device), PathProbe.Kind.SMALL, nowNanos);
    }
  }

  /**
   * Forwards, answers or records {@code probe}, if its path leads from {@code neighbor} to here.
   */
  public void handleProbe(DeviceId neighbor, PathProbe probe) {
    List<DeviceId> path = probe.path();
    List<DeviceId> remaining = Route.findRemainingPath(path, neighbor, localDevice);
    if (remaining == null) {
      return;
    }
    if (probe.keepsLinksAlive()) {
      network.keepLinkAlive(neighbor);
    }
    if (PathProbe.TRIAL.contains(probe.kind())
        && router.isReachable(probe.getProber())
        && (remaining.isEmpty() || router.isReachable(probe.getTarget()))) {
      recordTrial(probe);
    }
    if (!remaining.isEmpty()) {
      forwardProbe(remaining.getFirst(), probe);
    } else if (!probe.isReply()) {
      answerPing(probe).forEach(reply -> forwardProbe(neighbor, reply));
    } else if (recordReply(probe)) {
      router.handlePathReply(path.reversed(), probe.sentNanos());
    }
  }

  /** No probe could end that verdict on a relayed route. */
  private synchronized void forgetBlackHole(DeviceId device) {
    if (getState(device) == PathState.BLACK_HOLE) {
      conditions.remove(device);
    }
  }

  private void startProbe(List<DeviceId> path, PathProbe.Kind kind, long nowNanos) {
    forwardProbe(
        path.get(1),
        new PathProbe(path, kind, false, isBackoffExpected(path.getLast()), nowNanos, 0, 0));
  }

  private void forwardProbe(DeviceId neighbor, PathProbe probe) {
    network.sendProbe(
        neighbor,
        probe.isReply() ? addLosses(probe) : probe.addHop(network.getRoundTripNanos(neighbor)));
  }

  private static List<PathProbe> answerPing(PathProbe ping) {
    List<PathProbe.Kind> kinds = new ArrayList<>();
    if (ping.kind() == PathProbe.Kind.TRIAL_REQUEST) {
      kinds.addAll(PathProbe.TRIAL);
    }
    if (!PathProbe.TRIAL.contains(ping.kind())) {
      kinds.add(PathProbe.Kind.SMALL);
    }
    return kinds.stream().map(ping::createReply).toList();
  }

  private synchronized void recordTrial(PathProbe probe) {
    detectors
        .computeIfAbsent(
            new Flow(probe.getProber(), probe.getTarget(), probe.isReply()),
            _ -> new BlackHoleDetector())
        .recordArrival(probe, clock.getMonotonicNanos());
  }

  private synchronized PathProbe addLosses(PathProbe reply) {
    return reply.raiseLossCount(
        Stream.of(false, true)
            .map(isReply -> detectors.get(new Flow(reply.getProber(), reply.getTarget(), isReply)))
            .filter(Objects::nonNull)
            .mapToInt(detector -> detector.countLosses(clock.getMonotonicNanos()))
            .max()
            .orElse(0));
  }

  private synchronized boolean recordReply(PathProbe reply) {
    PathCondition condition = conditions.get(reply.path().getFirst());
    return condition != null && condition.recordReply(reply, clock.getMonotonicNanos());
  }

  private PathCondition getCondition(DeviceId device) {
    return conditions.computeIfAbsent(device, _ -> new PathCondition(clock.getMonotonicNanos()));
  }
}
