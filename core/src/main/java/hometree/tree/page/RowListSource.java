package hometree.tree.page;

import static hometree.index.RecordTable.NONE;

import hometree.tree.page.PageSource.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A fixed sequence of rows, whose elements are created one batch at a time. */
public final class RowListSource<T> implements PageSource<T> {
  /** Small, because an element with all the tags of its entry can take a megabyte. */
  private static final int BATCH_ROW_COUNT = 4;

  private final int[] rows;
  private final Function<int[], Function<int[], List<T>>> preparePage;

  public RowListSource(int[] rows, Function<int[], List<T>> createElements) {
    this(_ -> createElements, rows);
  }

  /** {@code preparePage} gets the rows of a whole page, and returns the factory of its batches. */
  public RowListSource(Function<int[], Function<int[], List<T>>> preparePage, int[] rows) {
    this.rows = rows;
    this.preparePage = preparePage;
  }

  @Override
  public int getSize() {
    return rows.length;
  }

  @Override
  public long getSizeInBytes() {
    return (long) rows.length * Integer.BYTES;
  }

  @Override
  public boolean isValidLastRow(int row) {
    return false;
  }

  @Override
  public Slice<T> readSlice(int offset, int previousRow, int limit) {
    int[] page = Arrays.stream(rows).skip(offset).limit(limit).toArray();
    Function<int[], List<T>> createElements = preparePage.apply(page);
    return new Slice<>(
        new LazyList<>(
            page.length,
            BATCH_ROW_COUNT,
            (start, end) -> createElements.apply(Arrays.copyOfRange(page, start, end))),
        NONE);
  }
}
