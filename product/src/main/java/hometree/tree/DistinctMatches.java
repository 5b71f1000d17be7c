package hometree.tree;

import hometree.tree.copies.CopyGroups;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.Rule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries of one rule: of each group of copies, the most preferred file that matches.
 *
 * @param rows a subset of the rows of {@code matches}
 */
record DistinctMatches(RuleMatches matches, RoaringBitmap rows) implements CacheSlot.Membership {
  /** Following the group of one changed row costs about as much as a pass over this many rows. */
  private static final int SCANNED_ROWS_PER_CHANGE = 128;

  private static final int MIN_CHANGE_LIMIT = 64;

  /** Returns the entries in {@code state}; {@code known} is those of any snapshot, or null. */
  static DistinctMatches compute(TreeState state, Rule rule, @Nullable DistinctMatches known) {
    RuleMatches matches = RuleMatches.compute(state, rule, known == null ? null : known.matches);
    CopyGroups groups = state.getCopyGroups();
    if (rule.showsCopies() || groups.isEmpty()) {
      return new DistinctMatches(matches, matches.rows());
    }
    RoaringBitmap changed = known == null ? matches.rows() : known.findChangedRows(matches, groups);
    if (changed.cardinalityExceeds(
        Math.max(MIN_CHANGE_LIMIT, state.getRowCount() / SCANNED_ROWS_PER_CHANGE))) {
      return new DistinctMatches(matches, groups.selectPreferredRows(matches.rows()));
    }
    RoaringBitmap base = known == null ? Bitmaps.EMPTY : known.rows;
    return new DistinctMatches(matches, updateRows(base, changed, matches.rows(), groups));
  }

  @Override
  public int rowCount() {
    return matches.rowCount();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A shared bitmap takes its memory once.
  public long getSizeInBytes() {
    return matches.getSizeInBytes() + (rows == matches.rows() ? 0 : rows.getLongSizeInBytes());
  }

  /** Returns the rows whose match has changed, and a member of each group that has changed. */
  private RoaringBitmap findChangedRows(RuleMatches current, CopyGroups groups) {
    return RoaringBitmap.or(
        SharedBitmaps.subtract(current.rows(), matches.rows()),
        SharedBitmaps.subtract(matches.rows(), current.rows()),
        groups.findChangedRows(matches.copyVersion()));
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
