package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.RowColumns;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntFunction;

/**
 * Matches on-disk names against a {@link Glob}.
 *
 * <p>Reading and folding one name costs far more than matching it. So the stored bytes of up to 64
 * rows are copied at once and searched, eight positions at a time, for three bytes of a literal
 * that every match contains. Only the rows with a hit run the automaton, on the unfolded bytes.
 * Names that folding changes beyond ASCII case are folded from that copy.
 */
final class NameFilter implements RowFilter {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long CASE_BITS = 0x20 * EACH_BYTE;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  private static final int MIN_BULK_ROWS = 6;
  private static final int MAX_BULK_BYTES = 8192;

  private final RecordTable table;
  private final RowColumns columns;
  private final Glob glob;
  private final byte[] literal;
  private final IntFunction<long[]> stateFunction;
  private final NameBuffer buffer;
  private final RowFilter foldingFilter;
  private final byte[] bytes;
  private final int[] rows = new int[Long.SIZE + 1];
  private final long[] positions = new long[Long.SIZE + 1];

  /**
   * Creates a filter.
   *
   * @param literal folded bytes that every matching name contains; may be empty
   * @param stateFunction gives the state of {@code glob} before the name of a row
   */
  NameFilter(RowColumns columns, Glob glob, byte[] literal, IntFunction<long[]> stateFunction) {
    this.table = columns.getTable();
    this.columns = columns;
    this.glob = glob;
    this.literal = literal;
    this.stateFunction = stateFunction;
    this.bytes = new byte[MAX_BULK_BYTES + Long.BYTES];
    this.buffer = new NameBuffer(table);
    this.foldingFilter =
        RowFilter.ofPredicate(row -> {
          int length = glob.loadText(buffer, row);
          return glob.matchesSuffix(stateFunction.apply(row), buffer.getBytes(), 0, length);
        });
  }

  /** Returns whether {@code candidates} are enough for this to be faster than reading each. */
  private static boolean isDense(long candidates) {
    return Long.bitCount(candidates) >= MIN_BULK_ROWS;
  }

  @Override
  public long filterWord(int firstRow, long candidates) {
    if (!isDense(candidates)) {
      return foldingFilter.filterWord(firstRow, candidates);
    }
    int fromRow = firstRow + Long.numberOfTrailingZeros(candidates);
    int toRow = firstRow + Long.SIZE - Long.numberOfLeadingZeros(candidates);
    long start = table.getDataPosition(fromRow);
    long length = table.getDataPosition(toRow) - start;
    if (length > MAX_BULK_BYTES) {
      return foldingFilter.filterWord(firstRow, candidates);
    }
    table.copyDataRange(start, bytes, (int) length);
    long foldedRows = candidates & glob.getFoldingWord(columns, firstRow / Long.SIZE);
    int hit = findPossibleLiteral(0, (int) length);
    if (hit > length && foldedRows == 0) {
      return 0;
    }
    for (int row = fromRow; row <= toRow; row++) {
      rows[row - fromRow] = row;
    }
    table.readDataPositions(rows, toRow - fromRow + 1, positions);
    long matches = 0;
    for (long rest = foldedRows; rest != 0; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      int from = (int) (positions[row - fromRow] - start);
      int to = (int) (positions[row - fromRow + 1] - start);
      int textLength = glob.loadText(buffer, row, bytes, from, to);
      if (glob.matchesSuffix(stateFunction.apply(row), buffer.getBytes(), 0, textLength)) {
        matches |= 1L << row;
      }
    }
    for (long rest = candidates & ~foldedRows; rest != 0 && hit <= length; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      int from = (int) (positions[row - fromRow] - start);
      if (hit < from) {
        hit = findPossibleLiteral(from, (int) length);
      }
      int to = (int) (positions[row - fromRow + 1] - start);
      if (hit + literal.length <= to
          && glob.matchesSuffix(stateFunction.apply(row), bytes, from, to)) {
        matches |= 1L << row;
      }
    }
    return matches;
  }

  /** Returns a position from {@code from} before which the literal does not start. */
  private int findPossibleLiteral(int from, int to) {
    if (literal.length == 0) {
      return from;
    }
    int middle = literal.length / 2;
    int last = literal.length - 1;
    long firstBytes = (literal[0] & 0xff) * EACH_BYTE;
    long middleBytes = (literal[middle] & 0xff) * EACH_BYTE;
    long lastBytes = (literal[last] & 0xff) * EACH_BYTE;
    for (int position = from; position < to - last; position += Long.BYTES) {
      long differences =
          ((firstBytes ^ (long) LONGS.get(bytes, position))
                  | (middleBytes ^ (long) LONGS.get(bytes, position + middle))
                  | (lastBytes ^ (long) LONGS.get(bytes, position + last)))
              & ~CASE_BITS;
      long zeroBytes = (differences - EACH_BYTE) & ~differences & HIGH_BITS;
      if (zeroBytes != 0) {
        return position + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    return to + 1;
  }
}
