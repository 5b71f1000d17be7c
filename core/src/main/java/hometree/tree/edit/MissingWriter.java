package hometree.tree.edit;

import static hometree.index.RecordTable.NONE;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.tree.MissingAttachment;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import hometree.tree.listing.TreeState;
import hometree.tree.view.Identities;
import hometree.tree.view.MissingEntries;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Attaches and dismisses missing entries in one transaction. */
final class MissingWriter {
  private final TreeState state;
  private final Transaction transaction;
  private final long firstSequence;

  /** The members of the components that this transaction has joined, which no snapshot shows. */
  private final Set<Id> attachedMembers = new HashSet<>();

  private int conflictCount;
  private int lostValueCount;
  private int remainingValueCount;

  MissingWriter(TreeState state, Transaction transaction) {
    this.state = state;
    this.transaction = transaction;
    firstSequence = transaction.getNextId().sequence();
  }

  MissingAttachment.Result attachEntries(List<MissingAttachment> attachments) {
    attachments.forEach(attachment -> attachEntry(attachment.id(), attachment.target()));
    return new MissingAttachment.Result(conflictCount, lostValueCount, remainingValueCount);
  }

  /** Gives the annotations of {@code id} to {@code target}, or for null to its alias's target. */
  private void attachEntry(Id id, @Nullable Id target) {
    checkChangeCount("attach");
    List<Revision> leaves = requireMissingLeaves(id);
    if (target == null && Identities.findDiskEntry(state, id) == NONE) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, id + " has no successor: name the entry to attach it to");
    }
    Id entry = Identities.resolveDiskEntry(state, target == null ? id : target);
    if (isDirectory(id) != isDirectory(entry)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot attach %s to %s: only one of them is a directory".formatted(id, entry));
    }
    AnnotationWriter writer = new AnnotationWriter(transaction, state.snapshot, entry);
    int memberCount =
        Component.of(state.snapshot, id).getMemberCount() + writer.getComponent().getMemberCount();
    if (!attachedMembers.addAll(Component.of(state.snapshot, id).listMembers())
        || !attachedMembers.addAll(writer.getComponent().listMembers())) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the request names %s or %s twice: use separate requests".formatted(id, entry));
    }
    if (isAlias(id) || memberCount > Component.MAX_MEMBERS) {
      transferWinners(leaves, writer);
    } else {
      writer.writeAnchor();
      Edges.writeEdge(transaction, id, entry);
      countConflicts(Component.of(transaction.getSnapshot(), id), writer.getComponent());
    }
  }

  private void countConflicts(Component missing, Component target) {
    Map<String, RecordState> attached = missing.readAnnotations();
    target
        .readAnnotations()
        .forEach((field, own) -> {
          RecordState other = attached.get(field);
          if (other != null && !other.winner().body().equals(own.winner().body())) {
            conflictCount++;
            lostValueCount += other.winner().compareTo(own.winner()) < 0 ? 1 : 0;
          }
        });
  }

  private void checkChangeCount(String verb) {
    if (transaction.getNextId().sequence() - firstSequence > AttributeWriter.MAX_CHANGES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the entries have over %d annotations: %s fewer in one request"
              .formatted(AttributeWriter.MAX_CHANGES, verb));
    }
  }

  void dismissEntry(Id id) {
    checkChangeCount("dismiss");
    List<Revision> leaves = requireMissingLeaves(id);
    if (isAlias(id)) {
      // A removal would itself be a value that has not reached the target.
      AnnotationWriter.writeMarkers(transaction, leaves);
      return;
    }
    AnnotationWriter writer = new AnnotationWriter(transaction, id);
    Component.of(state.snapshot, id)
        .readAnnotations()
        .forEach((field, annotation) -> {
          if (annotation.leaves().stream().anyMatch(leaf -> !leaf.body().deleted())) {
            writer.supersedeLeaves(
                field,
                AnnotationWriter.REMOVAL,
                annotation.leaves().stream().map(Revision::id).toList());
          }
        });
  }

  /**
   * Repeats the greatest of {@code leaves} in each field as an edit; other values stay missing. An
   * edge to an alias would also bring back the values that its target has since superseded.
   */
  private void transferWinners(List<Revision> leaves, AnnotationWriter writer) {
    Map<String, Body> winners = new TreeMap<>();
    leaves.forEach(leaf -> winners.putIfAbsent(leaf.key().field(), leaf.body()));
    winners.forEach(writer::putValue);
    List<Revision> transferred =
        leaves.stream()
            .filter(leaf -> leaf.body().equals(winners.get(leaf.key().field())))
            .toList();
    AnnotationWriter.writeMarkers(transaction, transferred);
    remainingValueCount += leaves.size() - transferred.size();
  }

  private List<Revision> requireMissingLeaves(Id id) {
    List<Revision> leaves =
        new MissingEntries(state).listMissingLeaves(Component.of(state.snapshot, id));
    // A scanner may have found the file since the state was derived.
    if (leaves.isEmpty()
        || !Component.of(state.snapshot, id)
            .listLiveMembers()
            .equals(Component.of(transaction.getSnapshot(), id).listLiveMembers())) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "no missing entry has the ID " + id + ": list the missing entries again");
    }
    return leaves;
  }

  private boolean isAlias(Id id) {
    return Identities.isAlias(state, state.table.findRecord(id));
  }

  private boolean isDirectory(Id id) {
    return state.table.getType(state.snapshot.findRow(RecordKey.ofEntity(id)))
        == RecordType.DIRECTORY;
  }
}
