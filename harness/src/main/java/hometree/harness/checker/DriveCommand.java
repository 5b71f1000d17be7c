package hometree.harness.checker;

import hometree.harness.Options;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.Recorder;
import hometree.harness.checker.load.CheckedDevice;
import hometree.harness.checker.load.MachineRun;
import hometree.harness.checker.load.MountClient;
import hometree.harness.checker.load.Plan;
import hometree.harness.checker.load.SyntheticFiles;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.MemoryCgroups;
import hometree.harness.workload.DeviceClass;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Drives the one device of this machine. Faults come from outside, and may end this process. */
@Command(
    name = "drive",
    description = {
      "Run one device of a check on separate machines, and record its history.",
      "After a power failure, run the same command again."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DriveCommand implements Runnable {
  private static final int MAX_FILE_COUNT = 100_000_000;

  @Spec CommandSpec command;

  @Mixin PlanOptions planOptions = new PlanOptions();

  @Option(
      names = "--index",
      required = true,
      description = "This device's number; it is named dINDEX.")
  int index;

  @Option(
      names = "--directory",
      required = true,
      description =
          "Holds the enrolled state directory \"home\", a file \"peer-port\", and the volume.")
  Path directory = Path.of("");

  @Option(
      names = "--history",
      required = true,
      description = "The file to append to, on a disk that the faults spare.")
  Path historyFile = Path.of("");

  @Option(
      names = "--advertise",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address of this device for its peers.")
  String address = "";

  @Option(
      names = "--start",
      required = true,
      description =
          "When the load starts, in seconds since the epoch. Faults must end before it does.")
  long startSeconds;

  @Option(
      names = "--files",
      description =
          "Files in all synthetic volumes, which also makes some devices phones (default: 0).")
  int syntheticFileCount;

  @Option(
      names = "--enforce-phone-memory",
      description = "Limit a phone's memory, page cache included, with a cgroup.")
  boolean enforcesPhoneMemory;

  @Option(
      names = "--phone-cpus",
      paramLabel = "LIST",
      description = "The two CPUs of a phone's device process (default: 0,1).")
  String phoneCpus = "0,1";

  @Option(
      names = "--mount",
      paramLabel = "DIRECTORY",
      description = "Also list and read through a mount there.")
  @Nullable Path mountDirectory;

  @Option(
      names = "--restore",
      description = "First put back the state directory from before the load.")
  boolean restoresState;

  @Option(
      names = "--wipe",
      paramLabel = "INVITATION",
      description = "First delete the state directory and join again.")
  @Nullable String invitation;

  @Override
  public void run() {
    Options.requireRange(command, "--files", syntheticFileCount, 0, MAX_FILE_COUNT);
    Plan plan = planOptions.createPlan(command, 0, syntheticFileCount);
    Options.requireRange(command, "--index", index, 0, plan.deviceCount() - 1);
    DeviceSpec spec =
        DeviceSpec.ofName(Plan.formatDeviceName(index))
            .withHosts("127.0.0.1", "0.0.0.0")
            .withServeArguments(List.of("--advertise", address));
    spec = SyntheticFiles.configureDevice(spec, plan, index, phoneCpus);
    // A phone's memory limit is that of its device process; it has no room for a mount.
    DeviceProcess mountLauncher = new DeviceProcess(spec, directory);
    if (enforcesPhoneMemory && SyntheticFiles.isPhone(plan, index)) {
      if (!MemoryCgroups.isAvailable()) {
        throw new ParameterException(
            command.commandLine(),
            "--enforce-phone-memory needs a writable version 1 memory cgroup");
      }
      spec =
          spec.withCommandPrefix(
              MemoryCgroups.createCommandPrefix(DeviceClass.PHONE_MEMORY_MEBIBYTES));
    }
    DeviceProcess process = new DeviceProcess(spec, directory);
    try (Recorder recorder = new Recorder(historyFile)) {
      CheckedDevice device = new CheckedDevice(index, plan, process, recorder);
      MachineRun run =
          new MachineRun(
              device, History.readFiles(List.of(historyFile)), Instant.ofEpochSecond(startSeconds));
      if (invitation != null) {
        run.wipeAndJoin(invitation);
      } else if (restoresState) {
        run.restoreBackup();
      }
      run.driveDevice(
          mountDirectory == null ? null : new MountClient(device, mountLauncher, mountDirectory));
    } finally {
      process.stop();
    }
  }
}
