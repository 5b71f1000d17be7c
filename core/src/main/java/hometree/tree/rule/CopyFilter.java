package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.tree.copies.CopyGroups;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/** Matches the files that another filter matches, and all their copies. */
final class CopyFilter implements RowFilter {
  private final CopyGroups groups;
  private final RowFilter source;
  private final RoaringBitmap visitedRows = new RoaringBitmap();
  private final RoaringBitmap matchingRows = new RoaringBitmap();

  CopyFilter(CopyGroups groups, RowFilter source) {
    this.groups = groups;
    this.source = source;
  }

  /** Returns a thread-safe filter of {@code records} and their copies, prepared for a full scan. */
  static RowFilter createGroupFilter(CopyGroups groups, RoaringBitmap records) {
    ReplicaSnapshot snapshot = groups.getSnapshot();
    RowSetFilter rows = new RowSetFilter(snapshot.getRowCount());
    records.forEach((int record) -> {
      int row = snapshot.findRow(record);
      if (row != RecordTable.NONE && rows.addRow(row)) {
        Arrays.stream(groups.getMembers(row)).forEach(rows::addRow);
      }
    });
    return rows;
  }

  @Override
  public long filterWord(int firstRow, long candidates) {
    return RowFilter.ofPredicate(this::matchesGroup).filterWord(firstRow, candidates);
  }

  /** Tests each group once, because it may have thousands of members. */
  private boolean matchesGroup(int row) {
    if (!groups.isGrouped(row)) {
      return matchesSource(row);
    }
    if (!visitedRows.contains(row)) {
      int[] members = groups.getMembers(row);
      visitedRows.add(members);
      if (Arrays.stream(members).anyMatch(this::matchesSource)) {
        matchingRows.add(members);
      }
    }
    return matchingRows.contains(row);
  }

  private boolean matchesSource(int row) {
    return source.filterWord(row & -Long.SIZE, 1L << row) != 0;
  }
}
