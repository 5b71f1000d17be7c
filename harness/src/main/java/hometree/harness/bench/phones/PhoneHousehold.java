package hometree.harness.bench.phones;

import hometree.harness.Directories;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.household.DeviceLimits;
import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Edit;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import hometree.harness.process.ProcessUsage;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.SyntheticVolume;
import hometree.harness.workload.VolumeSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The computers behind the phones: a NAS on two cores with half of the files, a laptop, and a
 * desktop that is off once its files are listed.
 */
final class PhoneHousehold implements AutoCloseable {
  static final String HOST_NAME = "hometree.lan";
  static final String DESKTOP_HOST_NAME = "desktop.lan";
  static final Duration TIMEOUT = Duration.ofMinutes(15);

  /** An album of one file, {@link #getFileId} of {@link #WATCHED_FILE}. */
  static final String WATCHED_PATH = "/Watched";

  static final int MARKER_FILE = 0;
  static final int WATCHED_FILE = 1;
  static final int BUSY_FILE = 2;
  private static final int MAX_EDITS_PER_REQUEST = 10_000;
  private static final int SLOW_CRAWL_SECONDS = 3600;

  final DeviceProcess nas;
  final DeviceProcess laptop;
  private final Path directory;
  private final LocalHousehold household;
  private final SyntheticVolume laptopVolume;
  private final List<String> stableFileIds;

  /** Reuses the devices that {@code directory} has. {@code prefix} precedes each command. */
  PhoneHousehold(PhoneSettings settings, Path directory, List<String> prefix) {
    this.directory = directory;
    boolean isNew = !Files.exists(directory.resolve("nas"));
    List<Integer> cpus = ProcessUsage.listAllowedCpus().reversed();
    household =
        LocalHousehold.start(
            directory,
            List.of(
                createSpec("nas", prefix)
                    .withCommandPrefix(DeviceLimits.createAffinityPrefix(cpus.subList(0, 2))),
                createSpec("laptop", prefix)
                    .withJavaOptions(List.of("-XX:ActiveProcessorCount=4"))));
    nas = household.getDevice("nas");
    laptop = household.getDevice("laptop");
    VolumeSpec laptopFiles = VolumeSpec.ofSize(2, settings.fileCount / 4);
    VolumeSpec desktopFiles = VolumeSpec.ofSize(3, settings.fileCount / 4);
    laptopVolume = SyntheticVolume.openOrCreate(directory.resolve("laptop-files"), laptopFiles);
    if (isNew) {
      DeviceProcess desktop = household.registerDevice(createSpec("desktop", prefix));
      LocalHousehold.joinDevice(desktop, nas);
      desktop.waitUntilReady();
      addVolume(nas, directory, VolumeSpec.ofSize(1, settings.fileCount / 2));
      addVolume(laptop, directory, laptopFiles);
      addVolume(desktop, directory, desktopFiles);
      LocalHousehold.waitUntilReplicated(household.getDevices(), TIMEOUT);
      household.removeDevice(desktop);
      // A real NAS has long finished looking for copies. Without its disk, this one cannot start.
      nas.stop();
      Directories.deleteRecursively(directory.resolve("nas-files"));
      nas.start();
      nas.waitUntilReady();
    }
    stableFileIds =
        BenchHousehold.sampleFileIds(
            getClient(), new DevicePlan("desktop", DeviceClass.DESKTOP, "files", desktopFiles));
    if (isNew) {
      StandardFolders.createFolders(getClient());
      StandardFolders.createSubfolders(
          getClient(), settings.folderCount - StandardFolders.PATHS.size() - 1);
      getClient().putFolder(WATCHED_PATH, "");
      sendRequest(
          "POST",
          "/v1/folders/link",
          Map.of("folder", WATCHED_PATH, "ids", List.of(getFileId(WATCHED_FILE))));
      String address = PhoneNetwork.NAS_ADDRESS + ":7443";
      sendRequest("PUT", "/v1/lan", Map.of("listen", address, "names", List.of(HOST_NAME)));
    }
    laptop.getClient().resumeSync();
  }

  /** Returns a client of the NAS. */
  ApiClient getClient() {
    return nas.getClient().withTimeout(TIMEOUT);
  }

  /** Returns the ID of a file that no backlog deletes. */
  String getFileId(int index) {
    return BacklogEdits.getMarkerFileId(stableFileIds, index);
  }

  String loadPath(String id) {
    return getClient().statId(id).path("path").asText();
  }

  static byte[] readAuthority(ApiClient client) {
    return client.sendGet("/v1/lan/authority.crt").requireSuccess().getBody();
  }

  /** Returns the sign-in link of a phone that is limited to {@code folderPath}. */
  static String pairPhone(ApiClient client, String name, String folderPath) {
    return client
        .sendRequest(
            "POST", "/v1/lan/clients", Map.of("name", name, "folders", List.of(folderPath)))
        .requireSuccess()
        .parseJson()
        .path("url")
        .asText();
  }

  /** Gives {@link #MARKER_FILE} a new note on {@code device}, and returns it. */
  String writeMarker(DeviceProcess device) {
    String marker = "marker " + System.nanoTime();
    device.getClient().applyEdit(Edit.setField(getFileId(MARKER_FILE), "note", marker));
    return marker;
  }

  /** Pauses the laptop and changes its files and annotations. Returns the marker that follows. */
  String createBacklog(int changeCount) {
    ApiClient client = laptop.getClient().withTimeout(TIMEOUT);
    client.pauseSync();
    int editCount = BacklogEdits.countEdits(changeCount);
    laptopVolume.applyChurn(changeCount - editCount);
    client.rescanVolumes();
    laptop.waitUntilScanned(TIMEOUT);
    client.getPage(PageQuery.ofPath(getNewestDirectory())); // Fails if the household was moved.
    int seed = laptopVolume.getModel().getFileIndexLimit();
    BacklogEdits.createEdits(stableFileIds, editCount, "trip" + seed, seed).stream()
        .gather(Gatherers.windowFixed(MAX_EDITS_PER_REQUEST))
        .forEach(client::applyEdits);
    return writeMarker(laptop);
  }

  /** Adds a volume whose crawl takes the NAS an hour. Returns an action that removes it again. */
  Runnable startSlowCrawl(int fileCount) {
    String name = "crawl-" + System.currentTimeMillis();
    SyntheticVolume volume =
        SyntheticVolume.openOrCreate(directory.resolve(name), VolumeSpec.ofSize(4, fileCount));
    volume.denyReads().limitCrawlSpeed(Math.ceilDiv(fileCount, SLOW_CRAWL_SECONDS));
    getClient().addVolume(volume.getDirectory(), name);
    return () -> sendRequest("DELETE", "/v1/volumes?volume=" + name, null);
  }

  /** Returns the path of the laptop's newest directory. */
  String getNewestDirectory() {
    int index = laptopVolume.getModel().getDirectoryCount() - 1;
    return "/Devices/laptop/files" + laptopVolume.getModel().getDirectoryPath(index);
  }

  /** Waits until the laptop has nothing left to send. */
  void waitUntilQuiet() {
    LocalHousehold.waitUntilReplicated(List.of(nas, laptop), TIMEOUT);
  }

  @Override
  public void close() {
    household.close();
  }

  private ApiResponse sendRequest(String method, String path, @Nullable Object body) {
    return getClient().sendRequest(method, path, body).requireSuccess();
  }

  private static DeviceSpec createSpec(String name, List<String> prefix) {
    return DeviceSpec.ofName(name)
        .withSyntheticVolumes()
        .withCommandPrefix(prefix)
        .withJavaOptions(List.of("-Xmx1g"));
  }

  private static void addVolume(DeviceProcess device, Path directory, VolumeSpec spec) {
    SyntheticVolume volume =
        SyntheticVolume.openOrCreate(directory.resolve(device.getName() + "-files"), spec);
    device.getClient().addVolume(volume.denyReads().getDirectory(), "files");
  }
}
