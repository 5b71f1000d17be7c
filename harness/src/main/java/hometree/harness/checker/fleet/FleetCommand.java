package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.MachineCapacity;
import hometree.harness.process.NamespaceNetwork;
import hometree.transport.address.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  /** The namespace is private, so these ports are free. They are below those of the devices. */
  private static final List<Integer> LOCAL_RELAY_PORTS = List.of(9_801, 9_802, 9_803);

  @Spec CommandSpec command;

  @Mixin FleetOptions options = new FleetOptions();

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "A new directory that keeps the histories and logs (default: a temporary one).")
  @Nullable Path keptDirectory;

  /** Where the process outside the namespace listens for its {@link PortForwarder}. */
  @Option(names = "--socket-directory", hidden = true)
  @Nullable Path socketDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.validateRanges(command);
    FleetPlan plan = FleetPlan.create(options);
    Address coordinator = options.coordinator == null ? null : Address.parse(options.coordinator);
    if (coordinator != null && options.partIndex == null) {
      return printResult(
          new CoordinatorServer(coordinator, options.partCount, prepareDirectory()).serveParts());
    }
    if (options.partIndex != null) {
      plan = plan.selectPart(options.partIndex, options.partCount);
    }
    if (!NamespaceNetwork.isInPrivateNamespace()) {
      MachineCapacity.requireCapacity(plan.estimateDemand(), options.deviceCount + " devices");
      if (!NamespaceNetwork.isSupported()) {
        throw new HarnessException(
            "cannot create a network namespace: install iproute2 and allow user namespaces");
      }
      return enterNamespace(coordinator);
    }
    return printResult(runHouseholds(plan, coordinator));
  }

  private int enterNamespace(@Nullable Address coordinator) throws IOException {
    List<String> arguments =
        new ArrayList<>(command.root().commandLine().getParseResult().originalArgs());
    if (coordinator != null) {
      Path directory = Directories.createTemporary("hometree-sockets-");
      ChildProcesses.deleteAtExit(directory);
      PortForwarder.startOuterHalf(directory, coordinator.host(), listPorts(coordinator));
      arguments.add("--socket-directory=" + directory);
    }
    return NamespaceNetwork.runInPrivateNamespace(arguments);
  }

  private ObjectNode runHouseholds(FleetPlan plan, @Nullable Address coordinator)
      throws IOException {
    MachineCapacity.startWatchdog();
    Path directory = prepareDirectory();
    CoreShares cores = CoreShares.divideCores();
    NamespaceNetwork network = new NamespaceNetwork();
    String host = NamespaceNetwork.getPeerHost(0);
    Coordinator relays;
    if (coordinator == null) {
      relays = new FleetRelays(directory, cores.relays(), host, LOCAL_RELAY_PORTS);
    } else {
      PortForwarder.startInnerHalf(
          Objects.requireNonNull(socketDirectory), host, listPorts(coordinator));
      relays = new CoordinatorClient(coordinator.port());
    }
    FleetSite site = FleetSite.start(directory, cores, network, relays);
    // The threads that it starts are then virtual too, and take no process IDs.
    FutureTask<ObjectNode> run =
        new FutureTask<>(() -> new FleetRun(options, plan, site).runPhases());
    Thread.startVirtualThread(run);
    ObjectNode result = Concurrency.getResult(run);
    if (relays instanceof CoordinatorClient client) {
      client.reportResult(result.put("part", options.partIndex));
    }
    return result;
  }

  private static List<Integer> listPorts(Address coordinator) {
    List<Integer> ports = new ArrayList<>(CoordinatorServer.listRelayPorts(coordinator.port()));
    ports.add(coordinator.port());
    return ports;
  }

  private static int printResult(ObjectNode result) {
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
