package hometree.tree.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replica.Transaction;

/**
 * The marker of a directory that a device has pinned. Scanners follow its moves as they do those of
 * a directory whose annotations were removed, so that its ID still resolves.
 */
public final class PinnedDirectories {
  /** On a directory. The value is empty, and unpinning keeps it. */
  public static final String FIELD = "pinned";

  private PinnedDirectories() {}

  public static boolean hasMarker(ReplicaSnapshot snapshot, Id directory) {
    return snapshot.findRow(new RecordKey(directory, FIELD)) != RecordTable.NONE;
  }

  /** Returns the ID of the marker's revision. */
  public static Id writeMarker(Transaction transaction, Id directory) {
    // The owner cannot sample a directory that it has deleted before the marker arrives.
    if (transaction.findState(new RecordKey(directory, Fields.SAMPLE)) == null) {
      DirectorySample.sampleDirectory(transaction.getSnapshot(), directory)
          .writeTo(transaction, directory);
    }
    return transaction.putResolved(new RecordKey(directory, FIELD), Body.ofText(""));
  }
}
