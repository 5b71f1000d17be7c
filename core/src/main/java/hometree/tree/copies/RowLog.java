package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.BlockVerifier;
import hometree.index.DerivedState;
import hometree.index.LinkArray;
import hometree.index.LongColumn;
import hometree.index.RecordTable;

/**
 * An append-only, off-heap log of assignments of values to rows. Each prefix is one version of a
 * map, so keeping a version costs no memory. One thread at a time appends; any thread reads.
 */
final class RowLog {
  private final LinkArray newestEntries;

  /** Per entry: the row and the previous entry of that row, and then the value. */
  private final LongColumn entries;

  private final BlockVerifier verifier;
  private int entryCount;

  /** Continues the log {@code prefix}, which is empty or a result of {@link #getPrefix}. */
  RowLog(RecordTable table, DerivedState.Prefix prefix) {
    newestEntries = table.createLinkArray();
    verifier = table.getVerifier();
    entries = prefix.column();
    entryCount = prefix.length() / 2;
    for (int entry = 0; entry < entryCount; entry++) {
      newestEntries.set(getRow(entry), entry);
    }
  }

  DerivedState.Prefix getPrefix(int prefixLength) {
    return new DerivedState.Prefix(entries, 2 * prefixLength);
  }

  /** Must be called by the appending thread. */
  int getEntryCount() {
    return entryCount;
  }

  void appendEntry(int row, long value) {
    entries.set(
        2 * entryCount,
        (long) row << Integer.SIZE | Integer.toUnsignedLong(newestEntries.get(row)));
    entries.set(2 * entryCount + 1, value);
    newestEntries.set(row, entryCount++);
  }

  int getRow(int entry) {
    return (int) (entries.get(2 * entry) >>> Integer.SIZE);
  }

  /** Returns the last value that the first {@code prefixLength} entries give {@code row}, or 0. */
  long getValue(int row, int prefixLength) {
    return findValue(newestEntries.get(row), prefixLength);
  }

  /** Reads {@link #getValue} of {@code count} rows, in short loops whose cache misses overlap. */
  void readValues(int[] rows, int count, int prefixLength, long[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = newestEntries.get(rows[index]);
    }
    for (int index = 0; index < count; index++) {
      values[index] = findValue((int) values[index], prefixLength);
    }
  }

  private long findValue(int newestEntry, int prefixLength) {
    int entry = newestEntry;
    while (entry >= prefixLength) {
      entry = verifier.requireEarlier((int) entries.get(2 * entry), entry);
    }
    return entry == NONE ? 0 : entries.get(2 * entry + 1);
  }
}
