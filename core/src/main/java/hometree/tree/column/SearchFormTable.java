package hometree.tree.column;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Converts UTF-8 to its {@link SearchFolding search form} with one lookup per character and no
 * allocation. That works for the characters whose form does not depend on their neighbors, and for
 * accents after an ASCII letter, as macOS stores them. Thread-safe.
 */
final class SearchFormTable {
  /** The result for a text that needs {@link SearchFolding#foldText}. */
  static final int UNSUPPORTED = -1;

  /** The first two planes have all letters with a case, and the emoji. */
  private static final int TABLE_SIZE = 0x20000;

  private static final int UNKNOWN = 0;
  private static final int UNCHANGED = -2;
  private static final int MAX_FORM_BYTES = 3;
  private static final int LENGTH_SHIFT = MAX_FORM_BYTES * Byte.SIZE;

  /** By length of a sequence: the least code point that it may encode. */
  private static final int[] MIN_CODE_POINTS = {0, 0, 0x80, 0x800, 0x10000};

  /**
   * By code point: the bytes of its form, lowest first, below their number plus one; or a negative
   * constant. Filled on use, and racing threads write equal values.
   */
  private static final int[] FORMS = new int[TABLE_SIZE];

  private SearchFormTable() {}

  /**
   * Returns the length of the result, or {@link #UNSUPPORTED}.
   *
   * @param target has room for twice the bytes from {@code from} to {@code to}
   */
  static int convertText(byte[] source, int from, int to, byte[] target) {
    int length = 0;
    boolean followsLetter = false;
    for (int index = from; index < to; ) {
      int first = source[index];
      if (first >= 0) {
        followsLetter = (char) ((first | 0x20) - 'a') <= 'z' - 'a';
        target[length] = (byte) (followsLetter ? first | 0x20 : first);
        length += first == '\'' ? 0 : 1;
        index++;
        continue;
      }
      int byteCount = Integer.numberOfLeadingZeros(~first << (Integer.SIZE - Byte.SIZE));
      int codePoint = decodeCodePoint(source, index, byteCount, to);
      if (!followsLetter || !isAccent(codePoint)) {
        followsLetter = false;
        int form = codePoint == UNSUPPORTED ? UNSUPPORTED : getForm(codePoint);
        if (form == UNSUPPORTED) {
          return UNSUPPORTED;
        } else if (form == UNCHANGED) {
          for (int offset = 0; offset < byteCount; offset++) {
            target[length++] = source[index + offset];
          }
        } else {
          target[length] = (byte) form;
          target[length + 1] = (byte) (form >>> Byte.SIZE);
          target[length + 2] = (byte) (form >>> Short.SIZE);
          length += (form >>> LENGTH_SHIFT) - 1;
        }
      }
      index += byteCount;
    }
    return length;
  }

  /** Returns {@link #UNSUPPORTED} for an invalid sequence and beyond the table. */
  private static int decodeCodePoint(byte[] source, int index, int byteCount, int to) {
    if (byteCount < 2 || byteCount >= MIN_CODE_POINTS.length || index + byteCount > to) {
      return UNSUPPORTED;
    }
    int codePoint = source[index] & (0x7f >>> byteCount);
    for (int offset = 1; offset < byteCount; offset++) {
      int next = source[index + offset];
      if ((next & 0xc0) != 0x80) {
        return UNSUPPORTED;
      }
      codePoint = codePoint << 6 | (next & 0x3f);
    }
    return codePoint < MIN_CODE_POINTS[byteCount] || codePoint >= TABLE_SIZE
        ? UNSUPPORTED
        : codePoint;
  }

  /** The iota subscript U+0345 folds to a letter. */
  private static boolean isAccent(int codePoint) {
    return codePoint >= 0x300 && codePoint <= 0x36F && codePoint != 0x345;
  }

  private static int getForm(int codePoint) {
    int form = FORMS[codePoint];
    if (form == UNKNOWN) {
      form = computeForm(codePoint);
      FORMS[codePoint] = form;
    }
    return form;
  }

  private static int computeForm(int codePoint) {
    if (needsContext(codePoint)) {
      return UNSUPPORTED;
    }
    String character = Character.toString(codePoint);
    String folded = SearchFolding.foldText(character);
    byte[] bytes = folded.getBytes(UTF_8);
    if (bytes.length > MAX_FORM_BYTES) {
      return folded.equals(character) ? UNCHANGED : UNSUPPORTED;
    }
    int form = (bytes.length + 1) << LENGTH_SHIFT;
    for (int index = 0; index < bytes.length; index++) {
      form |= (bytes[index] & 0xff) << (index * Byte.SIZE);
    }
    return form;
  }

  /** Returns whether normalization may combine {@code codePoint} with the character before it. */
  private static boolean needsContext(int codePoint) {
    return switch (Character.getType(codePoint)) {
      // The selector of emoji combines with nothing.
      case Character.NON_SPACING_MARK -> codePoint != 0xFE0F;
      case Character.COMBINING_SPACING_MARK, Character.ENCLOSING_MARK, Character.SURROGATE -> true;
      // Hangul jamo, and the vowels of Kirat Rai, are letters that combine.
      case Character.OTHER_LETTER ->
          (codePoint >= 0x1100 && codePoint <= 0x11FF) || codePoint > 0xFFFF;
      default -> false;
    };
  }
}
