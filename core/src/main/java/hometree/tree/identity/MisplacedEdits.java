package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves the edits that a concurrent detachment has separated from the entry on which they were
 * made. The new revisions have timestamps just above the old ones, so they lose to later edits, and
 * two devices that both write them agree.
 */
public final class MisplacedEdits {
  /** {@code rejection} separates the record of {@code edit} from {@code origin}. */
  private record Misplacement(Revision edit, Id origin, Revision rejection) {}

  private MisplacedEdits() {}

  public static boolean hasMisplacedEdit(ReplicaSnapshot snapshot, Component component) {
    return component.hasRejectedEdge()
        && component.readAnnotations().values().stream()
            .anyMatch(annotation -> !listMisplacements(snapshot, component, annotation).isEmpty());
  }

  /** Moves the misplaced edits that the component of {@code member} stores. */
  public static void moveEdits(Transaction transaction, Id member) {
    Component component = Component.of(transaction.getSnapshot(), member);
    for (RecordState annotation : component.readAnnotations().values()) {
      for (Misplacement misplacement :
          listMisplacements(transaction.getSnapshot(), component, annotation)) {
        copyToOrigin(transaction, annotation, misplacement);
        revertEdit(transaction, component, misplacement.edit());
      }
    }
  }

  private static List<Misplacement> listMisplacements(
      ReplicaSnapshot snapshot, Component component, RecordState annotation) {
    return annotation.leaves().stream()
        .map(leaf -> findMisplacement(snapshot, component, leaf))
        .filter(Objects::nonNull)
        .toList();
  }

  private static @Nullable Misplacement findMisplacement(
      ReplicaSnapshot snapshot, Component component, Revision edit) {
    Id origin = EditOrigins.findUnassignedOrigin(snapshot, edit);
    if (origin == null || component.containsMember(origin)) {
      return null;
    }
    Component separated = Component.of(snapshot, origin);
    return component.listRejectedEdges().stream()
        .filter(half -> half.body().deleted() && half.body().size() == Edges.MARKING_REJECTION_SIZE)
        .filter(half -> separated.containsMember(half.body().parent()))
        .findFirst()
        .map(rejection -> new Misplacement(edit, origin, rejection))
        .orElse(null);
  }

  /** The edit also supersedes the detachment's copies of the values that it had superseded. */
  private static void copyToOrigin(
      Transaction transaction, RecordState annotation, Misplacement misplacement) {
    Revision edit = misplacement.edit();
    Id rejection = misplacement.rejection().id();
    AnnotationWriter writer = new AnnotationWriter(transaction, misplacement.origin());
    List<Revision> leaves = writer.readLeaves(edit.key().field());
    List<Revision> copies =
        leaves.stream()
            .filter(leaf ->
                leaf.id().stream() == rejection.stream()
                    && leaf.id().sequence() < rejection.sequence())
            .filter(leaf ->
                annotation.history().stream()
                    .anyMatch(earlier -> earlier.body().equals(leaf.body())))
            .toList();
    // The copy outranks the restored value, in case the two entries are attached again.
    long timestamp =
        copies.stream().mapToLong(Revision::timestamp).reduce(edit.timestamp() + 1, Math::max) + 1;
    if (!leaves.isEmpty() || !edit.body().deleted()) {
      writer.repeatEdit(edit, copies.stream().map(Revision::id).toList(), timestamp);
    }
  }

  /**
   * Restores the value before {@code edit}, unless the detachment or another edit has superseded
   * that too.
   */
  private static void revertEdit(Transaction transaction, Component component, Revision edit) {
    RecordState state = Objects.requireNonNull(transaction.getSnapshot().findState(edit.key()));
    AnnotationWriter writer = new AnnotationWriter(transaction, edit.key().subject());
    Revision previous =
        state.history().stream()
            .filter(
                earlier -> findMisplacement(transaction.getSnapshot(), component, earlier) == null)
            .findFirst()
            .orElse(null);
    if (previous != null
        && !previous.body().isMarker()
        && Objects.requireNonNull(transaction.findState(edit.key())).leaves().equals(List.of(edit))
        && writer.readLeaves(edit.key().field()).stream()
            .allMatch(leaf -> leaf.equals(edit) || leaf.compareTo(previous) < 0)) {
      writer.repeatEdit(previous, List.of(edit.id()), edit.timestamp() + 1);
    } else {
      AnnotationWriter.writeMarkers(transaction, List.of(edit));
    }
  }
}
