package hometree.tree.edit;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.listing.TreeState;
import hometree.tree.structure.PlaceholderMoves;
import hometree.tree.view.Conflicts;
import hometree.tree.view.MergedConflicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Resolves one conflict by superseding the leaves that a person has seen. */
final class ConflictResolver {
  private ConflictResolver() {}

  /** Returns the conflicted record that has {@code revision} as a leaf. */
  static RecordKey findRecord(TreeState state, Id revision) {
    RecordKey key = Conflicts.findRecord(state, revision);
    if (key == null) {
      throw createStaleError(revision);
    }
    return key;
  }

  /**
   * Resolves the conflict of {@code key}, and its duplicates in the other records of a merged
   * folder.
   */
  static void resolveConflict(
      TreeState state, Transaction transaction, RecordKey key, Id keep, List<Id> discard) {
    RecordState conflict = Objects.requireNonNull(state.snapshot.findState(key));
    conflict.leaves().stream()
        .filter(leaf -> leaf.id().equals(keep) && leaf.body().type() == RecordType.FOLDER)
        .forEach(new FolderPlacement(state)::checkKeptLocation);
    List<RecordState> duplicates = MergedConflicts.listDuplicates(state, conflict);
    transaction.runWithCommonTimestamp(
        Stream.concat(Stream.of(key), duplicates.stream().map(RecordState::key)).toList(),
        () -> resolveRecords(state, transaction, conflict, duplicates, keep, discard));
  }

  private static void resolveRecords(
      TreeState state,
      Transaction transaction,
      RecordState conflict,
      List<RecordState> duplicates,
      Id keep,
      List<Id> discard) {
    resolveRecord(state, transaction, conflict, keep, discard);
    for (RecordState duplicate : duplicates) {
      Id kept = MergedConflicts.mapLeaves(state, conflict, List.of(keep), duplicate).getFirst();
      List<Id> discarded =
          MergedConflicts.mapLeaves(state, conflict, discard, duplicate).stream()
              .filter(leaf -> !leaf.equals(kept))
              .toList();
      if (!discarded.isEmpty()) {
        resolveRecord(state, transaction, duplicate, kept, discarded);
      }
    }
  }

  private static void resolveRecord(
      TreeState state, Transaction transaction, RecordState conflict, Id keep, List<Id> discard) {
    Id resolution = transaction.getNextId();
    writeResolution(transaction, conflict.key(), keep, discard);
    if (conflict.key().isEntity()
        && conflict.leaves().stream()
            .anyMatch(
                leaf -> leaf.id().equals(keep) && PlaceholderMoves.isMove(state.snapshot, leaf))) {
      PlaceholderMoves.writeMarker(transaction, resolution);
      return;
    }
    // A choice between two names of a placeholder deletes nothing more.
    if (conflict.key().isEntity()
        && conflict.leaves().stream()
            .anyMatch(leaf -> discard.contains(leaf.id()) && !leaf.body().deleted())) {
      new FolderWriter(state, transaction).extendDeletion(conflict.key().subject());
    }
  }

  private static void writeResolution(
      Transaction transaction, RecordKey key, Id keep, List<Id> discard) {
    if (discard.isEmpty() || discard.contains(keep)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "discard must name at least one revision, and not the revision in keep");
    }
    List<Id> parents = new ArrayList<>(discard);
    parents.add(keep);
    if (Fields.isAnnotation(key.field())) {
      AnnotationWriter writer = new AnnotationWriter(transaction, key.subject());
      writer.keepLeaf(getKeptLeaf(writer.readLeaves(key.field()), keep, discard), parents);
      return;
    }
    RecordState state = Objects.requireNonNull(transaction.findState(key));
    Body body = getKeptLeaf(state.leaves(), keep, discard).body();
    if (body.type().isDiskEntry()) {
      if (!body.equals(state.winner().body())) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "revision "
                + keep
                + " describes a disk, which only a scan can change: keep the winner "
                + state.winner().id()
                + " and rescan the volume");
      }
      body =
          withContentVersion(
              body, body.deleted() ? body.contentVersion() : state.winner().contentVersion());
    }
    transaction.put(key, body, parents);
  }

  private static Revision getKeptLeaf(List<Revision> leaves, Id keep, List<Id> discard) {
    discard.forEach(revision -> getLeaf(leaves, revision));
    return getLeaf(leaves, keep);
  }

  private static Revision getLeaf(List<Revision> leaves, Id revision) {
    return leaves.stream()
        .filter(leaf -> leaf.id().equals(revision))
        .findFirst()
        .orElseThrow(() -> createStaleError(revision));
  }

  private static Body withContentVersion(Body body, Id contentVersion) {
    return new Body(
        body.type(),
        body.deleted(),
        body.parent(),
        body.data(),
        body.size(),
        body.modifiedMillis(),
        body.takenSeconds(),
        contentVersion);
  }

  private static HometreeException createStaleError(Id revision) {
    return new HometreeException(
        ErrorCode.EDIT_CONFLICT,
        "revision "
            + revision
            + " is not an open revision of this conflict: list the conflicts again");
  }
}
