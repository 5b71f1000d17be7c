package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maps the files that share their storage to one row. Fingerprints decide for the files that have
 * been compared, and {@link Fields#LINK_GROUP} for the others.
 */
final class StorageRows {
  /** A write reaches the records of the links one at a time, and separates them meanwhile. */
  private record GroupKey(long size, long modifiedMillis) {}

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final CopyGroups groups;
  private final Int2IntMap storageRowsByLink = new Int2IntOpenHashMap();

  StorageRows(ReplicaSnapshot snapshot, CopyGroups groups, RoaringBitmap groupRecords) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.groups = groups;
    Map<Id, IntArrayList> rowsByGroup = new HashMap<>();
    for (int record : groupRecords) {
      int row = snapshot.findRow(record);
      if (row != NONE && snapshot.isLive(row)) {
        rowsByGroup
            .computeIfAbsent(Id.parse(table.readWinner(row).body().decodeText()), this::startGroup)
            .add(snapshot.findRow(table.getParentRecord(row)));
      }
    }
    rowsByGroup.values().forEach(this::mapLinks);
  }

  /**
   * Returns the row that stands for the storage of {@code fileRow}, or NONE if it is not shared.
   */
  int findStorageRow(int fileRow) {
    return storageRowsByLink.getOrDefault(fileRow, groups.findStorageRow(fileRow));
  }

  /** Returns at least the live rows for which {@link #findStorageRow} has a result. */
  RoaringBitmap listSharedRows() {
    RoaringBitmap rows = RoaringBitmap.bitmapOfUnordered(storageRowsByLink.keySet().toIntArray());
    rows.or(groups.listSharedRows());
    return rows;
  }

  private IntArrayList startGroup(Id group) {
    boolean hasLeft = snapshot.findRow(new RecordKey(group, Fields.LINK_GROUP)) != NONE;
    return IntArrayList.of(hasLeft ? NONE : snapshot.findRow(RecordKey.ofEntity(group)));
  }

  private void mapLinks(IntArrayList rows) {
    rows.removeIf(row -> row == NONE || !snapshot.isLive(row));
    Map<GroupKey, Integer> storageRows = new HashMap<>();
    for (boolean isCompared : new boolean[] {true, false}) {
      for (int row : rows) {
        if (Fingerprint.isRecorded(snapshot, row) == isCompared) {
          int ownRow = groups.findStorageRow(row) == NONE ? row : groups.findStorageRow(row);
          GroupKey key = new GroupKey(table.getSize(row), table.getModifiedMillis(row));
          int groupRow = storageRows.computeIfAbsent(key, _ -> ownRow);
          storageRowsByLink.put(row, isCompared ? ownRow : groupRow);
        }
      }
    }
  }
}
