package hometree.harness.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.household.BenchSettings;
import hometree.harness.bench.household.DeviceLimits;
import hometree.harness.bench.scenario.ReconnectionFaultScenario.Fault;
import hometree.harness.workload.DevicePlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The process that runs one household of T15 and its clients, on that household's cores. It reads
 * the name of a {@link Step} from each line of standard input and answers with a line of JSON. Its
 * devices end with it, at the end of its input.
 */
final class HouseholdDriver {
  enum Step {
    /** Returns the number of devices once they all hold their files. */
    COUNT_DEVICES,
    PREPARE_BACKLOG,
    /** Runs T1 with the prepared backlog. */
    MEASURE_RECONNECTION,
    INJECT_FAULT_AND_VERIFY
  }

  private static final List<Integer> SIZE_PERCENTS = List.of(100, 30, 60, 45);
  private static final int MIN_DEVICE_COUNT = 3;

  private final int index;
  private final BenchSettings settings;
  private final BenchContext context;
  private final BenchHousehold household;
  private @Nullable Backlog backlog;

  private HouseholdDriver(int index, BenchSettings settings, Path directory) {
    this.index = index;
    this.settings = settings;
    int percent = SIZE_PERCENTS.get(index % SIZE_PERCENTS.size());
    List<DevicePlan> plans =
        DevicePlan.planHousehold(
            Math.max(MIN_DEVICE_COUNT, settings.deviceCount * percent / 100),
            settings.fileCount / 100 * percent,
            settings.seed + index);
    DeviceLimits limits = new DeviceLimits(settings, null);
    limits.skipHosts(index * Math.max(MIN_DEVICE_COUNT, settings.deviceCount));
    context = new BenchContext(settings, limits, directory);
    household = new BenchHousehold(directory, plans, limits, settings);
    household.addVolumes(household.getDevices());
    household.waitUntilIdle();
  }

  /** Takes the household's index, the {@link BenchSettings} as JSON and the directory. */
  static void main(String[] arguments) {
    // The threads of the HTTP clients would otherwise keep a failed driver alive.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> {
          System.err.println("household " + arguments[0] + " failed: " + failure);
          System.exit(1);
        });
    HouseholdDriver driver =
        new HouseholdDriver(
            Integer.parseInt(arguments[0]),
            Json.decode(arguments[1].getBytes(UTF_8), BenchSettings.class),
            Path.of(arguments[2]));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      IO.println(driver.runStep(Step.valueOf(line)));
    }
    System.exit(0);
  }

  private ObjectNode runStep(Step step) {
    return switch (step) {
      case COUNT_DEVICES -> Json.createObject().put("device_count", household.getDevices().size());
      case PREPARE_BACKLOG -> {
        backlog = new Backlog(household, settings.changeCount);
        yield Json.createObject();
      }
      case MEASURE_RECONNECTION -> {
        ObjectNode figures =
            new Reconnection(household, settings).measureUnderLoad(Objects.requireNonNull(backlog));
        household.waitUntilIdle();
        yield figures;
      }
      case INJECT_FAULT_AND_VERIFY -> injectFaultAndVerify();
    };
  }

  private ObjectNode injectFaultAndVerify() {
    Fault fault = List.of(Fault.values()).get(index % Fault.values().length);
    ObjectNode figures = new ReconnectionFaultScenario(context, household).runRound(fault);
    figures.put("fault", fault.getLabel());
    return figures.set("verified", household.verifyReplicas(household.getProcesses().getDevices()));
  }
}
