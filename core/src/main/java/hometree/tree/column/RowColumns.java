package hometree.tree.column;

import hometree.index.DerivedColumns;
import hometree.index.IntColumn;
import hometree.index.LongColumn;
import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.RecordType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Data derived from the on-disk names of one table's rows: 14 bytes and seven bits per row,
 * off-heap. Thread-safe. A row may be read once {@link #extendTo} has covered it. Rows that are not
 * files, directories, symbolic links or display names have the values of the empty name.
 */
public final class RowColumns {
  private final RecordTable table;
  private final Executor executor;
  private final DerivedColumns columns;
  private final IntColumn nameHashes;
  private final LongColumn sortPrefixes;

  /** Two 16-bit codes per value. */
  private final IntColumn extensionCodes;

  private final LongColumn fileWords;
  private final LongColumn propertyWords;
  private final LongColumn unicodeFoldingWords;
  private final LongColumn searchFoldingWords;
  private final LongColumn directoryWords;
  private final LongColumn namedWords;
  private final LongColumn structureWords;
  private final NameSignatures signatures;
  private final NameTrigrams trigrams;
  private final ReentrantLock extensionLock = new ReentrantLock();

  /**
   * Opens the columns of {@code table}. {@code executor} helps with large ranges and may be direct.
   */
  public RowColumns(RecordTable table, Executor executor) {
    this.table = table;
    this.executor = executor;
    columns = table.getDerivedColumns().openSet("names", new byte[0], Long.SIZE);
    nameHashes = columns.openIntColumn(Integer.SIZE);
    sortPrefixes = columns.openLongColumn(Long.SIZE);
    extensionCodes = columns.openIntColumn(Character.SIZE);
    fileWords = columns.openLongColumn(1);
    propertyWords = columns.openLongColumn(1);
    unicodeFoldingWords = columns.openLongColumn(1);
    searchFoldingWords = columns.openLongColumn(1);
    directoryWords = columns.openLongColumn(1);
    namedWords = columns.openLongColumn(1);
    structureWords = columns.openLongColumn(1);
    signatures = new NameSignatures(table, this);
    trigrams = new NameTrigrams(table, this);
  }

  public NameTrigrams getTrigrams() {
    return trigrams;
  }

  public NameSignatures getSignatures() {
    return signatures;
  }

  /** Returns the rows in {@code [fromRow, toRow)} that are display names or named disk entries. */
  public int[] listNamedRows(int fromRow, int toRow) {
    IntArrayList rows = new IntArrayList(toRow - fromRow);
    for (int row = fromRow; row < toRow; row++) {
      if ((namedWords.get(row >>> 6) >>> row & 1) != 0) {
        rows.add(row);
      }
    }
    return rows.toIntArray();
  }

  private boolean isNamed(int row, RecordType type) {
    // A deleted directory is listed while it has live children.
    return type == RecordType.DIRECTORY
        || (type.isDiskEntry() && !table.isCompactTombstone(row))
        || (type == RecordType.PROPERTY
            && table.getField(table.getRecord(row)).equals(Fields.DISPLAY_NAME));
  }

  public RecordTable getTable() {
    return table;
  }

  public Executor getExecutor() {
    return executor;
  }

  /** Derives the rows below {@code newRowCount}, the row count of a snapshot of the table. */
  public void extendTo(int newRowCount) {
    if (newRowCount <= columns.getRowCount()) {
      return;
    }
    extensionLock.lock();
    try {
      int rowCount = columns.getRowCount();
      ParallelBlocks.processRange(executor, rowCount, newRowCount, this::createWorker);
      columns.setRowCount(Math.max(rowCount, newRowCount));
    } finally {
      extensionLock.unlock();
    }
  }

  /** Returns whether {@code row} has been derived. */
  public boolean covers(int row) {
    return row < columns.getRowCount();
  }

  /** Returns a hash of the folded name: rows that clash have equal hashes. */
  public int getNameHash(int row) {
    return nameHashes.get(row);
  }

  /** Reads {@link #getNameHash} of the first {@code count} of {@code rows} into {@code target}. */
  public void readNameHashes(int[] rows, int count, int[] target) {
    nameHashes.getAll(rows, count, target);
  }

  /**
   * Returns the first 8 bytes of the name's {@link NaturalKey}. Where two prefixes differ, {@link
   * Long#compareUnsigned} gives the order of the names.
   */
  public long getSortPrefix(int row) {
    return sortPrefixes.get(row);
  }

  /** Returns the row's code in {@link ExtensionCodes}. */
  public int getExtensionCode(int row) {
    return (char) (extensionCodes.get(row >>> 1) >>> getCodeShift(row));
  }

  /** Reads the codes of the 64 rows from {@code 64 * wordIndex}, two to a value, low half first. */
  public void readExtensionCodes(int wordIndex, int[] codePairs) {
    extensionCodes.readBlock(wordIndex * Long.SIZE / 2, codePairs);
  }

  public Kind getKind(int row) {
    return ExtensionCodes.getKind(getExtensionCode(row));
  }

  /** Returns which of the 64 rows from {@code 64 * wordIndex} are regular files, live or not. */
  public long getFileWord(int wordIndex) {
    return fileWords.get(wordIndex);
  }

  /** Returns the first row in {@code [fromRow, toRow)} that is not a file, or {@code toRow}. */
  public int findNonFile(int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row = (row | (Long.SIZE - 1)) + 1) {
      long others = ~getFileWord(row >>> 6) >>> row;
      if (others != 0) {
        return Math.min(toRow, row + Long.numberOfTrailingZeros(others));
      }
    }
    return toRow;
  }

  /** Returns the number of derived rows. */
  public int getRowCount() {
    return columns.getRowCount();
  }

  /**
   * As {@link #getFileWord}, for the rows that can shape the tree: all but fingerprints, and files
   * that replace no row of another type.
   */
  public long getStructureWord(int wordIndex) {
    return structureWords.get(wordIndex);
  }

  private boolean isStructural(int row, RecordType type) {
    if (type == RecordType.FILE) {
      int previous = table.getPreviousRow(row);
      return previous != RecordTable.NONE && table.getType(previous) != type;
    }
    return type != RecordType.PROPERTY
        || !table.getField(table.getRecord(row)).equals(Fields.FINGERPRINT);
  }

  /** As {@link #getFileWord}, for properties. */
  public long getPropertyWord(int wordIndex) {
    return propertyWords.get(wordIndex);
  }

  /** As {@link #getFileWord}, for names in which folding changes more than ASCII letters. */
  public long getUnicodeFoldingWord(int wordIndex) {
    return unicodeFoldingWords.get(wordIndex);
  }

  /** As {@link #getUnicodeFoldingWord}, for {@link SearchFolding}. */
  public long getSearchFoldingWord(int wordIndex) {
    return searchFoldingWords.get(wordIndex);
  }

  /** As {@link #getFileWord}, for directories. */
  public long getDirectoryWord(int wordIndex) {
    return directoryWords.get(wordIndex);
  }

  private ParallelBlocks.Worker createWorker() {
    NaturalKey key = new NaturalKey();
    NameBuffer buffer = new NameBuffer(table);
    return (from, to) -> {
      for (int row = from; row < to; row++) {
        deriveRow(row, buffer, key);
      }
    };
  }

  private void deriveRow(int row, NameBuffer buffer, NaturalKey key) {
    RecordType type = table.getType(row);
    boolean isName = isNamed(row, type);
    int length = isName ? buffer.loadFolded(row) : 0;
    byte[] name = buffer.getBytes();
    nameHashes.set(row, Names.computeHash(name, 0, length));
    // These writes keep the bits of earlier rows, which other threads may be reading.
    int earlierCode = row % 2 == 0 ? 0 : (char) extensionCodes.get(row >>> 1);
    extensionCodes.set(
        row >>> 1,
        earlierCode | ExtensionCodes.encodeRow(table, row, name, length) << getCodeShift(row));
    appendBit(namedWords, row, isName);
    appendBit(structureWords, row, isStructural(row, type));
    appendBit(fileWords, row, type == RecordType.FILE);
    appendBit(unicodeFoldingWords, row, isName && buffer.neededUnicodeFolding());
    appendBit(propertyWords, row, type == RecordType.PROPERTY);
    appendBit(directoryWords, row, type == RecordType.DIRECTORY);
    if (isName) {
      key.loadName(buffer, buffer.convertToSearchForm(length), Long.BYTES);
    }
    sortPrefixes.set(row, isName ? key.getWord(0) : 0);
    appendBit(
        searchFoldingWords,
        row,
        isName && (buffer.neededUnicodeFolding() || buffer.getReplacedForm().length > 0));
  }

  private static void appendBit(LongColumn words, int row, boolean value) {
    if (row % Long.SIZE == 0) {
      words.set(row >>> 6, value ? 1 : 0);
    } else {
      words.set(row >>> 6, (words.get(row >>> 6) & ((1L << row) - 1)) | (value ? 1L << row : 0));
    }
  }

  private static int getCodeShift(int row) {
    return (row & 1) * Character.SIZE;
  }
}
