package hometree.backup;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.RecordType;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows that a plan has seen. It does not keep a table that a compaction has replaced.
 *
 * @param checkedRowCount the rows from {@code rowCount} to this one change no entry
 */
record PlannedRows(WeakReference<RecordTable> table, int rowCount, int checkedRowCount) {
  /** What a backup and the search for copies write. None of it changes a directory's entries. */
  private static final List<String> CONTENT_FIELD_PREFIXES =
      List.of(
          Fields.BACKUP_COPY_PREFIX, Fields.BACKUP_STATE_PREFIX, Fields.SHA256, Fields.FINGERPRINT);

  static PlannedRows of(ReplicaSnapshot snapshot) {
    int rowCount = snapshot.getRowCount();
    return new PlannedRows(new WeakReference<>(snapshot.getTable()), rowCount, rowCount);
  }

  /** Notes that {@link #hasSameEntries} holds for {@code snapshot}. */
  PlannedRows skipRows(ReplicaSnapshot snapshot) {
    return new PlannedRows(table, rowCount, snapshot.getRowCount());
  }

  /** Returns the first row of {@code snapshot} that the plan may not have seen. */
  int findNextRow(ReplicaSnapshot snapshot) {
    return table.refersTo(snapshot.getTable()) ? rowCount : 0;
  }

  /** Returns whether each later row of {@code snapshot} only describes copies or digests. */
  boolean hasSameEntries(ReplicaSnapshot snapshot) {
    RecordTable current = snapshot.getTable();
    return table.refersTo(current)
        && IntStream.range(checkedRowCount, snapshot.getRowCount())
            .allMatch(row ->
                current.getType(row) == RecordType.PROPERTY
                    && CONTENT_FIELD_PREFIXES.stream()
                        .anyMatch(current.getField(current.getRecord(row))::startsWith));
  }
}
