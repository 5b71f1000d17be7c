package hometree.harness.checker.fleet;

import hometree.harness.Options;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that describe a fleet and its load. */
final class FleetOptions {
  @Option(names = "--devices", paramLabel = "N", description = "Device processes in all.")
  int deviceCount = 500;

  @Option(
      names = "--browsers",
      paramLabel = "N",
      description = "Households with a Chromium as a phone.")
  int browserCount = 4;

  @Option(names = "--seconds", paramLabel = "N", description = "Duration of the load.")
  int seconds = 120;

  @Option(
      names = "--changes",
      paramLabel = "N",
      description =
          "The files of a heavy household, and the backlog of each of its laptops that are away.")
  int backlogSize = 20_000;

  @Option(
      names = "--interval-factor",
      paramLabel = "N",
      description = "Makes each client this many times slower than those of `check`.")
  int intervalFactor = 500;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description =
          "Runs of the quiet household's job alone: to warm up, before the load, and after it.")
  int roundCount = 15;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the households and the load.")
  long seed = 1;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "The number of machines over which the households are spread.")
  int partCount = 1;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description =
          "With several parts: where the coordinator listens. The relays use the next three ports.")
  @Nullable String coordinator;

  @Option(
      names = "--part",
      paramLabel = "N",
      description = "The part to run, from 0. Without it, --coordinator runs the coordinator.")
  @Nullable Integer partIndex;

  void validateRanges(CommandSpec command) {
    if ((coordinator != null) != (partCount > 1) || (partIndex != null && coordinator == null)) {
      throw new ParameterException(
          command.commandLine(),
          "--coordinator and --parts above 1 need each other, and --part both");
    }
    Options.requireRange(command, "--parts", partCount, 1, 1_000);
    Options.requireRange(command, "--part", partIndex == null ? 0 : partIndex, 0, partCount - 1);
    Options.requireRange(
        command, "--devices", deviceCount, FleetPlan.QUIET_DEVICE_COUNT + 5, 5_000);
    Options.requireRange(command, "--browsers", browserCount, 0, 100);
    Options.requireRange(command, "--seconds", seconds, 10, 600);
    Options.requireRange(command, "--changes", backlogSize, 1_000, 1_000_000);
    Options.requireRange(command, "--interval-factor", intervalFactor, 1, 1_000);
    Options.requireRange(command, "--rounds", roundCount, 1, 100);
  }
}
