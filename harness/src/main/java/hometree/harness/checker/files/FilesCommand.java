package hometree.harness.checker.files;

import hometree.harness.Directories;
import hometree.harness.InvariantViolation;
import hometree.harness.Options;
import hometree.harness.identity.PromiseOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the scenario of file operations on this machine, one seed after another. */
@Command(
    name = "files",
    description =
        "Check A1 to A4 with real processes while files are annotated, moved, saved and copied.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FilesCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Mixin PromiseOptions promiseOptions = new PromiseOptions();

  @Option(names = "--seed", description = "Seed of the actions and the faults (default: 1).")
  long firstSeed = 1;

  @Option(
      names = "--rounds",
      description = "Rounds of actions, each ending in convergence (default: 5).")
  int roundCount = 5;

  @Option(names = "--runs", description = "Number of consecutive seeds (default: 1).")
  int runCount = 1;

  @Override
  public Integer call() throws IOException {
    Options.requireRange(command, "--rounds", roundCount, 1, Integer.MAX_VALUE);
    Options.requireRange(command, "--runs", runCount, 1, Integer.MAX_VALUE);
    int failureCount = 0;
    for (long seed = firstSeed; seed < firstSeed + runCount; seed++) {
      Path directory = Directories.createTemporary("hometree-check-files-" + seed + "-");
      System.out.println("seed " + seed + " in " + directory);
      try {
        ProcessHousehold.runScenario(seed, roundCount, promiseOptions.getPromises(), directory)
            .forEach((name, count) -> System.out.println("  " + name + ": " + count));
        Directories.deleteRecursively(directory);
      } catch (InvariantViolation e) {
        failureCount++;
        System.out.println("  violation of " + e.getMessage());
        System.out.println("seed " + seed + " failed; its trace and logs are kept in " + directory);
      }
    }
    System.out.println((runCount - failureCount) + " passed, " + failureCount + " failed");
    return failureCount == 0 ? 0 : 1;
  }
}
