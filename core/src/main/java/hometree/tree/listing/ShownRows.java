package hometree.tree.listing;

import hometree.tree.column.RowColumns;
import hometree.tree.order.RowSelection;
import hometree.tree.rule.InheritedValues;
import org.roaringbitmap.RoaringBitmap;

/** Finds all rows that {@link TreeState#isShown} accepts, 64 at a time. */
public final class ShownRows implements RowSelection.WordSource {
  private final TreeState state;
  private final RowColumns columns;
  private final InheritedValues<Boolean> shownContainers;

  private ShownRows(TreeState state, InheritedValues.Cache<Boolean> cache) {
    this.state = state;
    columns = state.getColumns();
    shownContainers =
        new InheritedValues<>(
            cache,
            new ContainerResolver(state),
            root -> state.isVolumeShown(state.layout.findVolume(root)),
            (isShown, _) -> isShown);
  }

  public static RoaringBitmap listRows(TreeState state) {
    InheritedValues.Cache<Boolean> cache =
        new InheritedValues.Cache<>(state.showsAllVolumes() ? 0 : state.getRowCount());
    RoaringBitmap rows =
        RowSelection.collectWords(
            0,
            state.getRowCount(),
            state.getColumns().getExecutor(),
            () -> new ShownRows(state, cache));
    state.layout.getAdoptedRowsByContainer().values().stream()
        .flatMapToInt(RoaringBitmap::stream)
        .filter(state::isShown)
        .forEach(rows::add);
    return rows;
  }

  /** Returns the rows that are live and shown. */
  @Override
  public long computeWord(int wordIndex) {
    long shown = state.snapshot.getLiveWord(wordIndex) & ~columns.getPropertyWord(wordIndex);
    long entries = columns.getFileWord(wordIndex) | columns.getDirectoryWord(wordIndex);
    long untested = state.showsAllVolumes() ? shown & ~entries : shown;
    for (long rest = untested; rest != 0; rest &= rest - 1) {
      int row = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(rest);
      boolean isShown =
          (entries >>> row & 1) != 0
              ? shownContainers.getValue(state.layout.getContainer(row))
              : state.isShown(row);
      shown &= isShown ? -1L : ~(1L << row);
    }
    return shown;
  }
}
