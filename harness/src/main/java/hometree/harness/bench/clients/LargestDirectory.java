package hometree.harness.bench.clients;

import hometree.harness.bench.household.BenchDevice;
import hometree.harness.workload.VolumeModel;
import java.util.Comparator;
import java.util.stream.IntStream;

/** The directory with the most entries on a device's generated volume. */
record LargestDirectory(String treePath, int entryCount) {
  static LargestDirectory findOnDevice(BenchDevice owner) {
    VolumeModel model = owner.volume().getModel();
    int[] entryCounts = model.countChildren();
    int index =
        IntStream.range(0, entryCounts.length)
            .boxed()
            .max(Comparator.comparingInt(candidate -> entryCounts[candidate]))
            .orElseThrow();
    return new LargestDirectory(
        owner.plan().getTreePath() + model.getDirectoryPath(index), entryCounts[index]);
  }

  /** Checks a listing that has one line per entry, and {@code extraLineCount} others. */
  void verifyListing(String listing, int extraLineCount) {
    FeatureTimes.requireEqual(
        "the entry count of " + treePath, entryCount, listing.lines().count() - extraLineCount);
  }
}
