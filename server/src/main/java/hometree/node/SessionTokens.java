package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import java.util.Base64;

/** Session tokens: a format version, part of the household's ID, a vector and a checksum. */
public final class SessionTokens {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_TOKEN_LENGTH = 16 * 1024;

  private final int householdTag;

  SessionTokens(DeviceId household) {
    this((int) household.low());
  }

  private SessionTokens(int householdTag) {
    this.householdTag = householdTag;
  }

  /**
   * Returns a token that covers both. Returns {@code preferred} if either is malformed or they
   * belong to different households.
   */
  public static String joinTokens(String preferred, String other) {
    try {
      ByteReader reader = openToken(preferred);
      SessionTokens tokens = new SessionTokens(reader.readInt());
      return tokens.encode(reader.readVector().join(tokens.decode(other)));
    } catch (IllegalArgumentException | HometreeException e) {
      return preferred;
    }
  }

  String encode(VersionVector vector) {
    ByteWriter writer =
        new ByteWriter().writeByte(FORMAT_VERSION).writeInt(householdTag).writeVector(vector);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toChecksummedArray());
  }

  /** Throws with {@link ErrorCode#INVALID_REQUEST} unless this household issued {@code token}. */
  VersionVector decode(String token) {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw createInvalid("is longer than " + MAX_TOKEN_LENGTH + " characters");
    }
    try {
      ByteReader reader = openToken(token);
      if (reader.readInt() != householdTag) {
        throw createInvalid("belongs to another household");
      }
      return reader.readVector();
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw createInvalid("is malformed");
    }
  }

  /** Returns a reader that is positioned after the format version. */
  private static ByteReader openToken(String token) {
    ByteReader reader = ByteReader.ofChecksummed(Base64.getUrlDecoder().decode(token.strip()));
    if (reader.readByte() != FORMAT_VERSION) {
      throw createInvalid("has an unknown version");
    }
    return reader;
  }

  private static HometreeException createInvalid(String cause) {
    return new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "the %s token %s: send it exactly as received, or omit it"
            .formatted(SessionGate.HEADER, cause));
  }
}
