package hometree.harness.checker.check;

import hometree.harness.checker.check.FaultTimeline.Interval;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * When a device may answer {@code replica_behind}. Any peer can show a device that it was rolled
 * back, so its recovery is over once it has listed without an outage with each of them.
 */
final class RecoveryWindows {
  private record Incarnation(int device, int number) {}

  private final FaultTimeline timeline;
  private final List<Listing> listings;
  private final int deviceCount;
  private final Map<Incarnation, Long> recoveryEndMicros = new HashMap<>();

  RecoveryWindows(History history, FaultTimeline timeline) {
    this.timeline = timeline;
    listings = history.listEvents(Listing.class);
    deviceCount = history.getDeviceCount();
  }

  boolean mayBeBehind(Failure failure) {
    Interval interval = new Interval(failure.startMicros(), failure.endMicros());
    if (failure.hasForeignToken()
        || failure.incarnation() == Event.UNKNOWN_INCARNATION
        || timeline.sumSuspendedMicros(failure.device(), interval) > 0) {
      return true;
    }
    return failure.incarnation() > 0
        && failure.startMicros()
            < recoveryEndMicros.computeIfAbsent(
                new Incarnation(failure.device(), failure.incarnation()),
                this::findRecoveryEndMicros);
  }

  private long findRecoveryEndMicros(Incarnation incarnation) {
    return IntStream.range(0, deviceCount)
        .filter(peer -> peer != incarnation.device())
        .mapToLong(peer -> findConnectedListingMicros(incarnation, peer))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the end of the first listing that no outage with {@code peer} overlaps. */
  private long findConnectedListingMicros(Incarnation incarnation, int peer) {
    return listings.stream()
        .filter(listing ->
            listing.device() == incarnation.device()
                && listing.incarnation() == incarnation.number()
                && !timeline.hasOutage(
                    listing.device(),
                    peer,
                    new Interval(listing.startMicros(), listing.endMicros())))
        .mapToLong(Listing::endMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
