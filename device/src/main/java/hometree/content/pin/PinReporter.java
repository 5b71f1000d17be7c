package hometree.content.pin;

import hometree.content.pin.PinPlan.Item;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.content.pin.PinPlan.PlannedPin;
import hometree.content.pin.PinReport.MissingFiles;
import hometree.content.pin.PinReport.PinStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares a plan with the cache. */
final class PinReporter {
  private final Map<Item, String> errors;
  private final PinConfirmations confirmations;

  PinReporter(Map<Item, String> errors, PinConfirmations confirmations) {
    this.confirmations = confirmations;
    this.errors = errors;
  }

  PinReport createReport(PinPlan plan) {
    // Counted first: if the last download ended between the two steps in the other order, the
    // report would have a missing file and an empty queue, which means that the file has failed.
    long queuedFileCount =
        plan.getFiles().stream()
            .filter(
                file -> !errors.containsKey(file.getVersionItem()) && !confirmations.isReady(file))
            .count();
    List<PinStatus> pins =
        plan.getPins().stream().map(pin -> describePin(pin, plan.isTruncated())).toList();
    return new PinReport(
        pins.stream().allMatch(PinStatus::ready),
        sumSizes(plan.getFiles()),
        sumMissingBytes(plan.getFiles()),
        queuedFileCount,
        pins);
  }

  private PinStatus describePin(PlannedPin pin, boolean truncated) {
    Map<String, List<PlannedFile>> missingByDevice = new TreeMap<>();
    for (PlannedFile file : pin.files()) {
      if (!confirmations.isReady(file)) {
        missingByDevice.computeIfAbsent(file.device(), _ -> new ArrayList<>()).add(file);
      }
    }
    String problem = null;
    if (!pin.exists()) {
      problem = "the path no longer exists; unpin it, after pinning its new path if it has moved";
    } else if (truncated) {
      problem = "the pins cover more than " + PinPlan.MAX_FILE_COUNT + " files; unpin some";
    }
    return new PinStatus(
        pin.path(),
        pin.thumbnailsOnly(),
        problem == null && missingByDevice.isEmpty(),
        pin.localFileCount() + pin.files().size(),
        sumSizes(pin.files()),
        sumMissingBytes(pin.files()),
        problem,
        missingByDevice.values().stream().map(this::describeMissing).toList());
  }

  private MissingFiles describeMissing(List<PlannedFile> files) {
    PlannedFile example =
        files.stream()
            .filter(file -> errors.containsKey(file.getVersionItem()))
            .findFirst()
            .orElse(files.getFirst());
    return new MissingFiles(
        example.device(),
        files.size(),
        sumMissingBytes(files),
        example.path(),
        errors.get(example.getVersionItem()));
  }

  private static long sumSizes(Collection<PlannedFile> files) {
    return files.stream().mapToLong(PlannedFile::getTotalBytes).sum();
  }

  private static long sumMissingBytes(Collection<PlannedFile> files) {
    return files.stream().mapToLong(PlannedFile::getMissingBytes).sum();
  }
}
