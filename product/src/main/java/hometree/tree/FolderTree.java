package hometree.tree;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.VersionVector;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.column.Names;
import hometree.tree.rule.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The virtual folders of one snapshot. Immutable.
 *
 * <ul>
 *   <li>A deletion covers the folder's subtree. A folder in it stays <i>live</i>, with its own
 *       subtree, if it has a link or an edit that the deletion had not seen.
 *   <li>A deleted folder with a live descendant is a <i>placeholder</i>: shown where it was,
 *       without its rule and links.
 *   <li>A cycle is cut at its least ID, which moves to the root.
 *   <li>Siblings with the same folded name and the same rule are merged.
 * </ul>
 */
final class FolderTree {
  /** One folder as it is shown. */
  static final class Node {
    final String name;
    final @Nullable Node parent;

    /** The merged records: live ones first, then by ID. The first defines the folder. */
    final List<FolderRecord> records;

    final List<Node> children = new ArrayList<>();

    private Node(String name, @Nullable Node parent, List<FolderRecord> records) {
      this.name = name;
      this.parent = parent;
      this.records = records;
    }

    FolderRecord getDefinition() {
      return records.getFirst();
    }

    String getPath() {
      Deque<String> names = new ArrayDeque<>();
      for (Node node = this; node.parent != null; node = node.parent) {
        names.addFirst(node.name);
      }
      return TreePaths.ROOT + String.join("/", names);
    }
  }

  private record MergeKey(String foldedName, String rule) {}

  /** Equal for the merged records that one request deleted, which share their vector. */
  private record DeletionKey(String foldedName, VersionVector edits) {
    static DeletionKey of(FolderRecord record) {
      return new DeletionKey(
          Names.foldText(record.folder().name()),
          record.deletedEdits().join(VersionVector.of(List.of(record.id()))));
    }
  }

  private static final Comparator<FolderRecord> DEFINITION_ORDER =
      Comparator.comparing(FolderRecord::deleted).thenComparing(FolderRecord::id);

  static final FolderTree EMPTY = new FolderTree(Map.of());

  final Node root = new Node("", null, List.of(FolderRecord.ROOT));

  private final Map<Id, FolderRecord> records;
  private final Map<Id, Node> nodes = new HashMap<>();
  private final Set<@Nullable Rule> rules = new HashSet<>();

  /** By folder: the parent after cycles are cut, or {@link Id#NONE} at the root. */
  private final Map<Id, Id> parents = new HashMap<>();

  private final Map<Id, List<FolderRecord>> storedChildren = new HashMap<>();
  private final Set<Id> liveIds = new HashSet<>();

  /** The folders that a deletion covers, apart from their links and properties. */
  private final Set<Id> coveredIds = new HashSet<>();

  private FolderTree(Map<Id, FolderRecord> records) {
    this.records = records;
  }

  /** Returns this instance if no folder has changed, and no link of a deleted one. */
  @SuppressWarnings("ReferenceEquality") // An instance of Links is shared until a link changes.
  FolderTree advance(ReplicaSnapshot snapshot, Changes changes, Links oldLinks, Links links) {
    if (changes.folderRecords.isEmpty()
        && (oldLinks == links
            || coveredIds.stream()
                .allMatch(id -> oldLinks.getRows(id).equals(links.getRows(id))))) {
      return this;
    }
    RecordTable table = snapshot.getTable();
    Map<Id, FolderRecord> newRecords = new HashMap<>(records);
    for (int record : changes.folderRecords) {
      int row = snapshot.findRow(record);
      newRecords.remove(table.getRecordId(record));
      if (row != NONE && table.getType(row) == RecordType.FOLDER) {
        newRecords.put(
            table.getRecordId(record), FolderRecord.decode(snapshot, table.getRecordId(record)));
      }
    }
    FolderTree tree = new FolderTree(newRecords);
    tree.findParents(table);
    tree.findLiveFolders(table, links);
    tree.createNodes(tree.findShownChildren());
    return tree;
  }

  Set<Id> getIds() {
    return records.keySet();
  }

  /** Returns the folder that shows the record {@code id}, or null. */
  @Nullable Node findNode(Id id) {
    return nodes.get(id);
  }

  /** Returns the record {@code id} as it is stored, whether or not the tree shows it, or null. */
  @Nullable FolderRecord findRecord(Id id) {
    return records.get(id);
  }

  /** Returns whether the tree shows the folder {@code id} with its rule and links. */
  boolean isLive(Id id) {
    return liveIds.contains(id);
  }

  /** Returns whether the folder {@code id} is deleted, or live only by a link or a property. */
  boolean isCoveredByDeletion(Id id) {
    return coveredIds.contains(id);
  }

  /**
   * Returns the least ID of each deleted folder, without the folders in its subtree, in no order.
   */
  List<Id> listDeletedIds() {
    return List.copyOf(
        streamDeletedRecords()
            .collect(
                Collectors.toMap(
                    DeletionKey::of,
                    FolderRecord::id,
                    BinaryOperator.<Id>minBy(Comparator.naturalOrder())))
            .values());
  }

  /** Returns the ID of {@code folder}, and those of the records that were merged with it. */
  List<Id> listDeletedTogether(FolderRecord folder) {
    return Stream.concat(Stream.of(folder), streamDeletedRecords())
        .filter(record -> DeletionKey.of(record).equals(DeletionKey.of(folder)))
        .map(FolderRecord::id)
        .distinct()
        .toList();
  }

  /**
   * Returns a vector that covers the folders {@code roots}, their descendants and all their links.
   */
  VersionVector computeSubtreeVector(List<Id> roots, RecordTable table, Links links) {
    List<Id> revisions = new ArrayList<>();
    Deque<FolderRecord> queue = new ArrayDeque<>();
    roots.forEach(id -> queue.add(Objects.requireNonNull(records.get(id))));
    while (!queue.isEmpty()) {
      FolderRecord folder = queue.remove();
      revisions.add(folder.id());
      revisions.addAll(folder.revisions().values());
      links.streamRevisions(table, folder.id()).forEach(revisions::add);
      queue.addAll(getChildren(folder.id()));
    }
    return VersionVector.of(revisions);
  }

  /** Returns the path that the folder {@code id} has, or would have without any suffix. */
  String getLastPath(Id id) {
    Node node = nodes.get(id);
    if (node != null) {
      return node.getPath();
    }
    Deque<String> names = new ArrayDeque<>();
    for (FolderRecord folder = records.get(id);
        folder != null;
        folder = records.get(getParent(folder))) {
      names.addFirst(folder.folder().name());
    }
    return TreePaths.ROOT + String.join("/", names);
  }

  /** Returns the total length of the rules of the shown folders. */
  int sumRuleLengths() {
    return nodes.values().stream()
        .mapToInt(node -> node.getDefinition().folder().rule().length())
        .sum();
  }

  /** Returns whether a shown folder has {@code rule}. */
  boolean hasRule(Rule rule) {
    return rules.contains(rule);
  }

  /** Returns the number of folder records that are shown. */
  int getShownCount() {
    return nodes.size();
  }

  private Stream<FolderRecord> streamDeletedRecords() {
    return records.values().stream().filter(record -> record.deleted() && !isLive(record.id()));
  }

  private List<FolderRecord> getChildren(Id parent) {
    return storedChildren.getOrDefault(parent, List.of());
  }

  private Id getParent(FolderRecord folder) {
    return parents.getOrDefault(folder.id(), Id.NONE);
  }

  private void findParents(RecordTable table) {
    Set<Id> cutFolders = new HashSet<>();
    for (Id id : records.keySet()) {
      int cut =
          Cycles.findLeastMember(
              table,
              table.findRecord(id),
              record -> {
                FolderRecord folder = records.get(table.getRecordId(record));
                return folder == null ? NONE : table.findRecord(folder.parent());
              });
      if (cut != NONE) {
        cutFolders.add(table.getRecordId(cut));
      }
    }
    for (FolderRecord folder : records.values()) {
      if (!cutFolders.contains(folder.id()) && records.containsKey(folder.parent())) {
        parents.put(folder.id(), folder.parent());
      }
      storedChildren.computeIfAbsent(getParent(folder), _ -> new ArrayList<>()).add(folder);
    }
  }

  private void findLiveFolders(RecordTable table, Links links) {
    Map<Id, VersionVector> deletedEdits = new HashMap<>();
    Deque<FolderRecord> queue = new ArrayDeque<>(getChildren(Id.NONE));
    while (!queue.isEmpty()) {
      FolderRecord folder = queue.remove();
      VersionVector seen =
          deletedEdits
              .getOrDefault(getParent(folder), VersionVector.EMPTY)
              .join(folder.deletedEdits());
      if (folder.deleted() || seen.covers(folder.revision())) {
        coveredIds.add(folder.id());
      }
      if (isCoveredByDeletion(folder.id())
          && folder.arePropertiesCovered(seen)
          && links.streamRevisions(table, folder.id()).allMatch(seen::covers)) {
        deletedEdits.put(folder.id(), seen);
      } else {
        liveIds.add(folder.id());
      }
      queue.addAll(getChildren(folder.id()));
    }
  }

  private Map<Id, List<FolderRecord>> findShownChildren() {
    Set<Id> shown = new HashSet<>();
    Map<Id, List<FolderRecord>> children = new HashMap<>();
    for (Id id : liveIds) {
      for (FolderRecord folder = records.get(id);
          folder != null && shown.add(folder.id());
          folder = records.get(getParent(folder))) {
        children
            .computeIfAbsent(getParent(folder), _ -> new ArrayList<>())
            .add(isLive(folder.id()) ? folder.asLive() : folder.asPlaceholder());
      }
    }
    return children;
  }

  private void createNodes(Map<Id, List<FolderRecord>> shownChildren) {
    Deque<Node> queue = new ArrayDeque<>(List.of(root));
    while (!queue.isEmpty()) {
      Node parent = queue.remove();
      Map<MergeKey, List<FolderRecord>> merged = new LinkedHashMap<>();
      parent.records.stream()
          .flatMap(record -> shownChildren.getOrDefault(record.id(), List.of()).stream())
          .sorted(DEFINITION_ORDER)
          .forEach(child ->
              merged.computeIfAbsent(getMergeKey(child), _ -> new ArrayList<>()).add(child));
      List<List<FolderRecord>> siblings = List.copyOf(merged.values());
      List<String> names =
          EntryNames.getUniqueNames(
              siblings,
              sibling -> sibling.getFirst().folder().name(),
              sibling -> sibling.getFirst().id(),
              parent == root ? Set.of(Names.foldText(TreePaths.DEVICES_NAME)) : Set.of());
      for (int i = 0; i < siblings.size(); i++) {
        Node node = new Node(names.get(i), parent, siblings.get(i));
        node.records.forEach(record -> nodes.put(record.id(), node));
        rules.add(node.getDefinition().rule());
        parent.children.add(node);
        queue.add(node);
      }
    }
  }

  private static MergeKey getMergeKey(FolderRecord record) {
    return new MergeKey(
        Names.foldText(record.folder().name()),
        record.rule() == null ? record.folder().rule().strip() : record.rule().toString());
  }
}
