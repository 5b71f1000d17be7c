package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.BackupCopies;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The edits of properties and the moves of directories between a state and another row count of its
 * table. Every cached rule needs them, so they are read once. Thread-safe.
 */
final class RowEdits {
  final int otherRowCount;
  final IntList movedDirectories = new IntArrayList();
  private final TreeState state;

  /** The edited records. All edges count as one field. */
  private final Map<String, RoaringBitmap> recordsByField = new HashMap<>();

  private final Map<List<String>, RoaringBitmap> rowsByFields = new HashMap<>();

  RowEdits(TreeState state, int otherRowCount) {
    this.state = state;
    this.otherRowCount = otherRowCount;
    RecordTable table = state.table;
    int end = Math.max(otherRowCount, state.getRowCount());
    RowColumns columns = state.getColumns();
    for (int row = columns.findNonFile(Math.min(otherRowCount, state.getRowCount()), end);
        row < end;
        row = columns.findNonFile(row + 1, end)) {
      RecordType type = table.getType(row);
      if (type == RecordType.PROPERTY) {
        String field = table.getField(table.getRecord(row));
        if (AnnotationIndex.isIndexedField(field)) {
          String key = field.startsWith(Fields.EDGE_PREFIX) ? Fields.EDGE_PREFIX : field;
          AnnotationIndex.addSubjects(
              table, row, field, recordsByField.computeIfAbsent(key, _ -> new RoaringBitmap()));
        } else if (BackupCopies.isCountedField(field)) {
          recordsByField
              .computeIfAbsent(field, _ -> new RoaringBitmap())
              .add(table.getParentRecord(row));
        }
      } else if (type == RecordType.DIRECTORY && isDirectoryMove(table, row)) {
        movedDirectories.add(table.getRecord(row));
      }
    }
  }

  /**
   * Returns the rows that share an edit of a field that {@code fieldTest} accepts, and their
   * copies. The caller must not modify the result.
   */
  synchronized RoaringBitmap loadEditedRows(Predicate<String> fieldTest) {
    return rowsByFields.computeIfAbsent(
        recordsByField.keySet().stream().filter(fieldTest).toList(), this::findEditedRows);
  }

  private RoaringBitmap findEditedRows(List<String> fields) {
    RoaringBitmap records = RoaringBitmap.or(fields.stream().map(recordsByField::get).iterator());
    RoaringBitmap rows = state.findRows(records);
    Component.forEachComponent(
        state.snapshot,
        RoaringBitmap.and(records, state.annotations.getCandidates(Fields.EDGE_PREFIX)),
        component -> component.streamMemberRows().forEach(rows::add));
    return state.addCopies(rows);
  }

  private static boolean isDirectoryMove(RecordTable table, int row) {
    int previous = table.getPreviousRow(row);
    return previous != NONE
        && (table.getParentRecord(row) != table.getParentRecord(previous)
            || !Arrays.equals(table.readData(row), table.readData(previous)));
  }
}
