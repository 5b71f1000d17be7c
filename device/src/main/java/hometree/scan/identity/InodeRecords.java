package hometree.scan.identity;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and writes {@link Fields#INODE}, which outlives the baselines of a device. */
public final class InodeRecords {
  private InodeRecords() {}

  /** Visits each entry that has a recorded identity. Reads the type of every row. */
  public static void forEachIdentity(ReplicaSnapshot snapshot, BiConsumer<Id, Long> action) {
    RecordTable table = snapshot.getTable();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (table.getType(row) == RecordType.PROPERTY
          && snapshot.isLive(row)
          && table.getField(table.getRecord(row)).equals(Fields.INODE)) {
        Revision winner = table.readWinner(row);
        action.accept(winner.key().subject(), decodeIdentity(winner));
      }
    }
  }

  static long findIdentity(ReplicaSnapshot snapshot, Id entry) {
    return decodeIdentity(snapshot.findWinner(new RecordKey(entry, Fields.INODE)));
  }

  static void writeIdentity(Transaction transaction, Id entry, long identity) {
    transaction.putResolved(
        new RecordKey(entry, Fields.INODE),
        Body.of(RecordType.PROPERTY, Id.NONE, new ByteWriter().writeLong(identity).toByteArray()));
  }

  public static long decodeIdentity(@Nullable Revision winner) {
    return winner == null || winner.body().data().length != Long.BYTES
        ? AttachedDisks.UNKNOWN_IDENTITY
        : new ByteReader(winner.body().data()).readLong();
  }
}
