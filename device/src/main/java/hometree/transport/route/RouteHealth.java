package hometree.transport.route;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which of the routes to one device answer probes. The cheapest route is probed first, and the
 * others only while it is silent. Not thread-safe.
 */
final class RouteHealth {
  /** A route is silent when a probe is unanswered for this long and two round trips. */
  static final long SILENCE_NANOS = Duration.ofMillis(250).toNanos();

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** How long a route that passed probes and no content is avoided. */
  private static final long STALL_PENALTY_NANOS = Duration.ofMinutes(2).toNanos();

  private static final class State {
    long penaltyEndNanos;
    boolean isAwaitingReply;
    long firstUnansweredNanos;
    long nextProbeNanos;
    long roundTripNanos;

    State(long nowNanos) {
      nextProbeNanos = nowNanos;
      penaltyEndNanos = nowNanos;
    }
  }

  private final Map<Route, State> states = new HashMap<>();

  /** Returns {@code routes} by cost, but those that have stalled later and the silent ones last. */
  List<Route> rankRoutes(List<Route> routes, long nowNanos) {
    states.keySet().retainAll(routes);
    return routes.stream()
        .sorted(
            Comparator.comparing((Route route) -> isSilent(route, nowNanos))
                .thenComparing(route -> hasStalled(route, nowNanos))
                .thenComparingInt(Route::cost))
        .toList();
  }

  /** Returns the routes that the caller must probe now. */
  List<Route> claimProbes(List<Route> routes, long nowNanos) {
    states.keySet().retainAll(routes);
    List<Route> candidates =
        routes.stream()
            .min(Comparator.comparingInt(Route::cost))
            .filter(cheapest -> !isSilent(cheapest, nowNanos))
            .map(List::of)
            .orElse(routes);
    return candidates.stream().filter(route -> claimProbe(route, nowNanos)).toList();
  }

  void recordReply(Route route, long sentNanos, long nowNanos) {
    State state = states.get(route);
    if (state != null) {
      long sampleNanos = Math.max(1, nowNanos - sentNanos);
      state.isAwaitingReply = false;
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

  boolean isSilent(Route route, long nowNanos) {
    State state = states.get(route);
    return state != null
        && state.isAwaitingReply
        && nowNanos - state.firstUnansweredNanos > SILENCE_NANOS + 2 * state.roundTripNanos;
  }

  private boolean claimProbe(Route route, long nowNanos) {
    State state = states.computeIfAbsent(route, _ -> new State(nowNanos));
    if (nowNanos - state.nextProbeNanos < 0) {
      return false;
    }
    state.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    if (!state.isAwaitingReply) {
      state.isAwaitingReply = true;
      state.firstUnansweredNanos = nowNanos;
    }
    return true;
  }
}
