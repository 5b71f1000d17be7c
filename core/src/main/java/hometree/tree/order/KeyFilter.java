package hometree.tree.order;

import java.util.BitSet;

/**
 * Tells which words, groups of 64 rows, may have a named row with one of some numeric sort keys. It
 * searches one sealed segment at a time, and skips those whose range has none. Not thread-safe.
 */
public final class KeyFilter {
  /** More binary searches in a segment take longer than reading all of its keys. */
  private static final int MAX_SEARCHED_KEYS = 16;

  private final SortKeys keys;
  private final Permutations permutations;
  private final int segmentShift;
  private final long[] sortedKeys;
  private final BitSet passedWords = new BitSet();
  private int loadedSegment = -1;

  KeyFilter(SortKeys keys, Permutations permutations, int segmentShift, long[] sortedKeys) {
    this.keys = keys;
    this.permutations = permutations;
    this.segmentShift = segmentShift;
    this.sortedKeys = sortedKeys;
  }

  public boolean passesWord(int wordIndex) {
    int segment = wordIndex >>> (segmentShift - 6);
    if (segment != loadedSegment) {
      loadedSegment = segment;
      passedWords.clear();
      if (segment >= permutations.getColumn().getSealedCount() || !trySearchSegment(segment)) {
        passedWords.set(0, 1 << (segmentShift - 6));
      }
    }
    return passedWords.get(wordIndex - (segment << (segmentShift - 6)));
  }

  /** Sets {@link #passedWords}, or returns false if too many keys are in the segment's range. */
  private boolean trySearchSegment(int segment) {
    int length = permutations.getLength(segment);
    if (length == 0) {
      return true;
    }
    long minKey = permutations.readKey(keys, segment, 0);
    long maxKey = permutations.readKey(keys, segment, length - 1);
    int start = Searches.findFirst(0, sortedKeys.length, index -> sortedKeys[index] >= minKey);
    int end = Searches.findFirst(start, sortedKeys.length, index -> sortedKeys[index] > maxKey);
    if (end - start > MAX_SEARCHED_KEYS) {
      return false;
    }
    for (int keyIndex = start; keyIndex < end; keyIndex++) {
      long key = sortedKeys[keyIndex];
      for (int index =
              Searches.findFirst(
                  0, length, each -> permutations.readKey(keys, segment, each) >= key);
          index < length && permutations.readKey(keys, segment, index) == key;
          index++) {
        passedWords.set((char) permutations.getOffsets(segment, index) >>> 6);
      }
    }
    return true;
  }
}
