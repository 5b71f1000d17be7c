package hometree.backup;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.tree.column.Digests;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.Fingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells the household which content version of each file a backup holds. */
final class CopyPublisher {
  private static final int BATCH_SIZE = 1000;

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
      Revision listed = snapshot.findWinner(RecordKey.ofEntity(history.file()));
      if (listed == null || history.isDirectory()) {
        continue;
      }
      Copy copy = selectCopy(snapshot, history, listed);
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

  /** Publishes each history of {@code catalog}, and withdraws the copies of all other files. */
  static void publishCatalog(Replica replica, Backup backup, Catalog catalog) {
    catalog.index.forEachPage(page -> publishCopies(replica, backup, page));
    withdrawCopies(replica, backup, file -> catalog.index.findHistory(file) == null);
  }

  /** Withdraws the published copies of the files that {@code isAbsent} accepts. */
  static void withdrawCopies(Replica replica, Backup backup, Predicate<Id> isAbsent) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordTable table = snapshot.getTable();
    String field = backup.getCopyField();
    List<FileHistory> absent = new ArrayList<>();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (snapshot.isLive(row)
          && table.getType(row) == RecordType.PROPERTY
          && table.getField(table.getRecord(row)).equals(field)) {
        Id file = table.readWinner(row).key().subject();
        if (isAbsent.test(file)) {
          absent.add(FileHistory.createEmpty(file, false));
        }
      }
      if (absent.size() == BATCH_SIZE || row + 1 == snapshot.getRowCount()) {
        publishCopies(replica, backup, absent);
        absent.clear();
      }
    }
  }

  /** No record can name a version whose revision is pending or lost; see {@link RevisionState}. */
  private static @Nullable Copy selectCopy(
      ReplicaSnapshot snapshot, FileHistory history, Revision listed) {
    // A version is no copy to rely on, unless it never expires.
    if (history.streamOpenSpans().findAny().isEmpty()
        && (listed.body().deleted() || !Expirer.isOwnerRetired(snapshot, history))) {
      return null;
    }
    if (history.hasIntactCopy(listed.contentVersion())) {
      return history.findCopy(listed.contentVersion());
    }
    return history
        .withCopies(
            history.copies().stream().filter(copy -> snapshot.covers(copy.version())).toList())
        .findNewestIntactCopy();
  }
}
