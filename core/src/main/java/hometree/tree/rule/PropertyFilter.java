package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.tree.column.NameBuffer;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/** Matches files whose component has an annotation with an accepted field and value. */
final class PropertyFilter implements RowFilter, IntConsumer {
  private static final int MAX_CACHED_TAGS = 256;

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final AnnotationIndex annotations;
  private final RoaringBitmap connectedRecords;
  private final Predicate<String> fieldTest;
  private final IntPredicate valueTest;
  private boolean isFound;

  private PropertyFilter(
      ReplicaSnapshot snapshot,
      AnnotationIndex annotations,
      Predicate<String> fieldTest,
      IntPredicate valueTest) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.annotations = annotations;
    this.connectedRecords = annotations.getCandidates(Fields.EDGE_PREFIX);
    this.fieldTest = fieldTest;
    this.valueTest = valueTest;
  }

  /** Returns a thread-safe filter of the files among {@code records}, prepared for a full scan. */
  static RowFilter createRecordFilter(ReplicaSnapshot snapshot, RoaringBitmap records) {
    RowSetFilter rows = new RowSetFilter(snapshot.getRowCount());
    records.forEach((int record) -> {
      int row = snapshot.findRow(record);
      if (row != RecordTable.NONE) {
        rows.addRow(row);
      }
    });
    return rows;
  }

  static PropertyFilter createTagFilter(
      ReplicaSnapshot snapshot, AnnotationIndex annotations, Glob glob) {
    Map<String, Boolean> resultByField = new HashMap<>();
    return new PropertyFilter(
        snapshot,
        annotations,
        field -> {
          if (resultByField.size() == MAX_CACHED_TAGS) {
            resultByField.clear();
          }
          return field.startsWith(Fields.TAG_PREFIX)
              && resultByField.computeIfAbsent(field, tag -> matchesTag(glob, tag));
        },
        _ -> true);
  }

  static boolean matchesTag(Glob glob, String field) {
    return field.startsWith(Fields.TAG_PREFIX)
        && glob.matchesText(field.substring(Fields.TAG_PREFIX.length()));
  }

  static PropertyFilter createTextFilter(
      ReplicaSnapshot snapshot, AnnotationIndex annotations, String field, Glob glob) {
    NameBuffer buffer = new NameBuffer(snapshot.getTable());

    return new PropertyFilter(
        snapshot,
        annotations,
        field::equals,
        row -> {
          int length = glob.loadText(buffer, row);
          return glob.matchesBytes(buffer.getBytes(), length);
        });
  }

  static PropertyFilter createRatingFilter(
      ReplicaSnapshot snapshot, AnnotationIndex annotations, long min, long max) {

    NameBuffer buffer = new NameBuffer(snapshot.getTable());
    return new PropertyFilter(
        snapshot,
        annotations,
        Fields.RATING::equals,
        row -> {
          int rating = buffer.loadFolded(row) == 1 ? buffer.getBytes()[0] - '0' : 0;
          return min <= rating && rating <= max;
        });
  }

  /**
   * Returns this filter with the result least favorable to a file for its {@code untrusted} fields.
   */
  RowFilter withUntrustedFields(UntrustedFields untrusted, boolean isExcluding) {
    if (isExcluding && untrusted.replacedFields().stream().anyMatch(fieldTest)) {
      return (_, candidates) -> candidates;
    }
    Set<String> omitted = isExcluding ? untrusted.withheldFields() : untrusted.fields();
    return omitted.isEmpty()
        ? this
        : new PropertyFilter(
            snapshot, annotations, fieldTest.and(field -> !omitted.contains(field)), valueTest);
  }

  @Override
  public long filterWord(int firstRow, long candidates) {
    long matches = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      int bit = Long.numberOfTrailingZeros(rest);
      isFound = false;
      int record = table.getRecord(firstRow + bit);
      if (connectedRecords.contains(record)) {
        Component.ofRecord(snapshot, record).forEachValueRow(fieldTest, this);
      } else {
        snapshot.forEachProperty(record, this);
      }
      matches |= (isFound ? 1L : 0L) << bit;
    }
    return matches;
  }

  @Override
  public void accept(int propertyRow) {
    isFound =
        isFound
            || (!table.isDeleted(propertyRow)
                && fieldTest.test(table.getField(table.getRecord(propertyRow)))
                && valueTest.test(propertyRow));
  }
}
