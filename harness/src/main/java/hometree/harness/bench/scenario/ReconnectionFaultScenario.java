package hometree.harness.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.ListingWorkload;
import hometree.harness.bench.load.OpenLoopLoad;
import hometree.harness.client.ApiClient;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * T13: a device is killed or frozen as soon as the first receiver shows part of the backlog. The
 * time ends when the others first agree on their final files and tags. They list but do not edit,
 * because equal digests are the only sign that each has what any of them holds.
 */
final class ReconnectionFaultScenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final double STABLE_SECONDS = 3;

  /**
   * The faulty device is the laptop, which sends the backlog, or the first device to receive any.
   */
  enum Fault {
    KILL_SENDER,
    FREEZE_SENDER,
    KILL_FIRST_RECEIVER,
    FREEZE_FIRST_RECEIVER;

    boolean hitsSender() {
      return this == KILL_SENDER || this == FREEZE_SENDER;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }

    boolean isKill() {
      return this == KILL_SENDER || this == KILL_FIRST_RECEIVER;
    }
  }

  private final BenchContext context;
  private final BenchHousehold household;

  ReconnectionFaultScenario(BenchContext context) {
    this(context, context.getHousehold());
  }

  ReconnectionFaultScenario(BenchContext context, BenchHousehold household) {
    this.context = context;
    this.household = household;
  }

  ObjectNode runRounds() {
    ObjectNode result = Json.createObject();
    for (Fault fault : Fault.values()) {
      String label = fault.getLabel();
      result.set(label, Rounds.repeatRound(context, "t13 " + label, () -> runRound(fault)));
    }
    return result;
  }

  ObjectNode runRound(Fault fault) {
    BenchDevice laptop = household.getLaptop();
    ListingWorkload listings = new ListingWorkload(household);
    long initialFileCount = household.countExpectedFiles();
    Backlog backlog = new Backlog(household, context.getSettings().changeCount);
    Stopwatch stopwatch = new Stopwatch();
    laptop.getClient().resumeSync();
    BenchDevice firstReceiver = waitForFirstReceiver(initialFileCount, stopwatch);
    BenchDevice faultyDevice = fault.hitsSender() ? laptop : firstReceiver;
    DeviceProcess process = faultyDevice.process();
    if (fault.isKill()) {
      process.kill();
    } else {
      process.freeze();
    }
    ObjectNode figures =
        Json.createObject()
            .put("faulty_device", faultyDevice.getName())
            .put("fault_seconds", stopwatch.getSeconds());
    List<BenchDevice> survivors = household.listDevicesExcept(faultyDevice);
    try (OpenLoopLoad load = new OpenLoopLoad(initialFileCount)) {
      listings.addClients(load, survivors, context.getSettings().listingsPerSecond);
      figures.put(Rounds.SECONDS, measureUntilStable(survivors, backlog, stopwatch));
    }
    long fileCount = survivors.getFirst().getClient().getStatus().fileCount();
    figures.put("survivors_have_all_files", fileCount == backlog.getExpectedFileCount());
    if (fault.isKill()) {
      process.start();
    } else {
      process.unfreeze();
    }
    household.waitUntilIdle();
    household.getDevices().forEach(backlog::waitUntilListed);
    return figures;
  }

  private BenchDevice waitForFirstReceiver(long initialFileCount, Stopwatch stopwatch) {
    while (stopwatch.getSeconds() < BenchHousehold.TIMEOUT.toSeconds()) {
      for (BenchDevice device : household.listDevicesExcept(household.getLaptop())) {
        if (device.getClient().getStatus().fileCount() != initialFileCount) {
          return device;
        }
      }
    }
    throw new HarnessException("no device received any of the backlog");
  }

  private static double measureUntilStable(
      List<BenchDevice> survivors, Backlog backlog, Stopwatch stopwatch) {
    Set<String> previousDigests = Set.of();
    List<Long> previousCounts = List.of();
    double changedSeconds = 0;
    while (stopwatch.getSeconds() < BenchHousehold.TIMEOUT.toSeconds()) {
      Set<String> digests =
          survivors.stream()
              .map(device -> device.getClient().getStatus().treeDigest())
              .collect(Collectors.toSet());
      double seconds = stopwatch.getSeconds();
      if (digests.size() == 1 && !digests.equals(previousDigests)) {
        List<Long> counts = countFilesAndTags(survivors.getFirst().getClient(), backlog);
        changedSeconds = counts.equals(previousCounts) ? changedSeconds : seconds;
        previousCounts = counts;
      }
      if (digests.size() == 1 && seconds > changedSeconds + STABLE_SECONDS) {
        return changedSeconds;
      }
      previousDigests = digests;
      Concurrency.sleep(POLL_INTERVAL);
    }
    throw new HarnessException("the surviving devices did not converge: " + previousDigests);
  }

  /** Unlike the digest, these counts do not change while an owner hashes the tagged files. */
  private static List<Long> countFilesAndTags(ApiClient client, Backlog backlog) {
    return List.of(
        client.getStatus().fileCount(),
        client
            .getPage(PageQuery.ofRule("tag:" + backlog.getTagPrefix() + "-*").withLimit(1))
            .totalCount());
  }
}
