package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.checker.check.ConvergenceCheck;
import hometree.harness.checker.check.Report;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.FinalState;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.Recorder;
import hometree.harness.checker.load.CheckedDevice;
import hometree.harness.checker.load.FaultDensity;
import hometree.harness.checker.load.FinalStateReader;
import hometree.harness.checker.load.Load;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.DeviceStatus;
import hometree.harness.client.PageQuery;
import hometree.harness.process.LocalHousehold;
import hometree.node.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The devices of one household of a fleet, and the history of their clients. */
final class FleetHousehold {
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(5);

  /** A device that lists a marker has all earlier changes of the marker's writer. */
  private static final String MARKER_FOLDER = "/Markers";

  final HouseholdPlan plan;
  final Path directory;
  final Recorder recorder;
  final List<FleetMember> members;
  private final FleetSite site;
  private final AtomicInteger markerCount = new AtomicInteger();
  private List<FinalState> finalMetadata = List.of();
  private List<List<String>> convergedVersions = List.of();
  private long convergenceMicros;

  /** Starts nothing. */
  FleetHousehold(HouseholdPlan plan, FleetSite site) {
    this.plan = plan;
    this.site = site;
    directory = Directories.createRecursively(site.directory().resolve(plan.getName()));
    recorder = new Recorder(getHistoryFile());
    members =
        IntStream.range(0, plan.getDeviceCount())
            .mapToObj(index -> new FleetMember(plan, index, directory, recorder, site))
            .toList();
  }

  FleetMember getNas() {
    return members.getFirst();
  }

  List<FleetMember> listAwayLaptops() {
    return members.stream().filter(member -> plan.awayLaptops().contains(member.index)).toList();
  }

  /** Enrols and starts every device, and returns once all list every volume. */
  void startDevices(List<String> relayUrls) {
    FleetMember nas = getNas();
    site.runInWave(() -> {
      Node.init(nas.process.getHomeDirectory(), nas.process.getName());
      nas.process.start();
      nas.process.waitUntilReady();
      relayUrls.forEach(
          url -> sendRequest(nas, "PUT", "/v1/relays?url=" + ApiClient.encodeParameter(url)));
      nas.getClient().putFolder(MARKER_FOLDER, "");
    });
    Concurrency.runInParallel(
        members.subList(1, members.size()), member -> site.runInWave(() -> joinMember(member)));
    Concurrency.runInParallel(members, this::addVolumes);
    Concurrency.waitUntil(
        () -> plan.getName() + " to converge after its set-up",
        SETUP_TIMEOUT,
        POLL_INTERVAL,
        this::hasEqualDigests);
    for (FleetMember member : members) {
      member.device.recordSetup();
      member.device.loadSlotIds();
    }
  }

  /** Runs the checker's clients for the planned time, and until {@code faults} has ended. */
  void runLoad(long startMicros, Runnable faults) {
    Load load = new Load(listDevices(), startMicros);
    load.addTask(faults);
    load.runClients(List.of(), FaultDensity.NONE);
  }

  void writeMarker(FleetMember member) {
    member.getClient().putFolder(MARKER_FOLDER + "/" + markerCount.incrementAndGet(), "");
  }

  int getMarkerCount() {
    return markerCount.get();
  }

  /** Returns how many markers {@code member} lists, or 0 while it is recovering. */
  static long countMarkers(FleetMember member) {
    ApiResponse response =
        member.getClient().sendGet(PageQuery.ofPath(MARKER_FOLDER).withLimit(1).toRequestTarget());
    return response.getErrorCode().equals("replica_behind")
        ? 0
        : response.requireSuccess().parseJson().required("total_count").asLong();
  }

  /** Starts the 60 s of P4, and waits at most that long for equal digests. */
  void waitForConvergence() {
    members.forEach(member -> member.device.recordStop(Event.getCurrentMicros()));
    // Beyond the limit of inotify instances, nothing else tells a device of the last rewrites.
    Concurrency.runInParallel(
        members, member -> sendRequest(member, "POST", "/v1/volumes/rescan?volume=disk"));
    Instant deadline = Instant.now().plus(LocalHousehold.CONVERGENCE_TIMEOUT);
    while (!hasEqualDigests() && Instant.now().isBefore(deadline)) {
      Concurrency.sleep(POLL_INTERVAL);
    }
    convergedVersions = Concurrency.mapInParallel(members, FleetHousehold::readVersion);
    convergenceMicros = Event.getCurrentMicros();
  }

  /** Reads every device's tree until all agree with each other and the disks, or it is too late. */
  void readFinalMetadata(Instant deadline) {
    do {
      finalMetadata =
          Concurrency.mapInParallel(members, this::readMetadata).stream()
              .flatMap(Optional::stream)
              .toList();
    } while (Instant.now().isBefore(deadline)
        && (finalMetadata.size() < members.size()
            || !ConvergenceCheck.listDifferences(finalMetadata).isEmpty()));
  }

  /**
   * Reading all trees takes this machine about a minute. A device whose digest and session token
   * are still those of the convergence has shown its tree since then.
   */
  private Optional<FinalState> readMetadata(FleetMember member) {
    Optional<FinalState> state = FinalStateReader.readMetadata(member.device);
    return readVersion(member).equals(convergedVersions.get(member.index))
        ? state.map(read -> read.withEndMicros(convergenceMicros))
        : state;
  }

  private static List<String> readVersion(FleetMember member) {
    ApiResponse status = member.getClient().sendGet("/v1/status").requireSuccess();
    return List.of(
        status.parseJson().required("tree_digest").asText(),
        Objects.requireNonNull(status.findHeader(ApiClient.SESSION_HEADER)));
  }

  /** Reads every content file and synthetic volume on every device, and checks the history. */
  Report checkHistory() {
    Concurrency.runInParallel(
        finalMetadata,
        state ->
            site.runInWave(() -> {
              FleetMember member = members.get(state.log().device());
              recorder.recordEvent(FinalStateReader.addContent(member.device, state));
              member.syntheticFiles.recordListing(() -> {});
            }));
    return Report.checkHistory(readHistory());
  }

  History readHistory() {
    return History.readFiles(List.of(getHistoryFile()));
  }

  /** Kills the devices, and deletes their caches, which take most of the disk space. */
  void killDevices() {
    for (FleetMember member : members) {
      member.process.kill();
      Directories.deleteRecursively(member.process.getHomeDirectory().resolve("cache"));
    }
  }

  private void joinMember(FleetMember member) {
    String code = sendRequest(getNas(), "POST", "/v1/invitations").required("code").asText();
    if (plan.awayLaptops().contains(member.index)) {
      member.process.runCommand("join", code, "--name", member.process.getName()).requireSuccess();
    } else {
      // A JVM for each enrolment would add a third to the CPU time of the start.
      Node.join(member.process.getHomeDirectory(), code, member.process.getName());
    }
    member.process.start();
    member.process.waitUntilReady();
  }

  private void addVolumes(FleetMember member) {
    member.syntheticFiles.openVolume().setLargeFilesCompared(false);
    member.syntheticFiles.addVolume();
    try {
      member.device.setUpVolume();
    } catch (HarnessException e) {
      throw new HarnessException(member + " was not set up: " + e.getMessage(), e);
    }
  }

  private boolean hasEqualDigests() {
    String digest = getNas().getClient().getStatus().treeDigest();
    return members.reversed().stream()
        .allMatch(member -> {
          DeviceStatus status = member.getClient().getStatus();
          return status.isReady()
              && !status.scanning()
              && !status.comparing()
              && status.treeDigest().equals(digest);
        });
  }

  static JsonNode sendRequest(FleetMember member, String method, String target) {
    return member.getClient().sendRequest(method, target, null).requireSuccess().parseJson();
  }

  private List<CheckedDevice> listDevices() {
    return members.stream().map(member -> member.device).toList();
  }

  private Path getHistoryFile() {
    return directory.resolve("history.jsonl");
  }
}
