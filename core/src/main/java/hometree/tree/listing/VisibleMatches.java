package hometree.tree.listing;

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
    if (ClutterMode.isAlwaysIncluded(rule)) {
      return new VisibleMatches(matching, Bitmaps.EMPTY, ClutterMode.INCLUDE, matching);
    }
    ClutterMode mode = state.getClutter().getMode(rule, new ContainerResolver(state));
    RoaringBitmap clutter = state.getClutter().getRows();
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

  /** Returns the number of matches that are left out because they are clutter. */
  int getClutterCount() {
    return mode == ClutterMode.EXCLUDE ? matchingRows.getCardinality() - rows.getCardinality() : 0;
  }
}
