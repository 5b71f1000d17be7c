package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.tree.column.Digests;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.Fingerprint;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the household which content version of each file a backup holds. */
final class CopyPublisher {
  private CopyPublisher() {}

  /**
   * Writes the properties that differ from {@code histories}. A copy's digest is recorded too: with
   * it, the owner keeps the content version of a renamed file, which is then not fetched again.
   */
  static void publishCopies(Replica replica, Backup backup, Collection<FileHistory> histories) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Map<RecordKey, Body> copies = new LinkedHashMap<>();
    Map<RecordKey, Body> digests = new LinkedHashMap<>();
    for (FileHistory history : histories) {
      if (!snapshot.covers(history.revision())) {
        continue;
      }
      Copy copy =
          history.streamOpenSpans().findAny().isPresent() ? history.findNewestIntactCopy() : null;
      RecordKey key = new RecordKey(history.file(), backup.getCopyField());
      Revision published = snapshot.findWinner(key);
      if (copy == null) {
        if (published != null && !published.body().deleted()) {
          copies.put(key, Body.ofTombstone(RecordType.PROPERTY));
        }
        continue;
      }
      Body body = BackupCopies.encodeBody(backup.volume(), copy.version());
      if (published == null || !published.body().equals(body)) {
        copies.put(key, body);
        if (copy.size() > 0
            && Fingerprint.findSha256(snapshot, history.file(), copy.version()) == null) {
          digests.put(
              new RecordKey(history.file(), Fields.SHA256),
              Digests.encodeBody(copy.version(), HexFormat.of().parseHex(copy.sha256())));
        }
      }
    }
    if (!copies.isEmpty()) {
      replica.write(transaction -> {
        digests.forEach((key, body) -> Digests.putIfCurrent(transaction, key, body));
        copies.forEach(transaction::putResolved);
        return true;
      });
    }
  }
}
