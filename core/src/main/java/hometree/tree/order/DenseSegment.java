package hometree.tree.order;

/**
 * A sealed segment in which a set has so many members that stored indexes beat reading their keys.
 *
 * @param words the set's bitmap of the aligned 65,536 rows that include the segment, at least up to
 *     its end
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record DenseSegment(int index, int firstRow, int memberCount, long[] words) {
  /** Returns 1 if the row at {@code offset} from {@link #firstRow} is a member, else 0. */
  int getMemberBit(char offset) {
    return (int) (words[(char) (firstRow + offset) >>> 6] >>> offset) & 1;
  }
}
