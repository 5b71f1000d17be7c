package hometree.tree;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The live link properties of one snapshot, by folder. Immutable. */
final class Links {
  static final Links EMPTY = new Links(Map.of());

  private final Map<Id, RoaringBitmap> rowsByFolder;

  private Links(Map<Id, RoaringBitmap> rowsByFolder) {
    this.rowsByFolder = rowsByFolder;
  }

  /** Returns this instance if no link has changed. */
  Links advance(ReplicaSnapshot snapshot, Changes changes) {
    if (changes.linkRows.isEmpty()) {
      return this;
    }
    RecordTable table = snapshot.getTable();
    Map<Id, RoaringBitmap> changed = new HashMap<>();
    for (int row : changes.linkRows) {
      int previous = table.getPreviousRow(row);
      if (previous != NONE && !table.isDeleted(previous)) {
        changed
            .computeIfAbsent(getFolder(table, previous), id -> getRows(id).clone())
            .remove(previous);
      }
      if (!table.isDeleted(row)) {
        changed.computeIfAbsent(getFolder(table, row), id -> getRows(id).clone()).add(row);
      }
    }
    Map<Id, RoaringBitmap> result = new HashMap<>(rowsByFolder);
    result.putAll(changed);
    result.values().removeIf(RoaringBitmap::isEmpty);
    return new Links(result);
  }

  /** Returns the folder of the live link property {@code row}. */
  static Id getFolder(RecordTable table, int row) {
    return table.readWinner(row).body().parent();
  }

  /** Returns the folders that have a live link. */
  Set<Id> getFolders() {
    return rowsByFolder.keySet();
  }

  /** Returns the rows of the live link properties into {@code folder}. */
  RoaringBitmap getRows(Id folder) {
    return rowsByFolder.getOrDefault(folder, Bitmaps.EMPTY);
  }

  /** Returns the IDs of the leaves of the live link properties into {@code folder}. */
  Stream<Id> streamRevisions(RecordTable table, Id folder) {
    return getRows(folder).stream()
        .mapToObj(table::readLeaves)
        .flatMap(List::stream)
        .filter(leaf -> !leaf.body().deleted())
        .map(Revision::id);
  }
}
