package hometree.backup;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws the copies that an earlier host of a drive had published, unseen by the host that then
 * deleted their backup. Only those two devices do so, because any other could receive a copy of a
 * backup that was added again before its definition. Thread-safe.
 */
final class DeletedCopySweeper implements AutoCloseable {
  private static final int BATCH_SIZE = 1000;

  private final BackupContext context;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;

  // Confined to the job.
  private Set<String> sweptFields = Set.of();
  private @Nullable PlannedRows sweptRows;

  DeletedCopySweeper(BackupContext context) {
    this.context = context;
    job =
        context
            .scheduler()
            .createJob("withdrawing deleted copies", WorkClass.BLOCKING, this::withdrawCopies);
    listener = _ -> job.signalAfter(Scheduler.POLL_INTERVAL.dividedBy(10));
    context.replica().addListener(listener);
    job.signal();
  }

  @Override
  public void close() {
    context.replica().removeListener(listener);
    job.close();
  }

  /** Returns the {@link Backup#getCopyField} of each deleted backup. */
  private static Set<String> listDeletedFields(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    Set<String> fields = new HashSet<>();
    for (var volume : snapshot.getHousehold().volumes().keySet()) {
      snapshot.forEachProperty(
          table.findRecord(volume),
          row -> {
            String field = table.getField(table.getRecord(row));
            if (field.startsWith(Fields.BACKUP_PREFIX) && !snapshot.isLive(row)) {
              fields.add(
                  Fields.BACKUP_COPY_PREFIX + field.substring(Fields.BACKUP_PREFIX.length()));
            }
          });
    }
    return fields;
  }

  private void withdrawCopies() {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Set<String> fields = listDeletedFields(snapshot);
    if (fields.isEmpty()) {
      sweptFields = fields;
      return;
    }
    if (!context.isReady().getAsBoolean()) {
      job.signalAfter(Scheduler.POLL_INTERVAL);
      return;
    }
    RecordTable table = snapshot.getTable();
    List<RecordKey> keys = new ArrayList<>();
    for (int row =
            sweptRows != null && fields.equals(sweptFields) ? sweptRows.findNextRow(snapshot) : 0;
        row < snapshot.getRowCount();
        row++) {
      if (snapshot.isLive(row)
          && table.getType(row) == RecordType.PROPERTY
          && fields.contains(table.getField(table.getRecord(row)))
          && isAuthorOrHost(snapshot, table.readWinner(row))) {
        keys.add(table.readWinner(row).key());
      }
      if (!keys.isEmpty() && (keys.size() == BATCH_SIZE || row + 1 == snapshot.getRowCount())) {
        deleteProperties(keys);
        keys.clear();
      }
    }
    sweptFields = fields;
    sweptRows = PlannedRows.of(snapshot);
  }

  private boolean isAuthorOrHost(ReplicaSnapshot snapshot, Revision copy) {
    DeviceId self = context.replica().getDeviceId();
    Volume volume = snapshot.getHousehold().volumes().get(copy.body().parent());
    return snapshot.getAuthor(copy.id()).equals(self)
        || (volume != null && volume.host().equals(self));
  }

  private void deleteProperties(List<RecordKey> keys) {
    context
        .replica()
        .write(transaction -> {
          Set<String> fields = listDeletedFields(context.replica().getSnapshot());
          keys.stream()
              .filter(key -> fields.contains(key.field()))
              .forEach(key -> transaction.putResolved(key, Body.ofTombstone(RecordType.PROPERTY)));
          return true;
        });
  }
}
