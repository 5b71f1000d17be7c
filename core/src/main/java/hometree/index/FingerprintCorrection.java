package hometree.index;

import static hometree.index.RecordTable.NONE;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The term that makes {@link TreeDigest} cover fingerprints by value instead of by revision. Each
 * host of a drive without ctimes withdraws them and records them again, which leaves the tree as it
 * was. Not thread-safe.
 */
final class FingerprintCorrection {
  private final IntArrayList appendedRows = new IntArrayList();
  private long sum;

  FingerprintCorrection(long sum) {
    this.sum = sum;
  }

  /** Adds a fingerprint's new {@code row}, which need not be readable yet. */
  void addRow(int row) {
    appendedRows.add(row);
  }

  /** Returns the term for all added rows, which must be complete in {@code table}. */
  long computeSum(RecordTable table) {
    for (int index = 0; index < appendedRows.size(); index++) {
      int row = appendedRows.getInt(index);
      sum += computeTerm(table, row) - computeTerm(table, table.getPreviousRow(row));
    }
    appendedRows.clear();
    appendedRows.trim();
    return sum;
  }

  private static long computeTerm(RecordTable table, int row) {
    if (row == NONE) {
      return 0;
    }
    long valueHash =
        HashCommon.murmurHash3(
            RevisionHashes.hashId(table.getRecordId(table.getRecord(row)))
                + 2L * RevisionHashes.hashBytes(table.readData(row))
                + (table.isDeleted(row) ? 1 : 0));
    return valueHash
        - (table.hasLosers(row)
            ? RevisionHashes.sumLeafHashes(table.readLeaves(row))
            : RevisionHashes.hashLeaf(table.getRevisionId(row), table.getRevisionHash(row)));
  }
}
