package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.FoldSample;
import hometree.harness.checker.history.Event.ListedRevisions;
import hometree.harness.checker.history.Event.StatusChange;
import hometree.harness.checker.history.Event.StatusSample;
import hometree.harness.checker.history.History;
import hometree.harness.process.LocalHousehold;
import hometree.model.Id;
import hometree.model.VersionVector;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * P4 while devices compare copies, which no deadline can bound. After the 60 s, digests and tokens
 * may change only during a comparison. No device may then list a later revision or another number
 * of files, and each must have every change, and show every fold, within 60 s of the first.
 */
final class ComparisonCheck {
  private static final long TIMEOUT_MICROS = LocalHousehold.CONVERGENCE_TIMEOUT.toNanos() / 1000;

  private final History history;
  private final Report report;
  private final long stopMicros;
  private final long deadlineMicros;
  private final List<StatusSample> statuses;
  private final List<StatusChange> changes;

  ComparisonCheck(History history, long stopMicros, Report report) {
    this.history = history;
    this.report = report;
    this.stopMicros = stopMicros;
    deadlineMicros = stopMicros + TIMEOUT_MICROS;
    statuses = sortSamples(history.listEvents(StatusSample.class), StatusSample::micros);
    changes = history.listEvents(StatusChange.class);
  }

  /** Returns whether a late {@code change} is left to {@link #checkSamples}. */
  boolean mayBeComparison(StatusChange change) {
    return change.micros() > deadlineMicros
        && change.state().equals("ready")
        && changes.stream()
            .filter(other -> other.device() == change.device() && other.micros() < change.micros())
            .max(Comparator.comparingLong(StatusChange::micros))
            .filter(previous -> previous.state().equals("ready"))
            .isPresent()
        && statuses.stream()
            .anyMatch(sample ->
                sample.isComparing()
                    && sample.micros() <= change.micros()
                    && sample.micros() >= change.micros() - TIMEOUT_MICROS);
  }

  /** Checks what an unchanging digest and token would have proved. */
  void checkSamples() {
    IntStream.range(0, history.getDeviceCount()).forEach(this::checkDevice);
  }

  private void checkDevice(int device) {
    List<StatusSample> own = statuses.stream().filter(each -> each.device() == device).toList();
    StatusSample atDeadline = findLast(own, StatusSample::micros, deadlineMicros).orElse(null);
    List<FoldSample> folds =
        sortSamples(history.listEvents(FoldSample.class), FoldSample::endMicros).stream()
            .filter(fold -> fold.startMicros() >= deadlineMicros)
            .toList();
    List<FoldSample> ownFolds = folds.stream().filter(each -> each.device() == device).toList();
    List<String> listedRevisions =
        history.listEvents(ListedRevisions.class).stream()
            .filter(listing -> listing.device() == device)
            .flatMap(listing -> listing.revisions().stream())
            .toList();
    if (atDeadline == null || ownFolds.isEmpty()) {
      addViolation(device, "has no status before the deadline, or no search after it");
      return;
    }
    if (!parseVector(atDeadline.newestChanges()).covers(parseVector(listedRevisions))) {
      addViolation(device, "lists a revision that it lacked at the deadline: " + listedRevisions);
    }
    own.stream()
        .filter(
            each -> each.micros() > deadlineMicros && each.fileCount() != atDeadline.fileCount())
        .findFirst()
        .ifPresent(
            each -> addViolation(device, "changed its file count after the deadline: " + each));
    long endMicros = statuses.getLast().micros();
    statuses.stream()
        .filter(
            first -> first.micros() >= stopMicros && first.micros() + TIMEOUT_MICROS <= endMicros)
        .filter(first ->
            findLast(own, StatusSample::micros, first.micros() + TIMEOUT_MICROS)
                .filter(last ->
                    parseVector(last.newestChanges()).covers(parseVector(first.newestChanges())))
                .isEmpty())
        .findFirst()
        .ifPresent(first -> addViolation(device, "lacked for 60 s a change of " + first));
    folds.stream()
        .filter(first -> first.endMicros() + TIMEOUT_MICROS <= endMicros)
        .filter(first ->
            findLast(ownFolds, FoldSample::endMicros, first.endMicros() + TIMEOUT_MICROS)
                .filter(last -> last.resultCount() <= first.resultCount())
                .isEmpty())
        .findFirst()
        .ifPresent(first -> addViolation(device, "did not show for 60 s a fold of " + first));
  }

  private void addViolation(int device, String description) {
    report.addViolation("P4", "d" + device + " " + description);
  }

  private static VersionVector parseVector(List<String> ids) {
    return VersionVector.of(ids.stream().map(Id::parse).toList());
  }

  private static <T> List<T> sortSamples(List<T> samples, ToLongFunction<T> getMicros) {
    return samples.stream().sorted(Comparator.comparingLong(getMicros)).toList();
  }

  private static <T> Optional<T> findLast(
      List<T> sorted, ToLongFunction<T> getMicros, long maxMicros) {
    return sorted.reversed().stream()
        .filter(each -> getMicros.applyAsLong(each) <= maxMicros)
        .findFirst();
  }
}
