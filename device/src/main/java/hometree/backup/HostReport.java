package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;

/**
 * What only the host of a backup knows. It replicates, so every device can show it.
 *
 * @param keepDays the retention in force, which only the host can shorten
 * @param versionCount the copies of content that was replaced or deleted
 * @param suspendingFileCount the files whose overwrite or deletion has suspended expiry, or 0
 * @param damagedCount the copies that failed verification and have not been fetched again
 * @param problem why copying fails, or empty
 */
public record HostReport(
    int keepDays,
    long versionCount,
    long versionBytes,
    long suspendingFileCount,
    long damagedCount,
    String problem) {
  static HostReport read(ReplicaSnapshot snapshot, Backup backup) {
    Revision winner = snapshot.findWinner(getKey(backup));
    if (winner == null || winner.body().deleted()) {
      return new HostReport(0, 0, 0, 0, 0, "");
    }
    ByteReader reader = new ByteReader(winner.body().data());
    return new HostReport(
        reader.readCount(Backup.MAX_KEEP_DAYS),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString());
  }

  static RecordKey getKey(Backup backup) {
    return new RecordKey(backup.volume(), Fields.BACKUP_STATE_PREFIX + backup.id());
  }

  HostReport withProblem(String newProblem) {
    return new HostReport(
        keepDays, versionCount, versionBytes, suspendingFileCount, damagedCount, newProblem);
  }

  void publishIfChanged(Replica replica, Backup backup) {
    if (!equals(read(replica.getSnapshot(), backup))) {
      ByteWriter writer =
          new ByteWriter()
              .writeVarint(keepDays)
              .writeVarint(versionCount)
              .writeVarint(versionBytes);
      writer.writeVarint(suspendingFileCount).writeVarint(damagedCount).writeString(problem);
      Body body = Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray());
      replica.write(transaction -> transaction.putResolved(getKey(backup), body));
    }
  }
}
