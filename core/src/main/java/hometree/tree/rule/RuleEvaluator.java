package hometree.tree.rule;

import hometree.index.ReplicaSnapshot;
import hometree.tree.column.RowColumns;
import hometree.tree.order.RowSelection;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of one snapshot that match one rule. Not thread-safe.
 *
 * <p>Only live regular files on volumes that the tree shows can match, and directories for some
 * {@link Rule#parseSearch searches}. Files whose {@code hidden} attribute is true, or that of a
 * directory above them, match only rules that have a {@code hidden:} term.
 */
public final class RuleEvaluator {
  /** Each full scan uses every core, and a few percent of the heap. */
  static final int MAX_FULL_SCANS = 4;

  private static final Semaphore FULL_SCANS = new Semaphore(MAX_FULL_SCANS, true);

  private final Rule rule;
  private final ReplicaSnapshot snapshot;
  private final RowColumns columns;
  private final DirectoryResolver resolver;
  private @Nullable RowFilter singleRowFilter;

  /** Creates an evaluator and extends {@code columns}, which must be of the snapshot's table. */
  public RuleEvaluator(
      Rule rule, ReplicaSnapshot snapshot, RowColumns columns, DirectoryResolver resolver) {
    if (!columns.getTable().equals(snapshot.getTable())) {
      throw new IllegalArgumentException("columns belong to another table than snapshot");
    }
    columns.extendTo(snapshot.getRowCount());
    this.rule = rule;
    this.snapshot = snapshot;
    this.columns = columns;
    this.resolver = resolver;
  }

  /** Scans the rows from {@code fromRow} on, in parallel on the executor of the columns. */
  public RoaringBitmap findMatchingRows(int fromRow) {
    if (fromRow > 0) {
      // Most single changes are properties, for which no filter needs to be compiled.
      return hasEntriesFrom(fromRow) ? scanRows(fromRow) : new RoaringBitmap();
    }
    FULL_SCANS.acquireUninterruptibly();
    try {
      return scanRows(0);
    } finally {
      FULL_SCANS.release();
    }
  }

  private boolean hasEntriesFrom(int fromRow) {
    for (int row = fromRow; row < snapshot.getRowCount(); row = (row | (Long.SIZE - 1)) + 1) {
      if (getEntryWord(row / Long.SIZE) >>> row != 0) {
        return true;
      }
    }
    return false;
  }

  private long getEntryWord(int wordIndex) {
    long directories = rule.listsDirectories() ? columns.getDirectoryWord(wordIndex) : 0;
    return snapshot.getLiveWord(wordIndex) & (columns.getFileWord(wordIndex) | directories);
  }

  private RoaringBitmap scanRows(int fromRow) {
    int rowCount = snapshot.getRowCount();
    FilterCompiler compiler =
        new FilterCompiler(
            rule, snapshot, columns, resolver, rowCount - fromRow, UntrustedFields.NONE);
    // The first filter makes the shared preparations, in parallel while the executor is still free.
    AtomicReference<@Nullable RowFilter> firstFilter =
        new AtomicReference<>(compiler.createFilter());
    return RowSelection.collectWords(
        fromRow,
        rowCount,
        columns.getExecutor(),
        () -> {
          RowFilter filter =
              Objects.requireNonNullElseGet(firstFilter.getAndSet(null), compiler::createFilter);
          return new RowSelection.WordSource() {
            @Override
            public long computeWord(int wordIndex) {
              return filterWord(
                  filter, wordIndex, wordIndex == fromRow / Long.SIZE ? -1L << fromRow : -1L);
            }

            @Override
            public long selectWords(int firstWordIndex) {
              return filter.selectWords(firstWordIndex * Long.SIZE);
            }
          };
        });
  }

  /** Returns whether {@code row}, which may be any row of the snapshot, matches. */
  public boolean matchesRow(int row) {
    return filterWord(getSingleRowFilter(), row / Long.SIZE, 1L << row) != 0;
  }

  /**
   * Returns whether the file {@code row}, which a later row may have replaced, matches by its own
   * values and the present paths of its directories.
   */
  public boolean matchesFormerRow(int row) {
    return getSingleRowFilter().filterWord(row / Long.SIZE * Long.SIZE, 1L << row) != 0;
  }

  /** Returns whether {@code row} matches without relying on its {@code untrusted} annotations. */
  public boolean matchesRow(int row, UntrustedFields untrusted) {
    return filterWord(createSingleRowFilter(untrusted), row / Long.SIZE, 1L << row) != 0;
  }

  private RowFilter createSingleRowFilter(UntrustedFields untrusted) {
    return new FilterCompiler(rule, snapshot, columns, resolver, 0, untrusted).createFilter();
  }

  private RowFilter getSingleRowFilter() {
    if (singleRowFilter == null) {
      singleRowFilter = createSingleRowFilter(UntrustedFields.NONE);
    }
    return singleRowFilter;
  }

  private long filterWord(RowFilter filter, int wordIndex, long mask) {
    long entries = getEntryWord(wordIndex);
    return entries == 0 ? 0 : filter.filterWord(wordIndex * Long.SIZE, entries & mask);
  }
}
