package hometree.harness.bench.scenario;

import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.bench.load.BacklogTarget;
import hometree.harness.client.Edit;
import hometree.harness.workload.VolumeModel;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that the laptop makes while it is cut off: 80% on its disk and 20% edits, a tenth of
 * which rewrite the notes of 20 files. Each side's last change is a marker note, and devices show
 * changes in order, so a device that shows a marker shows everything before it.
 */
final class Backlog {

  private final BenchHousehold household;
  private final String marker;
  private final String tagPrefix;
  private final List<String> markerFileIds = new ArrayList<>();
  private final BacklogTarget target;

  /** Pauses the laptop and makes {@code changeCount} changes on it. It stays paused. */
  Backlog(BenchHousehold household, int changeCount) {
    this.household = household;
    this.marker = household.createUniqueLabel("marker");
    this.tagPrefix = household.createUniqueLabel("trip");
    BenchDevice laptop = household.getLaptop();
    List<String> ids = household.getStableFileIds();
    laptop.getClient().pauseSync();
    int editCount = BacklogEdits.countEdits(changeCount);
    laptop.volume().applyChurn(changeCount - editCount);
    laptop.getClient().rescanVolumes();
    laptop.process().waitUntilScanned(BenchHousehold.TIMEOUT);
    VolumeModel model = laptop.volume().getModel();
    household
        .getEdits()
        .applyEdits(
            laptop.getClient(),
            BacklogEdits.createEdits(ids, editCount, tagPrefix, model.getFileIndexLimit()));
    writeMarker(laptop);
    target = BacklogTarget.ofLaptop(laptop.plan(), model, household.countExpectedFiles(), marker);
  }

  /** Makes an edit on {@code device} that {@link #waitUntilListed} also waits for. */
  void writeMarker(BenchDevice device) {
    String id =
        BacklogEdits.getMarkerFileId(
            household.getStableFileIds(), household.getDevices().indexOf(device));
    household.getEdits().applyEdits(device.getClient(), List.of(Edit.setField(id, "note", marker)));
    markerFileIds.add(id);
  }

  String getTagPrefix() {
    return tagPrefix;
  }

  long getExpectedFileCount() {
    return target.fileCount();
  }

  /** Waits until {@code device} shows all markers and files and lists the newest directory. */
  void waitUntilListed(BenchDevice device) {
    target.waitUntilListed(device.getName(), device.getClient(), markerFileIds);
  }
}
