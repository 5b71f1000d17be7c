package hometree.transport.route;

import hometree.model.DeviceId;
import hometree.runtime.TaskRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to dial a link through a relay: only to a registered member that no link or chain
 * reaches, and one at a time. A device that is alone dials at once and those of a group take turns,
 * so one link usually joins two groups. Not thread-safe.
 */
final class RelayedLinkPolicy {
  /** How long an attempt has before the next one, and so the length of a device's turn. */
  static final long TURN_NANOS = Duration.ofSeconds(2).toNanos();

  /** Lets the direct dials of a start or a change of network win. */
  private static final long FIRST_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private record Candidate(DeviceId device, Route.Relayed relay) {}

  private final DeviceId localDevice;
  private final TaskRunner clock;
  private final Runnable timerCallback;
  private TaskRunner.@Nullable Timer timer;
  private int attemptCount;
  private boolean wasAlone;

  /** {@code timerCallback} must call {@link #dialIfDue}. */
  RelayedLinkPolicy(DeviceId localDevice, TaskRunner clock, Runnable timerCallback) {
    this.localDevice = localDevice;
    this.clock = clock;
    this.timerCallback = timerCallback;
  }

  /** Call it after each change of the linked devices or of those registered with each relay. */
  void update(Set<DeviceId> component, Map<Route.Relayed, Set<DeviceId>> relayedDevices) {
    boolean isAlone = component.size() == 1;
    boolean hasCandidate = !listCandidates(component, relayedDevices).isEmpty();
    if (timer != null && (!hasCandidate || isAlone != wasAlone)) {
      timer.cancel();
      timer = null;
    }
    wasAlone = isAlone;
    if (timer == null && hasCandidate) {
      attemptCount = 0;
      long rank = component.stream().filter(other -> other.compareTo(localDevice) < 0).count();
      timer =
          clock.startTimer(isAlone ? FIRST_DELAY_NANOS : (rank + 1) * TURN_NANOS, timerCallback);
    }
  }

  /** Passes the next candidate, if any, to {@code dialer}. */
  void dialIfDue(
      Set<DeviceId> component,
      Map<Route.Relayed, Set<DeviceId>> relayedDevices,
      BiConsumer<DeviceId, Route.Relayed> dialer) {
    List<Candidate> candidates = listCandidates(component, relayedDevices);
    if (timer != null && !candidates.isEmpty()) {
      timer.cancel();
      Candidate candidate = candidates.get(attemptCount % candidates.size());
      attemptCount++;
      // After a round in which every candidate has failed, the interval grows to 20 s.
      int turnCount = Math.min(1 + attemptCount / candidates.size(), 10);
      timer = clock.startTimer(turnCount * TURN_NANOS, timerCallback);
      dialer.accept(candidate.device(), candidate.relay());
    }
  }

  /** Consecutive candidates differ in their relay, and then in their device. */
  private static List<Candidate> listCandidates(
      Set<DeviceId> component, Map<Route.Relayed, Set<DeviceId>> relayedDevices) {
    Set<DeviceId> devices = new TreeSet<>();
    relayedDevices.values().forEach(devices::addAll);
    devices.removeAll(component);
    List<Candidate> candidates = new ArrayList<>();
    for (DeviceId device : devices) {
      relayedDevices.forEach((relay, registered) -> {
        if (registered.contains(device)) {
          candidates.add(new Candidate(device, relay));
        }
      });
    }
    return candidates;
  }
}
