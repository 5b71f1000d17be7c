package hometree.index;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Append-only columns that a higher layer computes from the rows of one table. They are stored in
 * the table's image, and identified by the order in which they are opened. Thread-safe.
 */
public final class DerivedColumns {
  private record Entry(PagedColumn column, int bitsPerRow) {}

  /** The {@code bitsPerRow} of a column of {@link #openVariableColumn}. */
  private static final int VARIABLE_WIDTH = 0;

  private final PageAllocator allocator;
  private final BlockVerifier verifier;
  private final List<Entry> entries = new ArrayList<>();
  private int openedCount;
  private volatile int rowCount;
  private volatile int blockRowCount = Long.SIZE;

  /**
   * {@link #hashPartialBytes} when {@link #rowCount} was set. No page checksum covers those bits
   * yet.
   */
  private long partialByteHash;

  private boolean hasDamagedPartialByte;

  DerivedColumns(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  /** Returns the next column, in which each row takes {@code bitsPerRow} bits. */
  public IntColumn openIntColumn(int bitsPerRow) {
    return (IntColumn) openColumn(new IntColumn(allocator, verifier), bitsPerRow);
  }

  /** Returns the next column, in which each row takes {@code bitsPerRow} bits. */
  public LongColumn openLongColumn(int bitsPerRow) {
    return (LongColumn) openColumn(new LongColumn(allocator, verifier), bitsPerRow);
  }

  /**
   * Returns the next column, whose length is not proportional to the rows. The previous column must
   * have one bit per row, and hold that length in the last word of each block of rows.
   */
  public LongColumn openVariableColumn() {
    return openLongColumn(VARIABLE_WIDTH);
  }

  void setBlockRowCount(int blockRowCount) {
    this.blockRowCount = blockRowCount;
  }

  /** Returns the number of rows that every column holds. Later values are undefined. */
  public int getRowCount() {
    return rowCount;
  }

  /**
   * Declares that the values of the first {@code rowCount} rows are final. The count must not
   * decrease.
   */
  public synchronized void setRowCount(int rowCount) {
    hasDamagedPartialByte = hasDamagedPartialByte();
    for (Entry entry : copyEntries()) {
      entry.column.pageList.extendChecksums(getByteCount(entry, rowCount));
    }
    this.rowCount = rowCount;
    partialByteHash = hashPartialBytes();
  }

  /** Returns whether a bit changed while its byte still waited for further rows. */
  synchronized boolean hasDamagedPartialByte() {
    return hasDamagedPartialByte || hashPartialBytes() != partialByteHash;
  }

  private long hashPartialBytes() {
    long hash = 0;
    for (Entry entry : entries) {
      long bitCount = (long) rowCount * entry.bitsPerRow;
      int mask = (1 << (bitCount % Byte.SIZE)) - 1;
      hash =
          hash * 257 + (mask == 0 ? 0 : entry.column.pageList.getByte(bitCount / Byte.SIZE) & mask);
    }
    return hash;
  }

  Stream<Page> streamPages() {
    return copyEntries().stream().flatMap(entry -> entry.column.pageList.streamPages());
  }

  void writeTo(ImageWriter image, int maxRowCount) {
    // A block that holds several rows changes until its last row is derived.
    int storedRowCount = Math.min(rowCount, maxRowCount) & -blockRowCount;
    image.fields.writeVarint(storedRowCount);
    image.fields.writeList(
        storedRowCount == 0 ? List.of() : copyEntries(),
        (fields, entry) -> {
          fields.writeBoolean(entry.column instanceof LongColumn).writeVarint(entry.bitsPerRow);
          long byteCount = getByteCount(entry, storedRowCount);
          if (entry.bitsPerRow == VARIABLE_WIDTH) {
            getLengthColumn(entry).pageList.streamPages().forEach(image::requireIntact);
          }
          entry.column.writeTo(image, byteCount);
        });
  }

  synchronized void readFrom(ImageReader image) {
    rowCount = image.fields.readCount(Integer.MAX_VALUE);
    entries.addAll(
        image.fields.readList(fields -> {
          Entry entry =
              new Entry(
                  fields.readBoolean()
                      ? new LongColumn(allocator, verifier)
                      : new IntColumn(allocator, verifier),
                  fields.readCount(Long.SIZE));
          entry.column.readFrom(image);
          return entry;
        }));
  }

  private synchronized long getByteCount(Entry entry, int prefixRowCount) {
    if (entry.bitsPerRow != VARIABLE_WIDTH || prefixRowCount == 0) {
      return (long) prefixRowCount * entry.bitsPerRow / Byte.SIZE;
    }
    return getLengthColumn(entry).get(prefixRowCount / Long.SIZE - 1) * Long.BYTES;
  }

  private synchronized LongColumn getLengthColumn(Entry variableEntry) {
    return (LongColumn) entries.get(entries.indexOf(variableEntry) - 1).column;
  }

  private synchronized List<Entry> copyEntries() {
    return List.copyOf(entries);
  }

  private synchronized PagedColumn openColumn(PagedColumn emptyColumn, int bitsPerRow) {
    if (openedCount == entries.size()) {
      entries.add(new Entry(emptyColumn, bitsPerRow));
    }
    return entries.get(openedCount++).column;
  }
}
