package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.MachineCapacity;
import hometree.harness.process.NamespaceNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./hometree check fleet}. */
@Command(
    name = "fleet",
    description =
        "Check the promises in many households that share three relays, and print one JSON result."
            + " Linux only. See docs/fleet.md.",
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FleetCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Mixin FleetOptions options = new FleetOptions();

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "A new directory that keeps the histories and logs (default: a temporary one).")
  @Nullable Path keptDirectory;

  @Override
  public Integer call() throws IOException {
    options.validateRanges(command);
    FleetPlan plan = FleetPlan.create(options);
    if (!NamespaceNetwork.isInPrivateNamespace()) {
      MachineCapacity.requireCapacity(plan.estimateDemand(), options.deviceCount + " devices");
      if (!NamespaceNetwork.isSupported()) {
        throw new HarnessException(
            "cannot create a network namespace: install iproute2 and allow user namespaces");
      }
      return NamespaceNetwork.runInPrivateNamespace(
          command.root().commandLine().getParseResult().originalArgs());
    }
    MachineCapacity.startWatchdog();
    Path directory = prepareDirectory();
    // The threads that it starts are then virtual too, and take no process IDs.
    FutureTask<ObjectNode> run =
        new FutureTask<>(() -> new FleetRun(options, plan, directory).runPhases());
    Thread.startVirtualThread(run);
    ObjectNode result = Concurrency.getResult(run);
    System.out.println(result.toPrettyString());
    return result.required("violations").isEmpty() ? 0 : 1;
  }

  private Path prepareDirectory() {
    if (keptDirectory == null) {
      Path directory = Directories.createTemporary("hometree-fleet-");
      ChildProcesses.deleteAtExit(directory);
      return directory;
    }
    if (Files.exists(keptDirectory)) {
      throw new HarnessException("--directory " + keptDirectory + " exists: name a new one");
    }
    return Directories.createRecursively(keptDirectory.toAbsolutePath());
  }
}
