package hometree.backup;

/** The first and the last of some instants, in milliseconds. */
record Interval(long start, long end) {
  static final Interval EMPTY = new Interval(Long.MAX_VALUE, Long.MIN_VALUE);

  boolean isEmpty() {
    return start > end;
  }

  /** Returns whether there are two different instants. */
  boolean hasDuration() {
    return start < end;
  }

  Interval extendTo(long millis) {
    return new Interval(Math.min(start, millis), Math.max(end, millis));
  }

  Interval join(Interval other) {
    return new Interval(Math.min(start, other.start), Math.max(end, other.end));
  }
}
