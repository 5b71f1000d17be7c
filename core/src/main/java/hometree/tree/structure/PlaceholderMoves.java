package hometree.tree.structure;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the renames and moves of a placeholder from deletions. Both have a deleted body. */
public final class PlaceholderMoves {
  /** A folder's property, whose {@link Body#modifiedMillis} is the timestamp of such a move. */
  static final String FIELD = "placeholder_move";

  private PlaceholderMoves() {}

  /**
   * Marks {@code move}, a revision in {@code transaction}. A salvage keeps its timestamp, but not
   * its ID.
   */
  public static void writeMarker(Transaction transaction, Id move) {
    Revision revision = transaction.listRevisionsFrom(move).getFirst();
    transaction.putResolved(
        new RecordKey(revision.key().subject(), FIELD),
        new Body(
            RecordType.PROPERTY,
            false,
            Id.NONE,
            new byte[0],
            0,
            revision.timestamp(),
            Body.NO_DATE,
            Id.NONE));
  }

  public static boolean isMove(ReplicaSnapshot snapshot, Revision revision) {
    return revision.body().type() == RecordType.FOLDER
        && Stream.ofNullable(snapshot.findState(new RecordKey(revision.key().subject(), FIELD)))
            .flatMap(
                markers -> Stream.concat(markers.leaves().stream(), markers.history().stream()))
            .anyMatch(marker ->
                marker.body().modifiedMillis() == revision.timestamp()
                    && snapshot.getAuthor(marker.id()).equals(snapshot.getAuthor(revision.id())));
  }

  /**
   * Returns whether {@code revision} of a folder is deleted, and no move whose deletion was undone.
   */
  public static boolean isDeleted(ReplicaSnapshot snapshot, Revision revision) {
    if (!revision.body().deleted() || !isMove(snapshot, revision)) {
      return revision.body().deleted();
    }
    RecordState deletions =
        snapshot.findState(new RecordKey(revision.key().subject(), Fields.DELETED_EDITS));
    return deletions == null || !FolderRecord.joinVectors(deletions).getEntries().isEmpty();
  }

  /**
   * Returns the parent that the folder {@code id} had before it was moved as a placeholder, or null
   * if it was not, or has been deleted itself.
   */
  public static @Nullable Id findFormerParent(ReplicaSnapshot snapshot, Id id) {
    RecordState location = Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(id)));
    if (!isMove(snapshot, location.winner())) {
      return null;
    }
    return Stream.concat(location.leaves().stream(), location.history().stream())
        .filter(revision -> !isMove(snapshot, revision))
        .max(Comparator.naturalOrder())
        .map(Revision::body)
        .filter(body -> !body.deleted())
        .map(Body::parent)
        .orElse(null);
  }

  /** Returns whether the winner of the folder {@code record} {@linkplain #isDeleted is deleted}. */
  public static boolean hasOwnDeletion(ReplicaSnapshot snapshot, int record) {
    int row = snapshot.findRow(record);
    return snapshot.getTable().isDeleted(row)
        && isDeleted(snapshot, snapshot.getTable().readWinner(row));
  }
}
