package hometree.tree.copies;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sparse, immutable map from rows to nonzero values. Versions share their unchanged pages, so an
 * update and a comparison take time linear in the number of changed pages.
 */
@SuppressWarnings("ReferenceEquality") // A shared page needs no comparison.
public final class RowMap {
  static final RowMap EMPTY = new RowMap(new Page[0]);

  private static final int PAGE_ROWS = 512;
  private static final int PAGE_WORDS = PAGE_ROWS / Long.SIZE;
  private static final Page EMPTY_PAGE = new Page(new long[PAGE_WORDS], new long[0]);

  @FunctionalInterface
  interface Visitor {
    void visitRow(int row, long value);
  }

  /** {@code values} has one element for each bit of {@code words}, lowest first. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  private record Page(long[] words, long[] values) {
    /** Returns the page of {@code expanded}, which it overwrites; {@code base} if that is equal. */
    static Page compress(long[] expanded, Page base) {
      long[] words = new long[PAGE_WORDS];
      int count = 0;
      for (int offset = 0; offset < PAGE_ROWS; offset++) {
        if (expanded[offset] != 0) {
          words[offset / Long.SIZE] |= 1L << offset;
          expanded[count++] = expanded[offset];
        }
      }
      long[] values = Arrays.copyOf(expanded, count);
      return Arrays.equals(words, base.words) && Arrays.equals(values, base.values)
          ? base
          : new Page(words, values);
    }

    long getValue(int offset) {
      int wordIndex = offset / Long.SIZE;
      if ((words[wordIndex] >>> offset & 1) == 0) {
        return 0;
      }
      int rank = Long.bitCount(words[wordIndex] & ((1L << offset) - 1));
      for (int index = 0; index < wordIndex; index++) {
        rank += Long.bitCount(words[index]);
      }
      return values[rank];
    }

    void forEachRow(int firstRow, Visitor visitor) {
      for (int index = 0, rank = 0; rank < values.length; index++) {
        for (long rest = words[index]; rest != 0; rest &= rest - 1) {
          visitor.visitRow(
              firstRow + index * Long.SIZE + Long.numberOfTrailingZeros(rest), values[rank++]);
        }
      }
    }

    long[] expand() {
      long[] expanded = new long[PAGE_ROWS];
      forEachRow(0, (offset, value) -> expanded[offset] = value);
      return expanded;
    }
  }

  /** Collects changes to a map. Threads may set distinct rows concurrently. */
  static final class Editor {
    private final RowMap base;
    private final boolean startsEmpty;
    private final AtomicReferenceArray<long @Nullable []> expandedPages;

    /** With {@code startsEmpty}, {@code base} supplies no values, only pages that are equal. */
    Editor(RowMap base, int rowCount, boolean startsEmpty) {
      this.base = base;
      this.startsEmpty = startsEmpty;
      expandedPages =
          new AtomicReferenceArray<>(
              Math.max(base.pages.length, Math.ceilDiv(rowCount, PAGE_ROWS)));
    }

    /** Sets the value of {@code row}; 0 removes it. */
    void setValue(int row, long value) {
      int pageIndex = row / PAGE_ROWS;
      long[] expanded = expandedPages.get(pageIndex);
      while (expanded == null) {
        Page initial = getInitialPage(pageIndex);
        if (initial.getValue(row % PAGE_ROWS) == value) {
          return;
        }
        expandedPages.compareAndSet(pageIndex, null, initial.expand());
        expanded = expandedPages.get(pageIndex);
      }
      expanded[row % PAGE_ROWS] = value;
    }

    /** Returns the result, which is the base if nothing has changed. Ends the use of the editor. */
    RowMap buildMap() {
      Page[] pages = new Page[expandedPages.length()];
      boolean isChanged = false;
      for (int index = 0; index < pages.length; index++) {
        long[] expanded = expandedPages.get(index);
        pages[index] =
            expanded == null ? getInitialPage(index) : Page.compress(expanded, base.getPage(index));
        expandedPages.setPlain(index, null);
        isChanged |= pages[index] != base.getPage(index);
      }
      return isChanged ? new RowMap(pages) : base;
    }

    private Page getInitialPage(int index) {
      return startsEmpty ? EMPTY_PAGE : base.getPage(index);
    }
  }

  private final Page[] pages;

  private RowMap(Page[] pages) {
    this.pages = pages;
  }

  /** Returns the value of {@code row}, or 0. */
  long getValue(int row) {
    return getPage(row / PAGE_ROWS).getValue(row % PAGE_ROWS);
  }

  /** Visits the rows in ascending order. */
  void forEachRow(Visitor visitor) {
    for (int index = 0; index < pages.length; index++) {
      pages[index].forEachRow(index * PAGE_ROWS, visitor);
    }
  }

  /** As {@link #forEachRow}, for the rows whose bit in {@code filterWords} is set. */
  void forEachRowIn(long[] filterWords, Visitor visitor) {
    int wordCount = Math.min(filterWords.length, pages.length * PAGE_WORDS);
    for (int index = 0, rank = 0; index < wordCount; index++) {
      Page page = pages[index / PAGE_WORDS];
      long word = page.words[index % PAGE_WORDS];
      rank = index % PAGE_WORDS == 0 ? 0 : rank;
      for (long rest = word & filterWords[index]; rest != 0; rest &= rest - 1) {
        visitor.visitRow(
            index * Long.SIZE + Long.numberOfTrailingZeros(rest),
            page.values[rank + Long.bitCount(word & (Long.lowestOneBit(rest) - 1))]);
      }
      rank += Long.bitCount(word);
    }
  }

  /** Visits the rows that {@code other} maps to another value, in ascending order. */
  void forEachDifference(RowMap other, IntConsumer action) {
    int pageCount = this == other ? 0 : Math.max(pages.length, other.pages.length);
    for (int index = 0; index < pageCount; index++) {
      if (getPage(index) != other.getPage(index)) {
        long[] values = getPage(index).expand();
        long[] otherValues = other.getPage(index).expand();
        for (int offset = 0; offset < PAGE_ROWS; offset++) {
          if (values[offset] != otherValues[offset]) {
            action.accept(index * PAGE_ROWS + offset);
          }
        }
      }
    }
  }

  private Page getPage(int index) {
    return index < pages.length ? pages[index] : EMPTY_PAGE;
  }
}
