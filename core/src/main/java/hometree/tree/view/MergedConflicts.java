package hometree.tree.view;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.tree.column.Names;
import hometree.tree.listing.TreeState;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** An edit of a merged folder writes each of its records, so their conflicts are one conflict. */
public final class MergedConflicts {
  /** Merged records can differ in their parents' IDs, and keep their spellings when deleted. */
  private record Value(boolean isDeleted, String foldedParentPath, String text) {}

  private MergedConflicts() {}

  /**
   * Returns the conflicts between the same values in the records that are merged with that of
   * {@code conflict}.
   */
  public static List<RecordState> listDuplicates(TreeState state, RecordState conflict) {
    Id id = conflict.key().subject();
    if (!state.folders.records.contains(state.table.findRecord(id))) {
      return List.of();
    }
    FolderTree.Node node = state.folders.findNode(id);
    List<Id> mergedIds =
        node == null
            ? DeletedFolders.listDeletedTogether(state, id)
            : node.records.stream().map(FolderRecord::id).toList();
    return mergedIds.stream()
        .filter(other -> !other.equals(id))
        .map(other -> state.snapshot.findState(new RecordKey(other, conflict.key().field())))
        .filter(Objects::nonNull)
        .filter(other -> collectValues(state, other).equals(collectValues(state, conflict)))
        .toList();
  }

  /**
   * Returns the leaves of {@code duplicate} that have the values of the leaves {@code ids} of
   * {@code conflict}.
   */
  public static List<Id> mapLeaves(
      TreeState state, RecordState conflict, List<Id> ids, RecordState duplicate) {
    List<Value> values =
        conflict.leaves().stream()
            .filter(leaf -> ids.contains(leaf.id()))
            .map(leaf -> decodeValue(state, leaf))
            .toList();
    return duplicate.leaves().stream()
        .filter(leaf -> values.contains(decodeValue(state, leaf)))
        .map(Revision::id)
        .toList();
  }

  private static Set<Value> collectValues(TreeState state, RecordState conflict) {
    return conflict.leaves().stream()
        .map(leaf -> decodeValue(state, leaf))
        .collect(Collectors.toSet());
  }

  private static Value decodeValue(TreeState state, Revision leaf) {
    Body body = leaf.body();
    String text =
        leaf.key().isEntity()
            ? FolderRecord.decodeInitialDefinition(body).name()
            : body.decodeText();
    return new Value(
        body.deleted(),
        Names.foldText(DeletedFolders.getLastPath(state, body.parent())),
        body.deleted() ? Names.foldText(text) : text);
  }
}
