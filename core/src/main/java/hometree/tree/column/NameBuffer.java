package hometree.tree.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.index.RecordTable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads folded names, without allocation when they are ASCII. Not thread-safe. */
public final class NameBuffer {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;

  private static final byte[] NO_BYTES = {};

  private final RecordTable table;
  private byte[] bytes = new byte[256 + Long.BYTES];

  private boolean neededUnicodeFolding;
  private @Nullable String unicodeText;
  private byte[] replacedForm = NO_BYTES;

  public NameBuffer(RecordTable table) {
    this.table = table;
  }

  /** Returns the buffer that holds the loaded name, followed by at least 8 spare bytes. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Loads the folded UTF-8 form of the data of {@code row} and returns its length. */
  public int loadFolded(int row) {
    int length = table.getDataLength(row);
    return loadAscii(row, length) ? length : foldUnicode(length);
  }

  /** As {@link #loadSearchForm}, but faster, and without a {@link #getReplacedForm}. */
  public int loadSearchText(int row) {
    int length = table.getDataLength(row);
    return loadAscii(row, length) && !containsApostrophe(length)
        ? length
        : loadSearchText(row, Arrays.copyOf(bytes, length), 0, length);
  }

  /** As the other method, given the data of {@code row} as a range of {@code source}. */
  public int loadSearchText(int row, byte[] source, int from, int to) {
    ensureCapacity(2 * (to - from));
    int length = SearchFormTable.convertText(source, from, to, bytes);
    return length == SearchFormTable.UNSUPPORTED ? loadSearchForm(row) : length;
  }

  /** Loads the data of {@code row}, and folds it for as long as it is ASCII. */
  private boolean loadAscii(int row, int length) {
    neededUnicodeFolding = false;
    unicodeText = null;
    ensureCapacity(length);
    table.copyData(row, bytes);
    LONGS.set(bytes, length, 0L);
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long word = (long) LONGS.get(bytes, offset);
      if ((word & HIGH_BITS) != 0) {
        return false;
      }
      long upperCase = (word + (0x80 - 'A') * EACH_BYTE) & ~(word + (0x7f - 'Z') * EACH_BYTE);
      LONGS.set(bytes, offset, word | (upperCase & HIGH_BITS) >>> 2);
    }
    return true;
  }

  /** Returns whether the last {@link #loadFolded} changed more than the case of ASCII letters. */
  boolean neededUnicodeFolding() {
    return neededUnicodeFolding;
  }

  /** Loads the {@link SearchFolding search form} of the data of {@code row}; returns its length. */
  public int loadSearchForm(int row) {
    return convertToSearchForm(loadFolded(row));
  }

  /** Replaces the result of {@link #loadFolded} with its search form; returns the new length. */
  int convertToSearchForm(int length) {
    replacedForm = NO_BYTES;
    if (unicodeText == null && !containsApostrophe(length)) {
      return length;
    }
    String folded = unicodeText != null ? unicodeText : new String(bytes, 0, length, UTF_8);
    String simplified = SearchFolding.simplifyText(folded);
    if (simplified.equals(folded)) {
      return length;
    }
    replacedForm = Arrays.copyOf(bytes, length);
    return storeBytes(simplified.getBytes(UTF_8));
  }

  /** Returns the folded form of the loaded search form, or no bytes if the two are equal. */
  byte[] getReplacedForm() {
    return replacedForm;
  }

  /** The buffer must hold ASCII that is padded with zeros. */
  private boolean containsApostrophe(int length) {
    long borrows = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      borrows |= ((long) LONGS.get(bytes, offset) ^ ('\'' * EACH_BYTE)) - EACH_BYTE;
    }
    return (borrows & HIGH_BITS) != 0;
  }

  private int foldUnicode(int length) {
    unicodeText = Names.foldText(Names.decodeName(bytes, length));
    byte[] folded = unicodeText.getBytes(UTF_8);
    neededUnicodeFolding = folded.length != length;
    for (int i = 0; i < length && !neededUnicodeFolding; i++) {
      neededUnicodeFolding =
          folded[i] != (bytes[i] >= 'A' && bytes[i] <= 'Z' ? bytes[i] | 0x20 : bytes[i]);
    }
    return storeBytes(folded);
  }

  private int storeBytes(byte[] text) {
    ensureCapacity(text.length);
    System.arraycopy(text, 0, bytes, 0, text.length);
    return text.length;
  }

  private void ensureCapacity(int length) {
    if (bytes.length < length + Long.BYTES) {
      bytes = new byte[2 * length + Long.BYTES];
    }
  }
}
