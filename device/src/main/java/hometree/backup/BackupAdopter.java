package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedDirectory;
import hometree.model.Id;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.volume.ManagedFlag;
import hometree.scan.volume.VolumeRegistrar;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Continues the backups of a removed managed volume when its directory is added again, which gives
 * it a new ID. Thread-safe.
 */
final class BackupAdopter implements AutoCloseable {
  private final BackupContext context;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;

  /** The IDs of the successors that have been looked for. Confined to the job. */
  private final Set<String> checkedIds = new HashSet<>();

  BackupAdopter(BackupContext context) {
    this.context = context;
    job = context.scheduler().createJob("adopting backups", WorkClass.BLOCKING, this::adoptBackups);
    listener = _ -> job.signalAfter(Scheduler.POLL_INTERVAL.dividedBy(10));
    context.replica().addListener(listener);
    job.signal();
  }

  @Override
  public void close() {
    context.replica().removeListener(listener);
    job.close();
  }

  private void adoptBackups() {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    List<Backup> orphans = Backup.listOrphans(snapshot);
    if (!orphans.isEmpty()) {
      VolumeRegistrar.listActiveVolumes(snapshot.getHousehold())
          .forEach((id, volume) -> {
            if (volume.host().equals(context.replica().getDeviceId())
                && ManagedFlag.isManaged(snapshot, id)) {
              orphans.forEach(orphan -> adoptBackup(orphan, id));
            }
          });
    }
  }

  private void adoptBackup(Backup orphan, Id volume) {
    Backup successor = orphan.moveTo(volume);
    if (checkedIds.contains(successor.id())) {
      return;
    }
    ManagedDirectory directory = context.directories().apply(volume);
    if (directory == null || !context.isReady().getAsBoolean()) {
      job.signalAfter(Scheduler.POLL_INTERVAL); // Attaching a volume need not write a record.
      return;
    }
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    if (Backup.find(snapshot, successor.id()) == null
        && BackupLayout.find(directory, successor, snapshot) != null) {
      Backup stopped = orphan.withSettings(orphan.keepDays(), true);
      context
          .replica()
          .write(transaction -> {
            transaction.putResolved(stopped.getKey(), stopped.encodeBody());
            return transaction.putResolved(successor.getKey(), successor.encodeBody());
          });
    }
    checkedIds.add(successor.id());
  }
}
