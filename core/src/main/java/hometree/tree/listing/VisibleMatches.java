package hometree.tree.listing;

import hometree.tree.clutter.Clutter;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.ClutterMode;
import hometree.tree.rule.Rule;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The matches of one rule after its {@link ClutterMode}.
 *
 * @param rows a subset of {@code matchingRows}
 */
record VisibleMatches(
    RoaringBitmap matchingRows, RoaringBitmap clutterRows, ClutterMode mode, RoaringBitmap rows) {
  /** {@code known} is the result in any snapshot, or null; unchanged containers are shared. */
  static VisibleMatches compute(
      TreeState state, Rule rule, RoaringBitmap matching, @Nullable VisibleMatches known) {
    VisibleMatches unfiltered = ofRows(state, rule, matching, matching);
    ClutterMode mode = unfiltered.mode;
    RoaringBitmap clutter = unfiltered.clutterRows;
    if (known == null || known.mode != mode || mode == ClutterMode.INCLUDE || clutter.isEmpty()) {
      return new VisibleMatches(matching, clutter, mode, mode.selectRows(matching, clutter));
    }
    RoaringBitmap changed =
        RoaringBitmap.or(
            SharedBitmaps.subtract(matching, known.matchingRows),
            SharedBitmaps.subtract(known.matchingRows, matching),
            SharedBitmaps.subtract(clutter, known.clutterRows),
            SharedBitmaps.subtract(known.clutterRows, clutter));
    RoaringBitmap added = mode.selectRows(RoaringBitmap.and(changed, matching), clutter);
    return new VisibleMatches(
        matching,
        clutter,
        mode,
        SharedBitmaps.unite(SharedBitmaps.subtract(known.rows, changed), added));
  }

  /** {@code rows} must be the visible ones of {@code matching} in {@code state}. */
  static VisibleMatches ofRows(
      TreeState state, Rule rule, RoaringBitmap matching, RoaringBitmap rows) {
    if (ClutterMode.isAlwaysIncluded(rule)) {
      return new VisibleMatches(matching, Bitmaps.EMPTY, ClutterMode.INCLUDE, rows);
    }
    Clutter clutter = state.getClutter();
    return new VisibleMatches(
        matching, clutter.getRows(), clutter.getMode(rule, new ContainerResolver(state)), rows);
  }

  /** Returns the number of matches that are left out because they are clutter. */
  int getClutterCount() {
    return mode == ClutterMode.EXCLUDE ? matchingRows.getCardinality() - rows.getCardinality() : 0;
  }
}
