package hometree.harness.checker;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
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
import hometree.harness.checker.load.Plan;
import hometree.harness.process.LocalHousehold;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One run on this machine, with faults from the seed. */
public final class LocalRun {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private LocalRun() {}

  /**
   * Runs {@code plan} in the empty {@code directory}, which keeps the history and the logs. Without
   * faults, nothing but a rewrite excuses a failed read.
   *
   * @param blocksDisks whether each device has a second volume that never answers, which excuses
   *     nothing
   */
  static Report checkPlan(
      Plan plan, Path directory, FaultDensity faultDensity, boolean blocksDisks) {
    Path historyFile = Directories.createRecursively(directory).resolve("history.jsonl");
    String[] names =
        IntStream.range(0, plan.deviceCount())
            .mapToObj(Plan::formatDeviceName)
            .toArray(String[]::new);
    try (Recorder recorder = new Recorder(historyFile);
        LocalHousehold household = LocalHousehold.start(directory, names)) {
      List<CheckedDevice> devices =
          IntStream.range(0, names.length)
              .mapToObj(index ->
                  new CheckedDevice(index, plan, household.getDevice(names[index]), recorder))
              .toList();
      Concurrency.runInParallel(devices, CheckedDevice::setUpVolume);
      devices.forEach(CheckedDevice::recordSetup);
      household.waitUntilConverged();
      Concurrency.runInParallel(devices, CheckedDevice::loadSlotIds);
      List<BlockedMount> mounts = new ArrayList<>();
      try {
        if (blocksDisks) {
          devices.forEach(device -> mounts.add(new BlockedMount(device.getProcess())));
          Concurrency.runInParallel(mounts, BlockedMount::addAndBlockVolume);
          household.waitUntilConverged();
        }
        new Load(devices, Event.getCurrentMicros()).runClients(List.of(), faultDensity);
        devices.forEach(device -> device.recordStop(Event.getCurrentMicros()));
        readFinalStates(devices).forEach(recorder::recordEvent);
      } finally {
        mounts.forEach(BlockedMount::close);
      }
    }
    return Report.checkHistory(History.readFiles(List.of(historyFile)));
  }

  /** Returns the first states that agree with each other and the disks, or else the last ones. */
  private static List<FinalState> readFinalStates(List<CheckedDevice> devices) {
    Instant deadline = Instant.now().plus(LocalHousehold.CONVERGENCE_TIMEOUT);
    while (true) {
      List<FinalState> states =
          Concurrency.mapInParallel(devices, FinalStateReader::readState).stream()
              .flatMap(Optional::stream)
              .toList();
      if (Instant.now().isAfter(deadline)
          || (states.size() == devices.size()
              && ConvergenceCheck.listDifferences(states).isEmpty())) {
        return states;
      }
      Concurrency.sleep(POLL_INTERVAL);
    }
  }
}
