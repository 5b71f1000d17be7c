package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.tree.GrantedFolder;
import hometree.tree.RowAccess;
import hometree.tree.identity.ContentBinding;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.ListingLoader;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Bitmaps;
import hometree.tree.rule.Rule;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.StoredFolders;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that can be reached by listing downwards from some folders, in one state. Immutable.
 */
final class Scope {
  /** The listing of a virtual folder or group, and those of its rows that are in the scope. */
  record FolderListing(Location location, Contents contents, RoaringBitmap grantedRows) {
    FolderTree.Node getFolder() {
      return location instanceof Location.OfGroup group
          ? group.folder()
          : ((Location.OfFolder) location).node();
    }
  }

  final TreeState state;

  /** The disk entries. */
  final RoaringBitmap rows = new RoaringBitmap();

  private final List<String> folderIds;
  private final InheritedAnnotations inherited;
  private final boolean checksInheritance;
  private final List<String> canonicalPaths = new ArrayList<>();
  private final List<String> rules = new ArrayList<>();
  private final List<FolderListing> folderListings = new ArrayList<>();

  /** The visited rows, by whether their hidden descendants were omitted. */
  private final Map<Boolean, RoaringBitmap> visitedRows =
      Map.of(false, new RoaringBitmap(), true, new RoaringBitmap());

  /** The records of the directories above this scope's folders. */
  private final RoaringBitmap ancestorRecords = new RoaringBitmap();

  /** The rows that no change of their content removes; null until an edit needs them. */
  private @Nullable RoaringBitmap unconditionalRows;

  /**
   * An ID that names no entry adds nothing. Nor does that of a deleted directory: the entry that
   * has its annotations may be a private copy.
   */
  Scope(TreeState state, List<String> folderIds) {
    this(state, folderIds, /* grantsEqualContent= */ true);
  }

  private Scope(TreeState state, List<String> folderIds, boolean grantsEqualContent) {
    this(
        state,
        folderIds,
        new InheritedAnnotations(state, grantsEqualContent),
        /* checksInheritance= */ true);
  }

  private Scope(
      TreeState state,
      List<String> folderIds,
      InheritedAnnotations inherited,
      boolean checksInheritance) {
    this.state = state;
    this.folderIds = folderIds;
    this.inherited = inherited;
    this.checksInheritance = checksInheritance;
    for (String text : folderIds) {
      GrantedFolder granted = GrantedFolder.parseText(text);
      String id = granted.id();
      Location location = Identities.findLocation(state, id);
      if (granted.viaFolderId() != null) {
        // The grant names the directory itself, so the folder may list it by an inherited link.
        Scope folder =
            new Scope(
                state, List.of(granted.viaFolderId()), inherited, /* checksInheritance= */ false);
        location = location instanceof Location.OfRow entry ? folder.findAsListed(entry) : null;
      }
      boolean isRedirected =
          location instanceof Location.OfRow entry
              && state.table.getRecord(entry.row()) != state.table.findRecord(Id.parse(id));
      if (location != null && !isRedirected) {
        canonicalPaths.add(CanonicalPaths.getPath(state, location));
        addSubtree(location);
      }
    }
    visitedRows.values().forEach(visited -> rows.or(visited));
  }

  /** Returns {@code directory} with the hidden entries that this scope has of it, or null. */
  private @Nullable Location findAsListed(Location.OfRow directory) {
    boolean omitsHidden = !Objects.requireNonNull(visitedRows.get(false)).contains(directory.row());
    return rows.contains(directory.row())
        ? new Location.OfRow(directory.name(), directory.row(), false, omitsHidden)
        : null;
  }

  /** Returns the distinct rules of the virtual folders in this scope, sorted. */
  List<String> listRules() {
    return rules.stream().filter(rule -> !rule.isEmpty()).distinct().sorted().toList();
  }

  /** As {@link #showsLocation}, for the disk entry {@code row}. */
  boolean showsRow(int row) {
    return rows.contains(row) || ancestorRecords.contains(state.table.getRecord(row));
  }

  /** Returns the rows that {@link #showsRow} accepts. */
  RoaringBitmap computeShownRows() {
    RoaringBitmap shownRows = rows.clone();
    ancestorRecords.stream()
        .map(state.snapshot::findRow)
        .filter(state::isShown)
        .forEach(shownRows::add);
    return shownRows;
  }

  /** As {@link #showsLocation}, for the record of a volume or directory, or for lost entries. */
  boolean showsContainer(int container) {
    if (state.layout.isContainer(container)
        && state.layout.getParentContainer(container) != RecordTable.NONE) {
      return showsRow(state.snapshot.findRow(container));
    }
    String path = new ContainerResolver(state).findVolumePath(container);
    return path != null && (containsFolder(path) || !listChildNames(path).isEmpty());
  }

  /** Returns whether a rule of this scope matches {@code row}, but lists a copy in its place. */
  boolean isOmittedCopy(int row) {
    if (rows.contains(row)) {
      return false; // Without waiting for the groups of copies.
    }
    RoaringBitmap copies = RoaringBitmap.bitmapOf(state.getCopyGroups().getMembers(row));
    return folderListings.stream()
        .filter(listing -> RoaringBitmap.intersects(listing.grantedRows(), copies))
        .map(FolderListing::getFolder)
        .anyMatch(folder -> {
          Rule rule = folder.getDefinition().rule();
          return rule != null
              && new ListingLoader(state, false).loadMatchesWithCopies(rule).contains(row)
              && !inherited.selectGrantedRows(folder, RoaringBitmap.bitmapOf(row)).isEmpty();
        });
  }

  WithheldAnnotations getWithheldAnnotations() {
    return new WithheldAnnotations(state, inherited, rows);
  }

  List<FolderListing> getFolderListings() {
    return folderListings;
  }

  /** See {@link hometree.tree.TreeReader#listBindings}; {@code row} may be NONE. */
  @Nullable ContentBinding findBinding(int row) {
    return inherited.isConnectedFile(row) && !getUnconditionalRows().contains(row)
        ? inherited.createBinding(row)
        : null;
  }

  private synchronized RoaringBitmap getUnconditionalRows() {
    if (unconditionalRows == null) {
      unconditionalRows = new Scope(state, folderIds, /* grantsEqualContent= */ false).rows;
    }
    return unconditionalRows;
  }

  boolean containsLocation(Location location) {
    return location instanceof Location.OfRow entry
        ? rows.contains(entry.row())
        : containsFolder(CanonicalPaths.getPath(state, location));
  }

  /** Returns whether the folder {@code id}, which may be deleted, is or is below a granted one. */
  boolean containsStoredFolder(Id id) {
    StoredFolders stored = state.openStoredFolders();
    for (int record = state.table.findRecord(id);
        stored.containsRecord(record);
        record = stored.getParent(record)) {
      Id ancestor = state.table.getRecordId(record);
      FolderTree.Node shown = state.folders.findNode(ancestor);
      if (shown != null || folderIds.contains(ancestor.toString())) {
        return shown == null || containsFolder(shown.getPath());
      }
    }
    return false;
  }

  boolean containsFolder(String canonicalPath) {
    return canonicalPaths.stream().anyMatch(top -> isWithin(canonicalPath, top));
  }

  /** Returns whether {@code location} is in this scope or is an ancestor of one of its folders. */
  boolean showsLocation(Location location) {
    if (containsLocation(location)) {
      return true;
    }
    return !listChildNames(CanonicalPaths.getPath(state, location)).isEmpty();
  }

  /**
   * Returns the names of the children of {@code canonicalPath} that lead to this scope's folders.
   */
  List<String> listChildNames(String canonicalPath) {
    int depth = TreePaths.splitPath(canonicalPath).size();
    return canonicalPaths.stream()
        .filter(top -> isWithin(top, canonicalPath) && !top.equals(canonicalPath))
        .map(top -> TreePaths.splitPath(top).get(depth))
        .distinct()
        .toList();
  }

  private static boolean isWithin(String path, String ancestor) {
    return TreePaths.joinPath(path, "").startsWith(TreePaths.joinPath(ancestor, ""));
  }

  private void addSubtree(Location location) {
    if (location instanceof Location.OfRow entry) {
      addDescendants(entry);
      for (int container = state.layout.getContainer(entry.row());
          container != RecordTable.NONE;
          container = state.layout.getParentContainer(container)) {
        ancestorRecords.add(container);
      }
      return;
    }
    switch (location) {
      case Location.OfFolder folder -> rules.add(folder.node().getDefinition().folder().rule());
      case Location.OfGroup group -> rules.add(group.folder().getDefinition().folder().rule());
      default -> {}
    }
    Contents contents = new Navigator(state, false).findContents(location);
    if (contents != null) {
      contents.subfolders().forEach(this::addSubtree);
      Listing listing = contents.listing();
      if (listing != null) {
        RoaringBitmap grantedRows =
            switch (location) {
              case Location.OfFolder folder when checksInheritance ->
                  inherited.selectGrantedRows(folder.node(), listing.rows);
              case Location.OfGroup group when checksInheritance ->
                  inherited.selectGrantedRows(group.folder(), listing.rows);
              default -> listing.rows;
            };
        if (!listing.isDirectory()) {
          folderListings.add(new FolderListing(location, contents, grantedRows));
        }
        RoaringBitmap directoryRows = RoaringBitmap.and(listing.getDirectoryRows(), grantedRows);
        for (int row : directoryRows) {
          addDescendants(listing.createChild(location, "", row));
        }
        rows.or(RoaringBitmap.andNot(grantedRows, directoryRows));
      }
    }
  }

  private void addDescendants(Location.OfRow top) {
    RoaringBitmap visited = Objects.requireNonNull(visitedRows.get(top.omitsHidden()));
    RoaringBitmap omittedRecords =
        top.omitsHidden() ? state.annotations.getHiddenRecords() : Bitmaps.EMPTY;
    IntArrayList pendingRows = IntArrayList.of(top.row());
    RowAccess access = new RowAccess(state);
    while (!pendingRows.isEmpty()) {
      int row = pendingRows.popInt();
      if (!omittedRecords.contains(state.table.getRecord(row))
          && !(top.omitsHidden() && inherited.staysHidden(row))
          && visited.checkedAdd(row)) {
        access.forEachChildRow(row, pendingRows::add);
      }
    }
  }
}
