package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.Listing;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * The paths of some disk entries of a {@link Scope}, which name nothing outside it: the canonical
 * path if the scope shows all of its segments, or else the path through the first virtual folder
 * that lists the entry or its nearest listed ancestor.
 */
final class ScopedPaths {
  private final TreeState state;
  private final ContainerResolver resolver;
  private final CanonicalPaths canonicalPaths;
  private final Int2ObjectMap<String> listedPathsByRow = new Int2ObjectOpenHashMap<>();

  /** Prepares the paths of {@code rows}, which {@code scope} must show. */
  ScopedPaths(Scope scope, CanonicalPaths canonicalPaths, int... rows) {
    state = scope.state;
    resolver = new ContainerResolver(state, scope::showsContainer);
    this.canonicalPaths = canonicalPaths;
    RoaringBitmap pendingRows = new RoaringBitmap();
    for (int start : rows) {
      int row = start;
      while (scope.rows.contains(row) && pendingRows.checkedAdd(row)) {
        row = findParentRow(row);
      }
    }
    for (Scope.FolderListing folder : scope.getFolderListings()) {
      RoaringBitmap listedRows = RoaringBitmap.and(pendingRows, folder.grantedRows());
      if (!listedRows.isEmpty()) {
        pendingRows.andNot(listedRows);
        addListedPaths(folder, listedRows.toArray());
      }
    }
  }

  String getPath(int row) {
    if (resolver.isPathVisible(state.layout.getContainer(row))) {
      return canonicalPaths.getPath(row);
    }
    String listedPath = listedPathsByRow.get(row);
    return listedPath != null
        ? listedPath
        : TreePaths.joinPath(getPath(findParentRow(row)), canonicalPaths.getName(row));
  }

  private void addListedPaths(Scope.FolderListing folder, int[] rows) {
    Listing listing = Objects.requireNonNull(folder.contents().listing());
    String[] names = folder.contents().getNames(listing).getUniqueNames(listing.getNameRows(rows));
    String folderPath = CanonicalPaths.getPath(state, folder.location());
    for (int index = 0; index < rows.length; index++) {
      listedPathsByRow.put(rows[index], TreePaths.joinPath(folderPath, names[index]));
    }
  }

  private int findParentRow(int row) {
    int container = state.layout.getContainer(row);
    return state.layout.isContainer(container)
        ? state.snapshot.findRow(container)
        : RecordTable.NONE;
  }
}
