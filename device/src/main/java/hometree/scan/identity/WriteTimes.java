package hometree.scan.identity;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Stores locally when a revision vacated a path, if its timestamp does not tell. A timestamp is
 * raised above its predecessor's, which a clock that was ahead, such as that of a drive's previous
 * host, leaves in the future.
 */
public final class WriteTimes {
  private WriteTimes() {}

  /** Stores {@code nowMillis} for the revision of {@code id} that was just given {@code body}. */
  public static void recordIfRaised(Transaction transaction, Id id, Body body, long nowMillis) {
    if (!body.deleted() && !BackupNames.mayBeBackup(body.data())) {
      return;
    }
    Revision winner =
        Objects.requireNonNull(transaction.findState(RecordKey.ofEntity(id))).winner();
    if (winner.timestamp() > nowMillis + 1) {
      byte[] value = new ByteWriter().writeSignedVarint(nowMillis).toByteArray();
      transaction.putLocal(new Mutation(createKey(winner.id()), value));
    }
  }

  /** Returns {@code history} with each stored time in place of the revision's timestamp. */
  public static EntryHistory correctTimestamps(KeyValueStore store, EntryHistory history) {
    List<Revision> revisions = new ArrayList<>(history.revisions());
    for (int index = 0; index < revisions.size(); index++) {
      Revision revision = revisions.get(index);
      // A bare tombstone retains no predecessor.
      boolean mayBeRaised =
          index == revisions.size() - 1
              ? revision.body().isCompactTombstone()
              : revision.timestamp() == revisions.get(index + 1).timestamp() + 1;
      byte[] stored = mayBeRaised ? store.get(createKey(revision.id())) : null;
      if (stored != null) {
        long millis = new ByteReader(stored).readSignedVarint();
        revisions.set(index, new Revision(revision.key(), revision.id(), millis, revision.body()));
      }
    }
    return new EntryHistory(revisions);
  }

  private static byte[] createKey(Id revision) {
    return KeySpace.SCAN.startKey().writeByte('v').writeId(revision).toByteArray();
  }
}
