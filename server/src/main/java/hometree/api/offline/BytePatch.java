package hometree.api.offline;

import hometree.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes bytes as the difference from a base: their length, and then alternately literal bytes and
 * a range of the base, which is a length and a distance from the end of the previous range. {@code
 * web/offline/byte-patch.js} applies it.
 */
final class BytePatch {
  private static final int MATCH_BYTES = Long.BYTES;

  /** Of the indexed positions of the base. A match is extended backwards to its real start. */
  private static final int INDEX_STRIDE = 4;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final byte[] base;
  private final byte[] target;
  private final ByteBuffer baseWords;
  private final ByteBuffer targetWords;
  private final int[] positionsByHash;

  private BytePatch(byte[] base, byte[] target) {
    this.base = base;
    this.target = target;
    baseWords = ByteBuffer.wrap(base);
    targetWords = ByteBuffer.wrap(target);
    positionsByHash = new int[Integer.highestOneBit(base.length | 1)];
    for (int position = base.length - MATCH_BYTES; position >= 0; position -= INDEX_STRIDE) {
      positionsByHash[hashWord(baseWords.getLong(position))] = position;
    }
  }

  static byte[] encodePatch(byte[] base, byte[] target) {
    return new BytePatch(base, target).writePatch();
  }

  private byte[] writePatch() {
    ByteWriter patch = new ByteWriter().writeVarint(target.length);
    int targetEnd = 0;
    int baseEnd = 0;
    for (int start = 0; start + MATCH_BYTES <= target.length; start++) {
      int source = findSource(start, baseEnd + start - targetEnd);
      if (source < 0) {
        continue;
      }
      while (start > targetEnd && source > 0 && base[source - 1] == target[start - 1]) {
        start--;
        source--;
      }
      int mismatch = Arrays.mismatch(base, source, base.length, target, start, target.length);
      int length = mismatch < 0 ? target.length - start : mismatch;
      patch.writeBytes(Arrays.copyOfRange(target, targetEnd, start));
      patch.writeVarint(length).writeSignedVarint(source - baseEnd);
      baseEnd = source + length;
      targetEnd = start + length;
      start = targetEnd - 1;
    }
    return patch.writeBytes(Arrays.copyOfRange(target, targetEnd, target.length)).toByteArray();
  }

  /** Returns where the base has the word at {@code start}, at best {@code expected}; or -1. */
  private int findSource(int start, int expected) {
    long word = targetWords.getLong(start);
    if (hasWord(expected, word)) {
      return expected;
    }
    int indexed = positionsByHash[hashWord(word)];
    return hasWord(indexed, word) ? indexed : -1;
  }

  private boolean hasWord(int position, long word) {
    return position + MATCH_BYTES <= base.length && baseWords.getLong(position) == word;
  }

  private int hashWord(long word) {
    return (int) ((word * HASH_MULTIPLIER) >>> Integer.SIZE) & (positionsByHash.length - 1);
  }
}
