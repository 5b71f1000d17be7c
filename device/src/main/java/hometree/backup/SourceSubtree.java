package hometree.backup;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Finds the entries of a source at or below one path, without reading the other directories. */
final class SourceSubtree {
  private SourceSubtree() {}

  /** {@code prefix} is the {@link RestorePart#foldPath} of a path relative to the source. */
  static RoaringBitmap findRows(TreeView view, SourceFiles files, List<String> prefix) {
    RoaringBitmap result = new RoaringBitmap();
    for (SourceFiles.Listing listing : files.listings) {
      List<String> folder = RestorePart.foldPath(SourceFiles.toPathPrefix(listing.folder()));
      int depth = Math.min(folder.size(), prefix.size());
      if (!folder.subList(0, depth).equals(prefix.subList(0, depth))) {
        continue;
      }
      if (depth == prefix.size()) {
        result.or(listing.rows());
      } else {
        RoaringBitmap rows = new RoaringBitmap();
        for (int row : listing.topRows()) {
          addMatches(view, row, prefix.subList(depth, prefix.size()), rows);
        }
        result.or(RoaringBitmap.and(rows, listing.rows()));
      }
    }
    return result;
  }

  /** Adds what is at or below {@code names}, of which {@code row} must have the first. */
  private static void addMatches(TreeView view, int row, List<String> names, RoaringBitmap rows) {
    RecordTable table = view.getSnapshot().getTable();
    if (!names.isEmpty()
        && !Names.foldText(Names.decodeName(table.readWinner(row).body().data()))
            .equals(names.getFirst())) {
      return;
    }
    if (names.size() <= 1) {
      rows.add(row);
    }
    if (table.getType(row) == RecordType.DIRECTORY) {
      List<String> rest = names.subList(Math.min(1, names.size()), names.size());
      view.getRowAccess().forEachChildRow(row, child -> addMatches(view, child, rest, rows));
    }
  }
}
