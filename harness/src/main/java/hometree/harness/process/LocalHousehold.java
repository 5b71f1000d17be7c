package hometree.harness.process;

import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.client.DeviceStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A household of device processes on this machine. Closing it kills them and keeps their files. */
public final class LocalHousehold implements AutoCloseable {
  /** The deadline of the convergence promise. */
  public static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path directory;
  private final List<DeviceProcess> devices = new CopyOnWriteArrayList<>();

  private LocalHousehold(Path directory) {
    this.directory = directory;
  }

  /** Starts devices with default settings; see {@link #start(Path, List)}. */
  public static LocalHousehold start(Path directory, String... deviceNames) {
    return start(directory, Arrays.stream(deviceNames).map(DeviceSpec::ofName).toList());
  }

  /**
   * Creates a household with the first device, joins the others in parallel and returns once all
   * are ready. Each device gets {@code directory/NAME}; state that exists there is reused.
   */
  public static LocalHousehold start(Path directory, List<DeviceSpec> specs) {
    LocalHousehold household = new LocalHousehold(directory);
    try {
      specs.forEach(household::registerDevice);
      household.startDevices();
      return household;
    } catch (RuntimeException e) {
      String logs = household.readFailureLogs();
      household.close();
      throw new HarnessException("the household did not start" + logs, e);
    }
  }

  private void startDevices() {
    DeviceProcess founder = devices.getFirst();
    if (!Files.exists(founder.getHomeDirectory())) {
      founder.runCommand("init", "--name", founder.getName()).requireSuccess();
    }
    List<DeviceProcess> members =
        devices.stream().filter(device -> Files.exists(device.getHomeDirectory())).toList();
    Concurrency.runInParallel(members, DeviceProcess::start);
    founder.waitUntilReady();
    Concurrency.runInParallel(
        devices.stream().filter(device -> !members.contains(device)).toList(),
        device -> joinDevice(device, founder));
    devices.forEach(DeviceProcess::waitUntilReady);
  }

  /** Adds a device that has no state and does not run yet. */
  public DeviceProcess registerDevice(DeviceSpec spec) {
    DeviceProcess device = new DeviceProcess(spec, directory.resolve(spec.name()));
    devices.add(device);
    return device;
  }

  /** Kills {@code device} and forgets it. The other members still list it. */
  public void removeDevice(DeviceProcess device) {
    device.kill();
    devices.remove(device);
  }

  /** Enrols a new or wiped {@code device} with an invitation from {@code inviter}. */
  public static void enrolDevice(DeviceProcess device, DeviceProcess inviter) {
    String invitation = inviter.runCommand("invite").requireSuccess().stdout().strip();
    device.runCommand("join", invitation, "--name", device.getName()).requireSuccess();
  }

  /** Enrols and starts {@code device}. It may still be recovering on return. */
  public static void joinDevice(DeviceProcess device, DeviceProcess inviter) {
    enrolDevice(device, inviter);
    device.start();
  }

  public List<DeviceProcess> getDevices() {
    return List.copyOf(devices);
  }

  public DeviceProcess getDevice(String name) {
    return devices.stream()
        .filter(device -> device.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new HarnessException("no device named " + name + " in " + devices));
  }

  /** Waits until every device has a connection to every other. */
  public void waitUntilConnected() {
    for (DeviceProcess device : devices) {
      Concurrency.waitUntil(
          () -> device + " to connect to all peers: " + device.getClient().getStatus(),
          CONVERGENCE_TIMEOUT,
          POLL_INTERVAL,
          () -> device.getClient().getStatus().countConnectedPeers() >= devices.size() - 1);
    }
  }

  /** Waits up to 60 s for all devices to converge. */
  public void waitUntilConverged() {
    waitUntilConverged(devices, CONVERGENCE_TIMEOUT);
  }

  /**
   * Waits until all of {@code group} are ready, idle and report one tree digest. The digest is the
   * product's own claim, so a test should then compare full listings.
   */
  public static void waitUntilConverged(List<DeviceProcess> group, Duration timeout) {
    waitForEqualDigests(group, timeout, status -> !status.comparing());
  }

  /**
   * As {@link #waitUntilConverged(List, Duration)}, but owners may still be hashing files in the
   * background. On synthetic volumes, tagged files alone take minutes to hash.
   */
  public static void waitUntilReplicated(List<DeviceProcess> group, Duration timeout) {
    waitForEqualDigests(group, timeout, _ -> true);
  }

  private static void waitForEqualDigests(
      List<DeviceProcess> group, Duration timeout, Predicate<DeviceStatus> condition) {
    Map<String, DeviceStatus> statuses = new LinkedHashMap<>();
    Concurrency.waitUntil(
        () -> "convergence: " + describeStatuses(statuses),
        timeout,
        POLL_INTERVAL,
        () -> {
          group.forEach(device -> statuses.put(device.getName(), device.getClient().getStatus()));
          // A scan can end between two status requests, so the first digest is read once more.
          String digest = group.getFirst().getClient().getStatus().treeDigest();
          return statuses.values().stream()
              .allMatch(status ->
                  status.isReady()
                      && !status.scanning()
                      && condition.test(status)
                      && status.treeDigest().equals(digest));
        });
  }

  private static String describeStatuses(Map<String, DeviceStatus> statuses) {
    StringBuilder text = new StringBuilder();
    statuses.forEach((name, status) ->
        text.append(
            "%n  %s: state=%s scanning=%s comparing=%s file_count=%d connected_peers=%d tree_digest=%s"
                .formatted(
                    name,
                    status.state(),
                    status.scanning(),
                    status.comparing(),
                    status.fileCount(),
                    status.countConnectedPeers(),
                    status.treeDigest())));
    return text.toString();
  }

  /** Returns the ends of the logs of up to three devices that show an exception or an error. */
  public String readFailureLogs() {
    return devices.stream()
        .map(device -> "\nlog of " + device + ":\n" + device.readLogTail() + "\n")
        .filter(log -> log.contains("Exception") || log.contains("Error") || log.contains("\tat "))
        .limit(3)
        .collect(Collectors.joining());
  }

  @Override
  public void close() {
    Concurrency.runInParallel(devices, DeviceProcess::kill);
  }
}
