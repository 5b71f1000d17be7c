package hometree.tree.derived;

import hometree.index.ReplicaSnapshot;
import hometree.tree.column.RowColumns;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.structure.DiskLayout;

/** One snapshot, with columns that cover it and the positions of its directories. */
public record IndexSource(
    ReplicaSnapshot snapshot, RowColumns columns, DiskLayout layout, DirectoryResolver resolver) {
  public boolean isFile(int row) {
    return (columns.getFileWord(row / Long.SIZE) >>> row & 1) != 0;
  }

  /** Returns which of the 64 rows from {@code 64 * wordIndex} are live files or directories. */
  public long getEntryWord(int wordIndex) {
    return snapshot.getLiveWord(wordIndex)
        & (columns.getFileWord(wordIndex) | columns.getDirectoryWord(wordIndex));
  }

  public boolean isLiveEntry(int row) {
    return row < snapshot.getRowCount()
        && snapshot.isLive(row)
        && (getEntryWord(row / Long.SIZE) >>> row & 1) != 0;
  }
}
