package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.stream.Stream;

/** Reads and writes the member on which a person made an edit. */
public final class EditOrigins {
  private EditOrigins() {}

  /** Returns the origin of {@code revision}, or its subject if {@code component} has no other. */
  public static Id findOrigin(ReplicaSnapshot snapshot, Component component, Revision revision) {
    return streamOrigins(snapshot, revision.key())
        .map(Revision::body)
        .filter(body -> body.contentVersion().equals(revision.id()))
        .map(Body::parent)
        .filter(component::containsMember)
        .findFirst()
        .orElse(revision.key().subject());
  }

  /** Returns the retained origins of the edits that the record {@code annotation} stores. */
  static Stream<Revision> streamOrigins(ReplicaSnapshot snapshot, RecordKey annotation) {
    return Stream.ofNullable(snapshot.findState(createKey(annotation)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()));
  }

  /** Records that {@code revision} of the annotation {@code key} is an edit of {@code origin}. */
  static void writeOrigin(Transaction transaction, RecordKey key, Id revision, Id origin) {
    if (!origin.equals(key.subject())) {
      transaction.putResolved(
          createKey(key),
          new Body(RecordType.PROPERTY, false, origin, new byte[0], 0, 0, Body.NO_DATE, revision));
    }
  }

  private static RecordKey createKey(RecordKey annotation) {
    return new RecordKey(annotation.subject(), Fields.ORIGIN_PREFIX + annotation.field());
  }
}
