package hometree.harness.bench.household;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Entry;
import hometree.harness.client.Page;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.harness.verify.AcknowledgedEdits;
import hometree.harness.verify.Listing;
import hometree.harness.verify.ListingComparison;
import hometree.harness.verify.Listings;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.GeneratedVolume;
import hometree.harness.workload.RealVolume;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.SyntheticVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A running household with its ground truth. Only the laptop's files ever change, so tags and
 * listing checks use the other volumes.
 */
public final class BenchHousehold implements AutoCloseable {
  /** Generous, so that a slow system gives a figure instead of a failure. */
  public static final Duration TIMEOUT = Duration.ofMinutes(10);

  private static final int MAX_SAMPLE_PAGES = 10;

  private final LocalHousehold processes;
  private final List<BenchDevice> devices;
  private final List<BenchDevice> indexedDevices = new ArrayList<>();
  private final AcknowledgedEdits edits = new AcknowledgedEdits();
  private final String runLabel = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  private final AtomicInteger labelCount = new AtomicInteger();
  private final List<String> stableFileIds = new ArrayList<>();

  /** Starts the devices, reusing any state in {@code directory}. No new volume is added yet. */
  public BenchHousehold(
      Path directory, List<DevicePlan> plans, DeviceLimits limits, BenchSettings settings) {
    processes =
        LocalHousehold.start(
            directory,
            plans.stream()
                .map(plan -> limits.createSpec(plan.name(), plan.deviceClass()))
                .toList());
    devices =
        Concurrency.mapInParallel(
            plans, plan -> createDevice(plan, directory.resolve(plan.name()), settings));
    StandardFolders.createFolders(getNas().getClient());
  }

  private BenchDevice createDevice(DevicePlan plan, Path directory, BenchSettings settings) {
    boolean realFiles = settings.realFiles;
    Path volumeDirectory = directory.resolve("files");
    if (realFiles && Files.exists(volumeDirectory)) {
      throw new HarnessException(
          "--real-files cannot reuse " + directory + ": use a new directory");
    }
    GeneratedVolume volume =
        realFiles
            ? RealVolume.create(volumeDirectory, plan.volume())
            : SyntheticVolume.openOrCreate(volumeDirectory, plan.volume())
                .setLargeFilesCompared(settings.compareLargeFiles);
    Path inbox = Directories.createRecursively(directory.resolve(BenchDevice.INBOX_VOLUME_NAME));
    BenchDevice device = new BenchDevice(plan, processes.getDevice(plan.name()), volume, inbox);
    // An interrupted run may have left the device paused.
    device.getClient().resumeSync();
    if (!hasVolume(device, device.getInboxTreePath())) {
      device.getClient().addVolume(inbox, BenchDevice.INBOX_VOLUME_NAME);
    }
    return device;
  }

  /** Returns whether {@code device} lists a volume at {@code treePath}. */
  public static boolean hasVolume(BenchDevice device, String treePath) {
    return device.getClient().requestStat(treePath).isSuccessful();
  }

  /** Adds the generated volume of each of {@code owners}; the scans continue in the background. */
  public void addVolumes(List<BenchDevice> owners) {
    for (BenchDevice owner : owners) {
      if (!hasVolume(owner, owner.plan().getTreePath())) {
        owner.getClient().addVolume(owner.volume().getDirectory(), owner.plan().volumeName());
      }
      indexedDevices.add(owner);
    }
  }

  /** Waits until all devices are connected, idle and equal, with the expected number of files. */
  public void waitUntilIdle() {
    long expectedCount = countExpectedFiles();
    LocalHousehold.waitUntilReplicated(processes.getDevices(), TIMEOUT);
    processes.waitUntilConnected();
    Concurrency.waitUntil(
        () -> expectedCount + " files, but the NAS reports " + getNas().getClient().getStatus(),
        LocalHousehold.CONVERGENCE_TIMEOUT,
        Duration.ofMillis(50),
        () -> getNas().getClient().getStatus().fileCount() == expectedCount);
    LocalHousehold.waitUntilReplicated(processes.getDevices(), TIMEOUT);
  }

  public LocalHousehold getProcesses() {
    return processes;
  }

  public List<BenchDevice> getDevices() {
    return devices;
  }

  public List<BenchDevice> listDevicesExcept(BenchDevice... excluded) {
    return devices.stream().filter(device -> !List.of(excluded).contains(device)).toList();
  }

  public BenchDevice getNas() {
    return devices.getFirst();
  }

  /** Returns the laptop that leaves and returns. */
  public BenchDevice getLaptop() {
    return devices.get(1);
  }

  /** Returns the first phone. */
  public BenchDevice getPhone() {
    return devices.stream()
        .filter(BenchDevice::isPhone)
        .findFirst()
        .orElseThrow(
            () -> new HarnessException("this scenario needs a phone: use --devices 3 or more"));
  }

  public List<DeviceProcess> listPhoneProcesses() {
    return devices.stream().filter(BenchDevice::isPhone).map(BenchDevice::process).toList();
  }

  /** Returns the devices whose volumes are indexed and never change. */
  public List<BenchDevice> listStableOwners() {
    return indexedDevices.stream().filter(device -> !device.equals(getLaptop())).toList();
  }

  public AcknowledgedEdits getEdits() {
    return edits;
  }

  /** Returns a name that no earlier call or run has returned, usable as a tag. */
  public String createUniqueLabel(String prefix) {
    return prefix + "-" + runLabel + "-" + labelCount.incrementAndGet();
  }

  /** Returns the IDs of up to 100,000 files that are never deleted. */
  public synchronized List<String> getStableFileIds() {
    if (stableFileIds.isEmpty()) {
      BenchDevice owner = listStableOwners().getFirst();
      stableFileIds.addAll(sampleFileIds(owner.getClient(), owner.plan()));
    }
    return stableFileIds;
  }

  /** Returns the IDs of up to 100,000 of the largest files of {@code owner}. */
  public static List<String> sampleFileIds(ApiClient client, DevicePlan owner) {
    List<String> ids = new ArrayList<>();
    PageQuery query =
        PageQuery.ofRule("under:\"" + owner.getTreePath() + "\"")
            .withSort("size", true)
            .withLimit(PageQuery.MAX_LIMIT);
    for (int pageCount = 0; pageCount < MAX_SAMPLE_PAGES; pageCount++) {
      Page page = client.getPage(query);
      page.entries().stream().map(Entry::id).forEach(ids::add);
      if (page.nextCursor() == null) {
        break;
      }
      query = query.withCursor(page.nextCursor());
    }
    return ids;
  }

  public long countExpectedFiles() {
    long[] count = {0};
    devices.forEach(device -> getInboxListing(device).forEachFile(_ -> count[0]++));
    return count[0]
        + indexedDevices.stream()
            .mapToLong(device -> device.volume().getModel().getFileCount())
            .sum();
  }

  /** Returns the ground truth: the files of all indexed volumes. */
  public Listing getExpectedListing() {
    List<Listing> listings = new ArrayList<>();
    devices.forEach(device -> listings.add(getInboxListing(device)));
    indexedDevices.forEach(
        device -> listings.add(device.volume().getExpectedListing(device.plan().getTreePath())));
    return Listing.concatenate(listings);
  }

  /**
   * Compares the full listings and the edits on {@code replicas} with the ground truth.
   *
   * @throws HarnessException if any differs
   */
  public ObjectNode verifyReplicas(List<DeviceProcess> replicas) {
    Stopwatch stopwatch = new Stopwatch();
    waitUntilIdle();
    long fileCount =
        ListingComparison.requireEqualListings(getExpectedListing(), Listings.ofAllFiles(replicas));
    Concurrency.runInParallel(
        replicas, replica -> edits.requireVisible(replica.getName(), replica.getClient()));
    return Json.createObject()
        .put("replica_count", replicas.size())
        .put("file_count", fileCount)
        .put("edit_count", edits.countValues())
        .put("seconds", stopwatch.getSeconds());
  }

  private static Listing getInboxListing(BenchDevice device) {
    return Listings.ofDisk(device.inboxDirectory(), device.getInboxTreePath());
  }

  @Override
  public void close() {
    processes.close();
  }
}
