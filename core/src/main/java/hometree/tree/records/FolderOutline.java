package hometree.tree.records;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryFactory;
import hometree.tree.RecordSource;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.ListingLoader;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Bitmaps;
import hometree.tree.rule.Rule;
import hometree.tree.structure.FolderTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries that are listed as subfolders, and the members of the virtual folders and groups
 * among them. Immutable.
 */
public final class FolderOutline {
  /** Where the disk entries of a node come from. */
  public enum Members {
    NONE,
    /**
     * The rows that name the node as their parent, or for "Lost and found" the set {@code lost}.
     */
    CHILDREN,
    /** The row set whose name is the node's ID, under their display names. */
    SET
  }

  /**
   * The root, a virtual folder, group, device or volume, or a directory on the way to a limited
   * client's folders.
   *
   * @param parentId null for the root
   */
  public record Node(
      Entry entry, @Nullable String parentId, Members members, @Nullable EntryDetails details) {}

  private final RecordSource source;
  private final TreeState state;
  private final List<Node> nodes = new ArrayList<>();
  private final List<String> pathFolderIds = new ArrayList<>();
  private final List<String> mergingFolderIds = new ArrayList<>();

  /**
   * By a node's ID, its members. By {@code linked ID}, those that a link lists. By {@code matched
   * ID}, the entries that the folder's rule would list instead of those. By {@code shows hidden},
   * the directories of folders that do not omit hidden entries. By {@code ungranted ID}, the
   * members that a limited client has only through another folder.
   */
  final Map<String, RoaringBitmap> rowSets = new HashMap<>();

  /** For each folder, deleted or not, what the details of its linked entries depend on. */
  final Map<Id, Object> folderStates = new HashMap<>();

  /** At least the entries that have, or had, a link. */
  final RoaringBitmap linkedRows;

  FolderOutline(RecordSource source) {
    this.source = source;
    state = source.state();
    linkedRows = state.findRows(state.annotations.getCandidates(Fields.LINK_PREFIX));
    addSubtree(new Location.OfFolder(state.folders.root), null);
    for (RecordSource.PathFolder folder : source.pathFolders()) {
      String id = new EntryFactory(state).createEntry(folder.location()).id();
      pathFolderIds.add(id);
      rowSets.put(
          "ungranted " + id,
          RoaringBitmap.andNot(rowSets.getOrDefault(id, Bitmaps.EMPTY), folder.grantedRows()));
    }
    for (int record : state.folders.records) {
      Id id = state.table.getRecordId(record);
      FolderTree.Node node = state.folders.findNode(id);
      Object location = node == null ? state.snapshot.findRow(record) : node.getPath();
      folderStates.put(id, List.of(state.folders.isLive(id), location));
    }
  }

  /** Returns the nodes, each after its descendants. */
  public List<Node> getNodes() {
    return nodes;
  }

  /** Returns the IDs of {@link RecordSource#pathFolders}. */
  public List<String> listPathFolderIds() {
    return pathFolderIds;
  }

  /** Returns the IDs of the folders in which a link replaces the copy that their rule lists. */
  public List<String> listMergingFolderIds() {
    return mergingFolderIds;
  }

  /** Returns the linked members of {@code location} and of its groups. */
  private RoaringBitmap addSubtree(Location location, @Nullable String parentId) {
    Entry entry = new EntryFactory(state).createEntry(location);
    Contents contents =
        Objects.requireNonNullElse(
            source.findContents().apply(location), new Contents(List.of(), null));
    RoaringBitmap linkedMembers = new RoaringBitmap();
    for (Location child : contents.subfolders()) {
      RoaringBitmap childMembers = addSubtree(child, entry.id());
      if (child instanceof Location.OfGroup) {
        linkedMembers.or(childMembers);
      }
    }
    Listing listing = contents.listing();
    Members members =
        switch (location) {
          case Location.OfFolder _, Location.OfGroup _ -> Members.SET;
          default -> listing == null ? Members.NONE : Members.CHILDREN;
        };
    if (listing != null && members != Members.CHILDREN) {
      rowSets.put(entry.id(), listing.rows);
      linkedMembers.or(RoaringBitmap.and(listing.rows, linkedRows));
    }
    if (listing != null
        && members == Members.SET
        && !state.annotations.getHiddenDirectories().isEmpty()) {
      RoaringBitmap directories = rowSets.computeIfAbsent("shows hidden", _ -> new RoaringBitmap());
      listing.getDirectoryRows().stream()
          .filter(row -> !listing.createChild(location, "", row).omitsHidden())
          .forEach(directories::add);
    }
    if (location instanceof Location.OfFolder(FolderTree.Node folder)) {
      addLinkSets(entry.id(), folder, linkedMembers);
      Rule rule = folder.getDefinition().rule();
      if (listing != null && rule != null && !rule.showsCopies()) {
        mergingFolderIds.add(entry.id());
      }
    }
    nodes.add(new Node(entry, parentId, members, source.reader().findDetails(entry)));
    return linkedMembers;
  }

  /** {@code candidates} has at least the linked rows that the client can list. */
  private void addLinkSets(String folderId, FolderTree.Node folder, RoaringBitmap candidates) {
    if (candidates.isEmpty()) {
      return;
    }
    ListingLoader loader = new ListingLoader(state, false);
    RoaringBitmap linked = RoaringBitmap.and(loader.computeLinkedRows(folder), candidates);
    rowSets.put("linked " + folderId, linked);
    Rule rule = folder.getDefinition().rule();
    if (rule != null) {
      RoaringBitmap replaced = linked.clone();
      if (!rule.showsCopies()) {
        state.getCopyGroups().forEachGroupOf(linked, replaced::add);
      }
      replaced.and(loader.loadMatchedRows(rule));
      rowSets.put("matched " + folderId, replaced);
    }
  }
}
