package hometree.harness.bench.phones;

import picocli.CommandLine.Option;

/** The conditions of a phone benchmark, which its result repeats. */
public final class PhoneSettings {
  @Option(names = "--phones", paramLabel = "N", description = "Browsers that run at once.")
  public int phoneCount = 6;

  @Option(names = "--files", paramLabel = "N", description = "Files, half of them on the NAS.")
  public int fileCount = 3_000_000;

  @Option(names = "--folders", paramLabel = "N", description = "Rule folders.")
  public int folderCount = 200;

  @Option(names = "--changes", paramLabel = "N", description = "Changes in a backlog.")
  public int changeCount = 300_000;

  @Option(names = "--rounds", paramLabel = "N", description = "Repetitions of each scenario.")
  public int roundCount = 5;

  @Option(names = "--edits", paramLabel = "N", description = "Samples of an edit's latency.")
  public int editCount = 30;

  @Option(
      names = "--cpu-percent",
      paramLabel = "N",
      description = "The share of one core that all processes of one browser get together.")
  public int cpuPercent = 25;

  @Option(
      names = "--profile",
      description = "Write CPU profiles of the pages to their directories. It slows them.")
  public boolean profiles;

  @Option(names = "--megabits", paramLabel = "N", description = "A phone's link, per second.")
  public int megabitsPerSecond = 20;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Of a phone's link.")
  public int roundTripMillis = 30;

  @Option(names = "--loss", paramLabel = "PERCENT", description = "Of packets, in each direction.")
  public double lossPercent = 0.1;
}
