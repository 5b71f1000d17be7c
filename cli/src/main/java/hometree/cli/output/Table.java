package hometree.cli.output;

import hometree.runtime.SpooledList;
import java.util.Arrays;
import java.util.BitSet;

/** Prints rows in aligned columns. The last column is not padded, so it suits names. */
public final class Table {
  /** No cell has a line break once it is escaped. */
  private static final String CELL_SEPARATOR = "\n";

  private final SpooledList<String> rows = new SpooledList<>(SpooledList.Codec.STRING);
  private final BitSet rightAlignedColumns = new BitSet();
  private int[] widths = new int[0];

  /** Creates a table, without a header row if {@code headers} is empty. */
  public Table(String... headers) {
    if (headers.length > 0) {
      addRow(headers);
    }
  }

  public Table alignRight(int... columnIndexes) {
    Arrays.stream(columnIndexes).forEach(rightAlignedColumns::set);
    return this;
  }

  /** Keeps rows that are printed in several batches aligned, as far as their cells fit. */
  public Table withMinimumWidths(int... minimumWidths) {
    widths = Arrays.copyOf(widths, Math.max(widths.length, minimumWidths.length));
    for (int column = 0; column < minimumWidths.length; column++) {
      widths[column] = Math.max(widths[column], minimumWidths[column]);
    }
    return this;
  }

  public void addRow(String... cells) {
    if (cells.length > widths.length) {
      widths = Arrays.copyOf(widths, cells.length);
    }
    String[] row = new String[cells.length];
    for (int column = 0; column < cells.length; column++) {
      row[column] = Terminal.escapeControls(cells[column]);
      widths[column] = Math.max(widths[column], getWidth(row[column]));
    }
    rows.add(String.join(CELL_SEPARATOR, row));
  }

  /** Prints the rows added since the last call. Later rows keep at least the same widths. */
  public void printRows(Terminal terminal) {
    for (String cells : rows) {
      String[] row = cells.split(CELL_SEPARATOR, -1);
      StringBuilder line = new StringBuilder();
      int pendingSpaces = 0;
      for (int column = 0; column < row.length; column++) {
        int padding = widths[column] - getWidth(row[column]);
        int leftPadding = rightAlignedColumns.get(column) ? padding : 0;
        pendingSpaces += leftPadding;
        if (!row[column].isEmpty()) {
          line.repeat(' ', pendingSpaces).append(row[column]);
          pendingSpaces = 0;
        }
        pendingSpaces += padding - leftPadding + 2;
      }
      terminal.printLine(line.toString());
    }
    rows.close();
  }

  private static int getWidth(String cell) {
    return cell.codePointCount(0, cell.length());
  }
}
