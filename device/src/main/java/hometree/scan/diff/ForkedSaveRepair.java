package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.tree.identity.Component;

/**
 * Returns an ID from an editor's backup to the saved file. A device that lacked an earlier rename
 * of that file has followed its inode to the backup, and has recorded the new version as a new
 * file.
 */
final class ForkedSaveRepair {
  private ForkedSaveRepair() {}

  /**
   * Returns whether it has renamed {@code id}, which then duplicates the record of the new version.
   * The batch must hold no edit of it.
   */
  static boolean repairRecord(ScanContext context, Id id) {
    RecordState state = context.getSnapshot().findState(RecordKey.ofEntity(id));
    VolumePath backupPath = context.findPath(id);
    if (state == null || backupPath == null) {
      return false;
    }
    for (Revision leaf : state.conflicts()) {
      Body body = leaf.body();
      if (isBackupOf(state.winner().body(), body)
          && isUneditedSave(context.getSnapshot(), state.winner(), leaf)) {
        context
            .batch()
            .putResolved(leaf.key(), Records.carryBody(leaf, body.parent(), body.takenSeconds()));
        context.batch().commit();
        context
            .dirtyPaths()
            .onEntryChanged(backupPath.getParent().resolve(new FileName(body.data())));
        context.dirtyPaths().onEntryChanged(backupPath);
        return true;
      }
    }
    return false;
  }

  private static boolean isBackupOf(Body backup, Body original) {
    return backup.type() == RecordType.FILE
        && !backup.deleted()
        && !original.deleted()
        && backup.parent().equals(original.parent())
        && BackupNames.isBackupOf(backup.data(), original.data());
  }

  /**
   * Returns whether one scan found {@code backup} and a new file at the name of {@code leaf}, and
   * its device has not annotated the backup since.
   */
  private static boolean isUneditedSave(ReplicaSnapshot snapshot, Revision backup, Revision leaf) {
    Body original = leaf.body();
    RecordTable table = snapshot.getTable();
    long renameMillis =
        EntryHistory.readFrom(table, snapshot.findRow(backup.key())).revisions().stream()
            .filter(revision -> isBackupOf(revision.body(), original))
            // The history includes the lost scans, which may have recorded the first step of a
            // save.
            .filter(revision ->
                revision.id().stream() == backup.id().stream()
                    || revision.timestamp() > leaf.timestamp())
            .mapToLong(Revision::timestamp)
            .min()
            .orElseThrow();
    int row =
        new KnownEntries(snapshot, original.parent())
            .claimRow(new FileName(original.data()), RecordType.FILE);
    return row != RecordTable.NONE
        && Math.abs(
                EntryHistory.readFrom(table, row).revisions().getLast().timestamp() - renameMillis)
            <= EntryHistory.SAVE_WINDOW_MILLIS
        && Component.of(snapshot, backup.key().subject()).readAnnotations().values().stream()
            .map(RecordState::winner)
            .noneMatch(annotation ->
                annotation.timestamp() >= renameMillis
                    && snapshot.getAuthor(annotation.id()).equals(snapshot.getAuthor(backup.id())));
  }
}
