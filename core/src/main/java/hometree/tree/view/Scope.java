package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.tree.RowAccess;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that can be reached by listing downwards from some folders, in one state. Immutable.
 */
final class Scope {
  final TreeState state;

  /** The disk entries. */
  final RoaringBitmap rows = new RoaringBitmap();

  private final InheritedAnnotations inherited;
  private final List<String> canonicalPaths = new ArrayList<>();

  /** The visited rows, by whether their hidden descendants were omitted. */
  private final Map<Boolean, RoaringBitmap> visitedRows =
      Map.of(false, new RoaringBitmap(), true, new RoaringBitmap());

  /** The records of the directories above this scope's folders. */
  private final RoaringBitmap ancestorRecords = new RoaringBitmap();

  /**
   * An ID that names no entry adds nothing. Nor does that of a deleted directory: the entry that
   * has its annotations may be a private copy.
   */
  Scope(TreeState state, List<String> folderIds) {
    this.state = state;
    inherited = new InheritedAnnotations(state);
    for (String id : folderIds) {
      Location location = Identities.findLocation(state, id);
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

  /** As {@link #showsLocation}, for the disk entry {@code row}. */
  boolean showsRow(int row) {
    return rows.contains(row) || ancestorRecords.contains(state.table.getRecord(row));
  }

  boolean containsLocation(Location location) {
    return location instanceof Location.OfRow entry
        ? rows.contains(entry.row())
        : containsFolder(CanonicalPaths.getPath(state, location));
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
    Contents contents = new Navigator(state, false).findContents(location);
    if (contents != null) {
      contents.subfolders().forEach(this::addSubtree);
      Listing listing = contents.listing();
      if (listing != null) {
        RoaringBitmap grantedRows =
            switch (location) {
              case Location.OfFolder folder ->
                  inherited.selectGrantedRows(folder.node(), listing.rows);
              case Location.OfGroup group ->
                  inherited.selectGrantedRows(group.folder(), listing.rows);
              default -> listing.rows;
            };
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
      if (!omittedRecords.contains(state.table.getRecord(row)) && visited.checkedAdd(row)) {
        access.forEachChildRow(row, pendingRows::add);
      }
    }
  }
}
