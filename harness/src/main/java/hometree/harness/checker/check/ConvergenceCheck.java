package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.FinalState;
import hometree.harness.checker.history.Event.StatusChange;
import hometree.harness.checker.history.Event.Stop;
import hometree.harness.checker.history.Event.SyntheticListing;
import hometree.harness.checker.history.History;
import hometree.harness.process.LocalHousehold;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** P4: within 60 s all devices show one tree, which matches the disks, and read the same bytes. */
public final class ConvergenceCheck {
  private ConvergenceCheck() {}

  static void checkFinalStates(History history, Report report) {
    Map<Integer, FinalState> states = history.getFinalStates();
    List<Stop> stops = history.listEvents(Stop.class);
    if (states.isEmpty() || states.size() != history.getDeviceCount() || stops.isEmpty()) {
      report.addViolation(
          "P4",
          "only the devices "
              + states.keySet()
              + " of "
              + history.getDeviceCount()
              + " have a final state");
      return;
    }
    long stopMicros = stops.stream().mapToLong(Stop::micros).max().orElseThrow();
    states.forEach((device, state) ->
        checkDeadline("final state read", device, state.endMicros() - stopMicros, report));
    // The synthetic volumes are listed after the deadline, so the tree must not have changed since.
    for (StatusChange change : history.listEvents(StatusChange.class)) {
      checkDeadline("status changed", change.device(), change.micros() - stopMicros, report);
    }
    report.raiseMaximum("final paths", states.values().iterator().next().tree().size());
    listDifferences(List.copyOf(states.values()))
        .forEach(difference -> report.addViolation("P4", difference));
    checkSyntheticListings(history, report);
  }

  private static void checkDeadline(String subject, int device, long elapsedMicros, Report report) {
    long elapsedMillis = elapsedMicros / 1000;
    report.raiseMaximum(subject + " after, ms", elapsedMillis);
    if (elapsedMillis > LocalHousehold.CONVERGENCE_TIMEOUT.toMillis()) {
      report.addViolation(
          "P4",
          "d%d: %s %d ms after the last fault or write".formatted(device, subject, elapsedMillis));
    }
  }

  private static void checkSyntheticListings(History history, Report report) {
    List<SyntheticListing> listings = history.listEvents(SyntheticListing.class);
    long expectedHash = listings.stream().mapToLong(SyntheticListing::diskHash).sum();
    for (SyntheticListing listing : listings) {
      report.addCount("synthetic files compared", listing.fileCount());
      if (listings.size() != history.getDeviceCount()
          || listing.listedHash() != expectedHash
          || listing.identityHash() != listings.getFirst().identityHash()) {
        report.addViolation(
            "P4",
            "%s is one of %d; expected listedHash %d and identityHash %d"
                .formatted(
                    listing, listings.size(), expectedHash, listings.getFirst().identityHash()));
      }
    }
  }

  /** Returns how {@code states} differ from each other and from the disks. */
  public static List<String> listDifferences(List<FinalState> states) {
    List<String> differences = new ArrayList<>();
    FinalState first = states.getFirst();
    Map<String, Integer> diskVersions = new TreeMap<>();
    states.forEach(state -> diskVersions.putAll(state.diskVersions()));
    for (FinalState state : states) {
      String name = "d" + state.log().device();
      String pair = "d" + first.log().device() + " and " + name;
      compareMaps("the trees of " + pair, first.tree(), state.tree(), differences);
      compareMaps("the notes of " + pair, first.notes(), state.notes(), differences);
      compareMaps(
          "the conflicts of " + pair,
          Map.of("/", first.conflicts()),
          Map.of("/", state.conflicts()),
          differences);
      compareMaps(
          "the disk and the listing of " + name,
          state.actualDisk(),
          state.listedDisk(),
          differences);
      compareMaps(
          "the disks and the reads of " + name, diskVersions, state.readVersions(), differences);
    }
    Set<String> volumePaths = new TreeSet<>(first.tree().keySet());
    volumePaths.removeIf(path -> !path.matches("/Devices/[^/]+/[^/]+"));
    if (volumePaths.size() != states.size()) {
      differences.add("expected one volume per device, found " + volumePaths);
    }
    return differences;
  }

  private static <K extends Comparable<K>, V> void compareMaps(
      String subject, Map<K, V> left, Map<K, V> right, List<String> differences) {
    Set<K> keys = new TreeSet<>(left.keySet());
    keys.addAll(right.keySet());
    keys.removeIf(key -> Objects.equals(left.get(key), right.get(key)));
    keys.stream()
        .findFirst()
        .ifPresent(key ->
            differences.add(
                "%s differ at %d keys; at %s: %s, %s"
                    .formatted(subject, keys.size(), key, left.get(key), right.get(key))));
  }
}
