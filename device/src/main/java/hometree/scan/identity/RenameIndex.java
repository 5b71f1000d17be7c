package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.Revision;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The renames in one table by the position that they vacated, wherever their entries are now. A
 * compaction drops the superseded rows that show them, so callers store their conclusions.
 */
final class RenameIndex {
  private final HashMultimap rowsByFormerPosition;
  private int indexedRowCount;

  RenameIndex(RecordTable table) {
    rowsByFormerPosition = new HashMultimap(table);
  }

  /** Returns whether {@code row} has another parent or name than its previous row. */
  static boolean isMove(RecordTable table, int row) {
    int previousRow = table.getPreviousRow(row);
    return table.getParentRecord(row) != table.getParentRecord(previousRow)
        || !Arrays.equals(table.readData(row), table.readData(previousRow));
  }

  /** Returns the revisions that renamed an entry away from {@code name} in {@code parent}. */
  Stream<Revision> streamRenamesFrom(ReplicaSnapshot snapshot, Id parent, byte[] name) {
    RecordTable table = snapshot.getTable();
    for (; indexedRowCount < snapshot.getRowCount(); indexedRowCount++) {
      addRowIfRename(table, indexedRowCount);
    }
    return rowsByFormerPosition.findValues(computeKey(table.findRecord(parent), name)).stream()
        .filter(row -> {
          Body former = table.readWinner(table.getPreviousRow(row)).body();
          return former.parent().equals(parent) && Arrays.equals(former.data(), name);
        })
        .mapToObj(table::readWinner);
  }

  private void addRowIfRename(RecordTable table, int row) {
    int previousRow = table.getPreviousRow(row);
    if (previousRow != RecordTable.NONE
        && table.getType(row).isDiskEntry()
        && !table.isDeleted(row)
        && !table.isDeleted(previousRow)
        && isMove(table, row)) {
      rowsByFormerPosition.addValue(
          computeKey(table.getParentRecord(previousRow), table.readData(previousRow)), row);
    }
  }

  private static long computeKey(int parentRecord, byte[] name) {
    return ((long) parentRecord << Integer.SIZE) + Arrays.hashCode(name);
  }
}
