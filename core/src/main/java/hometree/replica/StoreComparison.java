package hometree.replica;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Compares an index with the store, record by record. It loads one range of subjects at a time, so
 * its memory does not grow with the tree.
 */
final class StoreComparison {
  private StoreComparison() {}

  /**
   * @param maxRecordCount about how many records one range has
   * @param rangeLoader returns the stored records of a range, at the vector of {@code live}
   * @throws hometree.index.DamagedIndexException if {@code live} differs from the store
   */
  static void requireEqualRecords(
      ReplicaSnapshot live,
      long maxRecordCount,
      Function<SubjectRange, ReplicaSnapshot> rangeLoader) {
    RecordTable table = live.getTable();
    long storedSum = 0;
    for (SubjectRange range : splitSubjects(live, maxRecordCount)) {
      ReplicaSnapshot stored = rangeLoader.apply(range);
      stored.forEachRowInSubjectOrder(row -> {
        RecordState state = stored.getTable().readState(row);
        if (!state.equals(live.findState(state.key()))) {
          throw table.reportDamage("it differs from the store on " + state.key());
        }
      });
      storedSum += stored.getRecordHashSum();
    }
    if (live.getRecordHashSum() != storedSum) {
      throw table.reportDamage(
          "its digest has the sum %016x and the store's has %016x"
              .formatted(live.getRecordHashSum(), storedSum));
    }
  }

  /** Returns disjoint ranges that together contain every possible subject. */
  private static List<SubjectRange> splitSubjects(ReplicaSnapshot snapshot, long maxRecordCount) {
    RecordTable table = snapshot.getTable();
    List<SubjectRange> ranges = new ArrayList<>(List.of(SubjectRange.ALL));
    long[] recordCount = {0};
    snapshot.forEachRowInSubjectOrder(row -> {
      if (++recordCount[0] % maxRecordCount == 0) {
        Id subject = table.getRecordId(table.getRecord(row));
        if (ranges.getLast().contains(subject)) {
          ranges.add(new SubjectRange(ranges.removeLast().after(), subject));
          ranges.add(new SubjectRange(subject, null));
        }
      }
    });
    return ranges;
  }
}
