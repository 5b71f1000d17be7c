package hometree.tree.order;

/**
 * The named rows of one dense segment, members or not, in one order and direction. An <i>index</i>
 * is a position in that sequence. Immutable.
 */
final class SortedRun {
  private final Permutations permutations;
  private final DenseSegment segment;
  private final boolean isDescending;
  private final int length;

  SortedRun(Permutations permutations, DenseSegment segment, boolean isDescending) {
    this.permutations = permutations;
    this.segment = segment;
    this.isDescending = isDescending;
    this.length = permutations.getLength(segment.index());
  }

  int getLength() {
    return length;
  }

  int getSegmentIndex() {
    return segment.index();
  }

  int getMemberCount() {
    return segment.memberCount();
  }

  int getRow(int index) {
    return segment.firstRow() + getOffset(index);
  }

  boolean isMember(int index) {
    return segment.getMemberBit(getOffset(index)) != 0;
  }

  /**
   * Returns the first index in {@code [from, to)} whose row follows {@code pivot}, or {@code to}.
   */
  int findIndexAfter(SortKeys.Pivot pivot, int from, int to) {
    return pivot.findIndexAfter(this::getRow, from, to);
  }

  /** As {@link #findIndexAfter}, to the end, for a result that is probably near {@code from}. */
  int findNearIndexAfter(SortKeys.Pivot pivot, int from) {
    return Searches.findFirstNear(from, length, index -> pivot.compareRow(getRow(index)) > 0);
  }

  /** Returns the index of the first member in {@code [from, to)}, or {@code to}. */
  int findMember(int from, int to) {
    int index = from;
    while (index < to && !isMember(index)) {
      index++;
      // Counting is several times faster per row than testing, so it crosses the long gaps.
      if (index - from == Long.SIZE) {
        while (index + Long.SIZE <= to && countMembers(index, index + Long.SIZE) == 0) {
          index += Long.SIZE;
        }
      }
    }
    return index;
  }

  /** Returns the number of members in {@code [from, to)}. */
  int countMembers(int from, int to) {
    int position = isDescending ? length - to : from;
    MemberCounter counter = new MemberCounter();
    permutations.forEachOffsets(segment.index(), position, position + to - from, counter);
    return counter.memberCount;
  }

  private char getOffset(int index) {
    return (char)
        permutations.getOffsets(segment.index(), isDescending ? length - 1 - index : index);
  }

  private final class MemberCounter implements Permutations.OffsetVisitor {
    int memberCount;

    @Override
    public void visitOffset(char offset) {
      memberCount += segment.getMemberBit(offset);
    }

    @Override
    public void visitWords(long[] words, int count) {
      int sum = 0;
      for (int index = 0; index < count; index++) {
        long offsets = words[index];
        sum +=
            segment.getMemberBit((char) offsets)
                + segment.getMemberBit((char) (offsets >>> 16))
                + segment.getMemberBit((char) (offsets >>> 32))
                + segment.getMemberBit((char) (offsets >>> 48));
      }
      memberCount += sum;
    }
  }
}
