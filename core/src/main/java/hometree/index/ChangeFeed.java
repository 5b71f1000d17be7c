package hometree.index;

import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Tells a consumer of the index which rows have changed since its position. A position is either an
 * earlier snapshot of the same table, or a version vector, which stays valid across restarts,
 * compactions and devices. Immutable.
 */
public final class ChangeFeed {
  private final RecordTable table;
  private final Long2LongOpenHashMap sequencesByStream = new Long2LongOpenHashMap();

  private ChangeFeed(ReplicaSnapshot snapshot, VersionVector position) {
    table = snapshot.getTable();
    for (Id entry : position.getEntries()) {
      Id id = entry;
      while (sequencesByStream.get(id.stream()) < id.sequence()) {
        sequencesByStream.put(id.stream(), id.sequence());
        StreamHeader header = snapshot.findStreamHeader(id.stream());
        id = header == null ? Id.NONE : header.predecessor();
      }
    }
  }

  /**
   * Returns the changes of {@code snapshot} after {@code position}, which may be compressed, or
   * null if {@code snapshot} lacks a change of {@code position}.
   */
  public static @Nullable ChangeFeed openAfter(ReplicaSnapshot snapshot, VersionVector position) {
    return snapshot.covers(position) ? new ChangeFeed(snapshot, position) : null;
  }

  /** Returns whether the position does not cover {@code revision}. */
  public boolean contains(Id revision) {
    return sequencesByStream.get(revision.stream()) < revision.sequence();
  }

  /** Returns those of {@code rows} whose winners the position does not cover, in their order. */
  public int[] selectChangedRows(int[] rows) {
    Id[] revisions = table.readRevisionIds(rows);
    IntArrayList changedRows = new IntArrayList();
    for (int index = 0; index < rows.length; index++) {
      if (contains(revisions[index])) {
        changedRows.add(rows[index]);
      }
    }
    return changedRows.toIntArray();
  }

  /**
   * Returns the rows that {@code newer} has appended to {@code older} and the rows that they have
   * replaced, or null unless {@code older} is a prefix of the same table.
   */
  public static @Nullable RoaringBitmap findChangedRows(
      ReplicaSnapshot older, ReplicaSnapshot newer) {
    RecordTable table = newer.getTable();
    if (!older.getTable().equals(table) || older.getRowCount() > newer.getRowCount()) {
      return null;
    }
    RoaringBitmap rows = new RoaringBitmap();
    for (int row = older.getRowCount(); row < newer.getRowCount(); row++) {
      rows.add(row);
      int previous = table.getPreviousRow(row);
      if (previous != RecordTable.NONE) {
        rows.add(previous);
      }
    }
    return rows;
  }
}
