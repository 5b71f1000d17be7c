package hometree.backup;

import hometree.index.Household;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One backup while its volume is attached to this device: it plans, commits downloads, scrubs and
 * expires. Confined to the job of its {@link BackupWorker}.
 */
final class OpenBackup implements AutoCloseable {
  /** Plans take at most a tenth of the time. */
  private static final int PLAN_PAUSE_FACTOR = 9;

  /** Bounds the time for which deleted copies are counted. */
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

  final CopyStore store;
  final Scrubber scrubber;
  private final BackupContext context;
  private final Planner planner;
  private final Fetcher fetcher;
  private final Expirer expirer;
  private final RetiredFingerprints fingerprints;
  private final Runnable finishStep;
  private final Runnable finishPlanStep;
  private Backup backup;
  private @Nullable VersionVector plannedVector;
  private long nextPlanNanos;
  private long countedNanos;
  private String sourceProblem = "";
  private boolean isStale;

  /** A first plan publishes every copy. A backup that cannot plan does so separately. */
  private boolean isPublished;

  /** Their files' versions are published as copies. */
  private Set<Id> volumesOfRetiredDevices;

  /**
   * Opens the catalog.
   *
   * @param finishStep runs between the steps of long work, and may sleep
   * @param finishPlanStep does so within a plan, and may also throw to cancel it
   */
  OpenBackup(
      BackupContext context,
      Backup backup,
      ManagedDirectory directory,
      Runnable onProgress,
      Runnable finishStep,
      Runnable finishPlanStep) {
    this.context = context;
    this.backup = backup;
    this.finishStep = finishStep;
    this.finishPlanStep = finishPlanStep;
    store = new CopyStore(directory, backup, context.replica());
    store.catalog.index.setStepListener(finishStep);
    if (store.catalog.isEmpty()) {
      store.catalog.state.completeSinceMillis =
          Retention.limitToHouseholdDate(
              context.clock().millis(), context.replica().getSnapshot().getHousehold());
    }
    planner = new Planner(context, store, backup, this::publishHistories);
    Predecessors predecessors = new Predecessors(context, store.catalog.index, backup.id());
    fetcher = new Fetcher(context, store, predecessors, onProgress);
    expirer = new Expirer(context, backup.id(), store.catalog, predecessors, this::saveHistories);
    scrubber = new Scrubber(context, store, onProgress);
    fingerprints = new RetiredFingerprints(context, store);
    volumesOfRetiredDevices = listVolumesOfRetiredDevices();
    countedNanos = context.scheduler().getMonotonicNanos();
    nextPlanNanos = countedNanos;
  }

  /** Does what is due for {@code definition}, and returns when to call again unless signalled. */
  Duration advanceBackup(Backup definition) {
    backup = definition;
    long nowNanos = context.scheduler().getMonotonicNanos();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - countedNanos);
    countedNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    getRetention().addRunningTime(elapsedMillis);
    if (backup.keepDays() > getRetention().getKeepDays()) {
      setKeepDays(backup.keepDays());
    }
    store.catalog.index.indexVersions();
    if (plannedVector == null
        && !backup.isStopped()
        && store.getDirectory().readUsableBytes() < Fetcher.RESERVED_BYTES) {
      expirer.expireBeforePlan(backup);
    }
    if (nowNanos - nextPlanNanos >= 0) {
      updatePlan();
    }
    Set<Id> volumes = listVolumesOfRetiredDevices();
    if ((!isPublished && (backup.isStopped() || !sourceProblem.isEmpty()))
        || !volumes.equals(volumesOfRetiredDevices)) {
      CopyPublisher.publishCatalog(context.replica(), backup, store.catalog);
      isPublished = true;
      volumesOfRetiredDevices = volumes;
    }
    if (!backup.isStopped()) {
      fetcher.startDownloads();
      commitDownloads();
      fetcher.startDownloads();
    }
    boolean isScrubbing = scrubber.advanceScrub(this::saveHistories);
    expirer.checkLosses();
    if (isPlanCurrent() && !backup.isStopped() && sourceProblem.isEmpty()) {
      expirer.expireIfDue();
    }
    String problem =
        backup.isStopped() ? "" : sourceProblem.isEmpty() ? fetcher.getProblem() : sourceProblem;
    store.catalog.state.createReport(problem).publishIfChanged(context.replica(), backup);
    if (fingerprints.advancePass(volumes)) {
      return Duration.ZERO;
    }
    if (!isPlanCurrent() && !backup.isStopped()) {
      return Duration.ofNanos(Math.max(0, nextPlanNanos - context.scheduler().getMonotonicNanos()));
    }
    return isScrubbing || (fetcher.hasFiles() && !backup.isStopped())
        ? Duration.ofSeconds(1)
        : IDLE_INTERVAL;
  }

  /** Brings the catalog up to date with this device's tree, and returns whether it can. */
  boolean updatePlan() {
    if (backup.isStopped() || isPlanCurrent()) {
      return !backup.isStopped() && sourceProblem.isEmpty();
    }
    long startNanos = context.scheduler().getMonotonicNanos();
    TreeView view = context.tree().getBackgroundView();
    Entry source = backup.findSource(view);
    sourceProblem = source == null ? backup.describeMissingSource(view.getSnapshot()) : "";
    try {
      if (source != null) {
        long versionCount = store.catalog.state.versionCount;
        planner.updateCatalog(view, source, finishPlanStep);
        if (store.catalog.state.versionCount > versionCount) {
          fetcher.noteNewVersions(store.catalog.state.versionCount - versionCount);
        }
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      sourceProblem = e.getMessage();
    }
    plannedVector = view.getSnapshot().getVector();
    long endNanos = context.scheduler().getMonotonicNanos();
    nextPlanNanos =
        endNanos
            + Math.min(
                PLAN_PAUSE_FACTOR * (endNanos - startNanos), Duration.ofSeconds(3).toNanos());
    return sourceProblem.isEmpty();
  }

  void setKeepDays(int keepDays) {
    getRetention().setKeepDays(keepDays);
    saveSettings();
  }

  void acceptLosses() {
    updatePlan();
    getRetention().acceptLosses();
    saveSettings();
  }

  /** Withdraws the copies from the household, and then deletes them. */
  void deleteCopies() {
    fetcher.close();
    store.catalog.index.forEachPage(page ->
        CopyPublisher.publishCopies(
            context.replica(),
            backup,
            page.stream().map(history -> history.withCopies(List.of())).toList()));
    store.deleteAll(finishStep);
  }

  /** Notes a failure, after which only the copies may be read until the catalog is opened again. */
  void markStale() {
    isStale = true;
  }

  boolean isStale() {
    return isStale || store.catalog.isDeleted();
  }

  @Override
  public void close() {
    fetcher.close();
    scrubber.cancelWaiters(
        new HometreeException(
            ErrorCode.OWNER_UNREACHABLE, "the backup's volume is no longer available"));
  }

  private Set<Id> listVolumesOfRetiredDevices() {
    Household household = context.replica().getSnapshot().getHousehold();
    return household.volumes().entrySet().stream()
        .filter(entry -> !household.isActive(entry.getValue().host()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Retention getRetention() {
    return store.catalog.state.retention;
  }

  private void saveSettings() {
    store.catalog.saveHistories(List.of());
    expirer.reset();
  }

  private boolean isPlanCurrent() {
    return Objects.equals(plannedVector, context.replica().getSnapshot().getVector());
  }

  private void saveHistories(List<FileHistory> histories) {
    // A damaged copy is withdrawn even if the disk then refuses the catalog's update.
    CopyPublisher.publishCopies(context.replica(), backup, histories);
    publishHistories(store.saveHistories(histories, Map.of(), _ -> {}));
  }

  private void publishHistories(Collection<FileHistory> histories) {
    CopyPublisher.publishCopies(context.replica(), backup, histories);
    histories.stream().filter(FileHistory::needsCopy).forEach(fetcher::addFile);
    if (!backup.isStopped()) {
      fetcher.startDownloads();
    }
  }

  private void commitDownloads() {
    List<Fetcher.Download> downloads = fetcher.takeDownloads();
    List<String> problems = new ArrayList<>(List.of(""));
    try {
      List<FileHistory> histories = new ArrayList<>();
      Map<Id, CopyStore.Arrival> arrivals = new LinkedHashMap<>();
      for (Fetcher.Download download : downloads) {
        FileHistory history = findRecipient(download);
        if (history != null) {
          Copy copy = download.copy();
          // The predecessor's copy has the same version, and can have the same path and date.
          String directory = download.formerEnding() == null ? "" : history.file() + "/";
          String path =
              BackupLayout.toVersionPath(
                  directory + history.spans().getLast().path(),
                  copy.version(),
                  copy.copiedMillis());
          histories.add(history);
          arrivals.put(
              history.file(), new CopyStore.Arrival(copy.withVersionPath(path), download.file()));
        }
      }
      List<FileHistory> saved =
          store.saveHistories(histories, arrivals, refusal -> problems.add(refusal.getMessage()));
      CopyPublisher.publishCopies(context.replica(), backup, saved);
      joinEqualVersions(saved);
    } finally {
      fetcher.finishDownloads(downloads, problems.getLast());
    }
  }

  /** Files whose bytes have returned, as from a restore onto a new disk, were not overwritten. */
  private void joinEqualVersions(List<FileHistory> histories) {
    List<FileHistory> joined = new ArrayList<>();
    boolean hasEqualBytes = false;
    for (FileHistory history : histories) {
      Copy copy = history.findNewestIntactCopy();
      if (copy != null
          && !history.needsCopy()
          && history
              .streamVersions()
              .anyMatch(each -> !each.equals(copy) && each.sha256().equals(copy.sha256()))) {
        hasEqualBytes = true;
        joined.add(history.joinVersions(copy));
      }
    }
    if (hasEqualBytes) {
      // The catalog must stop naming a copy before that is deleted.
      store.catalog.saveHistories(joined);
      saveHistories(joined.stream().map(history -> history.expireSpans(_ -> false)).toList());
      expirer.recheckLosses();
    }
  }

  /** Returns the history that lacks the content of {@code download}, with a span of it, or null. */
  private @Nullable FileHistory findRecipient(Fetcher.Download download) {
    Revision revision = download.revision();
    FileHistory history = store.catalog.index.findHistory(revision.key().subject());
    Id version = download.copy().version();
    if (history == null || history.hasIntactCopy(version)) {
      return null;
    }
    if (history.spans().stream().anyMatch(span -> span.version().equals(version))) {
      return history;
    }
    if (download.formerEnding() != null) {
      return history.prependVersion(version, download.formerEnding());
    }
    // A file that keeps growing is always newer on its disk than in the plan.
    Revision planned =
        history.streamOpenSpans().findAny().isEmpty()
            ? null
            : context.replica().getSnapshot().findWinner(revision.key());
    return planned != null
            && (planned.id().equals(revision.id())
                || !context.replica().getSnapshot().covers(revision.id()))
        ? planner.recordFetchedRevision(history, revision)
        : null;
  }
}
