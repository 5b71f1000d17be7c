package hometree.harness.demo;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.Options;
import hometree.harness.Stopwatch;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.MachineCapacity;
import hometree.harness.process.ResourceDemand;
import hometree.harness.workload.DevicePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./hometree demo}. */
@Command(
    name = "demo",
    description =
        "Start a household of real processes on this machine, show a laptop leaving and"
            + " returning, and stay up until interrupted.",
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DemoCommand implements Callable<Integer> {
  private static final int MIN_FILE_COUNT = 100;
  private static final int MAX_FILE_COUNT = 3_000_000;
  private static final int MAX_HOUSEHOLD_COUNT = 100;
  private static final int MAX_RELAY_COUNT = 16;
  private static final int MAX_STARTING_DEVICE_COUNT = 32;

  @Spec CommandSpec command;

  @Option(names = "--devices", paramLabel = "N", description = "Devices per household.")
  int deviceCount = 14;

  @Option(
      names = "--files",
      paramLabel = "N",
      description = "Files per household. Each takes about 5 KB of disk space.")
  int fileCount = 20_000;

  @Option(names = "--households", paramLabel = "N", description = "Independent households.")
  int householdCount = 1;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description = "Relays that all households share. Devices then connect only through them.")
  int relayCount;

  @Option(
      names = "--home",
      paramLabel = "DIR",
      description = "Where to create the temporary directory that the demo deletes at exit.")
  @Nullable Path parentDirectory;

  @Option(names = "--exit", description = "Exit after the demonstration instead of staying up.")
  boolean exitAtEnd;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Options.requireDeviceCount(command, deviceCount);
    Options.requireRange(command, "--files", fileCount, MIN_FILE_COUNT, MAX_FILE_COUNT);
    Options.requireRange(command, "--households", householdCount, 1, MAX_HOUSEHOLD_COUNT);
    Options.requireRange(command, "--relays", relayCount, 0, MAX_RELAY_COUNT);
    DemoConsole console = new DemoConsole(System.out);
    MachineCapacity.requireCapacity(
        ResourceDemand.DEVICE
            .multiply(householdCount * deviceCount)
            .add(ResourceDemand.RELAY.multiply(relayCount)),
        "%d devices".formatted(householdCount * deviceCount));
    MachineCapacity.startWatchdog();
    Path directory =
        parentDirectory == null
            ? Directories.createTemporary("hometree-demo-")
            : Files.createTempDirectory(
                Directories.createRecursively(parentDirectory), "hometree-demo-");
    ChildProcesses.deleteAtExit(directory);

    console.printHeading(
        "Starting %s%d devices with %,d files",
        householdCount == 1 ? "" : householdCount + " households, each of ",
        deviceCount,
        fileCount);
    console.printText("Each device is a process with its own state directory and TLS keys.");
    Stopwatch stopwatch = new Stopwatch();
    DemoRelays relays = relayCount == 0 ? null : new DemoRelays(directory, relayCount);
    List<DemoHousehold> households =
        Concurrency.mapInParallel(
            IntStream.rangeClosed(1, householdCount).boxed().toList(),
            Math.max(1, MAX_STARTING_DEVICE_COUNT / deviceCount),
            number ->
                new DemoHousehold(
                    householdCount == 1 ? directory : directory.resolve("household-" + number),
                    DevicePlan.planHousehold(deviceCount, fileCount, number),
                    relays));
    console.printText("Started, joined, scanned and in sync after %.1f s.", stopwatch.getSeconds());

    DemoScript script = new DemoScript(households, console);
    script.runSteps();
    if (relays != null) {
      relays.showRelays(households, console);
    }
    if (!exitAtEnd) {
      script.printSuggestions();
      Thread.currentThread().join();
    }
    return 0;
  }
}
