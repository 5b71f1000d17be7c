package hometree.tree.order;

import java.util.Arrays;

/**
 * The named rows of sealed segments whose numeric sort key is in a range. It finds them by binary
 * search in one segment at a time, without reading their keys. Not thread-safe.
 */
public final class KeyRangeBitmap {
  private final SortKeys keys;
  private final Permutations permutations;
  private final int segmentShift;
  private final int sealedCount;
  private final long minKey;
  private final long maxKey;
  private final long[] words;
  private int loadedSegment = -1;

  KeyRangeBitmap(
      SortKeys keys, Permutations permutations, int segmentShift, long minKey, long maxKey) {
    this.keys = keys;
    this.permutations = permutations;
    this.segmentShift = segmentShift;
    this.minKey = minKey;
    this.maxKey = maxKey;
    sealedCount = permutations.getColumn().getSealedCount();
    words = new long[(1 << segmentShift) / Long.SIZE];
  }

  public boolean covers(int row) {
    return row >>> segmentShift < sealedCount;
  }

  /** Returns which of the 64 covered rows from {@code firstRow} are in range, if they are named. */
  public long getWord(int firstRow) {
    if (firstRow >>> segmentShift != loadedSegment) {
      loadedSegment = firstRow >>> segmentShift;
      loadWords();
    }
    return words[(firstRow >>> 6) & (words.length - 1)];
  }

  private void loadWords() {
    int length = permutations.getLength(loadedSegment);
    int start = Searches.findFirst(0, length, index -> getKey(index) >= minKey);
    int end = Searches.findFirst(start, length, index -> getKey(index) > maxKey);
    if (end - start <= length / 2) {
      Arrays.fill(words, 0);
      toggleRows(start, end);
    } else {
      Arrays.fill(words, -1L);
      toggleRows(0, start);
      toggleRows(end, length);
    }
  }

  private long getKey(int index) {
    return permutations.readKey(keys, loadedSegment, index);
  }

  private void toggleRows(int fromIndex, int toIndex) {
    permutations.forEachOffsets(loadedSegment, fromIndex, toIndex, new RowToggler());
  }

  private final class RowToggler implements Permutations.OffsetVisitor {
    @Override
    public void visitOffset(char offset) {
      words[offset >>> 6] ^= 1L << offset;
    }

    @Override
    public void visitWords(long[] offsetWords, int count) {
      for (int index = 0; index < count; index++) {
        long offsets = offsetWords[index];
        visitOffset((char) offsets);
        visitOffset((char) (offsets >>> 16));
        visitOffset((char) (offsets >>> 32));
        visitOffset((char) (offsets >>> 48));
      }
    }
  }
}
