package hometree.tree.name;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.Id;
import hometree.tree.column.Names;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes names unique and valid with a suffix that is derived from an ID alone.
 *
 * <p>The suffix is {@code ~}, 6 digits that hash the stream, 2 check digits and the sequence
 * number, all in base 36. A name that already ends in a well-formed suffix always gets its own too,
 * so it can never capture another entry's name. The check digits make that rare for ordinary names.
 *
 * <p>The two files of a Live Photo share a <i>pair suffix</i>: {@code ~}, 6 digits that hash the
 * video's ID, and the photo's suffix.
 */
public final class EntryNames {
  public static final int MAX_NAME_BYTES = 255;

  private static final int MAX_BYTES_PER_CHAR = 3;
  private static final char MARK = '~';
  private static final int RADIX = 36;
  private static final int STREAM_DIGITS = 6;
  private static final int VIDEO_DIGITS = 6;
  private static final int CHECK_DIGITS = 2;
  private static final int MAX_SEQUENCE_DIGITS = 6;

  /** A parsed suffix. */
  public record Suffix(String streamDigits, long sequence) {
    public boolean matchesStream(long stream) {
      return streamDigits.equals(encodeHash(stream, STREAM_DIGITS));
    }
  }

  private EntryNames() {}

  /** Returns {@code name}, with the suffix of {@code id} if it clashes or cannot stand alone. */
  public static String getUniqueName(String name, Id id, boolean clashes) {
    return clashes || requiresSuffix(name) ? appendSuffix(name, id) : name;
  }

  /** Returns whether {@code name} needs a suffix even without a clash. */
  public static boolean requiresSuffix(String name) {
    return !isValid(name) || parseSuffix(name) != null;
  }

  /**
   * Returns the unique name of each of {@code siblings}, avoiding the folded names {@code taken}.
   */
  public static <T> List<String> getUniqueNames(
      List<T> siblings, Function<T, String> getName, Function<T, Id> getId, Set<String> taken) {
    Map<String, Integer> counts = new HashMap<>();
    siblings.forEach(item -> counts.merge(Names.foldText(getName.apply(item)), 1, Integer::sum));
    List<String> names = new ArrayList<>();
    for (T item : siblings) {
      String folded = Names.foldText(getName.apply(item));
      boolean clashes = counts.getOrDefault(folded, 0) > 1 || taken.contains(folded);
      names.add(getUniqueName(getName.apply(item), getId.apply(item), clashes));
    }
    return names;
  }

  /** Returns whether {@code name} can be one segment of a path. */
  public static boolean isValid(String name) {
    return !name.isEmpty()
        && !name.equals(".")
        && !name.equals("..")
        && name.indexOf('/') < 0
        && name.indexOf('\0') < 0
        && (name.length() <= MAX_NAME_BYTES / MAX_BYTES_PER_CHAR
            || countBytes(name) <= MAX_NAME_BYTES);
  }

  /** Inserts the suffix before the extension, shortening the stem to keep the name valid. */
  public static String appendSuffix(String name, Id id) {
    return insertSuffix(name, "", id);
  }

  /** As {@link #appendSuffix}, with the pair suffix of {@code photo} and {@code video}. */
  public static String appendPairSuffix(String name, Id photo, Id video) {
    long videoHash = HashCommon.murmurHash3(video.stream()) + video.sequence();
    return insertSuffix(name, MARK + encodeHash(videoHash, VIDEO_DIGITS), photo);
  }

  private static String insertSuffix(String name, String videoPart, Id id) {
    String clean = name.replace('/', '_').replace('\0', '_');
    int dot = Names.findExtensionDot(clean);
    // A mark in the extension would make the position of the suffix ambiguous.
    int stemEnd = clean.indexOf(MARK, dot) < 0 ? dot : clean.length();
    String streamDigits = encodeHash(id.stream(), STREAM_DIGITS);
    String ending =
        videoPart
            + MARK
            + streamDigits
            + computeCheckDigits(streamDigits, id.sequence())
            + Long.toString(id.sequence(), RADIX)
            + clean.substring(stemEnd);
    return joinName(clean.substring(0, stemEnd), ending);
  }

  /** Concatenates its arguments, and shortens {@code stem} to fit {@link #MAX_NAME_BYTES}. */
  public static String joinName(String stem, String ending) {
    return truncate(stem, MAX_NAME_BYTES - countBytes(ending)) + ending;
  }

  public static @Nullable Suffix parseSuffix(String name) {
    int mark = name.lastIndexOf(MARK);
    if (mark < 0) {
      return null;
    }
    int dot = name.indexOf('.', mark);
    String digits = Names.foldText(name.substring(mark + 1, dot < 0 ? name.length() : dot));
    int sequenceDigits = digits.length() - STREAM_DIGITS - CHECK_DIGITS;
    if (sequenceDigits < 1
        || sequenceDigits > MAX_SEQUENCE_DIGITS
        || !digits.chars().allMatch(c -> c < 0x80 && Character.digit(c, RADIX) >= 0)) {
      return null;
    }
    String streamDigits = digits.substring(0, STREAM_DIGITS);
    long sequence = Long.parseLong(digits.substring(STREAM_DIGITS + CHECK_DIGITS), RADIX);
    return digits.startsWith(computeCheckDigits(streamDigits, sequence), STREAM_DIGITS)
        ? new Suffix(streamDigits, sequence)
        : null;
  }

  /** Returns {@code name} without a valid suffix. A stem that was shortened for it stays short. */
  public static String removeSuffix(String name) {
    int mark = name.lastIndexOf(MARK);
    int dot = name.indexOf('.', mark);
    return parseSuffix(name) == null
        ? name
        : name.substring(0, mark) + (dot < 0 ? "" : name.substring(dot));
  }

  /** Returns whether {@code requested} is {@code name} with the suffix of {@code id}. */
  public static boolean isSuffixedForm(String requested, String name, Id id) {
    return Names.foldText(requested).equals(Names.foldText(appendSuffix(name, id)));
  }

  /** Returns whether {@code requested} is {@code name} with any pair suffix of {@code photo}. */
  public static boolean isPairSuffixedForm(String requested, String name, Id photo) {
    int end = requested.lastIndexOf(MARK);
    int start = end - VIDEO_DIGITS - 1;
    return start >= 0
        && requested.charAt(start) == MARK
        && Names.foldText(requested)
            .equals(Names.foldText(insertSuffix(name, requested.substring(start, end), photo)));
  }

  public static int countBytes(String text) {
    return text.getBytes(UTF_8).length;
  }

  private static String truncate(String text, int maxBytes) {
    if (text.length() <= maxBytes / MAX_BYTES_PER_CHAR) {
      return text;
    }
    int end = Math.min(text.length(), maxBytes);
    while (end > 0
        && ((end < text.length() && Character.isLowSurrogate(text.charAt(end)))
            || countBytes(text.substring(0, end)) > maxBytes)) {
      end--;
    }
    return text.substring(0, end);
  }

  private static String computeCheckDigits(String streamDigits, long sequence) {
    return encodeHash((long) streamDigits.hashCode() << 32 | sequence, CHECK_DIGITS);
  }

  private static String encodeHash(long value, int digitCount) {
    long hash = HashCommon.murmurHash3(value) >>> 1;
    char[] digits = new char[digitCount];
    for (int i = 0; i < digitCount; i++) {
      digits[i] = Character.forDigit((int) (hash % RADIX), RADIX);
      hash /= RADIX;
    }
    return new String(digits);
  }
}
