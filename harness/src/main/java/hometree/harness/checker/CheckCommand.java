package hometree.harness.checker;

import hometree.harness.Directories;
import hometree.harness.Options;
import hometree.harness.checker.check.Report;
import hometree.harness.checker.files.FilesCommand;
import hometree.harness.checker.fleet.FleetCommand;
import hometree.harness.checker.load.FaultDensity;
import hometree.harness.checker.load.Plan;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the checker on this machine, one seed after another. */
@Command(
    name = "check",
    description = "Check the promises with real processes under load and faults.",
    subcommands = {DriveCommand.class, FilesCommand.class, FleetCommand.class, VerifyCommand.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Mixin PlanOptions planOptions = new PlanOptions();

  @Option(names = "--runs", description = "Number of consecutive seeds (default: 1).")
  int runCount = 1;

  @Option(
      names = "--no-faults",
      description = "Run only the load, so that every refusal is a violation.")
  boolean omitsFaults;

  @Option(
      names = "--sparse-faults",
      description = "Inject one fault at a time, so that most refusals would have no excuse.")
  boolean hasSparseFaults;

  @Option(
      names = "--blocked-disks",
      description = "Give each device a second volume that never answers. Needs mergerfs.")
  boolean blocksDisks;

  @Override
  public Integer call() {
    Options.requireRange(command, "--runs", runCount, 1, Integer.MAX_VALUE);
    FaultDensity faultDensity = hasSparseFaults ? FaultDensity.SPARSE : FaultDensity.DENSE;
    int failureCount = 0;
    for (int run = 0; run < runCount; run++) {
      Plan plan = planOptions.createPlan(command, run, 0);
      Path directory = Directories.createTemporary("hometree-check-" + plan.seed() + "-");
      System.out.println("seed " + plan.seed() + " in " + directory);
      Report report =
          LocalRun.checkPlan(
              plan, directory, omitsFaults ? FaultDensity.NONE : faultDensity, blocksDisks);
      System.out.println(report);
      if (report.hasViolations()) {
        failureCount++;
        System.out.println(
            "seed " + plan.seed() + " failed; its history and logs are kept in " + directory);
      } else {
        Directories.deleteRecursively(directory);
      }
    }
    System.out.println((runCount - failureCount) + " passed, " + failureCount + " failed");
    return failureCount == 0 ? 0 : 1;
  }
}
