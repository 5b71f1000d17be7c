package hometree.http;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.ByteRange;
import org.jspecify.annotations.Nullable;

/**
 * A single byte range of RFC 9110 section 14.1.2, before the size of the file is known.
 *
 * @param first the first position, or {@link #SUFFIX}
 * @param last the last position, or for a suffix its length
 */
record RequestedRange(long first, long last) {
  private static final long SUFFIX = -1;
  private static final Pattern SYNTAX =
      Pattern.compile("bytes=\\s*(\\d{0,40})-(\\d{0,40})\\s*", Pattern.CASE_INSENSITIVE);

  /** Returns null for a header that a server may ignore: absent, malformed or with many ranges. */
  static @Nullable RequestedRange parseHeader(@Nullable String header) {
    Matcher matcher = SYNTAX.matcher(header == null ? "" : header);
    if (!matcher.matches() || (matcher.group(1).isEmpty() && matcher.group(2).isEmpty())) {
      return null;
    }
    long first = parsePosition(matcher.group(1), SUFFIX);
    long last = parsePosition(matcher.group(2), Long.MAX_VALUE);
    return first > last ? null : new RequestedRange(first, last);
  }

  boolean isOpenEnded() {
    return first != SUFFIX && last == Long.MAX_VALUE;
  }

  /** Returns whether this is a suffix of an empty file: satisfiable, but not expressible as 206. */
  boolean selectsEmptyFile(long size) {
    return size == 0 && first == SUFFIX && last > 0;
  }

  /** Returns the first position in a file of {@code size} bytes, which may be past its end. */
  long resolveStart(long size) {
    return first == SUFFIX ? Math.max(0, size - last) : first;
  }

  /** Returns the positions in a file of {@code size} bytes, or null if there is none. */
  @Nullable ByteRange resolvePositions(long size) {
    long start = resolveStart(size);
    long end = first == SUFFIX ? size - 1 : Math.min(last, size - 1);
    return start > end ? null : new ByteRange(start, end);
  }

  private static long parsePosition(String digits, long defaultValue) {
    return digits.isEmpty()
        ? defaultValue
        : new BigInteger(digits).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }
}
