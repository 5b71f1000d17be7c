package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.checker.fleet.FleetMember.Absence;
import hometree.harness.process.LocalHousehold;
import hometree.harness.process.ProcessUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * All laptops and small devices leave, and return at once. A device has caught up when it lists the
 * marker that each running device wrote last.
 */
final class MassReturn {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int LISTED_DEVICE_COUNT = 8;

  /**
   * One device's times, in seconds since the return began.
   *
   * @param runQueueSeconds the sum over its threads of the time that they waited for a core
   */
  private record Timeline(
      String device,
      String absence,
      int householdSize,
      double returned,
      double firstMarker,
      double allMarkers,
      double cpuSeconds,
      double runQueueSeconds) {}

  private record Usage(Duration cpuTime, Duration runQueueTime) {
    static Usage readUsage(FleetMember member) {
      if (!member.process.isRunning()) {
        return new Usage(Duration.ZERO, Duration.ZERO);
      }
      long processId = member.process.getProcessId();
      return new Usage(
          ProcessUsage.readCpuTime(processId), ProcessUsage.readRunQueueTime(processId));
    }
  }

  private record Participant(
      FleetHousehold household, FleetMember member, long markerCount, Usage usage) {}

  private final List<FleetHousehold> households;
  private final Consumer<Runnable> checkRunner;
  private List<Participant> participants = List.of();

  /** {@code checkRunner} reports the failure of a check as a violation. */
  MassReturn(List<FleetHousehold> households, Consumer<Runnable> checkRunner) {
    this.checkRunner = checkRunner;
    this.households = households;
  }

  /** Starts every absence, and makes the laptops' backlogs. */
  void startAbsences() {
    Concurrency.runInParallel(
        households,
        household -> {
          Concurrency.runInParallel(household.members, FleetMember::startAbsence);
          household.members.stream()
              .filter(member ->
                  household.plan.kind() == HouseholdPlan.Kind.HEAVY
                      ? member.absence == Absence.CUT_OFF
                      : member.isLaptop())
              .forEach(laptop -> laptop.createBacklog(household.plan.backlogSize()));
        });
  }

  /** Writes the markers, and reads each device's counters. */
  void prepareReturn() {
    participants =
        Concurrency.mapInParallel(households, MassReturn::prepareHousehold).stream()
            .flatMap(List::stream)
            .toList();
  }

  /**
   * Ends every absence, and returns the times once all devices have caught up or P4 has expired.
   */
  List<JsonNode> measureReturn() {
    Stopwatch stopwatch = new Stopwatch();
    return Concurrency.mapInParallel(
        participants, participant -> Json.toTree(followDevice(participant, stopwatch)));
  }

  /** Summarizes the results of {@link #measureReturn}, of one part or of several. */
  static ObjectNode summarizeTimelines(List<JsonNode> measured) {
    List<Timeline> timelines =
        measured.stream()
            .map(timeline -> Json.decode(Json.encode(timeline), Timeline.class))
            .sorted(Comparator.comparingDouble(Timeline::allMarkers))
            .toList();
    Samples samples = new Samples();
    for (Timeline timeline : timelines) {
      samples.addSample("returned", timeline.returned());
      samples.addSample("first_marker", timeline.firstMarker());
      samples.addSample("all_markers", timeline.allMarkers());
      samples.addSample("all_markers_" + timeline.absence(), timeline.allMarkers());
    }
    ObjectNode result = samples.summarizeSamples();
    List<Timeline> first = timelines.subList(0, Math.ceilDiv(timelines.size() * 9, 10));
    result
        .putObject("sums_of_first_90_percent")
        .put("seconds", Math.round(first.stream().mapToDouble(Timeline::allMarkers).sum()))
        .put("cpu_seconds", Math.round(first.stream().mapToDouble(Timeline::cpuSeconds).sum()))
        .put(
            "run_queue_seconds",
            Math.round(first.stream().mapToDouble(Timeline::runQueueSeconds).sum()));
    result.put(
        "cpu_seconds", Math.round(timelines.stream().mapToDouble(Timeline::cpuSeconds).sum()));
    result.put(
        "returning_device_count",
        timelines.stream()
            .filter(timeline -> !timeline.absence().equalsIgnoreCase(Absence.NONE.name()))
            .count());
    return result.set(
        "last_devices",
        Json.toTree(timelines.reversed().stream().limit(LISTED_DEVICE_COUNT).toList()));
  }

  private static List<Participant> prepareHousehold(FleetHousehold household) {
    household.members.stream().filter(FleetMember::keepsRunning).forEach(household::writeMarker);
    return household.members.stream()
        .map(member ->
            new Participant(
                household,
                member,
                member.keepsRunning() ? FleetHousehold.countMarkers(member) : 0,
                Usage.readUsage(member)))
        .toList();
  }

  private Timeline followDevice(Participant participant, Stopwatch stopwatch) {
    FleetMember member = participant.member();
    member.endAbsence();
    double returned = stopwatch.getSeconds();
    double[] firstMarker = {Double.MAX_VALUE};
    checkRunner.accept(() ->
        Concurrency.waitUntil(
            () -> member + " to list every marker after the return",
            LocalHousehold.CONVERGENCE_TIMEOUT,
            POLL_INTERVAL,
            () -> {
              long markerCount = FleetHousehold.countMarkers(member);
              if (markerCount > participant.markerCount()) {
                firstMarker[0] = Math.min(firstMarker[0], stopwatch.getSeconds());
              }
              return markerCount == participant.household().getMarkerCount();
            }));
    double allMarkers = stopwatch.getSeconds();
    Usage usage = Usage.readUsage(member);
    return new Timeline(
        member.toString(),
        member.getAbsenceLabel(),
        participant.household().members.size(),
        returned,
        Math.min(firstMarker[0], allMarkers),
        allMarkers,
        usage.cpuTime().minus(participant.usage().cpuTime()).toMillis() / 1e3,
        Math.max(
            0, usage.runQueueTime().minus(participant.usage().runQueueTime()).toMillis() / 1e3));
  }
}
