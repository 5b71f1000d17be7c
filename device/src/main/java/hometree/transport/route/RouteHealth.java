package hometree.transport.route;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which of the routes to one device answer probes. The cheapest route is probed first, and the
 * others only while it is silent, until one of them answers. Not thread-safe.
 */
final class RouteHealth {
  /** A route is silent when a probe is unanswered for this long and two round trips. */
  static final long SILENCE_NANOS = Duration.ofMillis(250).toNanos();

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * TCP repeats the earlier probe anyway, and more would only load a link that may be congested.
   */
  private static final long SILENT_PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The cheapest route keeps its rank for this much longer, so that one loss does not move reads.
   */
  private static final long CHEAPEST_ROUTE_GRACE_NANOS = Duration.ofMillis(600).toNanos();

  /** How long a route that passed probes and no content is avoided. */
  private static final long STALL_PENALTY_NANOS = Duration.ofMinutes(2).toNanos();

  /** A lost probe delays itself and the next one or two, so the shortest of this many counts. */
  private static final int RECENT_SAMPLE_COUNT = 3;

  private static final long SAMPLE_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  private record Sample(long arrivalNanos, long roundTripNanos) {}

  private static final class State {
    long penaltyEndNanos;
    boolean isAwaitingReply;
    long firstUnansweredNanos;
    long lastProbeNanos;
    long roundTripNanos;
    final Deque<Sample> recentSamples = new ArrayDeque<>();

    State(long nowNanos) {
      lastProbeNanos = nowNanos - PROBE_INTERVAL_NANOS;
      penaltyEndNanos = nowNanos;
    }
  }

  private final Map<Route, State> states = new HashMap<>();

  /** Returns {@code routes} by cost, but those that have stalled later and the silent ones last. */
  List<Route> rankRoutes(List<Route> routes, long nowNanos) {
    states.keySet().retainAll(routes);
    int minCost = routes.stream().mapToInt(Route::cost).min().orElse(0);
    return routes.stream()
        .sorted(
            Comparator.comparing((Route route) ->
                    isSilent(
                        route,
                        route.cost() == minCost ? nowNanos - CHEAPEST_ROUTE_GRACE_NANOS : nowNanos))
                .thenComparing(route -> hasStalled(route, nowNanos))
                .thenComparingInt(Route::cost))
        .toList();
  }

  /** Returns the routes that the caller must probe now. */
  List<Route> claimProbes(List<Route> routes, long nowNanos) {
    states.keySet().retainAll(routes);
    Route best = routes.stream().min(Comparator.comparingInt(Route::cost)).orElse(null);
    Route standby =
        rankRoutes(routes, nowNanos).stream()
            .filter(
                route -> !isSilent(route, nowNanos) && getRecentRoundTripNanos(route, nowNanos) > 0)
            .findFirst()
            .orElse(null);
    return routes.stream()
        .filter(route ->
            route.equals(best)
                || (best != null
                    && isSilent(best, nowNanos)
                    && (standby == null || route.equals(standby))))
        .filter(route -> claimProbe(route, nowNanos))
        .toList();
  }

  void recordReply(Route route, long sentNanos, long nowNanos) {
    State state = states.get(route);
    if (state != null) {
      long sampleNanos = Math.max(1, nowNanos - sentNanos);
      state.isAwaitingReply = false;
      if (state.recentSamples.size() == RECENT_SAMPLE_COUNT) {
        state.recentSamples.removeFirst();
      }
      state.recentSamples.add(new Sample(nowNanos, sampleNanos));
      state.roundTripNanos =
          state.roundTripNanos == 0 ? sampleNanos : Math.min(state.roundTripNanos, sampleNanos);
    }
  }

  /** A stall of a silent route is explained by its silence, and ends with it. */
  void recordStall(Route route, long nowNanos) {
    if (!isSilent(route, nowNanos)) {
      states.computeIfAbsent(route, _ -> new State(nowNanos)).penaltyEndNanos =
          nowNanos + STALL_PENALTY_NANOS;
    }
  }

  private boolean hasStalled(Route route, long nowNanos) {
    State state = states.get(route);
    return state != null && nowNanos - state.penaltyEndNanos < 0;
  }

  /** Returns the shortest round trip of a probe on {@code route}, or 0 if none was answered. */
  long getRoundTripNanos(Route route) {
    State state = states.get(route);
    return state == null ? 0 : state.roundTripNanos;
  }

  /** Returns the shortest of the latest round trips on {@code route}, or 0 if there is none. */
  long getRecentRoundTripNanos(Route route, long nowNanos) {
    State state = states.get(route);
    return state == null
        ? 0
        : state.recentSamples.stream()
            .filter(sample -> nowNanos - sample.arrivalNanos() < SAMPLE_LIFETIME_NANOS)
            .mapToLong(Sample::roundTripNanos)
            .min()
            .orElse(0);
  }

  boolean isSilent(Route route, long nowNanos) {
    State state = states.get(route);
    return state != null
        && state.isAwaitingReply
        && nowNanos - state.firstUnansweredNanos > SILENCE_NANOS + 2 * state.roundTripNanos;
  }

  /** Returns whether the caller must probe {@code route} now. */
  boolean claimProbe(Route route, long nowNanos) {
    State state = states.computeIfAbsent(route, _ -> new State(nowNanos));
    long intervalNanos =
        isSilent(route, nowNanos) ? SILENT_PROBE_INTERVAL_NANOS : PROBE_INTERVAL_NANOS;
    if (nowNanos - state.lastProbeNanos < intervalNanos) {
      return false;
    }
    state.lastProbeNanos = nowNanos;
    if (!state.isAwaitingReply) {
      state.isAwaitingReply = true;
      state.firstUnansweredNanos = nowNanos;
    }
    return true;
  }
}
