package hometree.tree.clutter;

import hometree.index.ReplicaSnapshot;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.RowColumns;
import hometree.tree.order.RowSelection;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.rule.InheritedValues;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the {@link Clutter} of any snapshot of one table, from the newest one that it has derived
 * where that is cheaper than a scan. Thread-safe.
 */
public final class ClutterIndex {
  /**
   * One snapshot, with columns that cover it.
   *
   * @param layoutEpoch differs between snapshots in which a directory's volume does
   */
  public record Context(
      ReplicaSnapshot snapshot, RowColumns columns, DirectoryResolver resolver, int layoutEpoch) {
    boolean isFile(int row) {
      return (columns.getFileWord(row / Long.SIZE) >>> row & 1) != 0;
    }

    /** Returns which of the 64 rows from {@code 64 * wordIndex} are live files or directories. */
    long getEntryWord(int wordIndex) {
      return snapshot.getLiveWord(wordIndex)
          & (columns.getFileWord(wordIndex) | columns.getDirectoryWord(wordIndex));
    }

    boolean isLiveEntry(int row) {
      return row < snapshot.getRowCount() && (getEntryWord(row / Long.SIZE) >>> row & 1) != 0;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Clutter newest;

  public Clutter deriveClutter(Context context) {
    lock.lock();
    try {
      int rowCount = context.snapshot().getRowCount();
      int knownRowCount = newest == null ? -1 : newest.context.snapshot().getRowCount();
      Clutter clutter = newest;
      if (clutter != null && knownRowCount != rowCount) {
        clutter = new ClutterUpdate(clutter, context).computeClutter();
      }
      if (clutter == null) {
        clutter = classifyAllRows(context);
      }
      if (knownRowCount < rowCount) {
        newest = clutter;
      }
      return clutter;
    } finally {
      lock.unlock();
    }
  }

  private static Clutter classifyAllRows(Context context) {
    PatternSet patterns = new PatternSet(ClutterSettings.listPatterns(context.snapshot()));
    List<RoaringBitmap> containersByMarker = findMarkers(context, patterns);
    InheritedValues.Cache<Classifier.Verdict> cache =
        new InheritedValues.Cache<>(context.snapshot().getRecordCount());
    RoaringBitmap rows =
        filterEntries(
            context,
            () -> {
              Classifier classifier = new Classifier(context, patterns, containersByMarker, cache);
              return row -> classifier.isClutter(row, context.isFile(row));
            });
    return new Clutter(context, patterns, containersByMarker, rows);
  }

  private static List<RoaringBitmap> findMarkers(Context context, PatternSet patterns) {
    RowColumns columns = context.columns();
    List<RoaringBitmap> containersByMarker =
        Stream.generate(RoaringBitmap::new).limit(patterns.markerCount).toList();
    NameBuffer buffer = new NameBuffer(columns.getTable());
    filterEntries(context, () -> row -> patterns.markers.mayMatch(columns, row))
        .forEach((int row) ->
            patterns.markers.forEachMatch(
                columns,
                row,
                buffer,
                marker ->
                    containersByMarker.get(marker).add(columns.getTable().getParentRecord(row))));
    return containersByMarker;
  }

  /** Tests every live file and directory in parallel, with one test per thread. */
  private static RoaringBitmap filterEntries(Context context, Supplier<IntPredicate> testFactory) {
    return RowSelection.collectWords(
        0,
        context.snapshot().getRowCount(),
        context.columns().getExecutor(),
        () -> {
          IntPredicate test = testFactory.get();
          return wordIndex ->
              filterWord(test, wordIndex * Long.SIZE, context.getEntryWord(wordIndex));
        });
  }

  private static long filterWord(IntPredicate test, int firstRow, long candidates) {
    long matches = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      matches |= test.test(firstRow + Long.numberOfTrailingZeros(rest)) ? rest & -rest : 0;
    }
    return matches;
  }
}
