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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An edit of a merged folder writes each of its records, so their conflicts are one conflict. */
public final class MergedConflicts {
  /** Merged records can differ in their parents' IDs and in the case of their names. */
  private record Value(boolean isDeleted, String foldedParentPath, String text) {}

  private record ConflictKey(String field, Set<Value> values) {}

  private MergedConflicts() {}

  /**
   * Returns a test that is false only for a conflict without {@linkplain #listDuplicates
   * duplicates}, whose search visits every folder. {@code conflicts} must include those of all
   * folders.
   */
  static Predicate<RecordState> createDuplicateFilter(
      TreeState state, Stream<RecordState> conflicts) {
    Predicate<RecordState> isFolder =
        conflict ->
            state.folders.records.contains(state.table.findRecord(conflict.key().subject()));
    Function<RecordState, ConflictKey> createKey =
        conflict -> new ConflictKey(conflict.key().field(), collectValues(state, conflict));
    Map<ConflictKey, List<RecordKey>> recordsByKey =
        conflicts
            .filter(isFolder)
            .collect(
                Collectors.groupingBy(
                    createKey, Collectors.mapping(RecordState::key, Collectors.toList())));
    return isFolder.and(conflict -> {
      ConflictKey key = createKey.apply(conflict);
      // A single value can equal that of a record without a conflict.
      return key.values().size() == 1
          || !recordsByKey.getOrDefault(key, List.of()).stream().allMatch(conflict.key()::equals);
    });
  }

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
    return Stream.concat(
            node == null ? Stream.empty() : node.records.stream().map(FolderRecord::id),
            state.folders.isLive(id)
                ? Stream.empty()
                : DeletedFolders.listDeletedTogether(state, id).stream())
        .distinct()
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
    Map<Id, Value> values = decodeValues(state, conflict);
    values.keySet().retainAll(ids);
    return decodeValues(state, duplicate).entrySet().stream()
        .filter(leaf -> values.containsValue(leaf.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Set<Value> collectValues(TreeState state, RecordState conflict) {
    return Set.copyOf(decodeValues(state, conflict).values());
  }

  /** Returns the value of each leaf. Names are folded, unless the conflict is about their case. */
  private static Map<Id, Value> decodeValues(TreeState state, RecordState conflict) {
    Map<Id, Value> exact = new LinkedHashMap<>();
    Map<Id, Value> folded = new LinkedHashMap<>();
    for (Revision leaf : conflict.leaves()) {
      Body body = leaf.body();
      String parentPath = Names.foldText(DeletedFolders.getLastPath(state, body.parent()));
      String text =
          leaf.key().isEntity()
              ? FolderRecord.decodeInitialDefinition(body).name()
              : body.decodeText();
      exact.put(leaf.id(), new Value(body.deleted(), parentPath, text));
      folded.put(leaf.id(), new Value(body.deleted(), parentPath, Names.foldText(text)));
    }
    return conflict.key().isEntity()
            && Set.copyOf(folded.values()).size() == Set.copyOf(exact.values()).size()
        ? folded
        : exact;
  }
}
