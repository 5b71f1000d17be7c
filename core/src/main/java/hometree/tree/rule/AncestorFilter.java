package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.NameTrigrams;
import hometree.tree.column.Names;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.column.RowColumns;
import hometree.tree.rule.Expression.Pattern;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Matches the entries below the directories that have a text as whole words of their name. It
 * descends from those directories, which are few, instead of climbing from every file. Thread-safe.
 */
final class AncestorFilter {
  private final ReplicaSnapshot snapshot;
  private final RowColumns columns;
  private final DirectoryResolver resolver;
  private final RowSetFilter matchingRows;
  private final RowSetFilter visitedRows;

  private AncestorFilter(ReplicaSnapshot snapshot, RowColumns columns, DirectoryResolver resolver) {
    this.snapshot = snapshot;
    this.columns = columns;
    this.resolver = resolver;
    matchingRows = new RowSetFilter(snapshot.getRowCount());
    visitedRows = new RowSetFilter(snapshot.getRowCount());
  }

  static RowFilter prepareFullScan(
      Pattern term, ReplicaSnapshot snapshot, RowColumns columns, DirectoryResolver resolver) {
    AncestorFilter filter = new AncestorFilter(snapshot, columns, resolver);
    ParallelBlocks.processRange(
        columns.getExecutor(), 0, snapshot.getRowCount(), () -> filter.new Marker(term));
    return filter.matchingRows;
  }

  /** Returns a test, for one thread, of whether a row's name has the words of {@code term}. */
  static IntPredicate createNameTest(Pattern term, RecordTable table) {
    String text = term.glob().substring(1, Math.max(1, term.glob().length() - 1));
    Glob glob = new Glob("* " + text + " *", Glob.Matching.WORDS);
    long[] start = glob.advanceState(glob.getInitialState(), new byte[] {' '}, 0, 1);
    Glob substring = new Glob(term.glob(), Glob.Matching.WORDS);
    NameBuffer buffer = new NameBuffer(table);
    return row -> {
      int length = glob.loadText(buffer, row);
      buffer.getBytes()[length] = ' ';
      // The added spaces must not stand for separators of the text, as in "(1)".
      return glob.matchesSuffix(start, buffer.getBytes(), 0, length + 1)
          && substring.matchesText(Names.decodeName(table.readData(row)));
    };
  }

  /** Marks subtrees. Siblings are mostly adjacent rows, so it writes a word at a time. */
  private final class Marker implements ParallelBlocks.Worker, IntConsumer {
    private final RecordTable table = snapshot.getTable();
    private final IntPredicate nameTest;
    private final RowFilter substringFilter;
    private final IntArrayList pendingRows = new IntArrayList();
    private int container;
    private int wordIndex;
    private long bits;

    Marker(Pattern term) {
      nameTest = createNameTest(term, table);
      substringFilter =
          ColumnFilters.createNameFilter(columns, new Glob(term.glob(), Glob.Matching.WORDS));
    }

    @Override
    public void processBlock(int from, int to) {
      for (int maskRow = from; maskRow < to; maskRow += NameTrigrams.ROWS_PER_MASK) {
        for (long words = substringFilter.selectWords(maskRow); words != 0; words &= words - 1) {
          int firstRow = maskRow + Long.SIZE * Long.numberOfTrailingZeros(words);
          markDirectories(firstRow, firstRow < to ? findCandidates(firstRow, to) : 0);
        }
      }
      matchingRows.addWord(wordIndex, bits);
    }

    private void markDirectories(int firstRow, long candidates) {
      for (long rest = candidates; rest != 0; rest &= rest - 1) {
        int row = firstRow + Long.numberOfTrailingZeros(rest);
        // A deleted directory is shown while it has live descendants.
        if (nameTest.test(row)
            && snapshot.findRow(table.getRecord(row)) == row
            && resolver.isNameVisible(table.getRecord(row))) {
          markSubtree(row);
        }
      }
    }

    @Override
    public void accept(int row) {
      if (row / Long.SIZE != wordIndex) {
        matchingRows.addWord(wordIndex, bits);
        wordIndex = row / Long.SIZE;
        bits = 0;
      }
      bits |= 1L << row;
      if ((columns.getDirectoryWord(wordIndex) >>> row & 1) != 0
          && resolver.getParentContainer(table.getRecord(row)) == container) {
        pendingRows.add(row);
      }
    }

    /** Returns the directories in one word, below row {@code to}, whose names may have the text. */
    private long findCandidates(int firstRow, int to) {
      long directories =
          columns.getDirectoryWord(firstRow / Long.SIZE)
              & (-1L >>> Math.max(0, firstRow + Long.SIZE - to));
      return substringFilter.filterWord(firstRow, directories);
    }

    private void markSubtree(int rootRow) {
      pendingRows.add(rootRow);
      while (!pendingRows.isEmpty()) {
        int row = pendingRows.popInt();
        if (visitedRows.addRow(row)) {
          container = table.getRecord(row);
          resolver.forEachChild(container, this);
        }
      }
    }
  }
}
