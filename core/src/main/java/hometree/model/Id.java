package hometree.model;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The position of one change in one stream. It identifies that revision and, when the revision
 * creates an entity, the entity.
 *
 * @param stream the random, nonzero ID of the stream
 * @param sequence the position in the stream, from 1 to {@link #MAX_SEQUENCE}
 */
public record Id(long stream, long sequence) implements Comparable<Id> {
  /** No record: the parent of volumes and top-level folders, and the subject of the household. */
  public static final Id NONE = new Id(0, 0);

  /** A process starts a new stream before it passes this sequence number. */
  public static final long MAX_SEQUENCE = Integer.MAX_VALUE;

  private static final Pattern TEXT_PATTERN = Pattern.compile("[0-9a-fA-F]{16}-[0-9]{1,10}");
  private static final int STREAM_DIGITS = 16;

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_REQUEST} if {@code text} is malformed
   */
  public static Id parse(String text) {
    if (!TEXT_PATTERN.matcher(text).matches()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"" + text + "\" is not an ID: expected 16 hexadecimal digits, \"-\" and a number");
    }
    return new Id(
        HexFormat.fromHexDigitsToLong(text, 0, STREAM_DIGITS),
        Long.parseLong(text.substring(STREAM_DIGITS + 1)));
  }

  /** Returns the ID of the following change in the same stream. */
  public Id next() {
    return new Id(stream, sequence + 1);
  }

  public boolean isNone() {
    return stream == 0;
  }

  @Override
  public int compareTo(Id other) {
    int order = Long.compareUnsigned(stream, other.stream);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  // Written out because the generated methods are slow until the JIT has compiled them.
  @Override
  public boolean equals(Object other) {
    return other instanceof Id id && stream == id.stream && sequence == id.sequence;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(stream + sequence);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(stream) + "-" + sequence;
  }
}
