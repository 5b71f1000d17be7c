package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes a person's edits of one entry's annotations into one transaction.
 *
 * <p>An edit is a revision of the record that holds the component's winner, so its timestamp
 * exceeds that of every leaf. Leaves in other records are superseded by markers. A phone's edit has
 * its own timestamp instead, and loses to later ones that it had not seen.
 */
public final class AnnotationWriter {
  public static final Body REMOVAL = Body.ofTombstone(RecordType.PROPERTY);

  private final Transaction transaction;
  private final ReplicaSnapshot seenSnapshot;
  private final Id entry;
  private final Component component;
  private final List<Id> members;
  private boolean needsAnchor;

  /** Creates a writer for the disk entry {@code entry}, which must have been committed. */
  public AnnotationWriter(Transaction transaction, Id entry) {
    this(transaction, transaction.getSnapshot(), entry);
  }

  /**
   * Creates a writer that takes the anchor from {@code seenSnapshot}, in which the request was
   * validated: a scanner may have deleted the entry since.
   */
  public AnnotationWriter(Transaction transaction, ReplicaSnapshot seenSnapshot, Id entry) {
    this(transaction, seenSnapshot, entry, _ -> true);
  }

  /** Creates a writer that reads and writes only the members that {@code memberTest} accepts. */
  AnnotationWriter(
      Transaction transaction, ReplicaSnapshot seenSnapshot, Id entry, Predicate<Id> memberTest) {
    this.seenSnapshot = seenSnapshot;
    this.transaction = transaction;
    this.entry = entry;
    this.component = Component.of(transaction.getSnapshot(), entry);
    this.members = component.listMembers().stream().filter(memberTest).toList();
    this.needsAnchor =
        !component.isAnnotated() || Anchor.findStored(transaction.getSnapshot(), entry) == null;
  }

  /** Returns the component without the changes of the transaction. */
  public Component getComponent() {
    return component;
  }

  /** Returns the leaves of {@code field} with uncommitted ones, without markers, winner first. */
  public List<Revision> readLeaves(String field) {
    List<Revision> leaves = new ArrayList<>();
    for (Id member : members) {
      RecordState state = transaction.findState(new RecordKey(member, field));
      if (state != null) {
        leaves.addAll(state.leaves());
      }
    }
    leaves.removeIf(leaf -> leaf.body().isMarker());
    leaves.sort(Comparator.reverseOrder());
    return leaves;
  }

  /** Sets {@code field} as {@link Transaction#put(RecordKey, Body)} does for a single record. */
  public void putValue(String field, Body body) {
    supersedeLeaves(field, body, transaction.selectParents(readLeaves(field), body));
  }

  /** Removes the value of {@code field}, if it has one here or in a phone's base. */
  public void removeValue(String field) {
    List<Revision> leaves = readLeaves(field);
    Revision base = transaction.findClientBase(listKeys(field));
    if ((!leaves.isEmpty() && !leaves.getFirst().body().deleted())
        || (base != null && !base.body().deleted())) {
      putValue(field, REMOVAL);
    }
  }

  /**
   * Makes {@code body} the winner of {@code field}. It supersedes the leaves {@code parents} and
   * those with the same body as one of them; other leaves stay as conflicts.
   */
  public void supersedeLeaves(String field, Body body, Collection<Id> parents) {
    writeRevision(field, body, parents, entry, findClientTimestamp(field));
  }

  /** As {@link #supersedeLeaves}, with the field, body and origin of {@code leaf}. */
  public void keepLeaf(Revision leaf, Collection<Id> parents) {
    repeatEdit(leaf, parents, findClientTimestamp(leaf.key().field()));
  }

  /** As {@link #keepLeaf}. With a {@code timestamp}, the revision loses to later leaves. */
  void repeatEdit(Revision leaf, Collection<Id> parents, @Nullable Long timestamp) {
    Id origin = EditOrigins.findOrigin(transaction.getSnapshot(), component, leaf);
    String field = leaf.key().field();
    Id revision = writeRevision(field, leaf.body(), parents, origin, timestamp);
    ContentBinding binding = ContentBinding.findBinding(transaction.getSnapshot(), leaf);
    if (binding != null) {
      binding.writeTo(
          transaction,
          readLeaves(field).stream()
              .filter(written -> written.id().equals(revision))
              .findAny()
              .orElseThrow());
    }
  }

  private Id writeRevision(
      String field, Body body, Collection<Id> parents, Id origin, @Nullable Long timestamp) {
    List<Revision> leaves = readLeaves(field);
    if (needsAnchor && !body.deleted()) {
      writeAnchor();
    }
    if (leaves.isEmpty()) {
      return putRevision(new RecordKey(entry, field), body, List.of(), timestamp);
    }
    Revision winner = leaves.getFirst();
    List<Revision> superseded =
        Transaction.selectEqualLeaves(leaves, parents).stream()
            .filter(leaf ->
                timestamp == null
                    || leaf.timestamp() < timestamp
                    || !transaction.getSnapshot().covers(leaf.id()))
            .toList();
    List<Revision> foreign =
        superseded.stream().filter(leaf -> !leaf.key().equals(winner.key())).toList();
    // A replica that had a marker without its dependencies would show an older value, or none.
    // One that had an origin without them could take the edit for a misplaced one.
    if (!foreign.isEmpty() || !origin.equals(winner.key().subject())) {
      component.listEdgeRevisions().forEach(transaction::addDependency);
    }
    if (!foreign.isEmpty()) {
      transaction.addDependency(winner.id());
      writeMarkers(transaction, foreign);
    }
    Id revision = putRevision(winner.key(), body, superseded, timestamp);
    EditOrigins.writeOrigin(transaction, winner.key(), revision, origin);
    return revision;
  }

  /**
   * A link edit outranks its bases in every folder: members may have applied them to different
   * duplicates of a new folder, and a further one may yet apply them to this one.
   */
  private @Nullable Long findClientTimestamp(String field) {
    Long timestamp = transaction.findClientTimestamp(listKeys(field));
    if (timestamp == null || !field.startsWith(Fields.LINK_PREFIX)) {
      return timestamp;
    }
    return transaction.findClientTimestamp(
        component.readAnnotations().keySet().stream()
            .filter(other -> other.startsWith(Fields.LINK_PREFIX))
            .flatMap(other -> listKeys(other).stream())
            .toList());
  }

  private Id putRevision(
      RecordKey key, Body body, List<Revision> superseded, @Nullable Long timestamp) {
    List<Id> parents =
        superseded.stream().filter(leaf -> leaf.key().equals(key)).map(Revision::id).toList();
    return timestamp == null
        ? transaction.put(key, body, parents)
        : transaction.putWithTimestamp(key, body, parents, timestamp);
  }

  private List<RecordKey> listKeys(String field) {
    return members.stream().map(member -> new RecordKey(member, field)).toList();
  }

  /** Supersedes {@code leaves}, and their records' earlier markers, with one marker per record. */
  public static void writeMarkers(Transaction transaction, List<Revision> leaves) {
    for (RecordKey key : leaves.stream().map(Revision::key).distinct().toList()) {
      transaction.put(
          key,
          Body.MARKER,
          Objects.requireNonNull(transaction.findState(key)).leaves().stream()
              .filter(leaf -> leaf.body().isMarker() || leaves.contains(leaf))
              .map(Revision::id)
              .toList());
    }
  }

  /** Records what this device knows of the entry, which its owner may already have deleted. */
  public void writeAnchor() {
    needsAnchor = false;
    Anchor anchor = Anchor.describeEntry(seenSnapshot, entry);
    if (anchor != null) {
      anchor.writeTo(transaction, entry);
    }
  }
}
