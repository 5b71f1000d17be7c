package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordType;

/** Finds out from new rows alone whether a directory may have moved to another volume. */
final class VolumeMoves {
  /** A longer climb is taken for a cycle. */
  private static final int MAX_DEPTH = 4096;

  private VolumeMoves() {}

  /**
   * Returns true only if each container of the first {@code oldRowCount} rows is on the same volume
   * in {@code snapshot}. A container changes its volume only with an ancestor that has a new row.
   */
  static boolean areAbsent(ReplicaSnapshot snapshot, int oldRowCount) {
    for (int row = oldRowCount; row < snapshot.getRowCount(); row++) {
      if (mayChangeVolume(snapshot, row, oldRowCount)) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayChangeVolume(ReplicaSnapshot snapshot, int row, int oldRowCount) {
    RecordTable table = snapshot.getTable();
    RecordType type = table.getType(row);
    int previous = table.getPreviousRow(row);
    if (previous != NONE && table.getType(previous) != type) {
      return true;
    } else if (type != RecordType.DIRECTORY && type != RecordType.VOLUME) {
      return false;
    }
    int record = table.getRecord(row);
    if (findRow(snapshot, record, oldRowCount) == NONE) {
      return table.hasChildRowBefore(record, oldRowCount);
    } else if (table.getParentRecord(row) == table.getParentRecord(previous)) {
      return false;
    }
    int volume = findVolume(snapshot, record, oldRowCount);
    return volume == NONE || volume != findVolume(snapshot, record, snapshot.getRowCount());
  }

  /** Returns the volume above {@code directory} as of {@code rowCount} rows, or NONE. */
  private static int findVolume(ReplicaSnapshot snapshot, int directory, int rowCount) {
    RecordTable table = snapshot.getTable();
    int record = directory;
    for (int depth = 0; depth < MAX_DEPTH; depth++) {
      int row = findRow(snapshot, record, rowCount);
      RecordType type = row == NONE ? null : table.getType(row);
      if (type != RecordType.DIRECTORY) {
        return type == RecordType.VOLUME ? record : NONE;
      }
      record = table.getParentRecord(row);
    }
    return NONE;
  }

  private static int findRow(ReplicaSnapshot snapshot, int record, int rowCount) {
    int row = snapshot.findRow(record);
    while (row >= rowCount) {
      row = snapshot.getTable().getPreviousRow(row);
    }
    return row;
  }
}
