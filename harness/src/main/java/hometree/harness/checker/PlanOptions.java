package hometree.harness.checker;

import hometree.harness.Options;
import hometree.harness.checker.load.Plan;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that describe a run. */
final class PlanOptions {
  private static final int MAX_SECONDS = 600;

  @Option(names = "--seed", description = "Seed of the load and the faults (default: 1).")
  long seed = 1;

  @Option(names = "--devices", description = "Devices in the household, 3 to 32 (default: 4).")
  int deviceCount = 4;

  @Option(names = "--seconds", description = "Duration of the load (default: 30).")
  int seconds = 30;

  @Option(
      names = "--note-bytes",
      description = "Random bytes in each tagged file's note (default: 12000).")
  int noteBytes = Plan.DEFAULT_NOTE_BYTES;

  Plan createPlan(CommandSpec command, int seedOffset, int syntheticFileCount) {
    Options.requireRange(command, "--devices", deviceCount, 3, Plan.MAX_DEVICE_COUNT);
    Options.requireRange(command, "--seconds", seconds, 1, MAX_SECONDS);
    Options.requireRange(command, "--note-bytes", noteBytes, 1, Plan.DEFAULT_NOTE_BYTES);
    return new Plan(seed + seedOffset, deviceCount, seconds, syntheticFileCount, noteBytes);
  }
}
