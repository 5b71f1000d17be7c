package hometree.harness.bench.household;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.workload.DevicePlan;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the scenarios of one run share. The household is set up once, on first use. */
public final class BenchContext {
  private final BenchSettings settings;
  private final DeviceLimits limits;
  private final Path directory;
  private final Stopwatch runStopwatch = new Stopwatch();
  private final ObjectNode setupTimes = Json.createObject();
  private @Nullable BenchHousehold household;

  public BenchContext(BenchSettings settings, DeviceLimits limits, Path directory) {
    this.settings = settings;
    this.limits = limits;
    this.directory = directory;
  }

  public BenchSettings getSettings() {
    return settings;
  }

  public DeviceLimits getLimits() {
    return limits;
  }

  public Path getDirectory() {
    return directory;
  }

  public ObjectNode getSetupTimes() {
    return setupTimes;
  }

  /** Returns the household if a scenario has started it. */
  public Optional<BenchHousehold> findHousehold() {
    return Optional.ofNullable(household);
  }

  /** Returns the idle household, with all volumes indexed. */
  public BenchHousehold getHousehold() {
    return household != null ? household : startHousehold(true);
  }

  /** Starts the household and waits until it is idle; the NAS's volume is optional. */
  public BenchHousehold startHousehold(boolean addNasVolume) {
    reportProgress("starting " + settings.deviceCount + " devices in " + directory);
    Stopwatch stopwatch = new Stopwatch();
    BenchHousehold started =
        new BenchHousehold(
            directory,
            DevicePlan.planHousehold(settings.deviceCount, settings.fileCount, settings.seed),
            limits,
            settings);
    household = started;
    setupTimes.put("started_seconds", stopwatch.getSeconds());
    reportProgress("scanning and replicating");
    started.addVolumes(
        addNasVolume ? started.getDevices() : started.listDevicesExcept(started.getNas()));
    started.waitUntilIdle();
    setupTimes.put("converged_seconds", stopwatch.getSeconds());
    reportProgress("all devices list " + started.countExpectedFiles() + " files");
    return started;
  }

  /** Prints a line to standard error; standard output carries only the result. */
  public void reportProgress(String message) {
    System.err.printf("[%6.1f s] %s%n", runStopwatch.getSeconds(), message);
  }
}
