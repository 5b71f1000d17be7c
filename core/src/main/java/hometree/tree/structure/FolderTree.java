package hometree.tree.structure;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Bitmaps;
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
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The virtual folders of one snapshot. Immutable.
 *
 * <ul>
 *   <li>A deletion covers the folder's subtree. A folder in it stays <i>live</i>, with its own
 *       subtree, if it has a link or an edit that the deletion had not seen.
 *   <li>A deleted folder with a live descendant is a <i>placeholder</i>: shown where it was,
 *       without its rule and links.
 *   <li>A cycle is cut at its least ID, which moves to the root.
 *   <li>Siblings with the same folded name and the same rule are merged. That includes {@link
 *       FolderAliases}.
 * </ul>
 */
public final class FolderTree {
  /** One folder as it is shown. */
  public static final class Node {
    public final String name;
    public final @Nullable Node parent;

    /** The merged records: live ones first, then by ID. The first defines the folder. */
    public final List<FolderRecord> records;

    public final List<Node> children = new ArrayList<>();

    private Node(String name, @Nullable Node parent, List<FolderRecord> records) {
      this.name = name;
      this.parent = parent;
      this.records = records;
    }

    public FolderRecord getDefinition() {
      return records.getFirst();
    }

    public String getPath() {
      Deque<String> names = new ArrayDeque<>();
      for (Node node = this; node.parent != null; node = node.parent) {
        names.addFirst(node.name);
      }
      return TreePaths.ROOT + String.join("/", names);
    }
  }

  private record MergeKey(String foldedName, String rule) {}

  private static final Comparator<FolderRecord> DEFINITION_ORDER =
      Comparator.comparing(FolderRecord::deleted).thenComparing(FolderRecord::id);

  public static final FolderTree EMPTY = new FolderTree(Bitmaps.EMPTY, FolderAliases.EMPTY);

  public final Node root = new Node("", null, List.of(FolderRecord.ROOT));

  /** The record numbers of all folders. Only those that are shown are decoded. */
  public final RoaringBitmap records;

  public final FolderAliases aliases;

  private final Map<Id, FolderRecord> liveFolders = new HashMap<>();
  private final Map<Id, Node> nodes = new HashMap<>();
  private final Set<@Nullable Rule> rules = new HashSet<>();

  /** The folders that a deletion covers, apart from their links and properties. */
  private final RoaringBitmap coveredRecords = new RoaringBitmap();

  private FolderTree(RoaringBitmap records, FolderAliases aliases) {
    this.aliases = aliases;
    this.records = records;
  }

  /** Returns this instance if no folder has changed, and no link of a deleted one. */
  public FolderTree advance(ReplicaSnapshot snapshot, Changes changes, Links links) {
    RecordTable table = snapshot.getTable();
    RoaringBitmap changedRecords = findChangedRecords(table, changes);
    if (changedRecords.isEmpty()) {
      return this;
    }
    FolderTree tree =
        new FolderTree(RoaringBitmap.andNot(records, changedRecords), FolderAliases.read(snapshot));
    for (int record : changedRecords) {
      int row = snapshot.findRow(record);
      if (row != NONE && table.getType(row) == RecordType.FOLDER) {
        tree.records.add(record);
      }
    }
    StoredFolders stored = new StoredFolders(snapshot, links, tree.records, tree.aliases);
    RoaringBitmap affectedRecords =
        tree.aliases.isEmpty()
            ? findAffectedRecords(table, stored, changedRecords)
            : RoaringBitmap.or(changedRecords, tree.records);
    tree.liveFolders.putAll(liveFolders);
    tree.coveredRecords.or(RoaringBitmap.andNot(coveredRecords, affectedRecords));
    for (int record : affectedRecords) {
      Id id = table.getRecordId(record);
      tree.liveFolders.remove(id);
      if (stored.containsRecord(record)) {
        StoredFolders.Status status = stored.computeStatus(record);
        if (status.isCovered()) {
          tree.coveredRecords.add(record);
        }
        if (status.isLive()) {
          tree.liveFolders.put(
              id, FolderRecord.decode(snapshot, tree.aliases, id, /* parsesRule= */ true).asLive());
        }
      }
    }
    tree.createNodes(tree.findShownChildren(table, stored));
    return tree;
  }

  /** Returns the IDs of the folders that the tree shows with their rules and links. */
  public Set<Id> getLiveIds() {
    return liveFolders.keySet();
  }

  /** Returns the folder that shows the record {@code id}, or null. */
  public @Nullable Node findNode(Id id) {
    return nodes.get(id);
  }

  /** Returns whether the tree shows the folder {@code id} with its rule and links. */
  public boolean isLive(Id id) {
    return liveFolders.containsKey(id);
  }

  /** Returns whether the folder {@code record} is deleted, or live only by a link or a property. */
  public boolean isCoveredByDeletion(int record) {
    return coveredRecords.contains(record);
  }

  /** Returns the total length of the rules of the shown folders. */
  public int sumRuleLengths() {
    return nodes.values().stream()
        .mapToInt(node -> node.getDefinition().folder().rule().length())
        .sum();
  }

  /** Returns whether a shown folder has {@code rule}. */
  public boolean hasRule(Rule rule) {
    return rules.contains(rule);
  }

  /** Returns the distinct rules of the shown folders. */
  public List<Rule> listRules() {
    return rules.stream()
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(Rule::toString))
        .toList();
  }

  /** Returns the number of folder records that are shown. */
  public int getShownCount() {
    return nodes.size();
  }

  private RoaringBitmap findChangedRecords(RecordTable table, Changes changes) {
    RoaringBitmap changedRecords = changes.folderRecords.clone();
    if (!coveredRecords.isEmpty()) {
      for (int row : changes.linkRows) {
        int linkRow = table.isDeleted(row) ? table.getPreviousRow(row) : row;
        if (linkRow != NONE && !table.isDeleted(linkRow)) {
          int folder = table.findRecord(Links.getFolder(table, linkRow));
          if (coveredRecords.contains(folder)) {
            changedRecords.add(folder);
          }
        }
      }
    }
    return changedRecords;
  }

  /**
   * Returns {@code changedRecords} and the descendants whose status may have changed. A folder that
   * stays live below the same parent passes on no deletion, and changes no cycle.
   */
  private RoaringBitmap findAffectedRecords(
      RecordTable table, StoredFolders stored, RoaringBitmap changedRecords) {
    RoaringBitmap roots = changedRecords.clone();
    for (int record : changedRecords) {
      FolderRecord previous = liveFolders.get(table.getRecordId(record));
      if (previous != null
          && stored.containsRecord(record)
          && stored.readFolder(record).parent().equals(previous.parent())
          && stored.computeStatus(record).isLive()) {
        roots.remove(record);
      }
    }
    return RoaringBitmap.or(changedRecords, stored.collectSubtrees(roots, _ -> true));
  }

  private Map<Id, List<FolderRecord>> findShownChildren(RecordTable table, StoredFolders stored) {
    RoaringBitmap shown = new RoaringBitmap();
    Map<Id, List<FolderRecord>> children = new HashMap<>();
    for (Id id : liveFolders.keySet()) {
      int record = table.findRecord(id);
      while (record != NONE && shown.checkedAdd(record)) {
        int parent = stored.getParent(record);
        FolderRecord live = liveFolders.get(table.getRecordId(record));
        children
            .computeIfAbsent(
                parent == NONE ? Id.NONE : table.getRecordId(parent), _ -> new ArrayList<>())
            .add(live != null ? live : stored.readFolder(record).asPlaceholder());
        record = parent;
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

  /**
   * Returns whether {@code left} and {@code right} would be shown as one folder if they were
   * siblings.
   */
  public static boolean areMergeable(FolderRecord left, FolderRecord right) {
    return getMergeKey(left).equals(getMergeKey(right));
  }

  private static MergeKey getMergeKey(FolderRecord record) {
    return new MergeKey(
        Names.foldText(record.folder().name()),
        record.rule() == null
            ? record.folder().rule().strip()
            : Names.foldText(record.rule().formatTypedText()));
  }
}
