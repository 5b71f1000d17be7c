package hometree.scan;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replication.Transaction;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Passes the ID and the attributes of a deleted entry on to a live one. */
final class Aliases {
  /** A revision to write on the target. It leaves the target's own values as open conflicts. */
  record Copy(RecordKey key, Body body, List<Id> parents) {
    void writeTo(Transaction transaction) {
      transaction.put(key, body, parents);
    }
  }

  private Aliases() {}

  static void createAlias(Transaction transaction, Id source, Id target) {
    Records.putResolved(
        transaction,
        new RecordKey(source, Fields.ALIAS),
        Body.of(RecordType.PROPERTY, target, new byte[0]));
    listCopies(transaction.getSnapshot(), source, target)
        .forEach(copy -> copy.writeTo(transaction));
  }

  /** Returns the states of the attributes, tags and links of {@code entry}, removed ones too. */
  static List<RecordState> listAttributes(ReplicaSnapshot snapshot, Id entry) {
    RecordTable table = snapshot.getTable();
    List<RecordState> attributes = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(entry),
        row -> {
          String field = table.getField(table.getRecord(row));
          if (!field.equals(Fields.ALIAS)
              && !field.equals(Fields.SHA256)
              && !field.equals(Fields.FINGERPRINT)) {
            attributes.add(table.readState(row));
          }
        });
    return attributes;
  }

  /** Returns the values of {@code source} that {@code target} has never had, winners last. */
  static List<Copy> listCopies(ReplicaSnapshot snapshot, Id source, Id target) {
    List<Copy> copies = new ArrayList<>();
    for (RecordState attribute : listAttributes(snapshot, source)) {
      RecordKey key = new RecordKey(target, attribute.key().field());
      RecordState present = snapshot.findState(key);
      List<Body> presentBodies = present == null ? List.of() : listBodies(present);
      List<Body> supersededBodies = attribute.history().stream().map(Revision::body).toList();
      List<Id> parents =
          (present == null ? Stream.<Revision>of() : present.leaves().stream())
              .filter(leaf -> supersededBodies.contains(leaf.body()))
              .map(Revision::id)
              .toList();
      for (Revision leaf : attribute.leaves().reversed()) {
        if (!presentBodies.contains(leaf.body()) && !(leaf.body().deleted() && parents.isEmpty())) {
          copies.add(new Copy(key, leaf.body(), parents));
        }
      }
    }
    return copies;
  }

  private static List<Body> listBodies(RecordState state) {
    return Stream.concat(state.leaves().stream(), state.history().stream())
        .map(Revision::body)
        .toList();
  }
}
