package hometree.tree.copies;

import hometree.index.RecordTable;
import hometree.tree.order.RowSelection;
import java.util.function.IntPredicate;

/**
 * Rejects the rows of a set to which another of its rows is preferred. Each walk ends at the
 * nearest member in the set, so a whole group takes linear time. The walks of a batch advance
 * together.
 */
final class PreferredRowSelector implements RowSelection.BatchFilter {
  private final RowMap links;
  private final IntPredicate isMember;
  private final int[] batchIndexes = new int[RowSelection.BATCH_ROWS];
  private final int[] currentRows = new int[RowSelection.BATCH_ROWS];
  private final long[] currentLinks = new long[RowSelection.BATCH_ROWS];

  PreferredRowSelector(RowMap links, IntPredicate isMember) {
    this.links = links;
    this.isMember = isMember;
  }

  @Override
  public int filterBatch(int[] rows, int length) {
    for (int index = 0; index < length; index++) {
      batchIndexes[index] = index;
      currentRows[index] = rows[index];
    }
    for (int openCount = length; openCount > 0; ) {
      openCount = advanceWalks(rows, openCount);
    }
    int count = 0;
    for (int index = 0; index < length; index++) {
      if (rows[index] != RecordTable.NONE) {
        rows[count++] = rows[index];
      }
    }
    return count;
  }

  /**
   * Follows one link of each of {@code count} walks, and returns the number that continue. A
   * rejected one of {@code rows} becomes NONE.
   */
  private int advanceWalks(int[] rows, int count) {
    links.readValues(currentRows, count, currentLinks);
    int openCount = 0;
    for (int index = 0; index < count; index++) {
      long link = currentLinks[index];
      if (link == 0 || GroupLinks.isFirst(link)) {
        continue;
      }

      int previous = GroupLinks.getPreviousRow(link);
      if (isMember.test(previous)) {
        rows[batchIndexes[index]] = RecordTable.NONE;
      } else {
        batchIndexes[openCount] = batchIndexes[index];
        currentRows[openCount++] = previous;
      }
    }
    return openCount;
  }
}
