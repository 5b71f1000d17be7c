package hometree.backup;

import hometree.content.BackupSource;
import hometree.content.ChunkReader;
import hometree.content.Deadline;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.record.RecordedPermissions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the backups on the volumes that this device hosts, and serves their copies. Thread-safe. */
final class BackupHost implements BackupSource, AutoCloseable {
  /** Leaves time to refuse a read within 3 s. */
  private static final Duration READ_OPENING_TIMEOUT = Duration.ofMillis(500);

  private static final Duration QUERY_OPENING_TIMEOUT = Duration.ofSeconds(10);

  /** For how long a restore waits until this device has the changes that its reader has. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  /** After this time, comparing the restored path alone is faster than waiting for a plan. */
  private static final Duration PLAN_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration PREPARATION_LIFETIME = Duration.ofMinutes(30);

  /** What the pages of a restore read. A preview holds a view of the tree, so it expires. */
  private record Preparation(@Nullable PlanPreview preview, Deadline expiry) {}

  private final BackupContext context;
  private final Map<String, Preparation> preparationsById = new ConcurrentHashMap<>();
  private final Map<String, BackupWorker> workersById = new ConcurrentHashMap<>();
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;

  BackupHost(BackupContext context) {
    this.context = context;
    job =
        context.scheduler().createJob("starting backups", WorkClass.BLOCKING, this::updateWorkers);
    listener =
        _ -> {
          job.signalAfter(Scheduler.POLL_INTERVAL.dividedBy(10));
          workersById.values().forEach(BackupWorker::signalChange);
        };
    context.replica().addListener(listener);
    updateWorkers();
  }

  boolean isHostOf(Backup backup) {
    Volume volume = context.replica().getSnapshot().getHousehold().volumes().get(backup.volume());
    return volume != null
        && volume.host().equals(context.replica().getDeviceId())
        && !backup.isOrphan(context.replica().getSnapshot());
  }

  /** Returns the worker of {@code backup}, of which this device is the host. */
  BackupWorker getWorker(Backup backup) {
    return workersById.computeIfAbsent(backup.id(), _ -> new BackupWorker(context, backup));
  }

  @Override
  public @Nullable ChunkReader openCopyOn(Id managedVolume, ContentKey key, DeviceId reader) {
    Deadline deadline = Deadline.after(READ_OPENING_TIMEOUT);
    List<BackupWorker> workers =
        workersById.values().stream().filter(each -> each.volume.equals(managedVolume)).toList();
    ChunkReader copy = openFirstCopy(workers, key, reader, deadline);
    if (copy == null
        && (workers.isEmpty()
            || context.directories().apply(managedVolume) == null
            || workers.stream().anyMatch(worker -> worker.awaitOpen(deadline) == null))) {
      throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "its catalog is not open");
    }
    return copy;
  }

  @Override
  public @Nullable ChunkReader openCopy(ContentKey key, DeviceId reader) {
    return openFirstCopy(workersById.values(), key, reader, Deadline.after(READ_OPENING_TIMEOUT));
  }

  private @Nullable ChunkReader openFirstCopy(
      Collection<BackupWorker> workers, ContentKey key, DeviceId reader, Deadline deadline) {
    for (BackupWorker worker : workers) {
      OpenBackup backup = worker.awaitOpen(deadline);
      FileHistory history =
          backup == null ? null : backup.store.catalog.index.findHistory(key.file());
      if (backup == null || history == null) {
        continue;
      }
      Predecessors.Match match =
          history.hasIntactCopy(key.version())
              ? null
              : new Predecessors(context, backup.store.catalog.index, worker.id).findMatch(history);
      Copy copy = match != null ? match.copy() : history.findCopy(key.version());
      Id listedVersion = match != null ? match.revision().contentVersion() : key.version();
      if (copy == null
          || !copy.version().equals(key.version())
          || copy.isDamaged()
          || copy.size() != key.size()
          || !isVisible(history, listedVersion, new SpanVisibility(context, worker.id, reader))) {
        continue;
      }
      Id storedFile = match != null ? match.version().history().file() : key.file();
      Id storedVersion = match != null ? match.version().copy().version() : key.version();
      Runnable onDamage = () -> backup.scrubber.reportFailedRead(storedFile, storedVersion);
      try {
        int permissions =
            RecordedPermissions.findPermissions(
                context.replica().getSnapshot(), key.file(), key.version(), copy.permissions());
        CopyReader opened = backup.store.openCopy(copy, permissions, onDamage);
        if (opened != null && opened.verifyBlocks(1, () -> {})) {
          return opened;
        }
        if (opened != null) {
          opened.close();
        }
        onDamage.run();
      } catch (HometreeException e) {
        LoggerFactory.getLogger(BackupHost.class).debug("cannot open the backup of {}", key, e);
      }
    }
    return null;
  }

  @Override
  public boolean isMetered() {
    return context.isMetered().getAsBoolean();
  }

  @Override
  public byte[] answerQuery(byte[] encodedQuery, DeviceId reader) {
    return switch (RestoreQuery.decode(encodedQuery)) {
      case RestoreQuery.Prepare query -> prepareRestore(query, reader).encode();
      case RestoreQuery.ListEntries query ->
          openReader(requireWorker(query.backupId()), query.millis(), reader)
              .readPage(query.path(), query.exactNames(), query.position())
              .encode();
      case RestoreQuery.FindCopies query ->
          new RestoreQuery.Result(findCopies(query, reader), Id.NONE, "").encode();
    };
  }

  @Override
  public void close() {
    context.replica().removeListener(listener);
    job.close();
    workersById.values().forEach(BackupWorker::close);
  }

  private RestoreQuery.Coverage prepareRestore(RestoreQuery.Prepare query, DeviceId reader) {
    BooleanSupplier hasCaughtUp =
        () ->
            context.isReady().getAsBoolean()
                && context.replica().getSnapshot().covers(query.vector());
    for (Deadline deadline = Deadline.after(CATCH_UP_TIMEOUT);
        !hasCaughtUp.getAsBoolean() && !deadline.hasPassed(); ) {
      LockSupport.parkNanos(CATCH_UP_POLL_INTERVAL.toNanos());
    }
    boolean isBehind = !hasCaughtUp.getAsBoolean();
    BackupWorker worker = requireWorker(query.backupId());
    var _ = worker.awaitOpen(Deadline.after(QUERY_OPENING_TIMEOUT));
    updateCatalog(worker);
    RestoreQuery.Coverage coverage = openReader(worker, query.millis(), reader).describeCoverage();
    return isBehind && coverage.warning().isEmpty()
        ? new RestoreQuery.Coverage(
            coverage.completeSinceMillis(),
            "the host of the backup has not received all changes, so files may be absent or older")
        : coverage;
  }

  /**
   * Plans, or else prepares a preview of that plan. Neither a full disk nor a long plan must
   * prevent a restore.
   */
  private void updateCatalog(BackupWorker worker) {
    Optional<Boolean> result =
        worker.tryRunCommand(
            PLAN_TIMEOUT,
            backup -> {
              try {
                return context.isReady().getAsBoolean() && backup.updatePlan();
              } catch (HometreeException e) {
                if (e.getCode() != ErrorCode.STORAGE_FAILURE) {
                  throw e;
                }
                backup.markStale();
                return false;
              }
            });
    boolean isCurrent = result.orElse(false);
    Backup backup = Backup.find(context.replica().getSnapshot(), worker.id);
    PlanPreview preview =
        isCurrent || backup == null
            ? null
            : new PlanPreview(context, backup, requireOpen(worker).store.catalog);
    preparationsById.put(worker.id, new Preparation(preview, Deadline.after(PREPARATION_LIFETIME)));
  }

  private CatalogReader openReader(BackupWorker worker, long millis, DeviceId reader) {
    Preparation preparation = preparationsById.get(worker.id);
    if (preparation == null) {
      updateCatalog(worker);
      return openReader(worker, millis, reader);
    }
    return createReader(worker, requireOpen(worker), preparation.preview(), millis, reader);
  }

  private CatalogReader createReader(
      BackupWorker worker,
      OpenBackup backup,
      @Nullable PlanPreview preview,
      long millis,
      DeviceId reader) {
    return new CatalogReader(
        backup.store.catalog,
        backup.scrubber::markFailedReads,
        new Predecessors(context, backup.store.catalog.index, worker.id),
        preview,
        new SpanVisibility(context, worker.id, reader),
        millis,
        context.clock().millis());
  }

  private List<RestoredFile> findCopies(RestoreQuery.FindCopies query, DeviceId reader) {
    Deadline deadline = Deadline.after(QUERY_OPENING_TIMEOUT);
    List<RestoredFile> files = query.files();
    for (BackupWorker worker : workersById.values()) {
      OpenBackup backup = worker.volume.equals(query.volume()) ? worker.awaitOpen(deadline) : null;
      if (backup != null) {
        CatalogReader catalog = createReader(worker, backup, null, query.millis(), reader);
        files = files.stream().map(catalog::findCopy).toList();
      }
    }
    return files;
  }

  private BackupWorker requireWorker(String backupId) {
    Backup backup = Backup.find(context.replica().getSnapshot(), backupId);
    if (backup == null || !isHostOf(backup)) {
      throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "it does not host this backup");
    }
    return getWorker(backup);
  }

  private static OpenBackup requireOpen(BackupWorker worker) {
    OpenBackup open = worker.awaitOpen(Deadline.after(Duration.ZERO));
    return open != null ? open : worker.runCommand(backup -> backup);
  }

  private static boolean isVisible(FileHistory history, Id version, SpanVisibility visibility) {
    return history.spans().stream()
        .anyMatch(span -> span.version().equals(version) && visibility.test(history, span));
  }

  private void updateWorkers() {
    preparationsById.values().removeIf(preparation -> preparation.expiry().hasPassed());
    List<Backup> hosted =
        Backup.listAll(context.replica().getSnapshot()).stream().filter(this::isHostOf).toList();
    hosted.forEach(this::getWorker);
    for (String id : List.copyOf(workersById.keySet())) {
      Backup backup = Backup.find(context.replica().getSnapshot(), id);
      if (backup == null || !isHostOf(backup)) {
        Objects.requireNonNull(workersById.remove(id)).close();
      }
    }
  }
}
