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
 * @param lossCount in a reply, the highest result of a {@link BlackHoleDetector} on its way
 */
@SuppressWarnings("EnumOrdinal") // The enum states that its ordinals are part of the protocol.
public record PathProbe(
    List<DeviceId> path,
    Kind kind,
    boolean isReply,
    boolean keepsLinksAlive,
    long sentNanos,
    long unloadedNanos,
    int lossCount) {
  /** Ordinals are part of the protocol. */
  public enum Kind {
    SMALL,
    /** As {@link #SMALL}, and the probes of a trial precede its reply. */
    TRIAL_REQUEST,
    /** Padded to the size of a full TCP segment. It has no reply. */
    LARGE,
    /** Padded to one of {@link #PART_COUNT} parts of that size. It has no reply. */
    PART
  }

  /** A part passes every path, and all parts need as much of a queue as the large probe. */
  static final int PART_COUNT = 3;

  /** The probes of one trial, in order. They have one {@code sentNanos}. */
  static final List<Kind> TRIAL = List.of(Kind.LARGE, Kind.PART, Kind.PART, Kind.PART);

  /** Returns the size to which this probe is padded, if a full-sized one has {@code largeBytes}. */
  public int getPaddedBytes(int largeBytes) {
    return switch (kind) {
      case SMALL, TRIAL_REQUEST -> 0;
      case LARGE -> largeBytes;
      case PART -> Math.ceilDiv(largeBytes, PART_COUNT);
    };
  }

  PathProbe createReply(Kind replyKind) {
    return new PathProbe(
        path.reversed(), replyKind, true, keepsLinksAlive, sentNanos, unloadedNanos, 0);
  }

  PathProbe raiseLossCount(int count) {
    return new PathProbe(
        path, kind, isReply, keepsLinksAlive, sentNanos, unloadedNanos, Math.max(lossCount, count));
  }

  /** Returns the device that waits for the reply. */
  DeviceId getProber() {
    return isReply ? path.getLast() : path.getFirst();
  }

  /** Returns the device that is probed. */
  DeviceId getTarget() {
    return isReply ? path.getFirst() : path.getLast();
  }

  PathProbe addHop(long roundTripNanos) {
    return new PathProbe(
        path, kind, isReply, keepsLinksAlive, sentNanos, unloadedNanos + roundTripNanos, lossCount);
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(path, ByteWriter::writeDeviceId)
        .writeByte(kind.ordinal())
        .writeBoolean(isReply)
        .writeBoolean(keepsLinksAlive)
        .writeLong(sentNanos)
        .writeVarint(unloadedNanos)
        .writeVarint(lossCount)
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
        reader.readVarint(),
        reader.readCount(BlackHoleDetector.MAX_LOSS_COUNT));
  }
}
