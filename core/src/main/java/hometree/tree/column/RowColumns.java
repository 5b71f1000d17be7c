package hometree.tree.column;

import hometree.index.DerivedColumns;
import hometree.index.IntColumn;
import hometree.index.LongColumn;
import hometree.index.RecordTable;
import hometree.index.RowCursor;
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

  private static boolean isNamed(RowCursor rows) {
    // A deleted directory is listed while it has live children.
    RecordType type = rows.getType();
    return type == RecordType.DIRECTORY
        || (type.isDiskEntry() && !rows.isCompactTombstone())
        || (type == RecordType.PROPERTY && rows.getField().equals(Fields.DISPLAY_NAME));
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
      ParallelBlocks.processRange(executor, rowCount, newRowCount, Deriver::new);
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

  private static boolean isStructural(RowCursor rows) {
    if (rows.getType() == RecordType.FILE) {
      return rows.getPreviousRow() != RecordTable.NONE && rows.getPreviousType() != RecordType.FILE;
    }
    return rows.getType() != RecordType.PROPERTY || !rows.getField().equals(Fields.FINGERPRINT);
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

  /** Derives rows, and writes each word of a bit column once. */
  private final class Deriver implements ParallelBlocks.Worker {
    private final NaturalKey key = new NaturalKey();
    private final NameBuffer buffer = new NameBuffer(table);
    private long named;
    private long structural;
    private long files;
    private long properties;
    private long directories;
    private long unicodeFolded;
    private long searchFolded;
    private int earlierCode;

    @Override
    public void processBlock(int from, int to) {
      // The writes keep the bits of earlier rows, which other threads may be reading.
      earlierCode = from % 2 == 0 ? 0 : (char) extensionCodes.get(from >>> 1);
      RowCursor rows = new RowCursor(table, from, to);
      for (int start = from; start < to; ) {
        int end = Math.min(to, (start | (Long.SIZE - 1)) + 1);
        named = structural = files = properties = directories = unicodeFolded = searchFolded = 0;
        for (int row = start; row < end && rows.moveToNextRow(); row++) {
          deriveRow(rows);
        }
        appendBits(namedWords, start, named);
        appendBits(structureWords, start, structural);
        appendBits(fileWords, start, files);
        appendBits(propertyWords, start, properties);
        appendBits(directoryWords, start, directories);
        appendBits(unicodeFoldingWords, start, unicodeFolded);
        appendBits(searchFoldingWords, start, searchFolded);
        start = end;
      }
    }

    private void deriveRow(RowCursor rows) {
      int row = rows.getRow();
      long bit = 1L << row;
      boolean isName = isNamed(rows);
      int length = isName ? buffer.loadFolded(row) : 0;
      byte[] name = buffer.getBytes();
      nameHashes.set(row, Names.computeHash(name, 0, length));
      int code = ExtensionCodes.encodeRow(table, row, name, length);
      extensionCodes.set(row >>> 1, earlierCode | code << getCodeShift(row));
      earlierCode = row % 2 == 0 ? code : 0;
      structural |= isStructural(rows) ? bit : 0;
      RecordType type = rows.getType();
      files |= type == RecordType.FILE ? bit : 0;
      properties |= type == RecordType.PROPERTY ? bit : 0;
      directories |= type == RecordType.DIRECTORY ? bit : 0;
      if (isName) {
        named |= bit;
        unicodeFolded |= buffer.neededUnicodeFolding() ? bit : 0;
        key.loadName(buffer, buffer.convertToSearchForm(length), Long.BYTES);
        searchFolded |=
            buffer.neededUnicodeFolding() || buffer.getReplacedForm().length > 0 ? bit : 0;
      }
      sortPrefixes.set(row, isName ? key.getWord(0) : 0);
    }
  }

  /** Replaces the bits from {@code firstRow} to the end of its word. */
  private static void appendBits(LongColumn words, int firstRow, long bits) {
    long earlierBits =
        firstRow % Long.SIZE == 0 ? 0 : words.get(firstRow >>> 6) & ((1L << firstRow) - 1);
    words.set(firstRow >>> 6, earlierBits | bits);
  }

  private static int getCodeShift(int row) {
    return (row & 1) * Character.SIZE;
  }
}
