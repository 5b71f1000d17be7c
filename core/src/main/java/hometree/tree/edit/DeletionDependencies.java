package hometree.tree.edit;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.tree.listing.TreeState;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the revisions that every replica must apply before a folder's deletion or restore. The
 * vector of a deletion omits superseded changes, which would look concurrent until their successors
 * arrive. Any further dependency would delay the writer's changes behind an unrelated backlog.
 */
public final class DeletionDependencies {
  private DeletionDependencies() {}

  /**
   * Returns the leaves of the folders {@code roots}, their descendants, the properties and present
   * or removed links of those, and the locations of their former children.
   */
  public static Stream<Id> streamRevisions(TreeState state, List<Id> roots) {
    ReplicaSnapshot snapshot = state.snapshot;
    RecordTable table = state.table;
    int[] rootRecords = roots.stream().mapToInt(table::findRecord).toArray();
    RoaringBitmap subtrees =
        state.openStoredFolders().collectSubtrees(RoaringBitmap.bitmapOf(rootRecords), _ -> true);
    Set<Id> folders = subtrees.stream().mapToObj(table::getRecordId).collect(Collectors.toSet());
    RoaringBitmap rows = new RoaringBitmap();
    IntConsumer addRow = rows::add;
    for (int record : subtrees) {
      rows.add(snapshot.findRow(record));
      snapshot.forEachProperty(record, addRow);
      state.links.streamRows(table, table.getRecordId(record)).forEach(addRow);
    }
    state.links.streamRemovalRows(table, folders).forEach(addRow);
    RoaringBitmap.andNot(state.folders.records, subtrees).stream()
        .map(snapshot::findRow)
        .filter(row -> mayHaveHadParent(table.readState(row), folders))
        .forEach(addRow);
    return rows.stream().mapToObj(table::readLeaves).flatMap(List::stream).map(Revision::id);
  }

  /** A full history may have dropped the revision with a parent in {@code parents}. */
  private static boolean mayHaveHadParent(RecordState location, Set<Id> parents) {
    return location.history().size() == RecordState.MAX_EDITED_HISTORY
        || Stream.concat(location.leaves().stream(), location.history().stream())
            .anyMatch(revision -> parents.contains(revision.body().parent()));
  }
}
