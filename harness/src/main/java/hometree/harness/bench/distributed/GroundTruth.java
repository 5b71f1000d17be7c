package hometree.harness.bench.distributed;

import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.bench.load.BacklogTarget;
import hometree.harness.bench.load.ListingWorkload;
import hometree.harness.client.Edit;
import hometree.harness.verify.AcknowledgedEdits;
import hometree.harness.verify.Listing;
import hometree.harness.workload.DeviceClass;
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
  private static final int TAGS_PER_ROUND = 100;

  private final List<DevicePlan> plans;
  private final int changeCount;
  private final Backlog backlog;
  private final List<Integer> returningIndexes;
  private final long epochSeconds;

  GroundTruth(List<DevicePlan> plans, DeviceOptions options, long epochSeconds) {
    this.plans = plans;
    changeCount = options.changeCount;
    backlog = options.backlog;
    returningIndexes =
        IntStream.range(0, plans.size())
            .filter(index -> plans.get(index).deviceClass() == DeviceClass.LAPTOP)
            .limit(options.laptopCount)
            .boxed()
            .toList();
    this.epochSeconds = epochSeconds;
  }

  List<DevicePlan> getPlans() {
    return plans;
  }

  boolean isReturning(int deviceIndex) {
    return returningIndexes.contains(deviceIndex);
  }

  int countDiskChanges() {
    return changeCount - backlog.countEdits(changeCount);
  }

  VolumeSpec getVolumeSpec(int deviceIndex, int round) {
    VolumeSpec spec = plans.get(deviceIndex).volume();
    List<Integer> churnRounds =
        Collections.nCopies(isReturning(deviceIndex) ? round : 0, countDiskChanges());
    return new VolumeSpec(
        spec.seed(),
        spec.fileCount(),
        epochSeconds,
        spec.cameraOnly(),
        churnRounds,
        backlog.churnKind);
  }

  BacklogTarget createTarget(int round) {
    List<VolumeModel> models =
        returningIndexes.stream().map(index -> buildModel(index, round)).toList();
    long fileCount =
        listOtherIndexes().mapToLong(index -> plans.get(index).volume().fileCount()).sum()
            + models.stream().mapToLong(VolumeModel::getFileCount).sum();
    return BacklogTarget.ofLaptop(
        plans.get(returningIndexes.getFirst()), models.getFirst(), fileCount, getMarker(round));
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
    if (isReturning(deviceIndex)) {
      // Concurrent notes would have no one right value.
      return BacklogEdits.createEdits(ids, backlog.countEdits(changeCount), "trip-" + round, seed)
          .stream()
          .filter(edit -> edit.set().isEmpty() || deviceIndex == returningIndexes.getFirst())
          .toList();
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
    return IntStream.range(0, plans.size()).filter(index -> !isReturning(index));
  }
}
