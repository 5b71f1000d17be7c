package hometree.harness.checker.files;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Counters;
import hometree.harness.Directories;
import hometree.harness.client.ApiClient;
import hometree.harness.identity.DeviceClient;
import hometree.harness.identity.Disks;
import hometree.harness.identity.FaultListener;
import hometree.harness.identity.IdentityScenario;
import hometree.harness.identity.Promise;
import hometree.harness.identity.RollbackBudget;
import hometree.harness.identity.TestedHousehold;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Runs an {@link IdentityScenario} on device processes of this machine. */
public final class ProcessHousehold implements TestedHousehold {
  private static final int MAX_ACTIONS_PER_ROUND = 12;
  private static final List<Integer> MAX_SLEEP_MILLIS = List.of(2, 40, 200, 1000);

  /** How long the devices must stay unchanged: longer than a scanner delays an edge or a digest. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(3);

  /** With a phone's heap, the index of the last device is in mapped files. */
  private static final List<DeviceSpec> DEVICES =
      List.of(
          DeviceSpec.ofName("d0"),
          DeviceSpec.ofName("d1"),
          DeviceSpec.ofName("d2").withJavaOptions(List.of("-Xmx256m")));

  private final LocalHousehold household;
  private final RealDisks disks;
  private final RandomGenerator random;
  private final Counters counters;
  private final PrintWriter trace;
  private final List<DeviceFaults> devices;
  private final Map<String, Integer> volumeDevices = new HashMap<>();
  private final Set<String> attachedVolumes = new TreeSet<>();
  private final RollbackBudget rollbacks = new RollbackBudget();
  private int indexDamageCount;

  private ProcessHousehold(
      LocalHousehold household,
      RealDisks disks,
      RandomGenerator random,
      Counters counters,
      PrintWriter trace) {
    this.household = household;
    this.disks = disks;
    this.random = random;
    this.counters = counters;
    this.trace = trace;
    devices = household.getDevices().stream().map(DeviceFaults::new).toList();
  }

  /**
   * Runs the scenario of {@code seed} on three devices, and returns what it exercised.
   *
   * @param directory empty; keeps the volumes, the logs and {@code trace.txt}
   * @throws InvariantViolation if a device breaks one of {@code promises}
   */
  public static Map<String, Long> runScenario(
      long seed, int roundCount, Set<Promise> promises, Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Counters counters = new Counters();
    RealDisks disks = new RealDisks(Directories.createRecursively(directory.resolve("volumes")));
    try (PrintWriter trace =
            new PrintWriter(Files.newBufferedWriter(directory.resolve("trace.txt")), true);
        LocalHousehold processes = LocalHousehold.start(directory, DEVICES)) {
      ProcessHousehold household =
          new ProcessHousehold(processes, disks, random.split(), counters, trace);
      new IdentityScenario(household, random, counters, promises)
          .runRounds(roundCount, MAX_ACTIONS_PER_ROUND);
      new ReadsDuringWrites(processes, disks.directory().resolve("large"), counters).checkReads();
    }
    return counters.getCounts();
  }

  @Override
  public int getDeviceCount() {
    return devices.size();
  }

  @Override
  public Disks getDisks() {
    return disks;
  }

  @Override
  public DeviceClient getClient(int device) {
    return new HttpDeviceClient(
        devices.get(device).process.getClient(), devices.get(device)::isResponsive);
  }

  @Override
  public void runSteps(List<Runnable> steps) {
    int maxDelayMillis = random.nextInt(3) == 0 ? 40 : 1;
    for (Runnable step : steps) {
      step.run();
      Concurrency.sleep(Duration.ofMillis(random.nextInt(maxDelayMillis)));
    }
  }

  @Override
  public boolean createDisk(int device, String volume) {
    disks.createDirectory(volume);
    volumeDevices.put(volume, device);
    return true;
  }

  @Override
  public void addVolume(String volume) {
    attachedVolumes.add(volume);
    prepareCommand(getOwner(volume))
        .getClient()
        .addVolume(disks.directory().resolve(volume), volume);
  }

  @Override
  public void removeVolume(String volume) {
    attachedVolumes.remove(volume);
    prepareCommand(getOwner(volume))
        .getClient()
        .sendRequest("DELETE", "/v1/volumes?volume=" + volume, null)
        .requireSuccess();
  }

  @Override
  public void reinstallDevice(int device, FaultListener faultListener) {
    if (!rollbacks.tryAddRollback(device)) {
      awaitConvergence();
      rollbacks.tryAddRollback(device);
    }
    // A member that has not heard of the new device would refuse it.
    devices.forEach(DeviceFaults::repairFault);
    DeviceProcess process = prepareCommand(device);
    String oldId =
        process.getClient().sendGet("/v1/status").parseJson().required("device_id").asText();
    DeviceProcess inviter = prepareCommand((device + 1) % devices.size());
    faultListener.onRollback(device);
    process.wipeState();
    LocalHousehold.joinDevice(process, inviter);
    process.waitUntilReady();
    List.copyOf(attachedVolumes).stream()
        .filter(volume -> getOwner(volume) == device)
        .forEach(this::addVolume);
    process
        .getClient()
        .sendRequest("POST", "/v1/devices/retire?device=" + oldId, null)
        .requireSuccess();
  }

  @Override
  public void sleepRandomly() {
    Concurrency.sleep(
        Duration.ofMillis(
            random.nextInt(MAX_SLEEP_MILLIS.get(random.nextInt(MAX_SLEEP_MILLIS.size())))));
  }

  @Override
  public boolean tryAdvanceClocks(Duration duration) {
    return false;
  }

  @Override
  public void injectFault(FaultListener faultListener) {
    int device = random.nextInt(devices.size());
    List<DeviceFaults.Kind> kinds = List.of(DeviceFaults.Kind.values());
    DeviceFaults.Kind kind = kinds.get(random.nextInt(kinds.size()));
    // Each damage is followed by a long wait for the repair.
    if (kind == DeviceFaults.Kind.DAMAGE_INDEX
        && (device < devices.size() - 1 || indexDamageCount++ > 0)) {
      return;
    }
    if (kind == DeviceFaults.Kind.RESTORE) {
      if (!rollbacks.tryAddRollback(device)) {
        return;
      }
      faultListener.onRestore(device);
    }
    logAction("fault " + kind + " on device " + device);
    counters.increment("fault: " + kind.name().toLowerCase(Locale.ROOT));
    devices.get(device).injectFault(kind);
  }

  @Override
  public void awaitConvergence() {
    devices.forEach(DeviceFaults::repairFault);
    ApiClient client = devices.getFirst().process.getClient();
    Concurrency.waitUntil(
        "a stable tree",
        LocalHousehold.CONVERGENCE_TIMEOUT,
        () -> {
          household.waitUntilConverged();
          acceptEmptiedDirectories();
          String digest = client.getStatus().treeDigest();
          Concurrency.sleep(STABLE_DURATION);
          household.waitUntilConverged();
          return digest.equals(client.getStatus().treeDigest());
        });
    rollbacks.reset();
  }

  @Override
  public void logAction(String message) {
    trace.println(Instant.now() + " " + message);
  }

  /** Answers a device without baselines, which takes an emptied directory for a mount point. */
  private void acceptEmptiedDirectories() {
    for (int device = 0; device < devices.size(); device++) {
      ApiClient client = devices.get(device).process.getClient();
      for (JsonNode volume :
          client.sendGet("/v1/volumes").requireSuccess().parseJson().required("volumes")) {
        if (rollbacks.isRolledBack(device) && !volume.path("problems").isEmpty()) {
          logAction("accept " + volume);
          client
              .sendRequest(
                  "POST", "/v1/volumes/accept?volume=" + volume.required("id").asText(), null)
              .requireSuccess();
        }
      }
    }
  }

  private int getOwner(String volume) {
    return Objects.requireNonNull(volumeDevices.get(volume));
  }

  /** Returns the process of {@code device}, ready for a command that changes volumes or members. */
  private DeviceProcess prepareCommand(int device) {
    DeviceFaults faults = devices.get(device);
    if (rollbacks.isRolledBack(device)) {
      // It would refuse the command as soon as a peer tells it of the rollback.
      devices.forEach(DeviceFaults::repairFault);
      household.waitUntilConverged();
    } else if (!faults.isResponsive()) {
      faults.repairFault();
    }
    rollbacks.protectDevice(device);
    faults.deleteBackup();
    faults.process.waitUntilReady();
    return faults.process;
  }
}
