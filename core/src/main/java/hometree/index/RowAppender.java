package hometree.index;

import static hometree.index.RecordTable.NONE;

/**
 * Appends rows of one {@link RowBlock} to a table, a column at a time. See {@code
 * journal/apply-speed.md}.
 *
 * <p>A change to an existing record reads several scattered cache lines, each found through the one
 * before. Those links are followed for many rows ahead in short loops, whose cache misses overlap.
 * Consecutive rows are then linked one by one, and copied together by {@link #flushRows}.
 */
final class RowAppender {
  /** The pages that this many rows touch stay in the TLB until the rows are appended. */
  private static final int LOOKAHEAD_ROWS = 256;

  private final RecordTable table;
  private final RowBlock<?> block;
  private final int[] records;
  private final int[] parents;
  private int resolvedCount;

  /** The rows that are linked and not yet copied, in the table and in the block. */
  private int firstPendingRow = Integer.MAX_VALUE;

  private int pendingStart;
  private int pendingEnd;

  /**
   * Keeps the compiler from removing the loads of {@link #prefetchLinks} and {@link #prefetchRows}.
   */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** Creates an appender. {@code table} must have no pending rows. */
  RowAppender(RecordTable table, RowBlock<?> block) {
    this.table = table;
    this.block = block;
    records = new int[block.flags.length];
    parents = new int[block.flags.length];
  }

  /**
   * Returns the newest row of the record of row {@code index} of the block, or NONE. Must be called
   * for each index in turn.
   */
  int findNewestRow(int index) {
    if (index == resolvedCount) {
      resolvedCount = Math.min(records.length, index + LOOKAHEAD_ROWS);
      resolveRecords(index, resolvedCount);
    }
    return table.newestRows.get(records[index]);
  }

  /** Returns the packed revision ID of {@code row}, which may be pending. */
  long getRevision(int row) {
    return row < firstPendingRow ? table.revisions.get(row) : block.revisions[toIndex(row)];
  }

  /** Returns the hash of the winner of {@code row}, which may be pending. */
  int getRevisionHash(int row) {
    return row < firstPendingRow
        ? table.getRevisionHash(row)
        : (int) block.revisionHashes[toIndex(row)];
  }

  /** Returns the flags of {@code row}, which may be pending. */
  int getFlags(int row) {
    return row < firstPendingRow ? table.getFlags(row) : (int) block.flags[toIndex(row)];
  }

  /** Appends row {@code index} of the block as {@code row}, which replaces {@code previous}. */
  void appendRow(int row, int index, int previous) {
    if (index != pendingEnd || pendingStart == pendingEnd) {
      flushRows();
      firstPendingRow = row;
      pendingStart = index;
    }
    pendingEnd = index + 1;
    table.linkRow(row, records[index], previous, parents[index], (int) block.flags[index]);
  }

  /** Completes the pending rows. This must precede any other use of the table. */
  void flushRows() {
    if (pendingStart < pendingEnd) {
      table.appendWinners(block, pendingStart, pendingEnd);
      pendingStart = pendingEnd;
      firstPendingRow = Integer.MAX_VALUE;
    }
  }

  private int toIndex(int pendingRow) {
    return pendingRow - firstPendingRow + pendingStart;
  }

  private void resolveRecords(int start, int end) {
    RecordCatalog catalog = table.catalog;
    int oldRecordCount = catalog.getRecordCount();
    internSubjects(start, end);
    boolean hasOldSubjects = catalog.getRecordCount() - oldRecordCount < end - start;
    if (hasOldSubjects) {
      prefetchLinks(catalog.firstProperty, start, end);
    }
    internParents(start, end);
    if (hasOldSubjects) {
      prefetchRows(prefetchLinks(table.newestRows, start, end));
    }
  }

  private void internSubjects(int start, int end) {
    for (int index = start; index < end; index++) {
      records[index] = table.catalog.internEntity(block.subjects[index]);
    }
  }

  /** Also replaces the subject of each property by the property's own record. */
  private void internParents(int start, int end) {
    for (int index = start; index < end; index++) {
      String field = block.fields[index];
      if (field == null) {
        parents[index] = table.catalog.internEntity(block.parents[index]);
      } else {
        parents[index] = records[index];
        records[index] = table.catalog.internProperty(records[index], field);
      }
    }
  }

  private int[] prefetchLinks(LinkArray links, int start, int end) {
    int[] targets = new int[end - start];
    for (int index = start; index < end; index++) {
      targets[index - start] = links.get(records[index]);
    }
    prefetchSink += targets[0];
    return targets;
  }

  private void prefetchRows(int[] rows) {
    long sum = 0;
    for (int row : rows) {
      sum += row == NONE ? 0 : getRevision(row) + getFlags(row) + getRevisionHash(row);
    }
    prefetchSink += sum;
  }
}
