package hometree.backup;

import hometree.content.BackupSource;
import hometree.content.ChunkReader;
import hometree.content.Deadline;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Volume;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the backups on the volumes that this device hosts, and serves their copies. Thread-safe. */
final class BackupHost implements BackupSource, AutoCloseable {
  /** Leaves time to refuse a read within 3 s. */
  private static final Duration READ_OPENING_TIMEOUT = Duration.ofMillis(500);

  private static final Duration QUERY_OPENING_TIMEOUT = Duration.ofSeconds(10);

  private final BackupContext context;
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
    return volume != null && volume.host().equals(context.replica().getDeviceId());
  }

  /** Returns the worker of {@code backup}, of which this device is the host. */
  BackupWorker getWorker(Backup backup) {
    return workersById.computeIfAbsent(backup.id(), _ -> new BackupWorker(context, backup));
  }

  @Override
  public @Nullable ChunkReader openCopy(ContentKey key, DeviceId reader) {
    Deadline deadline = Deadline.after(READ_OPENING_TIMEOUT);
    for (BackupWorker worker : workersById.values()) {
      OpenBackup backup = worker.awaitOpen(deadline);
      FileHistory history =
          backup == null ? null : backup.store.catalog.index.findHistory(key.file());
      Copy copy = history == null ? null : history.findCopy(key.version());
      if (backup == null
          || history == null
          || copy == null
          || copy.isDamaged()
          || copy.size() != key.size()
          || !isVisibleTo(history, reader)) {
        continue;
      }
      Runnable onDamage = () -> backup.scrubber.reportSuspect(key.file());
      try {
        CopyReader opened = backup.store.openCopy(copy, onDamage);
        if (opened != null && opened.verifyBlocks(1)) {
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
  public byte[] answerQuery(byte[] encodedQuery, DeviceId reader) {
    RestoreQuery query = RestoreQuery.decode(encodedQuery);
    Backup backup = Backup.find(context.replica().getSnapshot(), query.backupId());
    if (backup == null || !isHostOf(backup)) {
      throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "it does not host this backup");
    }
    BackupWorker worker = getWorker(backup);
    OpenBackup open = worker.awaitOpen(Deadline.after(QUERY_OPENING_TIMEOUT));
    if (open == null || query.position().isNone()) {
      open = worker.runCommand(this::updateCatalog);
    }
    return query.readPage(open.store.catalog, history -> isVisibleTo(history, reader)).encode();
  }

  @Override
  public void close() {
    context.replica().removeListener(listener);
    job.close();
    workersById.values().forEach(BackupWorker::close);
  }

  private OpenBackup updateCatalog(OpenBackup backup) {
    try {
      if (context.isReady().getAsBoolean()) {
        backup.updatePlan();
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.STORAGE_FAILURE) {
        throw e;
      }
      backup.markStale(); // A full disk must not prevent a restore.
    }
    return backup;
  }

  /** The copies of an excluded file are only for its owner and for this device. */
  private boolean isVisibleTo(FileHistory history, DeviceId reader) {
    Volume volume = context.replica().getSnapshot().getHousehold().volumes().get(history.volume());
    return reader.equals(context.replica().getDeviceId())
        || (volume != null && volume.host().equals(reader))
        || !context.isWithdrawn().test(history.file());
  }

  private void updateWorkers() {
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
