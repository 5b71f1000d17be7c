package hometree.harness.bench.distributed;

import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.bench.load.BacklogTarget;
import hometree.harness.bench.load.ListingWorkload;
import hometree.harness.client.Edit;
import hometree.harness.verify.AcknowledgedEdits;
import hometree.harness.verify.Listing;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.SyntheticVolume;
import hometree.harness.workload.VolumeModel;
import hometree.harness.workload.VolumeSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The files and edits of every device in every round. Rounds count from 1; 0 is the set-up. */
final class GroundTruth {
  static final int LAPTOP_INDEX = 1;
  private static final int TAGS_PER_ROUND = 100;

  private final List<DevicePlan> plans;
  private final int changeCount;
  private final long epochSeconds;

  GroundTruth(List<DevicePlan> plans, int changeCount, long epochSeconds) {
    this.plans = plans;
    this.changeCount = changeCount;
    this.epochSeconds = epochSeconds;
  }

  List<DevicePlan> getPlans() {
    return plans;
  }

  int countDiskChanges() {
    return changeCount - BacklogEdits.countEdits(changeCount);
  }

  VolumeSpec getVolumeSpec(int deviceIndex, int round) {
    VolumeSpec spec = plans.get(deviceIndex).volume();
    List<Integer> churnRounds =
        Collections.nCopies(deviceIndex == LAPTOP_INDEX ? round : 0, countDiskChanges());
    return new VolumeSpec(
        spec.seed(), spec.fileCount(), epochSeconds, spec.cameraOnly(), churnRounds);
  }

  BacklogTarget createTarget(int round) {
    VolumeModel model = buildModel(LAPTOP_INDEX, round);
    long otherCount =
        listOtherIndexes().mapToLong(index -> plans.get(index).volume().fileCount()).sum();
    return BacklogTarget.ofLaptop(
        plans.get(LAPTOP_INDEX), model, otherCount + model.getFileCount(), getMarker(round));
  }

  ListingWorkload createListingWorkload() {
    return new ListingWorkload(
        listOtherIndexes()
            .mapToObj(index -> Map.entry(plans.get(index).getTreePath(), buildModel(index, 0)))
            .toList(),
        StandardFolders.PATHS.size() + 1);
  }

  /** Returns the laptop's backlog of edits, or the tags that another device adds in the round. */
  List<Edit> createEdits(List<String> ids, int deviceIndex, int round) {
    long seed = (long) round * plans.size() + deviceIndex;
    if (deviceIndex == LAPTOP_INDEX) {
      return BacklogEdits.createEdits(
          ids, BacklogEdits.countEdits(changeCount), "trip-" + round, seed);
    }
    return new SplittableRandom(seed)
        .ints(TAGS_PER_ROUND, 0, ids.size())
        .mapToObj(index -> Edit.addTag(ids.get(index), "favourite-" + round))
        .toList();
  }

  static Edit createMarkerEdit(List<String> ids, int deviceIndex, int round) {
    return Edit.setField(BacklogEdits.getMarkerFileId(ids, deviceIndex), "note", getMarker(round));
  }

  Listing createFinalListing(int roundCount) {
    return Listing.concatenate(
        IntStream.range(0, plans.size())
            .mapToObj(index ->
                SyntheticVolume.createListing(
                    buildModel(index, roundCount), plans.get(index).getTreePath()))
            .toList());
  }

  AcknowledgedEdits collectFinalEdits(List<String> ids, int roundCount) {
    AcknowledgedEdits edits = new AcknowledgedEdits();
    for (int round = 1; round <= roundCount; round++) {
      for (int index = 0; index < plans.size(); index++) {
        edits.recordEdits(createEdits(ids, index, round));
        edits.recordEdits(List.of(createMarkerEdit(ids, index, round)));
      }
    }
    return edits;
  }

  private static String getMarker(int round) {
    return "marker-" + round;
  }

  private VolumeModel buildModel(int deviceIndex, int round) {
    return VolumeModel.build(getVolumeSpec(deviceIndex, round));
  }

  private IntStream listOtherIndexes() {
    return IntStream.range(0, plans.size()).filter(index -> index != LAPTOP_INDEX);
  }
}
