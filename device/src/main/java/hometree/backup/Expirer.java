package hometree.backup;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.identity.Exclusions;
import hometree.tree.name.TreePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Removes the versions of one backup whose {@link Retention} has passed, and suspends that after an
 * unusual change. Confined to the job of its {@link BackupWorker}.
 */
final class Expirer {
  private final BackupContext context;
  private final String backupId;
  private final Catalog catalog;
  private final Predecessors predecessors;
  private final Consumer<List<FileHistory>> saveHistories;

  /**
   * The {@link ClockReadings#findAgreedDay} and {@link ClockReadings#findOtherDay} of the last run.
   */
  private List<Long> expiredDays = List.of();

  private long expiredRunningMillis;

  Expirer(
      BackupContext context,
      String backupId,
      Catalog catalog,
      Predecessors predecessors,
      Consumer<List<FileHistory>> saveHistories) {
    this.context = context;
    this.backupId = backupId;
    this.catalog = catalog;
    this.predecessors = predecessors;
    this.saveHistories = saveHistories;
  }

  static boolean isOwnerRetired(ReplicaSnapshot snapshot, FileHistory history) {
    Volume volume = snapshot.getHousehold().volumes().get(history.volume());
    return volume != null && !snapshot.getHousehold().isActive(volume.host());
  }

  /** Suspends expiry if the catalog has an unusual change that is not accepted. */
  void checkLosses() {
    getRetention().suspendIfUnusual(getLosses());
  }

  /** Call it after a download has shown that a file has its former bytes. */
  void recheckLosses() {
    getRetention().resumeIfUsual(getLosses());
  }

  /** Call it after a change of the {@link Retention}. */
  void reset() {
    expiredDays = List.of();
    catalog.state.losses = null;
  }

  /** Runs once a day. The catalog must have recorded every change of the source. */
  void expireIfDue() {
    ClockReadings clocks = ClockReadings.readClocks(context);
    List<Long> days = List.of(clocks.findAgreedDay(), clocks.findOtherDay());
    long runningMillis = getRetention().getRunningMillis();
    if (days.equals(expiredDays) && runningMillis - expiredRunningMillis < Retention.DAY_MILLIS) {
      return;
    }
    checkLosses();
    expireVersions(clocks, catalog.index::listAfter);
    catalog.index.forEachPage(page -> confirmEndings(page, clocks));
    catalog.saveHistories(List.of()); // Saves the running time.
    expiredDays = days;
    expiredRunningMillis = runningMillis;
  }

  /**
   * Frees space on a disk that is too full to record a plan. What that plan would record suspends
   * expiry and keeps copies as if it had been saved.
   */
  void expireBeforePlan(Backup backup) {
    ClockReadings clocks = ClockReadings.readClocks(context);
    if (!hasExpiredCopy(clocks)) {
      return;
    }
    PlanPreview preview = new PlanPreview(context, backup, catalog);
    Function<Id, List<FileHistory>> listPlanned =
        position -> preview.listAfter(catalog.index, position, Long.MAX_VALUE, List.of());
    if (preview.describeWarning(catalog.index, Long.MAX_VALUE).isEmpty()) {
      getRetention().suspendIfUnusual(countLosses(listPlanned));
      expireVersions(clocks, listPlanned);
    }
  }

  private boolean hasExpiredCopy(ClockReadings clocks) {
    for (List<FileHistory> page = catalog.index.listAfter(Id.NONE);
        !page.isEmpty();
        page = catalog.index.listAfter(page.getLast().file())) {
      if (page.stream()
          .anyMatch(each -> expireSpans(each, clocks).copies().size() < each.copies().size())) {
        return true;
      }
    }
    return false;
  }

  /** {@code listPlanned} is as {@link CatalogIndex#listAfter}, with all changes of the source. */
  private void expireVersions(ClockReadings clocks, Function<Id, List<FileHistory>> listPlanned) {
    IdSet neededFiles = null;
    for (List<FileHistory> page = listPlanned.apply(Id.NONE);
        !page.isEmpty();
        page = listPlanned.apply(page.getLast().file())) {
      List<FileHistory> changed = new ArrayList<>();
      for (FileHistory history : page) {
        FileHistory kept = expireSpans(history, clocks);
        if (kept.equals(history) || !isRecorded(history)) {
          continue;
        }
        neededFiles = neededFiles != null ? neededFiles : listNeededFiles(clocks, listPlanned);
        if (!neededFiles.containsId(history.file())) {
          changed.add(kept);
          history.spans().stream()
              .filter(span -> !kept.spans().contains(span))
              .forEach(this::recordExpiry);
        }
      }
      saveHistories.accept(changed);
    }
  }

  private FileHistory expireSpans(FileHistory history, ClockReadings clocks) {
    return isSourceLost(context.replica().getSnapshot(), history) || isStillUnshared(history)
        ? history
        : history.expireSpans(span -> getRetention().isExpired(span, clocks));
  }

  /** Returns whether the file's volume was removed, or its device retired. */
  private static boolean isSourceLost(ReplicaSnapshot snapshot, FileHistory history) {
    Household household = snapshot.getHousehold();
    return !household.volumes().containsKey(history.volume())
        || household.retiredVolumes().contains(history.volume())
        || isOwnerRetired(snapshot, history);
  }

  /** The mark precedes the deletion, so the result is the same each time a history is counted. */
  private boolean isExcluded(FileHistory history) {
    return history.spans().stream().noneMatch(Span::isOpen)
        && Exclusions.hasMark(context.replica().getSnapshot(), history.file());
  }

  /** An exclusion raises no alarm, so its copies stay until its content is shared at its path. */
  private boolean isStillUnshared(FileHistory history) {
    if (history.spans().isEmpty() || !isExcluded(history)) {
      return false;
    }
    TreeView view = context.tree().getBackgroundView();
    Backup backup = Backup.find(view.getSnapshot(), backupId);
    Entry shared =
        backup == null
            ? null
            : view.find(
                TreePaths.joinPath(backup.getCurrentPath(view), history.spans().getLast().path()));
    Copy last = history.findNewestIntactCopy();
    if (shared == null || last == null) {
      return shared == null;
    }
    FileHistory successor = catalog.index.findHistory(shared.recordId());
    return successor == null
        || successor.copies().stream()
            .noneMatch(copy -> !copy.isDamaged() && copy.sha256().equals(last.sha256()));
  }

  private boolean isRecorded(FileHistory planned) {
    FileHistory stored = catalog.index.findHistory(planned.file());
    return stored != null
        && stored.spans().equals(planned.spans())
        && stored.revision().equals(planned.revision());
  }

  /** Returns the files that may have the last good version of another file, which has no copy. */
  private IdSet listNeededFiles(ClockReadings clocks, Function<Id, List<FileHistory>> listPlanned) {
    IdSet files = new IdSet();
    forEachHistory(
        listPlanned, history -> predecessors.addPossibleFiles(expireSpans(history, clocks), files));
    return files;
  }

  private void recordExpiry(Span span) {
    CatalogState state = catalog.state;
    // An owner's clock can have dated the end in the future.
    long endMillis = Math.min(span.toMillis(), context.clock().millis());
    state.completeSinceMillis = Math.max(state.completeSinceMillis, endMillis);
    // The windows up to here lose their files, so what remains in them would look unusual.
    Retention.Time ending = span.ending();
    if (ending != null) {
      state.retention.settleLosses(ending.runningMillis());
      state.losses = null;
    }
  }

  private void confirmEndings(List<FileHistory> page, ClockReadings clocks) {
    List<FileHistory> changed = new ArrayList<>();
    for (FileHistory history : page) {
      FileHistory confirmed = history.mapEndings(clocks::confirmTime);
      if (!confirmed.equals(history)) {
        changed.add(confirmed);
      }
    }
    if (!changed.isEmpty()) {
      catalog.saveHistories(changed);
    }
  }

  private LossCounts getLosses() {
    LossCounts known = catalog.state.losses;
    LossCounts losses =
        known == null
            ? countLosses(catalog.index::listAfter)
            : known.splitDilutedHours(split -> addHistories(catalog.index::listAfter, split));
    catalog.state.losses = losses;
    return losses;
  }

  private LossCounts countLosses(Function<Id, List<FileHistory>> listAfter) {
    LossCounts losses =
        new LossCounts(
            getRetention().getSettledMillis(), catalog.state.completeSinceMillis, this::isExcluded);
    addHistories(listAfter, losses);
    return losses.splitDilutedHours(split -> addHistories(listAfter, split));
  }

  private static void addHistories(Function<Id, List<FileHistory>> listAfter, LossCounts losses) {
    forEachHistory(listAfter, history -> losses.countHistory(history, 1));
  }

  private Retention getRetention() {
    return catalog.state.retention;
  }

  private static void forEachHistory(
      Function<Id, List<FileHistory>> listAfter, Consumer<FileHistory> action) {
    for (List<FileHistory> page = listAfter.apply(Id.NONE);
        !page.isEmpty();
        page = listAfter.apply(page.getLast().file())) {
      page.forEach(action);
    }
  }
}
