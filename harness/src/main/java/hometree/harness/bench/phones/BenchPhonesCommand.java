package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.NamespaceNetwork;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./hometree bench-phones}. */
@Command(
    name = "bench-phones",
    description =
        "Time the web page in Chromium, fed by a NAS on two cores, and print one JSON result."
            + " Linux only. See docs/benchmarks.md.",
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchPhonesCommand implements Callable<Integer> {
  enum Scenario {
    FIRST_SYNC,
    INDEXING,
    BACKLOG,
    EDIT,
    TABLET,
    CRAWL,
    OFFLINE,
    HOME;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Spec CommandSpec command;

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "1..*",
      split = ",",
      description = "In the order to run: ${COMPLETION-CANDIDATES}.")
  List<Scenario> scenarios;

  @Mixin PhoneSettings settings;
  @Mixin HomeSettings homeSettings;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Keep the household and the phones in DIR, and reuse them in later runs.")
  @Nullable Path keptDirectory;

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Run the devices, and so the page, of another checkout.")
  @Nullable Path checkout;

  @Option(names = "--skip-verification", description = "Do not compare every folder at the end.")
  boolean skipVerification;

  @Override
  public Integer call() throws IOException {
    boolean isHome = scenarios.contains(Scenario.HOME);
    if (isHome && scenarios.size() > 1) {
      throw new ParameterException(
          command.commandLine(), "the scenario home has its own household: run it alone");
    }
    if (!NamespaceNetwork.isInPrivateNamespace()) {
      List<String> arguments = command.root().commandLine().getParseResult().originalArgs();
      if (!isHome) {
        return NamespaceNetwork.runInPrivateNamespace(arguments);
      }
      // Only a process outside the namespace can delete its mount points.
      return NamespaceNetwork.runWithPrivateMounts(
          keptDirectory != null
              ? arguments
              : Stream.concat(arguments.stream(), Stream.of("--directory=" + prepareDirectory()))
                  .toList());
    }
    Path directory = prepareDirectory();
    if (isHome) {
      selectCheckout();
      return HomeScenario.runRounds(settings, homeSettings, directory, !skipVerification) ? 0 : 1;
    }
    PhoneNetwork network = new PhoneNetwork(settings);
    List<BenchPhone> browsers = new ArrayList<>();
    for (int index = 0; index <= settings.phoneCount; index++) {
      String name = index == settings.phoneCount ? "tablet" : "phone-" + (index + 1);
      browsers.add(new BenchPhone(name, directory, network.addLink(index), settings));
    }
    try (PhoneHousehold household = new PhoneHousehold(settings, directory, selectCheckout())) {
      System.out.println(runScenarios(household, browsers).toPrettyString());
    } finally {
      browsers.forEach(BenchPhone::close);
    }
    return 0;
  }

  /** The last of {@code browsers} is the limited tablet. */
  private ObjectNode runScenarios(PhoneHousehold household, List<BenchPhone> browsers) {
    List<BenchPhone> phones = browsers.subList(0, settings.phoneCount);
    PhoneScenarios rounds = new PhoneScenarios(settings, household, phones);
    ObjectNode result = Json.createObject().set("settings", Json.toTree(settings));
    if (scenarios.getFirst() != Scenario.FIRST_SYNC
        && !phones.stream().allMatch(BenchPhone::isPaired)) {
      System.err.println("pairing: " + rounds.measureFirstSync());
    }
    for (Scenario scenario : scenarios) {
      ArrayNode results = result.putArray(scenario.toString());
      for (int index = 0; index < settings.roundCount; index++) {
        ObjectNode round =
            switch (scenario) {
              case FIRST_SYNC -> rounds.measureFirstSync();
              case INDEXING -> rounds.measureIndexing();
              case BACKLOG -> rounds.measureBacklog();
              case EDIT -> rounds.measureEdits();
              case TABLET -> rounds.measureEditsBesideTablet(browsers.getLast());
              case CRAWL -> rounds.measureEditsDuringCrawl();
              case OFFLINE -> rounds.measureOfflineReads();
              case HOME -> throw new AssertionError("the scenario home runs alone");
            };
        double loadAverage = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
        results.add(round.put("load_average", Math.round(loadAverage)));
        System.err.println(scenario + ": " + round);
      }
    }
    if (skipVerification) {
      return result;
    }
    if (scenarios.getLast() != Scenario.BACKLOG) {
      rounds.syncPhones();
    }
    return result.put("verified_pages", rounds.checkStoredTrees());
  }

  /** Returns the command prefix of the devices. */
  private List<String> selectCheckout() {
    if (checkout == null) {
      return List.of();
    }
    Path root = checkout.toAbsolutePath();
    System.setProperty("hometree.launcher", root.resolve("hometree").toString());
    // Synthetic volumes implement interfaces of the product, so they come from the same checkout.
    return List.of(
        "env",
        "HOMETREE_CLASSPATH=" + root.resolve("harness/target/launcher/hometree-harness.jar"));
  }

  private Path prepareDirectory() {
    if (keptDirectory != null) {
      return Directories.createRecursively(keptDirectory.toAbsolutePath());
    }
    Path directory = Directories.createTemporary("hometree-bench-");
    ChildProcesses.deleteAtExit(directory);
    return directory;
  }
}
