package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/**
 * Session tokens: a format version, part of the household's ID, a {@link Session} and a checksum.
 */
public final class SessionTokens {
  /**
   * What a client has seen.
   *
   * @param servedByDevice by part of a device's ID, the revisions of files that it has served
   *     before it listed them. That device refuses older content by itself, so only the others wait
   */
  record Session(VersionVector vector, Map<Long, VersionVector> servedByDevice) {
    static final Session EMPTY = new Session(VersionVector.EMPTY, Map.of());

    Session join(Session other) {
      VersionVector joined = vector.join(other.vector);
      Map<Long, VersionVector> served = new TreeMap<>(servedByDevice);
      other.servedByDevice.forEach((device, ids) -> served.merge(device, ids, VersionVector::join));
      served.values().removeIf(joined::covers);
      return new Session(joined, served);
    }

    /** Returns the changes without which {@code device} may not answer. */
    VersionVector getRequiredVector(DeviceId device) {
      return servedByDevice.entrySet().stream()
          .filter(entry -> entry.getKey() != device.low())
          .map(Map.Entry::getValue)
          .reduce(vector, VersionVector::join);
    }

    VersionVector getServedVector(DeviceId device) {
      return servedByDevice.getOrDefault(device.low(), VersionVector.EMPTY);
    }
  }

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
      return tokens.encode(readSession(reader).join(tokens.decode(other)));
    } catch (IllegalArgumentException | HometreeException e) {
      return preferred;
    }
  }

  String encode(VersionVector vector) {
    return encode(new Session(vector, Map.of()));
  }

  String encode(Session session) {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeInt(householdTag)
            .writeVector(session.vector());
    session.servedByDevice().forEach((device, ids) -> writer.writeLong(device).writeVector(ids));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toChecksummedArray());
  }

  /** Throws with {@link ErrorCode#INVALID_REQUEST} unless this household issued {@code token}. */
  Session decode(String token) {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw createInvalid("is longer than " + MAX_TOKEN_LENGTH + " characters");
    }
    try {
      ByteReader reader = openToken(token);
      if (reader.readInt() != householdTag) {
        throw createInvalid("belongs to another household");
      }
      return readSession(reader);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw createInvalid("is malformed");
    }
  }

  private static Session readSession(ByteReader reader) {
    VersionVector vector = reader.readVector();
    Map<Long, VersionVector> servedByDevice = new TreeMap<>();
    while (reader.hasRemaining()) {
      servedByDevice.put(reader.readLong(), reader.readVector());
    }
    return new Session(vector, servedByDevice);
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
