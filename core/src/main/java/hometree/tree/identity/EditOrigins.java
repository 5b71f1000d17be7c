package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the member on which a person made an edit. */
public final class EditOrigins {
  /** The size of an origin whose edit a detachment has assigned to a side. */
  private static final long ASSIGNED_SIZE = 1;

  private EditOrigins() {}

  /** Returns the origin of {@code revision}, or its subject if {@code component} has no other. */
  public static Id findOrigin(ReplicaSnapshot snapshot, Component component, Revision revision) {
    return streamBodies(snapshot, revision)
        .map(Body::parent)
        .filter(component::containsMember)
        .findFirst()
        .orElse(revision.key().subject());
  }

  /** Returns the other entry on which {@code edit} was made, unless that is marked as assigned. */
  static @Nullable Id findUnassignedOrigin(ReplicaSnapshot snapshot, Revision edit) {
    List<Body> bodies = streamBodies(snapshot, edit).toList();
    return bodies.isEmpty() || bodies.stream().anyMatch(body -> body.size() == ASSIGNED_SIZE)
        ? null
        : bodies.getFirst().parent();
  }

  /** Records that a detachment has seen {@code edit}, so that it stays in its record. */
  static void markAssigned(Transaction transaction, Revision edit) {
    Id origin = findUnassignedOrigin(transaction.getSnapshot(), edit);
    if (origin != null) {
      transaction.putResolved(createKey(edit.key()), createBody(origin, edit.id(), ASSIGNED_SIZE));
    }
  }

  /** Returns the retained origins of the edits that the record {@code annotation} stores. */
  static Stream<Revision> streamOrigins(ReplicaSnapshot snapshot, RecordKey annotation) {
    return Stream.ofNullable(snapshot.findState(createKey(annotation)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()));
  }

  /** Records that {@code revision} of the annotation {@code key} is an edit of {@code origin}. */
  static void writeOrigin(Transaction transaction, RecordKey key, Id revision, Id origin) {
    if (!origin.equals(key.subject())) {
      transaction.putResolved(createKey(key), createBody(origin, revision, 0));
    }
  }

  private static Stream<Body> streamBodies(ReplicaSnapshot snapshot, Revision edit) {
    return streamOrigins(snapshot, edit.key())
        .map(Revision::body)
        .filter(body -> body.contentVersion().equals(edit.id()));
  }

  private static Body createBody(Id origin, Id revision, long size) {
    return new Body(
        RecordType.PROPERTY, false, origin, new byte[0], size, 0, Body.NO_DATE, revision);
  }

  private static RecordKey createKey(RecordKey annotation) {
    return new RecordKey(annotation.subject(), Fields.ORIGIN_PREFIX + annotation.field());
  }
}
