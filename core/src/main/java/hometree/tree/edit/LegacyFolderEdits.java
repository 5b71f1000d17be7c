package hometree.tree.edit;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.util.List;
import java.util.Objects;

/**
 * Version 0.1.0 wrote a new rule or grouping into the folder's own record, where a property hides
 * it. If no revision of the property had seen that value, this class adds it as a conflict.
 */
public final class LegacyFolderEdits {
  private final Replica replica;
  private FolderTree checkedFolders = FolderTree.EMPTY;

  public LegacyFolderEdits(Replica replica) {
    this.replica = replica;
  }

  public synchronized void writeConflicts(FolderTree folders) {
    if (folders.equals(checkedFolders)) {
      return;
    }
    for (Id id : folders.getLiveIds()) {
      writeConflict(id, Fields.RULE);
      writeConflict(id, Fields.GROUP_BY);
    }
    checkedFolders = folders;
  }

  private void writeConflict(Id id, String field) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.findWinner(new RecordKey(id, field)) == null) {
      return;
    }
    // The edit may have lost the folder's record to a concurrent rename.
    RecordState folder = Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(id)));
    for (Revision leaf : folder.leaves()) {
      writeHiddenValue(leaf, field, leaf.equals(folder.winner()));
    }
  }

  private void writeHiddenValue(Revision folder, String field, boolean isWinner) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordState property =
        Objects.requireNonNull(snapshot.findState(new RecordKey(folder.key().subject(), field)));
    DeviceId author = snapshot.getAuthor(folder.id());
    // A second writer could reopen the conflict after its resolution.
    boolean isWriter =
        author.equals(replica.getDeviceId())
            || snapshot.getHousehold().retiredDevices().contains(author);
    String value = FolderRecord.decodeInitialValue(folder.body(), field);
    if (isWriter
        && !folder.body().deleted()
        && !value.equals(property.winner().body().decodeText())
        && !FolderRecord.hasSeenValue(property, folder.body())) {
      Body body = FolderRecord.encodeProperty(field, value, folder.body());
      // A value that has lost must not replace the one that the folder shows.
      long losingTimestamp = Math.min(folder.timestamp(), property.winner().timestamp() - 1);
      replica.write(transaction ->
          isWinner
              ? transaction.put(property.key(), body, List.of())
              : transaction.putSalvaged(property.key(), body, losingTimestamp, List.of()));
    }
  }
}
