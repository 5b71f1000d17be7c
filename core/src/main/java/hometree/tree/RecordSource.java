package hometree.tree;

import hometree.tree.listing.Contents;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one client may see of one state. No bitmap may be modified.
 *
 * @param findContents the children of a location, as {@code reader} lists them
 * @param findMatches the rows of a search, as {@code reader} lists them
 * @param scopeRows a limited client's disk entries with the directories that lead to them; null for
 *     the whole tree
 * @param pathFolders a limited client's folders and groups; the first that grants an entry gives it
 *     its path
 */
public record RecordSource(
    TreeState state,
    TreeReader reader,
    Function<Location, @Nullable Contents> findContents,
    Function<String, RoaringBitmap> findMatches,
    @Nullable RoaringBitmap scopeRows,
    List<PathFolder> pathFolders) {
  /** {@code grantedRows} are those of its rows that are in the scope because it lists them. */
  public record PathFolder(Location location, RoaringBitmap grantedRows) {}
}
