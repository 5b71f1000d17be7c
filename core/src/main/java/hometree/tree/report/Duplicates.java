package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.runtime.BulkPool;
import hometree.runtime.ResourceBudget;
import hometree.tree.TreeView;
import hometree.tree.clutter.Clutter;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.TreeState;
import hometree.tree.page.LazyList;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The contents that have two or more copies.
 *
 * @param redundantBytes the space that all copies but one take, over all {@code groupCount} groups
 * @param uncomparedCount see {@link UncomparedFiles#countCandidates}
 * @param groups the groups with the most redundant bytes, in descending order
 */
public record Duplicates(
    long groupCount, long redundantBytes, int uncomparedCount, List<Copies> groups) {
  /** Covers the keys, filters and bitmaps of the nomination of candidates. */
  private static final long BYTES_PER_FILE = 12;

  /** Small, because a group can list 300 entries. */
  private static final int BATCH_GROUP_COUNT = 4;

  private record RankedGroup(int firstRow, long redundantBytes) {}

  /** Finds the groups in which some file matches {@code rule}, or all of them if it is null. */
  public static Duplicates findGroups(TreeView view, @Nullable Rule rule, int limit) {
    TreeState state = view.getRowAccess().getState();
    BulkPool pool = ResourceBudget.PROCESS.getReportPool();
    // Concurrent reports of one snapshot share the count, which is most of their work.
    IntSupplier countCandidates =
        () -> state.getUncomparedCount(() -> UncomparedFiles.countCandidates(view));
    int uncomparedCount =
        pool.computeResult(
            state.hasUncomparedCount() ? 0 : BYTES_PER_FILE * view.getFileCount(),
            countCandidates::getAsInt);
    return pool.computeResult(
        state.getRowCount() / 2, () -> rankGroups(view, rule, limit, uncomparedCount));
  }

  private static Duplicates rankGroups(
      TreeView view, @Nullable Rule rule, int limit, int uncomparedCount) {
    RecordTable table = view.getSnapshot().getTable();
    RoaringBitmap matches = rule == null ? null : findMatches(view, rule);
    TopValues<RankedGroup> largest =
        new TopValues<>(
            limit,
            Comparator.comparingLong((RankedGroup ranked) -> -ranked.redundantBytes())
                .thenComparing(ranked -> table.getRecordId(table.getRecord(ranked.firstRow()))));
    LongSummaryStatistics totals = new LongSummaryStatistics();
    CopyGroups groups = view.getCopyGroups();
    groups.forEachGroup(row -> {
      long bytes = table.getSize(row) * (groups.getCopyCount(row) - 1);
      if (bytes > 0
          && (matches == null
              || Arrays.stream(groups.getMembers(row)).anyMatch(matches::contains))) {
        totals.accept(bytes);
        largest.addValue(new RankedGroup(row, bytes));
      }
    });
    // The described row counts as a copy, so it must not be a network mount of another member.
    int[] rows =
        largest.toSortedList().stream()
            .mapToInt(RankedGroup::firstRow)
            .map(row -> {
              int storage = groups.findStorageRow(row);
              return storage == NONE || !groups.areConfirmed(row, storage) ? row : storage;
            })
            .toArray();
    return new Duplicates(
        totals.getCount(),
        totals.getSum(),
        uncomparedCount,
        new LazyList<>(
            rows.length,
            BATCH_GROUP_COUNT,
            (start, end) -> Copies.describeGroups(view, Arrays.copyOfRange(rows, start, end))));
  }

  private static RoaringBitmap findMatches(TreeView view, Rule rule) {
    DirectoryResolver resolver = view.getDirectoryResolver();
    RoaringBitmap rows =
        new RuleEvaluator(rule, view.getSnapshot(), view.getColumns(), resolver)
            .findMatchingRows(0);
    Clutter clutter = view.getClutter();
    return clutter.getMode(rule, resolver).selectRows(rows, clutter.getRows());
  }
}
