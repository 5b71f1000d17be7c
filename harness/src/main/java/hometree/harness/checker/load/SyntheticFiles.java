package hometree.harness.checker.load;

import hometree.harness.HarnessException;
import hometree.harness.checker.history.Event.SyntheticListing;
import hometree.harness.process.DeviceSpec;
import hometree.harness.verify.ListedFile;
import hometree.harness.verify.Listing;
import hometree.harness.verify.ListingComparison;
import hometree.harness.verify.Listings;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.SyntheticVolume;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** A device's second volume, which brings the household to a realistic size. */
public final class SyntheticFiles {
  /** One file in this many changes during the load. */
  private static final int CHURN_DIVISOR = 10;

  private final CheckedDevice device;
  private final Path directory;

  public SyntheticFiles(CheckedDevice device) {
    this.device = device;
    directory = device.volume.getRoot().resolveSibling(Plan.SYNTHETIC_VOLUME_NAME);
  }

  /**
   * Gives device {@code index} the heap and cores of its class, if {@code plan} has synthetic
   * files.
   */
  public static DeviceSpec configureDevice(
      DeviceSpec spec, Plan plan, int index, String phoneCpus) {
    if (plan.syntheticFileCount() == 0) {
      return spec;
    }
    boolean isPhone = isPhone(plan, index);
    return spec.withSyntheticVolumes()
        .withJavaOptions(List.of(isPhone ? "-Xmx256m" : "-Xmx2g"))
        .withCommandPrefix(isPhone ? List.of("taskset", "--cpu-list", phoneCpus) : List.of());
  }

  public static boolean isPhone(Plan plan, int index) {
    return plan.syntheticFileCount() > 0
        && planDevice(plan, index).deviceClass() == DeviceClass.PHONE;
  }

  private static DevicePlan planDevice(Plan plan, int index) {
    return DevicePlan.planHousehold(plan.deviceCount(), plan.syntheticFileCount(), plan.seed())
        .get(index);
  }

  /** Rewrites the descriptor without fsync, so it must not run while power can fail. */
  public SyntheticVolume openVolume() {
    return SyntheticVolume.openOrCreate(directory, planDevice(device.plan, device.index).volume());
  }

  public void addVolume() {
    device.getProcess().getClient().addVolume(directory, Plan.SYNTHETIC_VOLUME_NAME);
  }

  /** Returns where the volume appears in the tree. */
  public String getTreePath() {
    return "/Devices/" + Plan.formatDeviceName(device.index) + "/" + Plan.SYNTHETIC_VOLUME_NAME;
  }

  /** The device finds the changes at its next start or rescan. */
  void changeFiles() {
    SyntheticVolume volume = openVolume();
    volume.applyChurn(volume.getModel().getSpec().fileCount() / CHURN_DIVISOR);
  }

  /** Lists one snapshot, and runs {@code onFile} for each file that arrives. */
  public void recordListing(Runnable onFile) {
    LongAdder fileCount = new LongAdder();
    LongAdder listedHash = new LongAdder();
    LongAdder identityHash = new LongAdder();
    String volumePath = getTreePath();
    List<ListedFile> ownFiles = new ArrayList<>();
    Listings.ofSearch(device.getProcess().getTimingClient(), "size:>=0 show:copies")
        .forEachFile(file -> {
          onFile.run();
          if (file.path().startsWith(volumePath + "/")) {
            ownFiles.add(file);
          }
          if (file.path().contains("/" + Plan.SYNTHETIC_VOLUME_NAME + "/")) {
            fileCount.increment();
            listedHash.add(hashFile(file));
            identityHash.add(ListingComparison.hashText(file.path() + file.identity()));
          }
        });
    LongAdder diskHash = new LongAdder();
    Listing expected = openVolume().getExpectedListing(volumePath);
    expected.forEachFile(file -> diskHash.add(hashFile(file)));
    device.recorder.recordEvent(
        new SyntheticListing(
            device.index, fileCount.sum(), diskHash.sum(), listedHash.sum(), identityHash.sum()));
    try {
      ListingComparison.requireEqualListings(expected, Map.of(volumePath, ownFiles::forEach));
    } catch (HarnessException e) {
      // The verdict follows from the hashes, which name no file.
      System.out.println(e.getMessage());
    }
  }

  private static long hashFile(ListedFile file) {
    return ListingComparison.hashText(
        file.path() + " " + file.size() + " " + file.modifiedMillis());
  }
}
