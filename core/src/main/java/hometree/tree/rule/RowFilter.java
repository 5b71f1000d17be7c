package hometree.tree.rule;

import hometree.tree.column.NameTrigrams;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** Tests 64 rows at a time. An instance belongs to one thread. */
@FunctionalInterface
interface RowFilter {
  /** Returns the bits of {@code candidates} that match; bit 0 is {@code firstRow}. */
  long filterWord(int firstRow, long candidates);

  /** Matches no row. */
  static RowFilter ofNone() {
    return new None();
  }

  /** A conjunction or disjunction omits what this decides. */
  record None() implements RowFilter {
    @Override
    public long filterWord(int firstRow, long candidates) {
      return 0;
    }

    @Override
    public long selectWords(int firstRow) {
      return 0;
    }
  }

  /**
   * Returns a superset of the words that have a match, among the 64 from {@code firstRow}, which is
   * a multiple of {@link NameTrigrams#ROWS_PER_MASK}. Call it just before those words are filtered.
   */
  default long selectWords(int firstRow) {
    return -1L;
  }

  /** Returns this filter with {@code selector} as its {@link #selectWords}. */
  default RowFilter skippingWords(IntToLongFunction selector) {
    RowFilter source = this;
    return new RowFilter() {
      private int maskRow = -1;
      private long mask;

      @Override
      public long filterWord(int firstRow, long candidates) {
        // Another operand of a disjunction may have selected this word.
        boolean isSkipped =
            (firstRow & -NameTrigrams.ROWS_PER_MASK) == maskRow
                && (mask >>> (firstRow / Long.SIZE) & 1) == 0;
        return isSkipped ? 0 : source.filterWord(firstRow, candidates);
      }

      @Override
      public long selectWords(int firstRow) {
        maskRow = firstRow;
        mask = selector.applyAsLong(firstRow);
        return mask;
      }
    };
  }

  /**
   * Returns a filter that tests each candidate. All callers share one call site, which costs a
   * virtual call per row, so the cheapest filters write this loop themselves.
   */
  static RowFilter ofPredicate(IntPredicate predicate) {
    return (firstRow, candidates) -> {
      long matches = 0;
      for (long rest = candidates; rest != 0; rest &= rest - 1) {
        int bit = Long.numberOfTrailingZeros(rest);
        matches |= (predicate.test(firstRow + bit) ? 1L : 0L) << bit;
      }
      return matches;
    };
  }

  /** Returns a filter in which each operand sees only the rows that all earlier ones matched. */
  static RowFilter ofAll(RowFilter... operands) {
    if (Stream.of(operands).anyMatch(None.class::isInstance)) {
      return ofNone();
    }
    return new RowFilter() {
      @Override
      public long filterWord(int firstRow, long candidates) {
        long matches = candidates;
        for (int i = 0; i < operands.length && matches != 0; i++) {
          matches = operands[i].filterWord(firstRow, matches);
        }
        return matches;
      }

      @Override
      public long selectWords(int firstRow) {
        long words = -1L;
        for (int i = 0; i < operands.length && words != 0; i++) {
          words &= operands[i].selectWords(firstRow);
        }
        return words;
      }
    };
  }

  /** Returns a filter in which each operand sees only the rows that no earlier one matched. */
  static RowFilter ofAny(RowFilter... filters) {
    RowFilter[] operands =
        Stream.of(filters).filter(each -> !(each instanceof None)).toArray(RowFilter[]::new);
    if (operands.length < 2) {
      return operands.length == 0 ? ofNone() : operands[0];
    }
    return new RowFilter() {
      @Override
      public long filterWord(int firstRow, long candidates) {
        long rest = candidates;
        for (int i = 0; i < operands.length && rest != 0; i++) {
          rest &= ~operands[i].filterWord(firstRow, rest);
        }
        return candidates & ~rest;
      }

      @Override
      public long selectWords(int firstRow) {
        long words = 0;
        for (RowFilter operand : operands) {
          words |= operand.selectWords(firstRow);
        }
        return words;
      }
    };
  }

  default RowFilter negate() {
    return (firstRow, candidates) -> candidates & ~filterWord(firstRow, candidates);
  }
}
