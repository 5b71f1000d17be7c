package hometree.scan;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The recent replacements that kept their ID because the old inode was not in the volume. If a scan
 * then finds that inode, on any volume of this device, the entry had moved and its name was reused.
 * Its record is deleted, so that an edge leads to the moved entry, and the name gets a new ID.
 */
final class AssumedSaves {
  private static final int MAX_SAVES = 1024;
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETENTION_NANOS =
      Duration.ofMillis(EntryHistory.SAVE_WINDOW_MILLIS).toNanos();

  private record Save(Revision replaced, Baseline baseline, long savedNanos, long savedMillis) {}

  private final Deque<Save> saves = new ArrayDeque<>();
  private @Nullable Long checkedNanos;

  void addSave(ScanContext context, Revision replaced, FileStatus status) {
    Baseline baseline = context.baselines().find(replaced.key().subject());
    if (baseline == null
        || baseline.identity() == status.identity()
        || !status.hasUniqueIdentity()) {
      return;
    }
    if (saves.size() == MAX_SAVES) {
      saves.removeFirst();
    }
    ScanEnvironment environment = context.environment();
    saves.add(
        new Save(
            replaced, baseline, environment.getMonotonicNanos(), environment.getWallClockMillis()));
  }

  /** Corrects the saves that have turned out to be moves, at most twice a second. */
  void correctSavesIfDue(ScanContext context) {
    long nowNanos = context.environment().getMonotonicNanos();
    if (saves.isEmpty()
        || (checkedNanos != null && nowNanos - checkedNanos < CHECK_INTERVAL_NANOS)) {
      return;
    }
    checkedNanos = nowNanos;
    boolean isScanning = context.identities().getDisks().isScanning();
    for (int count = saves.size(); count > 0; count--) {
      Save save = saves.removeFirst();
      if (hasMoved(context, save)) {
        deleteMovedRecord(context, save);
      } else if (isScanning || nowNanos - save.savedNanos() < RETENTION_NANOS) {
        saves.add(save);
      }
    }
  }

  /** An older entry with the inode is a hard link or a snapshot. */
  private static boolean hasMoved(ScanContext context, Save save) {

    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    long startMillis =
        Math.max(save.replaced().timestamp(), save.savedMillis() - EntryHistory.MOVE_WINDOW_MILLIS);
    return streamLiveRows(context, snapshot, save.baseline().identity())
        .anyMatch(row ->
            !BackupNames.isBackupName(table.readData(row))
                && EntryHistory.readFrom(table, row).getCreationMillis() > startMillis
                && !isInClonedDirectory(context, snapshot, row));
  }

  private static boolean isInClonedDirectory(
      ScanContext context, ReplicaSnapshot snapshot, int row) {
    Id directory = snapshot.getTable().getRecordId(snapshot.getTable().getParentRecord(row));
    long identity = context.identities().getDisks().findIdentity(directory);
    return streamLiveRows(context, snapshot, identity).count() > 1;
  }

  private static IntStream streamLiveRows(
      ScanContext context, ReplicaSnapshot snapshot, long identity) {
    return context.identities().getDisks().listEntries(identity).stream()
        .mapToInt(id -> Records.findRow(snapshot, id))
        .filter(row -> row != RecordTable.NONE && snapshot.isLive(row));
  }

  private static void deleteMovedRecord(ScanContext context, Save save) {
    context.batch().commit();
    Id id = save.replaced().key().subject();
    VolumePath path = context.findPath(id);
    ReplicaSnapshot snapshot = context.getSnapshot();
    if (path == null || Records.isDeleted(snapshot, id)) {
      return;
    }
    for (int row : Records.listChildRows(snapshot, id)) {
      MissingEntries.deleteSubtree(context, Records.getId(snapshot.getTable(), row));
    }
    // The last revision before the deletion must describe the entry that moved.
    Body replaced = save.replaced().body();
    Body restored = Records.carryBody(save.replaced(), replaced.parent(), replaced.takenSeconds());
    context.batch().reviseRecord(id, restored, save.baseline());
    context.batch().deleteRecord(id, restored.asDeleted());
    context.batch().commit();
    context.dirtyPaths().onEntryChanged(path);
  }
}
