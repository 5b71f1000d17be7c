package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.FileName;

/**
 * A live entry on a hosted volume, in its current {@code row}.
 *
 * @param localRecordMillis the time of its oldest retained revision on this device's clock
 */
record Candidate(int row, Id volume, EntryHistory history, long localRecordMillis) {
  static Candidate readFrom(MatchContext context, int row) {
    ReplicaSnapshot snapshot = context.snapshot();
    RecordTable table = snapshot.getTable();
    EntryHistory history = context.readCorrectedHistory(row);
    return new Candidate(
        row,
        VolumeRoles.findVolume(snapshot, table.getRecord(row)),
        history,
        context.computeLocalMillis(history.revisions().getLast()));
  }

  Revision getWinner() {
    return history.revisions().getFirst();
  }

  Id getId() {
    return getWinner().key().subject();
  }

  FileName getName() {
    return new FileName(getWinner().body().data());
  }
}
