package hometree.tree.usage;

import static hometree.index.RecordTable.NONE;

import hometree.index.IntColumn;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maps the files that share their storage to one row. Fingerprints decide for the files that have
 * been compared, and {@link Fields#LINK_GROUP} for the others. A table has one instance, whose
 * columns are off the heap and describe the snapshot that was read last.
 */
public final class StorageRows {
  /** A write reaches the records of the links one at a time, and separates them meanwhile. */
  private record GroupKey(long size, long modifiedMillis) {}

  private final RecordTable table;

  /** By the record that names a group, its last property; by a property, the one before or NONE. */
  private final IntColumn previousRecords;

  /** Defined for {@link #linkedRows}. */
  private final IntColumn storageRowsByLink;

  private final RoaringBitmap linkedRows = new RoaringBitmap();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private int loadedRowCount = -1;

  /** The storage of the files of one snapshot. */
  public final class Mapping {
    private final CopyGroups groups;

    private Mapping(CopyGroups groups) {
      this.groups = groups;
    }

    /** Returns the row that stands for the storage of {@code fileRow}, which may be that row. */
    public int getStorageRow(int fileRow) {
      return linkedRows.contains(fileRow)
          ? storageRowsByLink.getUnverified(fileRow)
          : getComparedRow(groups, fileRow);
    }

    /** Returns at least the live rows that share their storage. */
    public RoaringBitmap listSharedRows() {
      return RoaringBitmap.or(linkedRows, groups.listSharedRows());
    }
  }

  public StorageRows(RecordTable table) {
    this.table = table;
    previousRecords = table.createIntColumn();
    storageRowsByLink = table.createIntColumn();
  }

  /**
   * Runs {@code reader}, which must not keep the mapping. It waits for those of other snapshots.
   */
  public <T> T readMapping(
      ReplicaSnapshot snapshot,
      CopyGroups groups,
      RoaringBitmap groupRecords,
      Function<Mapping, T> reader) {
    if (groupRecords.isEmpty()) {
      return reader.apply(new StorageRows(table).new Mapping(groups));
    }
    acquireReadLock(snapshot, groups, groupRecords);
    try {
      return reader.apply(new Mapping(groups));
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns with the read lock, once the columns describe {@code snapshot}. */
  private void acquireReadLock(
      ReplicaSnapshot snapshot, CopyGroups groups, RoaringBitmap groupRecords) {
    lock.readLock().lock();
    if (loadedRowCount != snapshot.getRowCount()) {
      lock.readLock().unlock();
      lock.writeLock().lock();
      try {
        if (loadedRowCount != snapshot.getRowCount()) {
          loadedRowCount = -1;
          loadLinks(snapshot, groups, groupRecords);
          loadedRowCount = snapshot.getRowCount();
        }
        lock.readLock().lock();
      } finally {
        lock.writeLock().unlock();
      }
    }
  }

  private void loadLinks(ReplicaSnapshot snapshot, CopyGroups groups, RoaringBitmap groupRecords) {
    linkedRows.clear();
    RoaringBitmap namingRecords = new RoaringBitmap();
    // A property can arrive before the file that names its group.
    Map<Id, IntArrayList> rowsByUnknownGroup = new HashMap<>();
    for (int record : groupRecords) {
      int row = snapshot.findRow(record);
      if (row != NONE && snapshot.isLive(row)) {
        Id group = Id.parse(table.readWinner(row).body().decodeText());
        int namingRecord = table.findRecord(group);
        if (namingRecord == NONE) {
          rowsByUnknownGroup
              .computeIfAbsent(group, _ -> new IntArrayList())
              .add(findFileRow(snapshot, record));
        } else {
          previousRecords.set(
              record,
              namingRecords.checkedAdd(namingRecord)
                  ? NONE
                  : previousRecords.getUnverified(namingRecord));
          previousRecords.set(namingRecord, record);
        }
      }
    }
    for (int namingRecord : namingRecords) {
      IntArrayList rows = new IntArrayList();
      for (int record = previousRecords.getUnverified(namingRecord);
          record != NONE;
          record = previousRecords.getUnverified(record)) {
        rows.add(findFileRow(snapshot, record));
      }
      RecordKey ownGroup = new RecordKey(table.getRecordId(namingRecord), Fields.LINK_GROUP);
      rows.add(snapshot.findRow(ownGroup) == NONE ? snapshot.findRow(namingRecord) : NONE);
      IntArrays.reverse(rows.elements(), 0, rows.size());
      mapLinks(snapshot, groups, rows);
    }
    rowsByUnknownGroup.values().forEach(rows -> mapLinks(snapshot, groups, rows));
  }

  private int findFileRow(ReplicaSnapshot snapshot, int propertyRecord) {
    return snapshot.findRow(table.getParentRecord(snapshot.findRow(propertyRecord)));
  }

  private static int getComparedRow(CopyGroups groups, int row) {
    int storageRow = groups.findStorageRow(row);
    return storageRow == NONE ? row : storageRow;
  }

  private void mapLinks(ReplicaSnapshot snapshot, CopyGroups groups, IntArrayList rows) {
    rows.removeIf(row -> row == NONE || !snapshot.isLive(row));
    Map<GroupKey, Integer> storageRows = new HashMap<>();
    for (boolean isCompared : new boolean[] {true, false}) {
      for (int row : rows) {
        if (Fingerprint.isRecorded(snapshot, row) == isCompared) {
          int ownRow = getComparedRow(groups, row);
          GroupKey key = new GroupKey(table.getSize(row), table.getModifiedMillis(row));
          int groupRow = storageRows.computeIfAbsent(key, _ -> ownRow);
          storageRowsByLink.set(row, isCompared ? ownRow : groupRow);
          linkedRows.add(row);
        }
      }
    }
  }
}
