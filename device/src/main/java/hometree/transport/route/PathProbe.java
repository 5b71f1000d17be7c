package hometree.transport.route;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import java.util.List;

/**
 * A ping or its reply, which each device of {@code path} passes to the next in a datagram.
 *
 * @param keepsLinksAlive whether the path is congested, so that its links' silence proves nothing
 * @param sentNanos the clock of the ping's sender
 * @param unloadedNanos the sum of the shortest round trips of the links that the ping has crossed
 */
@SuppressWarnings("EnumOrdinal") // The enum states that its ordinals are part of the protocol.
public record PathProbe(
    List<DeviceId> path,
    Kind kind,
    boolean isReply,
    boolean keepsLinksAlive,
    long sentNanos,
    long unloadedNanos) {
  /** Ordinals are part of the protocol. */
  public enum Kind {
    SMALL,
    /** Padded to the size of a full TCP segment. */
    LARGE,
    /** Small, and sent directly after the large probe with the same {@code sentNanos}. */
    AFTER_LARGE
  }

  PathProbe createReply() {
    return new PathProbe(path.reversed(), kind, true, keepsLinksAlive, sentNanos, unloadedNanos);
  }

  PathProbe addHop(long roundTripNanos) {
    return new PathProbe(
        path, kind, isReply, keepsLinksAlive, sentNanos, unloadedNanos + roundTripNanos);
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(path, ByteWriter::writeDeviceId)
        .writeByte(kind.ordinal())
        .writeBoolean(isReply)
        .writeBoolean(keepsLinksAlive)
        .writeLong(sentNanos)
        .writeVarint(unloadedNanos)
        .toByteArray();
  }

  /**
   * Decodes the result of {@link #encode}, which padding may follow.
   *
   * @throws hometree.codec.MalformedDataException if {@code bytes} is invalid
   */
  public static PathProbe decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new PathProbe(
        RouteMessage.readDevices(reader, RouteMessage.MAX_PATH_LENGTH),
        Kind.values()[reader.readCount(Kind.values().length - 1)],
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readVarint());
  }
}
