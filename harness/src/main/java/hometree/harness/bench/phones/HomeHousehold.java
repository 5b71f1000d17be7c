package hometree.harness.bench.phones;

import static hometree.harness.bench.phones.PhoneHousehold.TIMEOUT;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.household.DeviceLimits;
import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Edit;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import hometree.harness.process.MemoryCgroups;
import hometree.harness.process.ProcessUsage;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.RealVolume;
import hometree.harness.workload.VolumeModel;
import hometree.harness.workload.VolumeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The computers of the scenario {@code home}, each with real files on its own disk: a NAS with half
 * of them, which backs up the laptop's small files; a laptop; and a desktop that is usually off.
 */
final class HomeHousehold implements AutoCloseable {
  private static final String BACKUP_PATH = "/Backed up";
  private static final int LAN_PORT = 7443;
  private static final int NAS_CORE_COUNT = 2;
  private static final int NAS_MEBIBYTES = 2048;
  private static final int COMPUTER_MEBIBYTES = 2560;

  /** One file in this many is on the NAS, and has a copy on the laptop. */
  private static final int FILES_PER_COPY = 50;

  /** Fewer changes than this are all edits, which need no scan. */
  private static final int MIN_SCANNED_CHANGES = 1000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  final DeviceProcess nas;
  final DeviceProcess laptop;
  final DeviceProcess desktop;
  final DiskImage nasDisk;

  /** Files of the desktop, which no backlog deletes. */
  final List<String> stableFileIds;

  final String markerPath;
  private final Path directory;
  private final LocalHousehold household;
  private final RealVolume laptopVolume;
  private int backlogCount;

  HomeHousehold(PhoneSettings settings, HomeSettings homeSettings, Path directory) {
    this.directory = directory;
    if (!MemoryCgroups.isAvailable()) {
      throw new HarnessException("the NAS's memory limit needs a writable version 1 memory cgroup");
    }
    if (!Directories.listChildren(directory).isEmpty()) {
      throw new HarnessException("the scenario home cannot reuse the directory " + directory);
    }
    long inodeCount =
        100_000L
            + settings.fileCount
            + (long) settings.changeCount * homeSettings.conditions.size();
    nasDisk = createDisk("nas", inodeCount);
    createDisk("laptop", inodeCount);
    createDisk("desktop", inodeCount);
    long seed = homeSettings.seed * 10;
    VolumeSpec copies = VolumeSpec.ofSize(seed, settings.fileCount / FILES_PER_COPY);
    VolumeSpec desktopFiles = VolumeSpec.ofSize(seed + 3, settings.fileCount / 4);
    laptopVolume =
        Concurrency.mapInParallel(
                List.of(
                    Map.entry(
                        "laptop/files",
                        VolumeSpec.ofSize(seed + 2, settings.fileCount / 4 - copies.fileCount())),
                    Map.entry("laptop/files/Imported", copies),
                    Map.entry(
                        "nas/files",
                        VolumeSpec.ofSize(seed + 1, settings.fileCount / 2 - copies.fileCount())),
                    Map.entry("nas/files/Old laptop", copies),
                    Map.entry("desktop/files", desktopFiles)),
                files ->
                    RealVolume.createSparse(directory.resolve(files.getKey()), files.getValue()))
            .getFirst();
    HomeScenario.reportProgress("the files exist");
    List<String> nasOptions =
        settings.profiles
            ? List.of("-XX:StartFlightRecording=name=nas,settings=profile")
            : List.of();
    // The first scan is not measured, so the NAS gets its limits after it.
    household =
        LocalHousehold.start(
            directory,
            Stream.of("nas", "laptop", "desktop").map(HomeHousehold::createComputerSpec).toList());
    laptop = household.getDevice("laptop");
    desktop = household.getDevice("desktop");
    DeviceProcess unlimitedNas = household.getDevice("nas");
    enableLan(unlimitedNas, PhoneNetwork.NAS_ADDRESS, PhoneHousehold.HOST_NAME);
    enableLan(desktop, PhoneNetwork.DESKTOP_ADDRESS, PhoneHousehold.DESKTOP_HOST_NAME);
    scanVolumes(household.getDevices());
    HomeScenario.reportProgress("the files are scanned");
    stableFileIds =
        BenchHousehold.sampleFileIds(
            desktop.getClient(),
            new DevicePlan("desktop", DeviceClass.DESKTOP, "files", desktopFiles));
    markerPath = desktop.getClient().statId(getMarkerId()).path("path").asText();
    HomeFolders.createFolders(desktop.getClient(), settings.folderCount, homeSettings.seed);
    waitForMarker(desktop, household.getDevices());
    unlimitedNas.stop();
    household.removeDevice(unlimitedNas);
    nasDisk.remount();
    nas = household.registerDevice(reserveNasResources().withJavaOptions(nasOptions));
    startDevice(nas);
    startBackup();
  }

  /** Starts {@code device} unless it runs, and returns once it is ready. */
  static void startDevice(DeviceProcess device) {
    if (!device.isRunning()) {
      device.start();
      Concurrency.waitUntil(
          () -> device + " to be ready",
          TIMEOUT,
          POLL_INTERVAL,
          () -> device.getClient().getStatus().isReady());
    }
  }

  /** Returns a client of the NAS. */
  ApiClient getClient() {
    return nas.getClient().withTimeout(TIMEOUT);
  }

  /** Returns the directory on the disk of {@code device} to which no backlog adds. */
  Path getInbox(DeviceProcess device) {
    return directory.resolve(device.getName(), "files", "Projects", "Inbox");
  }

  /** Makes {@code changeCount} changes on the laptop, a fifth of them tags and notes. */
  void createBacklog(int changeCount) {
    ApiClient client = laptop.getClient().withTimeout(TIMEOUT);
    int editCount =
        changeCount < MIN_SCANNED_CHANGES ? changeCount : BacklogEdits.countEdits(changeCount);
    if (editCount < changeCount) {
      // One scan is faster than following each notification.
      laptop.freeze();
      laptopVolume.applyChurn(changeCount - editCount);
      laptop.unfreeze();
      client.rescanVolumes();
      laptop.waitUntilScanned(TIMEOUT);
    }
    backlogCount++;
    client.applyEdits(
        BacklogEdits.createEdits(stableFileIds, editCount, "trip" + backlogCount, backlogCount));
  }

  /**
   * Writes a new note of {@link #markerPath} on the laptop, and returns it once every running
   * device has it, and so all of the laptop's earlier changes.
   */
  String writeMarker() {
    return waitForMarker(laptop, household.getDevices());
  }

  /** Returns the path of the laptop's newest directory. */
  String getNewestDirectory() {
    VolumeModel model = laptopVolume.getModel();
    return "/Devices/laptop/files" + model.getDirectoryPath(model.getDirectoryCount() - 1);
  }

  /** Returns what the NAS still has to do in the background. */
  String describeBackgroundWork() {
    JsonNode backup =
        getClient().sendGet("/v1/backups").requireSuccess().parseJson().at("/backups/0");
    return "comparing %s, backup %s"
        .formatted(getClient().getStatus().comparing(), backup.path("state").asText());
  }

  @Override
  public void close() {
    household.close();
  }

  private String getMarkerId() {
    return BacklogEdits.getMarkerFileId(stableFileIds, PhoneHousehold.MARKER_FILE);
  }

  private String waitForMarker(DeviceProcess writer, List<DeviceProcess> readers) {
    String marker = "marker " + System.nanoTime();
    writer.getClient().applyEdit(Edit.setField(getMarkerId(), "note", marker));
    for (DeviceProcess reader : readers) {
      Concurrency.waitUntil(
          () -> marker + " on " + reader,
          TIMEOUT,
          POLL_INTERVAL,
          () ->
              !reader.isRunning()
                  || reader
                      .getClient()
                      .requestStat(markerPath)
                      .parseJson()
                      .at("/attributes/note")
                      .asText()
                      .equals(marker));
    }
    return marker;
  }

  /** The log is outside the disk, so that it outlasts the mount. */
  private DiskImage createDisk(String name, long inodeCount) {
    DiskImage disk = new DiskImage(directory.resolve(name), inodeCount);
    try {
      Files.createSymbolicLink(
          directory.resolve(name, "serve.log"), directory.resolve(name + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return disk;
  }

  /** Returns once each of {@code devices} has the files of all. */
  private void scanVolumes(List<DeviceProcess> devices) {
    Concurrency.runInParallel(
        devices,
        device -> {
          Directories.createRecursively(getInbox(device));
          device.getClient().addVolume(directory.resolve(device.getName(), "files"), "files");
          device.getClient().withTimeout(TIMEOUT).rescanVolumes();
          device.waitUntilScanned(TIMEOUT);
        });
    // The digests never agree while copies are being compared.
    Concurrency.waitUntil(
        () -> "equal file counts",
        TIMEOUT,
        POLL_INTERVAL,
        () ->
            devices.stream()
                    .map(device -> device.getClient().getStatus().fileCount())
                    .distinct()
                    .count()
                == 1);
  }

  /** A backup's copies are not sparse, so it has only small files and the new photos. */
  private void startBackup() {
    getClient()
        .putFolder(BACKUP_PATH, "device:laptop (size:<3KB OR ext:" + LiveChanges.EXTENSION + ")");
    Path vault = Directories.createRecursively(directory.resolve("nas/vault"));
    nas.runCommand("volume", "add", "" + vault, "--name", "vault", "--managed").requireSuccess();
    nas.runCommand("backup", "add", BACKUP_PATH, "--to", "/Devices/nas/vault").requireSuccess();
  }

  private static void enableLan(DeviceProcess device, String address, String name) {
    Object body = Map.of("listen", address + ":" + LAN_PORT, "names", List.of(name));
    device.getClient().sendRequest("PUT", "/v1/lan", body).requireSuccess();
  }

  private static DeviceSpec createComputerSpec(String name) {
    return DeviceSpec.ofName(name)
        .withJavaOptions(List.of("-Xmx1g", "-XX:ActiveProcessorCount=4"))
        .withCommandPrefix(MemoryCgroups.createCommandPrefix(COMPUTER_MEBIBYTES));
  }

  /** Moves this process and its descendants off two cores, and returns a device that has those. */
  private static DeviceSpec reserveNasResources() {
    List<Integer> cpus = ProcessUsage.listAllowedCpus().reversed();
    String otherCpus =
        cpus.stream().skip(NAS_CORE_COUNT).map(String::valueOf).collect(Collectors.joining(","));
    // A command fails if its process or one of its threads has just ended.
    Stream.concat(Stream.of(ProcessHandle.current()), ProcessHandle.current().descendants())
        .forEach(process ->
            ChildProcesses.runCommand(
                new ProcessBuilder("taskset", "-apc", otherCpus, "" + process.pid())));
    return DeviceSpec.ofName("nas")
        .withCommandPrefix(DeviceLimits.createAffinityPrefix(cpus.subList(0, NAS_CORE_COUNT)))
        .withCommandPrefix(MemoryCgroups.createCommandPrefix(NAS_MEBIBYTES));
  }
}
