package hometree.harness.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.LatencyRecorder;
import hometree.harness.bench.load.ListingWorkload;
import hometree.harness.bench.load.OpenLoopLoad;
import hometree.harness.process.ProcessUsage;
import java.util.List;
import java.util.function.Supplier;

/**
 * Backlogs that follow each other without a pause, while the phones list all the time. The index of
 * a capped phone thereby outgrows its page cache.
 */
final class OverloadScenario {
  private static final long BYTES_PER_MEBIBYTE = 1 << 20;

  private final BenchContext context;
  private final BenchHousehold household;
  private final ListingWorkload listings;
  private final Reconnection reconnection;

  OverloadScenario(BenchContext context) {
    this.context = context;
    this.household = context.getHousehold();
    this.listings = new ListingWorkload(household);
    this.reconnection = new Reconnection(household, context.getSettings());
  }

  ObjectNode runRounds() {
    ObjectNode result =
        Rounds.repeatRound(context, "overload", () -> measureWhileListing(this::sendBacklog));
    result
        .putArray("afterwards")
        .add(measureWhileListing(this::waitForLoadDuration))
        .add(measureWhileListing(this::waitForLoadDuration));
    household.waitUntilIdle();
    return result;
  }

  private ObjectNode sendBacklog() {
    return reconnection.measureUntilListed(
        new Backlog(household, context.getSettings().changeCount),
        household.listDevicesExcept(household.getLaptop()));
  }

  private ObjectNode waitForLoadDuration() {
    Concurrency.sleep(context.getSettings().toLoadDuration());
    return Json.createObject();
  }

  /** Adds the phones' latencies and the first phone's resources to the result of {@code action}. */
  private ObjectNode measureWhileListing(Supplier<ObjectNode> action) {
    List<BenchDevice> phones =
        household.getDevices().stream().filter(BenchDevice::isPhone).toList();
    long processId = household.getPhone().process().getProcessId();
    long initialReadBytes = ProcessUsage.readDiskReadBytes(processId);
    ObjectNode figures;
    LatencyRecorder latencies;
    try (OpenLoopLoad load = new OpenLoopLoad(household.countExpectedFiles())) {
      latencies = listings.addClients(load, phones, context.getSettings().listingsPerSecond);
      figures = action.get();
    }
    long readBytes = ProcessUsage.readDiskReadBytes(processId) - initialReadBytes;
    long diskBytes = FootprintScenario.measureDiskBytes(household.getPhone().process());
    figures
        .put("disk_read_mib", readBytes / BYTES_PER_MEBIBYTE)
        .put("resident_anonymous_mib", ProcessUsage.readMemoryMebibytes(processId, "RssAnon"))
        .put("disk_bytes_per_file", Rounds.computeRatio(diskBytes, household.countExpectedFiles()))
        .set("listing_latency", latencies.summarizeLatencies());
    context.reportProgress(
        "overload: read %d MiB, listings %s"
            .formatted(readBytes / BYTES_PER_MEBIBYTE, figures.get("listing_latency")));
    return figures;
  }
}
