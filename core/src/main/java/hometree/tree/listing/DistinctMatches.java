package hometree.tree.listing;

import hometree.tree.copies.CopyGroups;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.Rule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries of one rule: of each group of copies, the most preferred file that matches.
 *
 * @param rows a subset of the rows of {@code visible}
 */
record DistinctMatches(RuleMatches matches, VisibleMatches visible, RoaringBitmap rows)
    implements CacheSlot.Membership {
  /**
   * Following the group of one changed row costs about as much as a pass over this many matches.
   */
  private static final int SCANNED_ROWS_PER_CHANGE = 64;

  private static final int MIN_CHANGE_LIMIT = 64;

  /** Returns the entries in {@code state}; {@code known} is those of any snapshot, or null. */
  static DistinctMatches compute(TreeState state, Rule rule, @Nullable DistinctMatches known) {
    RuleMatches matches = RuleMatches.compute(state, rule, known == null ? null : known.matches);
    VisibleMatches visible =
        VisibleMatches.compute(state, rule, matches.rows(), known == null ? null : known.visible);
    CopyGroups groups = state.getCopyGroups();
    if (rule.showsCopies() || groups.isEmpty()) {
      return new DistinctMatches(matches, visible, visible.rows());
    }
    int changeLimit =
        Math.max(MIN_CHANGE_LIMIT, visible.rows().getCardinality() / SCANNED_ROWS_PER_CHANGE);
    if (known != null && groups.countChanges(known.matches.copyVersion()) <= changeLimit) {
      RoaringBitmap changed = known.findChangedRows(visible, state);
      if (!changed.cardinalityExceeds(changeLimit)) {
        return new DistinctMatches(
            matches, visible, updateRows(known.rows, changed, visible.rows(), groups));
      }
    }
    return new DistinctMatches(matches, visible, groups.selectPreferredRows(visible.rows()));
  }

  @Override
  public int rowCount() {
    return matches.rowCount();
  }

  @Override
  public long getSizeInBytes() {
    return matches.getSizeInBytes()
        + SharedBitmaps.countUnsharedBytes(visible.rows(), matches.rows())
        + SharedBitmaps.countUnsharedBytes(rows, visible.rows());
  }

  /** Returns the rows whose match has changed, and the matches in groups that have changed. */
  private RoaringBitmap findChangedRows(VisibleMatches current, TreeState state) {
    return RoaringBitmap.or(
        SharedBitmaps.subtract(current.rows(), visible.rows()),
        SharedBitmaps.subtract(visible.rows(), current.rows()),
        RoaringBitmap.and(state.loadRegroupedRows(matches.copyVersion()), current.rows()));
  }

  private static RoaringBitmap updateRows(
      RoaringBitmap base, RoaringBitmap changed, RoaringBitmap matching, CopyGroups groups) {
    IntArrayList removed = new IntArrayList();
    IntArrayList added = new IntArrayList();
    groups.forEachGroupOf(
        changed,
        members -> {
          boolean isFound = false;
          for (int row : members) {
            boolean isListed = !isFound && matching.contains(row);
            isFound |= isListed;
            if (isListed != base.contains(row)) {
              (isListed ? added : removed).add(row);
            }
          }
        });
    return Bitmaps.applyChanges(base, removed, added);
  }
}
