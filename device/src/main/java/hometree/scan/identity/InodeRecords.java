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

  /** A file's record names the content version of {@code entry}, which orders it among saves. */
  static void writeIdentity(Transaction transaction, Revision entry, long identity) {
    byte[] data = new ByteWriter().writeLong(identity).toByteArray();
    Id contentVersion = entry.body().type() == RecordType.FILE ? entry.contentVersion() : Id.NONE;
    transaction.putResolved(
        new RecordKey(entry.key().subject(), Fields.INODE),
        new Body(RecordType.PROPERTY, false, Id.NONE, data, 0, 0, Body.NO_DATE, contentVersion));
  }

  public static long decodeIdentity(@Nullable Revision winner) {
    return winner == null || winner.body().data().length != Long.BYTES
        ? AttachedDisks.UNKNOWN_IDENTITY
        : new ByteReader(winner.body().data()).readLong();
  }
}
