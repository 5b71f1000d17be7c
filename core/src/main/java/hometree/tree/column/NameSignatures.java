package hometree.tree.column;

import hometree.index.RecordTable;

/**
 * A bit-sliced signature file over the names of sealed segments. A <i>signature</i> has one of 64
 * bits set for each pair of consecutive bytes of a {@link SearchFolding search form}, ignoring
 * ASCII punctuation. A name that contains a text has all bits of that text's signature, so a search
 * reads a few bits per row and only the names that pass. Thread-safe.
 */
public final class NameSignatures {
  private final RowColumns columns;
  private final int segmentShift;

  /** Per segment and signature bit: the bitmap of the rows that have that bit. */
  private final SegmentColumn slices;

  NameSignatures(RecordTable table, RowColumns columns) {
    this.columns = columns;
    segmentShift = table.getSegmentShift();
    slices = new SegmentColumn(table, "signatures", new byte[0], this::encodeSlices);
  }

  /** Returns the signature of the first {@code length} bytes of the search form {@code text}. */
  public static long computeSignature(byte[] text, int length) {
    long signature = 0;
    int previous = 0;
    for (int index = 0; index < length; index++) {
      int value = text[index] & 0xff;
      if (isIndexed(value)) {
        int pair = previous << Byte.SIZE | value;
        signature |= previous == 0 ? 0 : 1L << ((pair * 0x9E37_79B9) >>> 26);
        previous = value;
      }
    }
    return signature;
  }

  /** Returns false for ASCII punctuation, which a search may ignore. */
  static boolean isIndexed(int byteValue) {
    return byteValue >= 0x80
        || (byteValue >= 'a' && byteValue <= 'z')
        || (byteValue >= '0' && byteValue <= '9');
  }

  public SegmentColumn getColumn() {
    return slices;
  }

  /**
   * Returns the named rows {@code candidates}, whose bit 0 is {@code firstRow}, without the sealed
   * rows that lack a bit of {@code signature}.
   */
  public long filterWord(int firstRow, long candidates, long signature) {
    int segment = firstRow >>> segmentShift;
    long passed = candidates;
    if (segment < slices.getSealedCount()) {
      int offset = firstRow - (segment << segmentShift);
      for (long rest = signature; rest != 0 && passed != 0; rest &= rest - 1) {
        passed &= slices.getWord(segment, getWordIndex(Long.numberOfTrailingZeros(rest), offset));
      }
    }
    return passed;
  }

  private int getWordIndex(int signatureBit, int rowOffset) {
    return ((signatureBit << segmentShift) + rowOffset) >>> 6;
  }

  private long[] encodeSlices(int firstRow, int endRow) {
    int[] rows = columns.listNamedRows(firstRow, endRow);
    long[] words = new long[rows.length == 0 ? 0 : endRow - firstRow];
    NameBuffer buffer = new NameBuffer(columns.getTable());
    for (int row : rows) {
      int length = buffer.loadSearchText(row);
      for (long rest = computeSignature(buffer.getBytes(), length); rest != 0; rest &= rest - 1) {
        words[getWordIndex(Long.numberOfTrailingZeros(rest), row - firstRow)] |= 1L << row;
      }
    }
    return words;
  }
}
