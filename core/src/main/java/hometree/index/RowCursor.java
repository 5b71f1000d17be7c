package hometree.index;

import static hometree.index.RecordTable.NONE;

import hometree.model.RecordType;

/**
 * Iterates over consecutive rows of a table, and reads their links a column at a time. That takes a
 * fraction of the time of {@link RecordTable}'s getters, and lets the cache misses of the replaced
 * rows overlap. Not thread-safe.
 */
public final class RowCursor {
  private static final int MAX_BUFFERED_ROWS = 1024;

  private final RecordTable table;
  private final int endRow;
  private final int[] rows;
  private final long[] flags;
  private final long[] records;
  private final long[] parents;
  private final long[] previousRows;
  private long[] previousFlags = {};
  private long[] previousParents = {};
  private boolean hasReadPreviousRows;
  private int firstRow;
  private int count;
  private int index = -1;

  /** Creates a cursor before the rows {@code [fromRow, toRow)}. */
  public RowCursor(RecordTable table, int fromRow, int toRow) {
    this.table = table;
    firstRow = fromRow;
    endRow = toRow;
    rows = new int[Math.clamp(toRow - (long) fromRow, 0, MAX_BUFFERED_ROWS)];
    flags = new long[rows.length];
    records = new long[rows.length];
    parents = new long[rows.length];
    previousRows = new long[rows.length];
  }

  /** Moves to the next row, and returns whether there is one. */
  public boolean moveToNextRow() {
    return ++index < count || readNextRows();
  }

  public int getRow() {
    return firstRow + index;
  }

  public RecordType getType() {
    return decodeType(flags[index]);
  }

  public boolean isDeleted() {
    return (flags[index] & RecordTable.DELETED) != 0;
  }

  public boolean isCompactTombstone() {
    return RecordTable.isCompactTombstoneFlags((int) flags[index]);
  }

  public int getRecord() {
    return (int) records[index];
  }

  public String getField() {
    return table.getField(getRecord());
  }

  public int getParentRecord() {
    return (int) parents[index];
  }

  public int getPreviousRow() {
    return (int) previousRows[index];
  }

  /** Returns the type of {@link #getPreviousRow}, or of this row if there is none. */
  public RecordType getPreviousType() {
    readPreviousRows();
    return decodeType(previousFlags[index]);
  }

  /** As {@link #getPreviousType}, for {@link #isDeleted}. */
  public boolean isPreviousDeleted() {
    readPreviousRows();
    return (previousFlags[index] & RecordTable.DELETED) != 0;
  }

  /** As {@link #getPreviousType}, for {@link #getParentRecord}. */
  public int getPreviousParentRecord() {
    readPreviousRows();
    return (int) previousParents[index];
  }

  private boolean readNextRows() {
    firstRow += count;
    count = Math.clamp(endRow - (long) firstRow, 0, rows.length);
    index = 0;
    for (int offset = 0; offset < count; offset++) {
      rows[offset] = firstRow + offset;
    }
    table.flags.getAll(rows, count, flags);
    table.records.getAll(rows, count, records);
    table.parentRecords.getAll(rows, count, parents);
    table.previousRows.getAll(rows, count, previousRows);
    hasReadPreviousRows = false;
    return count > 0;
  }

  private void readPreviousRows() {
    if (!hasReadPreviousRows) {
      hasReadPreviousRows = true;
      gatherPreviousRows();
    }
  }

  private void gatherPreviousRows() {
    if (previousFlags.length == 0) {
      previousFlags = new long[rows.length];
      previousParents = new long[rows.length];
    }
    for (int offset = 0; offset < count; offset++) {
      rows[offset] = previousRows[offset] == NONE ? firstRow + offset : (int) previousRows[offset];
    }
    table.flags.getAll(rows, count, previousFlags);
    table.parentRecords.getAll(rows, count, previousParents);
  }

  private static RecordType decodeType(long rowFlags) {
    return RecordType.fromCode((int) rowFlags & RecordTable.TYPE_MASK);
  }
}
