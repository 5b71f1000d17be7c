package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.household.DeviceLimits;
import hometree.harness.client.ApiClient;
import hometree.harness.client.DeviceStatus;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.ProcessUsage;
import hometree.harness.verify.AcknowledgedEdits;
import hometree.harness.verify.Listing;
import hometree.harness.verify.ListingComparison;
import hometree.harness.verify.Listings;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.SyntheticVolume;
import java.util.List;
import java.util.Map;

/** This machine's device, from its enrolment to its verification. */
final class LocalDevice {
  private static final int EXTRA_FOLDER_COUNT = 196;

  private final DeviceOptions options;
  private final CoordinatorClient coordinator;
  private final DevicePlan plan;
  private final DeviceProcess process;
  private int convergenceCheckCount;

  LocalDevice(DeviceOptions options, DevicePlan plan, CoordinatorClient coordinator) {
    this.options = options;
    this.coordinator = coordinator;
    this.plan = plan;
    this.process = createProcess(plan.name(), options.getPeerPort());
    if (options.usesDiscovery) {
      process.enableDiscovery();
    }
  }

  DeviceProcess getProcess() {
    return process;
  }

  private boolean hasTwoCores() {
    return List.of(DeviceClass.PHONE, DeviceClass.NAS).contains(plan.deviceClass());
  }

  int countCores() {
    return hasTwoCores() ? DeviceLimits.PHONE_CORE_COUNT : ProcessUsage.listAllowedCpus().size();
  }

  private DeviceProcess createProcess(String name, int peerPort) {
    List<String> javaOptions =
        switch (plan.deviceClass()) {
          case PHONE -> List.of("-Xmx" + DeviceLimits.PHONE_HEAP_MEBIBYTES + "m");
          case NAS -> List.of("-XX:MaxRAM=2g");
          default -> List.of();
        };
    List<Integer> cpus =
        ProcessUsage.listAllowedCpus().reversed().stream()
            .limit(DeviceLimits.PHONE_CORE_COUNT)
            .toList();
    List<String> prefix = hasTwoCores() ? DeviceLimits.createAffinityPrefix(cpus) : List.of();
    DeviceSpec spec =
        new DeviceSpec(name, javaOptions, prefix, "127.0.0.1", options.address, true, List.of());
    return new DeviceProcess(spec, options.directory.resolve(name), peerPort);
  }

  /** Creates the household. Only the NAS calls this, before the coordinator starts. */
  void createHousehold() {
    process.runCommand("init", "--name", plan.name()).requireSuccess();
    process.start();
    process.waitUntilReady();
    StandardFolders.createFolders(process.getClient());
    StandardFolders.createSubfolders(process.getClient(), EXTRA_FOLDER_COUNT);
  }

  String createInvitation() {
    return process.runCommand("invite").requireSuccess().stdout().strip();
  }

  void joinHousehold() {
    enrolDevice(process);
    process.start();
    process.waitUntilReady();
  }

  private void enrolDevice(DeviceProcess device) {
    device
        .runCommand("join", coordinator.requestInvitation(), "--name", device.getName())
        .requireSuccess();
  }

  SyntheticVolume openVolume(GroundTruth truth) {
    return SyntheticVolume.openOrCreate(
            options.directory.resolve("files"), truth.getVolumeSpec(options.index, 0))
        .setLargeFilesCompared(false);
  }

  /** Scans this device's volume, and waits until all volumes are replicated. */
  ObjectNode loadFiles(GroundTruth truth) {
    SyntheticVolume volume = openVolume(truth);
    waitUntilConverged();
    Stopwatch stopwatch = new Stopwatch();
    ApiClient client = process.getTimingClient();
    client.addVolume(volume.getDirectory(), plan.volumeName());
    Concurrency.waitUntil(
        plan.name() + " to list " + options.fileCount + " files",
        BenchHousehold.TIMEOUT,
        () -> client.getStatus().fileCount() == options.fileCount);
    waitUntilConverged();
    ObjectNode figures = Json.createObject().put("seconds", stopwatch.getSeconds());
    return figures.put("bytes_received", client.getStatus().sumBytesReceived());
  }

  /** Restarts the device, together with all other drivers, so that its next round is cold. */
  void restartProcess(int round) {
    waitUntilConverged();
    process.stop();
    coordinator.gatherValues("stopped-" + round, true);
    process.start();
    ApiClient client = process.getTimingClient();
    Concurrency.waitUntil(
        plan.name() + " to connect to all peers",
        BenchHousehold.TIMEOUT,
        () -> client.getStatus().countConnectedPeers() == options.deviceCount - 1);
    process.waitUntilReady();
  }

  /** Waits, together with all other drivers, until no device scans and all have one digest. */
  void waitUntilConverged() {
    Concurrency.waitUntil(
        "the household to converge",
        BenchHousehold.TIMEOUT,
        () -> {
          DeviceStatus status = process.getTimingClient().getStatus();
          boolean idle = status.isReady() && !status.scanning();
          List<JsonNode> digests =
              coordinator.gatherValues(
                  "digest-" + convergenceCheckCount++, idle ? status.treeDigest() : plan.name());
          return digests.stream().distinct().count() == 1;
        });
  }

  /** Times a new device beside this one, from the start of its process to its first page. */
  ObjectNode measureNewDevice(int partyCount) {
    DeviceProcess device = createProcess("new-" + plan.name(), options.port + 2);
    ApiClient client = device.getTimingClient();
    long fileCount = process.getClient().getStatus().fileCount();
    // This device would be a source that bypasses the link.
    process.getClient().pauseSync();
    enrolDevice(device);
    coordinator.gatherValues("new-enrolled", true, partyCount);
    Timeline timeline = new Timeline(new DeviceStatus("", 0, "", false, false, List.of()));
    Stopwatch stopwatch = new Stopwatch();
    device.start();
    Concurrency.waitUntil(
        device + " to list " + fileCount + " files",
        BenchHousehold.TIMEOUT,
        () -> {
          DeviceStatus status = client.getStatus();
          timeline.addSample(stopwatch.getSeconds(), status);
          return status.isReady() && status.fileCount() == fileCount;
        });
    client.getPage(PageQuery.ofPath(StandardFolders.PHOTOS_2019));
    timeline.addSample(stopwatch.getSeconds(), client.getStatus());
    coordinator.gatherValues("new-listed", true, partyCount);
    process.getClient().resumeSync();
    Concurrency.waitUntil(
        device + " to have the digest of " + process,
        BenchHousehold.TIMEOUT,
        () -> client.getStatus().treeDigest().equals(process.getClient().getStatus().treeDigest()));
    device.kill();
    ObjectNode figures = timeline.summarizeSamples().put("file_count", fileCount);
    return figures.put(
        "tcp_seconds", coordinator.measureCopy(figures.path("bytes_received").asLong()));
  }

  /** Compares the device's full listing and edits with the ground truth. */
  ObjectNode verifyReplica(GroundTruth truth) {
    ApiClient client = process.getTimingClient();
    int roundCount = options.outages.size();
    long residentMebibytes = ProcessUsage.readMemoryMebibytes(process.getProcessId(), "VmHWM");
    long[] identitySum = {0};
    Listing listing =
        action ->
            Listings.ofSearch(client, "size:>=0")
                .forEachFile(
                    action.andThen(file ->
                        identitySum[0] +=
                            ListingComparison.hashText(file.path() + file.identity())));
    long fileCount =
        ListingComparison.requireEqualListings(
            truth.createFinalListing(roundCount), Map.of(plan.name(), listing));
    AcknowledgedEdits edits =
        truth.collectFinalEdits(
            BenchHousehold.sampleFileIds(client, truth.getPlans().getFirst()), roundCount);
    edits.requireVisible(plan.name(), client);
    return Json.createObject()
        .put("file_count", fileCount)
        .put("edit_count", edits.countValues())
        .put("identity_sum", Long.toHexString(identitySum[0]))
        .put("peak_resident_mib", residentMebibytes);
  }
}
