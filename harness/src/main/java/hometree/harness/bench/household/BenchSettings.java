package hometree.harness.bench.household;

import hometree.harness.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The sizes of a benchmark run. The defaults are the reference household. */
public final class BenchSettings {
  private static final int MIN_FILE_COUNT = 1_000;
  private static final int MAX_FILE_COUNT = 100_000_000;

  @Option(names = "--devices", paramLabel = "N", description = "Devices in the household.")
  public int deviceCount = 14;

  @Option(names = "--files", paramLabel = "N", description = "Files in the household.")
  public int fileCount = 3_000_000;

  @Option(names = "--changes", paramLabel = "N", description = "The returning laptop's backlog.")
  public int changeCount = 300_000;

  @Option(names = "--rounds", paramLabel = "N", description = "Repetitions of each scenario.")
  public int roundCount = 3;

  @Option(names = "--seconds", paramLabel = "N", description = "Duration of a round of load.")
  public int loadSeconds = 10;

  @Option(names = "--rate", paramLabel = "N", description = "Listings per second and device.")
  public int listingsPerSecond = 20;

  @Option(names = "--scan-files", paramLabel = "N", description = "Real files that t9 scans.")
  public int scanFileCount = 500_000;

  @Option(names = "--households", paramLabel = "N", description = "Households that t15 runs.")
  public int householdCount = 4;

  @Option(names = "--years", paramLabel = "N", description = "Years by which t14 ages a household.")
  public int yearCount = 5;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the files and the load.")
  public long seed = 1;

  @Option(names = "--real-files", description = "Write real files in place of synthetic volumes.")
  public boolean realFiles;

  // Off by default because the reference household then hashes 310 GB before the first scenario.
  // Turn it on to time that, or to get the records of those files: see journal/copy-evidence.md.
  @Option(
      names = "--compare-large-files",
      description = "Let devices also compare synthetic files over 256 KB to find copies.")
  public boolean compareLargeFiles;

  @Option(names = "--uncapped-phones", description = "Run phones with the limits of computers.")
  public boolean uncappedPhones;

  // Off by default because phones at the reference size page heavily under the cap, which stalls
  // the disk for every device on the machine. Turn it on for T11: see journal/phone-memory.md.
  @Option(
      names = "--enforce-phone-memory",
      description = "Cap each phone at 512 MB with a memory cgroup.")
  public boolean enforcePhoneMemory;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "A JVM option for every device. Repeatable.")
  public List<String> javaOptions = new ArrayList<>();

  @Option(names = "--no-verify", description = "Skip the final check; the run does not count.")
  public boolean skipVerification;

  /** Throws a usage error for a value outside its range. */
  public void validateRanges(CommandSpec command) {
    Options.requireDeviceCount(command, deviceCount);
    Options.requireRange(command, "--files", fileCount, MIN_FILE_COUNT, MAX_FILE_COUNT);
    Options.requireRange(command, "--changes", changeCount, 100, MAX_FILE_COUNT);
    Options.requireRange(command, "--rounds", roundCount, 1, 1_000);
    Options.requireRange(command, "--seconds", loadSeconds, 1, 3_600);
    Options.requireRange(command, "--rate", listingsPerSecond, 1, 10_000);
    Options.requireRange(command, "--scan-files", scanFileCount, MIN_FILE_COUNT, MAX_FILE_COUNT);
    Options.requireRange(command, "--years", yearCount, 1, 30);
    Options.requireRange(command, "--households", householdCount, 1, 200);
  }

  /** Returns the duration of one round of load. */
  public Duration toLoadDuration() {
    return Duration.ofSeconds(loadSeconds);
  }
}
