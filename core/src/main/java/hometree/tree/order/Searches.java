package hometree.tree.order;

import java.util.function.IntPredicate;

/** Searches for the first index that passes a test which fails for a prefix and passes after it. */
final class Searches {
  private Searches() {}

  /** Returns the first passing index in {@code [from, to)}, or {@code to}. */
  static int findFirst(int from, int to, IntPredicate test) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** As {@link #findFirst}, in time logarithmic in the result's distance from {@code from}. */
  static int findFirstNear(int from, int to, IntPredicate test) {
    int low = from;
    for (int step = 1; low + step <= to; step *= 2) {
      if (test.test(low + step - 1)) {
        return findFirst(low, low + step - 1, test);
      }
      low += step;
    }
    return findFirst(low, to, test);
  }
}
