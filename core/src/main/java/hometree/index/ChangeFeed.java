package hometree.index;

import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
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

  /**
   * Returns the indexes of those of {@code rows} that have a leaf which the position does not
   * cover. Each other row has the winner that it had at the position.
   */
  public BitSet findChangedIndexes(int[] rows) {
    Id[] winners = table.readRevisionIds(rows);
    BitSet indexes = table.findRowsWithLosers(rows);
    for (int index : indexes.stream().toArray()) {
      indexes.set(
          index, table.readLeaves(rows[index]).stream().anyMatch(leaf -> contains(leaf.id())));
    }
    for (int index = 0; index < rows.length; index++) {
      if (contains(winners[index])) {
        indexes.set(index);
      }
    }
    return indexes;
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
