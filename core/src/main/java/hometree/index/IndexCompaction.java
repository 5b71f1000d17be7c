package hometree.index;

import static hometree.index.RecordTable.HAS_RETAINED_REVISIONS;
import static hometree.index.RecordTable.NONE;

import hometree.model.RecordState;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies a table without the rows that one snapshot had replaced, a column at a time, while the
 * table grows. The copy shares the table's catalog, so records keep their numbers. Not thread-safe,
 * but any thread may run it. See {@code journal/index-compaction.md}.
 */
public final class IndexCompaction {
  private static final int BATCH_ROWS = 4096;

  /** A batch ends after this many bytes of values, which it holds on the heap several times. */
  private static final int BATCH_BYTES = 2 << 20;

  final RecordTable target;

  private final RecordTable source;
  private final ReplicaSnapshot snapshot;
  private final RowMapping mapping;
  private final int[] rows = new int[BATCH_ROWS];
  private int nextTombstoneRow;
  private int nextSourceRow;

  /** Prepares the copy of the table of {@code snapshot}, in time linear in its rows. */
  public IndexCompaction(ReplicaSnapshot snapshot) {
    this.snapshot = snapshot;
    source = snapshot.getTable();
    target = source.createSuccessor();
    mapping = new RowMapping(snapshot);
  }

  public RowMapping getMapping() {
    return mapping;
  }

  /**
   * Copies the rows of the initial snapshot, and returns the same state in the copy.
   *
   * @param checkCancelled runs between batches, and may throw; another call then continues the work
   */
  public ReplicaSnapshot copySnapshot(Runnable checkCancelled) {
    copyRowsBefore(snapshot.getRowCount(), checkCancelled);
    return snapshot.moveTo(target, mapping);
  }

  /** Copies the rows that {@code later} has added, so that fewer are left for the replacement. */
  public void catchUp(ReplicaSnapshot later) {
    if (mapping.appliesTo(later.getTable())) {
      copyRowsBefore(later.getRowCount(), () -> {});
    }
  }

  /** Throws {@link DamagedIndexException} if the copy, which has new checksums, may hold damage. */
  public void verifySource(Runnable checkCancelled) {
    source.verifyPages(checkCancelled);
  }

  /** Copies the few rows added since {@link #verifySource}, each checked against its own hash. */
  void copyLastRows(int endRow) {
    int firstRow = mapping.countRetainedBefore(nextSourceRow);
    copyRowsBefore(endRow, () -> {});
    for (int row = firstRow; row < mapping.countRetainedBefore(endRow); row++) {
      target.readWinner(row);
    }
  }

  private void copyRowsBefore(int endRow, Runnable checkCancelled) {
    while (nextTombstoneRow < snapshot.getRowCount()) {
      checkCancelled.run();
      nextTombstoneRow = copyNextRows(nextTombstoneRow, snapshot.getRowCount(), true);
    }
    while (nextSourceRow < endRow) {
      checkCancelled.run();
      nextSourceRow = copyNextRows(nextSourceRow, endRow, false);
    }
  }

  /** Copies one batch of tombstones or of retained rows, and returns the row at which it ends. */
  private int copyNextRows(int startRow, int endRow, boolean areTombstones) {
    int count = 0;
    int row = startRow;
    long byteCount = 0;
    List<RecordState> states = new ArrayList<>();
    for (; row < endRow && count < BATCH_ROWS && byteCount < BATCH_BYTES; row++) {
      if (areTombstones ? mapping.isTombstone(row) : mapping.isRetained(row)) {
        rows[count++] = row;
        byteCount += source.countBlobBytes(row);
        if (losesHistory(row)) {
          states.add(source.readState(row));
          byteCount +=
              states.getLast().streamRevisions().mapToLong(each -> each.body().data().length).sum();
        }
      }
    }
    copyBatch(count, areTombstones, states);
    return row;
  }

  /** {@code states} are those of the rows for which {@link #losesHistory} holds. */
  private void copyBatch(int count, boolean areTombstones, List<RecordState> states) {
    RowBlock<RecordState> block = new RowBlock<>(source.catalog, List.of(), count);
    source.readWinners(rows, count, block);
    for (int index = 0; areTombstones && index < count; index++) {
      block.revisionHashes[index] &= RecordTable.SHORT_HASH_MASK;
    }
    RowBlock<RecordState> histories = new RowBlock<>(source.catalog, states);
    states.forEach(state -> histories.addState(state, false));
    int historyIndex = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (losesHistory(row)) {
        block.flags[index] = histories.flags[historyIndex];
        block.details.addValue(histories.details, historyIndex++);
      } else {
        source.details.copyValue(row, block.details);
      }
      int previous = row < snapshot.getRowCount() ? NONE : source.getPreviousRow(row);
      target.linkRow(
          mapping.mapRow(row),
          source.getRecord(row),
          previous == NONE ? NONE : mapping.mapRow(previous),
          source.getParentRecord(row),
          (int) block.flags[index]);
    }
    target.appendWinners(block, 0, count);
  }

  /** Returns whether the history of {@code row} is in previous rows that are not copied. */
  private boolean losesHistory(int row) {
    return row < snapshot.getRowCount()
        && source.getPreviousRow(row) != NONE
        && (source.getFlags(row) & HAS_RETAINED_REVISIONS) == 0;
  }
}
