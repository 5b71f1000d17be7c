package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.tree.copies.RowMap;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.Dependency;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files that match one rule, and everything outside their rows that the result depends on.
 *
 * @param copyVersion the groups of copies in the snapshot
 * @param hiddenGroupRows the hidden files and their copies, on which every rule depends
 * @param resolvedPaths the container that each path in the rule named
 */
record RuleMatches(
    int rowCount,
    RoaringBitmap rows,
    int placementEpoch,
    Household household,
    RoaringBitmap hiddenDirectories,
    RowMap copyVersion,
    RoaringBitmap hiddenGroupRows,
    Map<String, Integer> resolvedPaths)
    implements CacheSlot.Membership {

  /** Testing one row and its copies costs about as much as scanning this many. */
  private static final int SCANNED_ROWS_PER_TEST = 256;

  /** The same for an edited or regrouped row, whose copies all rules look up together. */
  private static final int SCANNED_ROWS_PER_EDIT = 32;

  private static final int MIN_TEST_LIMIT = 1024;

  /** With more new rows, a full scan is faster, because it prepares its filters. */
  private static final int MIN_ROWS_PER_CHANGE = 4;

  /** Returns the matches in {@code state}; {@code known} is those of any snapshot, or null. */
  static RuleMatches compute(TreeState state, Rule rule, @Nullable RuleMatches known) {
    ContainerResolver resolver = new ContainerResolver(state);
    RoaringBitmap rows =
        known != null && known.isUpdatable(state, rule, resolver)
            ? known.updateRows(state, rule, resolver)
            : null;
    if (rows == null) {
      rows = createEvaluator(state, rule, resolver).findMatchingRows(0);
      if (state.folders.hasRule(rule)) {
        state.table.evaluatedRowCount.addAndGet(state.getRowCount());
      }
    }
    return ofRows(state, rule, rows, resolver.resolvedPaths);
  }

  /** {@code rows} must be the matches of {@code rule} in {@code state}. */
  static RuleMatches ofRows(
      TreeState state, Rule rule, RoaringBitmap rows, Map<String, Integer> resolvedPaths) {
    return new RuleMatches(
        state.getRowCount(),
        rows,
        state.placementEpoch,
        state.household,
        state.annotations.getHiddenDirectories(),
        state.getCopyGroups().getVersion(),
        state.getHiddenGroupRows(),
        resolvedPaths);
  }

  private static RuleEvaluator createEvaluator(
      TreeState state, Rule rule, ContainerResolver resolver) {
    return new RuleEvaluator(rule, state.snapshot, state.getColumns(), resolver);
  }

  private static int getTestLimit(TreeState state) {
    return Math.max(MIN_TEST_LIMIT, state.getRowCount() / SCANNED_ROWS_PER_TEST);
  }

  boolean isUpdatable(TreeState state, Rule rule, ContainerResolver resolver) {
    return placementEpoch == state.placementEpoch
        && hiddenDirectories.equals(state.annotations.getHiddenDirectories())
        && Math.abs(rowCount - state.getRowCount()) <= state.getRowCount() / MIN_ROWS_PER_CHANGE
        && (household.timeZone().equals(state.getZone()) || !rule.dependsOn(Dependency.TIME_ZONE))
        && (household.referenceDate().equals(state.household.referenceDate())
            || !rule.dependsOn(Dependency.REFERENCE_DATE))
        && resolvedPaths.entrySet().stream()
            .allMatch(entry -> resolver.findContainer(entry.getKey()) == entry.getValue());
  }

  /** Tests only the rows that may have changed, or returns null if there are too many. */
  private @Nullable RoaringBitmap updateRows(
      TreeState state, Rule rule, ContainerResolver resolver) {
    IntArrayList candidates = findAffectedRows(state, rule);
    if (candidates == null) {
      return null;
    }
    RuleEvaluator evaluator = createEvaluator(state, rule, resolver);
    IntArrayList removed = new IntArrayList();
    IntArrayList added = new IntArrayList();

    candidates.forEach(row -> {
      if (row != NONE && row < rowCount && evaluator.matchesRow(row) != rows.contains(row)) {
        (rows.contains(row) ? removed : added).add(row);
      }
    });
    return SharedBitmaps.unite(
        Bitmaps.applyChanges(LiveRows.retainLive(state.snapshot, this), removed, added),
        evaluator.findMatchingRows(rowCount));
  }

  /** Returns the rows of {@code state} whose result may differ although they are not new. */
  private @Nullable IntArrayList findAffectedRows(TreeState state, Rule rule) {
    int maxEditCount = state.getRowCount() / SCANNED_ROWS_PER_EDIT + MIN_TEST_LIMIT;
    boolean dependsOnCopies = rule.dependsOn(Dependency.COPIES);
    if (dependsOnCopies && state.getCopyGroups().countChanges(copyVersion) > maxEditCount) {
      return null;
    }
    IntArrayList candidates = LiveRows.findReplacedRows(state.snapshot, rowCount);
    RowEdits edits = state.loadEditsSince(rowCount);
    RoaringBitmap changedRows =
        RoaringBitmap.or(
            edits.loadEditedRows(rule.createFieldTest()),
            dependsOnCopies
                ? state.loadRegroupedRows(copyVersion)
                : RoaringBitmap.xor(hiddenGroupRows, state.getHiddenGroupRows()));
    changedRows.remove(state.getRowCount(), (long) Integer.MAX_VALUE);
    if (changedRows.cardinalityExceeds(maxEditCount)) {
      return null;
    }
    candidates.addElements(candidates.size(), changedRows.toArray());
    boolean dependsOnPaths = rule.dependsOn(Dependency.PATHS) || !hiddenDirectories.isEmpty();
    IntArrayList movedDirectories =
        dependsOnPaths ? new IntArrayList(edits.movedDirectories) : new IntArrayList();
    int limit = candidates.size() + getTestLimit(state);
    return new ContainerResolver(state).addDescendants(movedDirectories, candidates, limit)
        ? candidates
        : null;
  }
}
