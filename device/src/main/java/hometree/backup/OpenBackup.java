package hometree.backup;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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
  private final BooleanSupplier isCancelled;
  private Backup backup;
  private @Nullable VersionVector plannedVector;
  private long nextPlanNanos;
  private long countedNanos;
  private long expiredDay = Long.MIN_VALUE;
  private long expiredNanos;
  private String sourceProblem = "";
  private boolean isStale;

  /** A first plan publishes every copy. A backup that cannot plan does so separately. */
  private boolean isPublished;

  OpenBackup(
      BackupContext context,
      Backup backup,
      ManagedDirectory directory,
      Runnable onProgress,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.backup = backup;
    this.isCancelled = isCancelled;
    store = new CopyStore(directory, backup, context.replica());
    if (store.catalog.isEmpty()) {
      store.catalog.state.completeSinceMillis =
          Retention.limitToHouseholdDate(
              context.clock().millis(), context.replica().getSnapshot().getHousehold());
    }
    planner = new Planner(context, store, backup.volume(), this::publishHistories);
    fetcher = new Fetcher(context, store, onProgress);
    scrubber = new Scrubber(context, store, onProgress);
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
    if (nowNanos - nextPlanNanos >= 0) {
      updatePlan();
    }
    if (!isPublished && (backup.isStopped() || !sourceProblem.isEmpty())) {
      CopyPublisher.publishCatalog(context.replica(), backup, store.catalog);
      isPublished = true;
    }
    if (!backup.isStopped()) {
      fetcher.startDownloads();
      commitDownloads();
      fetcher.startDownloads();
    }
    boolean isScrubbing = scrubber.advanceScrub(this::saveHistories);
    if (isPlanCurrent()) {
      expireVersions();
    }
    String problem =
        backup.isStopped() ? "" : sourceProblem.isEmpty() ? fetcher.getProblem() : sourceProblem;
    store.catalog.state.createReport(problem).publishIfChanged(context.replica(), backup);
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
    sourceProblem = source == null ? backup.describeMissingSource() : "";
    try {
      if (source != null) {
        planner.updateCatalog(view, source, isCancelled);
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
    store.deleteAll();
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

  private Retention getRetention() {
    return store.catalog.state.retention;
  }

  private void saveSettings() {
    store.catalog.saveHistories(List.of());
    expiredDay = Long.MIN_VALUE;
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
        FileHistory history = findRecipient(download.revision());
        if (history != null) {
          Copy copy = download.copy();
          String path =
              BackupLayout.toVersionPath(
                  history.spans().getLast().path(), copy.version(), copy.copiedMillis());
          histories.add(history);
          arrivals.put(
              history.file(), new CopyStore.Arrival(copy.withVersionPath(path), download.file()));
        }
      }
      List<FileHistory> saved =
          store.saveHistories(histories, arrivals, refusal -> problems.add(refusal.getMessage()));
      CopyPublisher.publishCopies(context.replica(), backup, saved);
    } finally {
      fetcher.finishDownloads(downloads, problems.getLast());
    }
  }

  /** Returns the history that lacks the content of {@code revision}, or null. */
  private @Nullable FileHistory findRecipient(Revision revision) {
    FileHistory history = store.catalog.index.findHistory(revision.key().subject());
    Id version = revision.contentVersion();
    if (history == null || history.hasIntactCopy(version)) {
      return null;
    }
    if (history.spans().stream().anyMatch(span -> span.version().equals(version))) {
      return history;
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

  /** Runs once a day. Nothing expires while the backup is stopped or cannot see its source. */
  private void expireVersions() {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Household household = snapshot.getHousehold();
    long day = household.referenceDate().toEpochDay();
    if (backup.isStopped()
        || !sourceProblem.isEmpty()
        || (day == expiredDay && countedNanos - expiredNanos < Duration.ofDays(1).toNanos())) {
      return;
    }
    Retention.Time now = getRetention().getTime(context.clock().millis(), household);
    store.catalog.index.forEachPage(page -> {
      List<FileHistory> changed = new ArrayList<>();
      for (FileHistory history : page) {
        FileHistory kept =
            history.expireSpans(span -> getRetention().isExpired(span, now, household));
        if (kept.spans().size() < history.spans().size() && !isSourceLost(snapshot, history)) {
          changed.add(kept);
          CatalogState state = store.catalog.state;
          history.spans().stream()
              .filter(span -> !kept.spans().contains(span))
              .forEach(span ->
                  state.completeSinceMillis = Math.max(state.completeSinceMillis, span.toMillis()));
        }
      }
      saveHistories(changed);
    });
    store.catalog.saveHistories(List.of()); // Saves the running time.
    expiredDay = day;
    expiredNanos = countedNanos;
  }

  /** Returns whether the file's volume was removed, or its device retired. */
  private boolean isSourceLost(ReplicaSnapshot snapshot, FileHistory history) {
    Household household = snapshot.getHousehold();
    Volume volume = household.volumes().get(history.volume());
    return volume == null
        || household.retiredVolumes().contains(history.volume())
        || !household.isActive(volume.host());
  }
}
