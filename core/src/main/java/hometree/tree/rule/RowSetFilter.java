package hometree.tree.rule;

import hometree.tree.column.NameTrigrams;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Matches a set of rows, whose memory and time depend on the ranges that have a member.
 * Thread-safe.
 */
final class RowSetFilter implements RowFilter {
  /** Each holds the words of one result of {@link #selectWords}, or is null if all are 0. */
  private final AtomicReferenceArray<@Nullable AtomicLongArray> chunks;

  RowSetFilter(int rowCount) {
    chunks = new AtomicReferenceArray<>(rowCount / NameTrigrams.ROWS_PER_MASK + 1);
  }

  /** Adds {@code row}, and returns whether it was absent. */
  boolean addRow(int row) {
    return (addWord(row / Long.SIZE, 1L << row) >>> row & 1) == 0;
  }

  /** Adds the rows {@code bits} of the word {@code wordIndex}, and returns its previous value. */
  long addWord(int wordIndex, long bits) {
    AtomicLongArray words = chunks.get(wordIndex / Long.SIZE);
    if (words == null) {
      chunks.compareAndSet(wordIndex / Long.SIZE, null, new AtomicLongArray(Long.SIZE));
      words = Objects.requireNonNull(chunks.get(wordIndex / Long.SIZE));
    }
    return words.getAndAccumulate(wordIndex % Long.SIZE, bits, (left, right) -> left | right);
  }

  @Override
  public long filterWord(int firstRow, long candidates) {
    AtomicLongArray words = chunks.get(firstRow / NameTrigrams.ROWS_PER_MASK);
    return words == null ? 0 : candidates & words.get(firstRow / Long.SIZE % Long.SIZE);
  }

  @Override
  public long selectWords(int firstRow) {
    AtomicLongArray words = chunks.get(firstRow / NameTrigrams.ROWS_PER_MASK);
    long mask = 0;
    for (int index = 0; words != null && index < Long.SIZE; index++) {
      mask |= (words.get(index) == 0 ? 0L : 1L) << index;
    }
    return mask;
  }
}
