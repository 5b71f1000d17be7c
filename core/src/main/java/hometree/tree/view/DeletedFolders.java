package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.DeletedFolder;
import hometree.tree.column.Names;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.page.PageSource;
import hometree.tree.page.RowListSource;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.PlaceholderMoves;
import hometree.tree.structure.StoredFolders;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Lists the deleted virtual folders of one state. */
public final class DeletedFolders {
  /**
   * Equal for the merged records that one request deleted, which share their vector. So can a
   * folder and its ancestor, but not their {@code depth}.
   */
  private record DeletionKey(String foldedName, long depth, VersionVector edits) {
    static DeletionKey of(TreeState state, int record) {
      FolderRecord folder =
          FolderRecord.decodeUnparsed(state.snapshot, state.table.getRecordId(record));
      return new DeletionKey(
          Names.foldText(folder.folder().name()),
          IntStream.iterate(
                  record, each -> each != RecordTable.NONE, state.openStoredFolders()::getParent)
              .count(),
          folder.deletedEdits().join(VersionVector.of(List.of(folder.id()))));
    }
  }

  private DeletedFolders() {}

  /** Returns the folders, the last deleted first. */
  static PageSource<DeletedFolder> openSource(TreeState state) {
    int[] rows = listDistinctRecords(state).intStream().map(state.snapshot::findRow).toArray();
    IntArrays.mergeSort(
        rows,
        (left, right) -> state.table.readWinner(right).compareTo(state.table.readWinner(left)));
    return new RowListSource<>(
        rows, page -> Arrays.stream(page).mapToObj(row -> describeFolder(state, row)).toList());
  }

  /**
   * Returns {@code id}, which must not be live, and the IDs of the records that were merged with
   * that folder when it or an ancestor was deleted.
   */
  public static List<Id> listDeletedTogether(TreeState state, Id id) {
    Stream<Id> merged =
        findDeletedTogether(state, state.table.findRecord(id)).stream()
            .mapToObj(state.table::getRecordId);
    return Stream.concat(Stream.of(id), merged).distinct().toList();
  }

  /**
   * Returns the shown placeholders that only the deletion of {@code roots} had covered, and that
   * have since been moved away from a folder that returns with them.
   */
  public static List<Id> listMovedPlaceholders(TreeState state, List<Id> roots) {
    StoredFolders stored = state.openStoredFolders();
    VersionVector deletedEdits = stored.computeDeletedEdits(roots.getFirst());
    Map<Id, Id> formerParents = new TreeMap<>();
    streamDeletedRecords(state)
        .forEach(record -> {
          Id id = state.table.getRecordId(record);
          Id parent = PlaceholderMoves.findFormerParent(state.snapshot, id);
          if (parent != null
              && isShown(state, id)
              && hasFormerParents(state, id)
              && stored.readFolder(record).deletedEdits().equals(deletedEdits)) {
            formerParents.put(id, parent);
          }
        });
    roots.forEach(formerParents::remove);
    List<Id> placeholders = new ArrayList<>();
    for (List<Id> level = roots; !level.isEmpty() && !formerParents.isEmpty(); ) {
      Set<Id> restored =
          stored.streamRestoredFolders(level).map(FolderRecord::id).collect(Collectors.toSet());
      level =
          formerParents.keySet().stream()
              .filter(id -> restored.contains(formerParents.get(id)))
              .toList();
      level.forEach(formerParents::remove);
      placeholders.addAll(level);
    }
    return placeholders;
  }

  /** Of a merged placeholder, the tree has only the records with live content. */
  private static boolean isShown(TreeState state, Id placeholder) {
    return listDeletedTogether(state, placeholder).stream()
        .anyMatch(id -> state.folders.findNode(id) != null);
  }

  /** Tests every record of a merged placeholder, because they must be restored together. */
  private static boolean hasFormerParents(TreeState state, Id placeholder) {
    return listDeletedTogether(state, placeholder).stream()
        .allMatch(id -> PlaceholderMoves.findFormerParent(state.snapshot, id) != null);
  }

  private static RoaringBitmap findDeletedTogether(TreeState state, int record) {
    StoredFolders stored = state.openStoredFolders();
    Deque<FolderRecord> descendants = new ArrayDeque<>();
    int root = stored.findLocationRecord(record);
    while (!hasOwnDeletion(state, root)) {
      descendants.addFirst(FolderRecord.decode(state.snapshot, state.table.getRecordId(root)));
      root = stored.findLocationRecord(stored.getParent(root));
    }
    DeletionKey key = DeletionKey.of(state, root);
    RoaringBitmap merged =
        selectNamesakes(
            state,
            streamDeletedRecords(state),
            key.foldedName(),
            other -> DeletionKey.of(state, other).equals(key));
    for (FolderRecord descendant : descendants) {
      RoaringBitmap parents = merged;
      IntStream children =
          state.folders.records.stream()
              .filter(other ->
                  parents.contains(state.table.getParentRecord(state.snapshot.findRow(other))));
      merged =
          selectNamesakes(
              state,
              children,
              Names.foldText(descendant.folder().name()),
              other ->
                  !hasOwnDeletion(state, other)
                      && !state.folders.isLive(state.table.getRecordId(other))
                      && FolderTree.areMergeable(
                          descendant,
                          FolderRecord.decode(state.snapshot, state.table.getRecordId(other))));
    }
    return merged;
  }

  /** Applies {@code test}, which decodes a folder, only to the records with {@code foldedName}. */
  private static RoaringBitmap selectNamesakes(
      TreeState state, IntStream records, String foldedName, IntPredicate test) {
    return RoaringBitmap.bitmapOf(
        records
            .filter(record -> {
              Body body = state.table.readWinner(state.snapshot.findRow(record)).body();
              return Names.foldText(FolderRecord.decodeInitialDefinition(body).name())
                  .equals(foldedName);
            })
            .filter(test)
            .toArray());
  }

  private static boolean hasOwnDeletion(TreeState state, int record) {
    return PlaceholderMoves.hasOwnDeletion(state.snapshot, record);
  }

  /** Returns the path that the folder {@code id} has, or would have without any suffix. */
  static String getLastPath(TreeState state, Id id) {
    FolderTree.Node node = state.folders.findNode(id);
    if (node != null) {
      return node.getPath();
    }
    StoredFolders stored = state.openStoredFolders();
    Deque<String> names = new ArrayDeque<>();
    for (int record = state.table.findRecord(id);
        stored.containsRecord(record);
        record = stored.getParent(record)) {
      names.addFirst(stored.readFolder(record).folder().name());
    }
    return TreePaths.ROOT + String.join("/", names);
  }

  private static IntStream streamDeletedRecords(TreeState state) {
    return state.folders.records.stream()
        .filter(record -> hasOwnDeletion(state, record))
        .filter(record -> !state.folders.isLive(state.table.getRecordId(record)))
        .filter(
            record -> !SalvagedEdits.isMergedCopy(state.snapshot, state.table.getRecordId(record)));
  }

  /**
   * Returns the record with the least ID for each {@link DeletionKey}, of which it retains only
   * hashes.
   */
  private static IntArrayList listDistinctRecords(TreeState state) {
    long[] hashedRecords =
        streamDeletedRecords(state)
            .mapToLong(record -> (long) DeletionKey.of(state, record).hashCode() << 32 | record)
            .sorted()
            .toArray();
    IntArrayList distinct = new IntArrayList();
    Map<DeletionKey, Integer> recordsOfHash = new HashMap<>();
    for (int index = 0; index < hashedRecords.length; index++) {
      int record = (int) hashedRecords[index];
      recordsOfHash.merge(
          DeletionKey.of(state, record),
          record,
          BinaryOperator.minBy(Comparator.comparing(state.table::getRecordId)));
      if (index + 1 == hashedRecords.length
          || hashedRecords[index + 1] >> 32 != hashedRecords[index] >> 32) {
        distinct.addAll(recordsOfHash.values());
        recordsOfHash.clear();
      }
    }
    return distinct;
  }

  private static DeletedFolder describeFolder(TreeState state, int row) {
    Revision deletion = state.table.readWinner(row);
    Id id = deletion.key().subject();
    return new DeletedFolder(
        id,
        getLastPath(state, id),
        state.household.getDeviceName(state.snapshot.getAuthor(deletion.id())),
        deletion.timestamp());
  }
}
