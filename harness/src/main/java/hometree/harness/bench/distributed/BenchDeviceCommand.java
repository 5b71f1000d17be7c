package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code ./hometree bench-device}. */
@Command(
    name = "bench-device",
    description =
        "Run this machine's device in the benchmark of a home network. See docs/benchmarks.md.",
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchDeviceCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin DeviceOptions options;

  private final Stopwatch stopwatch = new Stopwatch();

  @Override
  public Integer call() throws IOException {
    options.validateRanges(command);
    if (!Directories.listChildren(Directories.createRecursively(options.directory)).isEmpty()) {
      throw new HarnessException("--directory " + options.directory + " is not empty");
    }
    List<DevicePlan> plans = DevicePlan.planHousehold(options.deviceCount, options.fileCount, 1);
    InetSocketAddress address = new InetSocketAddress(options.nasAddress, options.port);
    CoordinatorClient coordinator = new CoordinatorClient(address, options.deviceCount);
    LocalDevice device = new LocalDevice(options, plans.get(options.index), coordinator);
    if (options.index > 0) {
      runOrAbort(plans, coordinator, device);
      return 0;
    }
    device.createHousehold();
    try (var _ = new CoordinatorServer(address, device::createInvitation)) {
      ObjectNode report = runOrAbort(plans, coordinator, device);
      System.out.println(report.toPrettyString());
      return report.path("verified").asBoolean() ? 0 : 1;
    }
  }

  private ObjectNode runOrAbort(
      List<DevicePlan> plans, CoordinatorClient coordinator, LocalDevice device) {
    try {
      ObjectNode result = runDevice(plans, coordinator, device);
      return RoundReport.summarizeDevices(
          coordinator.gatherValues("result", result), options.changeCount);
    } catch (RuntimeException e) {
      String message = device.getProcess() + ": " + e + ", caused by " + e.getCause();
      System.err.println(message + "\n" + device.getProcess().readLogTail());
      coordinator.abortRun(message);
      throw e;
    }
  }

  private ObjectNode runDevice(
      List<DevicePlan> plans, CoordinatorClient coordinator, LocalDevice device) {
    DevicePlan plan = plans.get(options.index);
    coordinator.synchronizeClock();
    if (options.index > 0) {
      device.joinHousehold();
    }
    long epochMillis =
        coordinator.gatherValues("epoch", coordinator.getCoordinatorMillis()).getFirst().asLong();
    GroundTruth truth = new GroundTruth(plans, options, epochMillis / 1000);
    ObjectNode result = Json.createObject().put("name", plan.name());
    result.set("setup", reportProgress(plan, "setup", device.loadFiles(truth)));
    ReconnectionRound rounds = new ReconnectionRound(options, truth, coordinator, device);
    Concurrency.sleepUntil(coordinator.toLocalTime(options.startSeconds * 1000));
    for (int round = 1; round <= options.outages.size(); round++) {
      if (round <= options.coldRoundCount) {
        device.restartProcess(round);
      }
      result
          .withArrayProperty("rounds")
          .add(reportProgress(plan, "round " + round, rounds.runRound(round)));
    }
    // A household that alternates with this one may have a round left.
    Concurrency.sleep(Duration.ofSeconds(options.periodSeconds - options.phaseSeconds));
    device.waitUntilConverged();
    List<DevicePlan> phones =
        plans.stream().filter(other -> other.deviceClass() == DeviceClass.PHONE).toList();
    if (options.addNewPhones && phones.contains(plan)) {
      result.set(
          "new_phone", reportProgress(plan, "new phone", device.measureNewDevice(phones.size())));
    }
    coordinator.gatherValues("measured", true);
    return result.set(
        "verification", reportProgress(plan, "verification", device.verifyReplica(truth)));
  }

  private ObjectNode reportProgress(DevicePlan plan, String step, ObjectNode figures) {
    System.err.println(
        "[%6.1f s] %s %s %s".formatted(stopwatch.getSeconds(), plan.name(), step, figures));
    return figures;
  }
}
