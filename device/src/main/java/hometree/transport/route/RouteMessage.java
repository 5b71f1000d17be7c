package hometree.transport.route;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.transport.address.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The link frames that concern routes. No replication message has one of their types. */
public sealed interface RouteMessage {
  int DIAL_BACK_TYPE = 0xf0;
  int ADVERTISEMENT_TYPE = 0xf1;
  int PROBE_TYPE = 0xf2;
  int PUNCH_REQUEST_TYPE = 0xf3;
  int PUNCH_ADDRESS_TYPE = 0xf4;
  int VOLUME_QUERY_TYPE = 0xf5;

  /** The limit for a path, both ends included. */
  int MAX_PATH_LENGTH = 32;

  int MAX_ADVERTISED_DEVICE_COUNT = 1024;

  byte[] encode();

  /** Asks the receiver to dial a stream to the sender, with {@code token} in its hello. */
  record DialBack(long token) implements RouteMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(DIAL_BACK_TYPE).writeLong(token).toByteArray();
    }
  }

  /** Starts a TCP simultaneous open. Both sides then send a {@link PunchAddress}. */
  record PunchRequest(long token) implements RouteMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(PUNCH_REQUEST_TYPE).writeLong(token).toByteArray();
    }
  }

  /** The public address from which the sender dials the receiver's. */
  record PunchAddress(long token, Address address) implements RouteMessage {
    @Override
    public byte[] encode() {
      ByteWriter writer = new ByteWriter().writeByte(PUNCH_ADDRESS_TYPE).writeLong(token);
      Address.write(writer, address);
      return writer.toByteArray();
    }
  }

  /**
   * The links of the sender, and of the devices that it reaches and that are no neighbors of the
   * receiver. It replaces the sender's previous advertisement.
   *
   * @param links for each device, its neighbors and whether the link to each is relayed
   */
  record Advertisement(Map<DeviceId, Map<DeviceId, Boolean>> links) implements RouteMessage {
    /** Each ID is written once, and then referred to by its index. */
    @Override
    public byte[] encode() {
      SortedSet<DeviceId> devices = new TreeSet<>(links.keySet());
      links.values().forEach(neighbors -> devices.addAll(neighbors.keySet()));
      Map<DeviceId, Integer> indexes = new LinkedHashMap<>();
      devices.forEach(device -> indexes.put(device, indexes.size()));
      ByteWriter writer =
          new ByteWriter()
              .writeByte(ADVERTISEMENT_TYPE)
              .writeList(devices, ByteWriter::writeDeviceId)
              .writeVarint(links.size());
      links.forEach((device, neighbors) -> {
        writer.writeVarint(indexes.getOrDefault(device, 0)).writeVarint(neighbors.size());
        neighbors.forEach((neighbor, isRelayed) ->
            writer.writeVarint(2L * indexes.getOrDefault(neighbor, 0) + (isRelayed ? 1 : 0)));
      });
      return writer.toByteArray();
    }

    private static Advertisement read(ByteReader reader) {
      List<DeviceId> devices = readDevices(reader, MAX_ADVERTISED_DEVICE_COUNT);
      Map<DeviceId, Map<DeviceId, Boolean>> links = new TreeMap<>();
      for (int count = reader.readCount(devices.size()); count > 0; count--) {
        Map<DeviceId, Boolean> neighbors = new TreeMap<>();
        links.put(devices.get(reader.readCount(devices.size() - 1)), neighbors);
        for (int linkCount = reader.readCount(devices.size()); linkCount > 0; linkCount--) {
          int value = reader.readCount(2 * devices.size() - 1);
          neighbors.put(devices.get(value / 2), value % 2 == 1);
        }
      }
      return new Advertisement(links);
    }
  }

  /**
   * A ping or its reply, which each device of {@code path} passes to the next.
   *
   * @param sentNanos the clock of the ping's sender
   */
  record Probe(List<DeviceId> path, boolean isReply, long sentNanos) implements RouteMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter()
          .writeByte(PROBE_TYPE)
          .writeList(path, ByteWriter::writeDeviceId)
          .writeBoolean(isReply)
          .writeLong(sentNanos)
          .toByteArray();
    }
  }

  /**
   * A request for a {@link VolumeReport}, or the reply, which each device of {@code path} passes to
   * the next.
   *
   * @param sentNanos the clock of the request's sender
   * @param report null in a request
   */
  record VolumeQuery(List<DeviceId> path, long sentNanos, @Nullable VolumeReport report)
      implements RouteMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter()
          .writeByte(VOLUME_QUERY_TYPE)
          .writeList(path, ByteWriter::writeDeviceId)
          .writeLong(sentNanos)
          .writeBytes(report == null ? new byte[0] : report.encode())
          .toByteArray();
    }

    private static VolumeQuery read(ByteReader reader) {
      List<DeviceId> path = readDevices(reader, MAX_PATH_LENGTH);
      long sentNanos = reader.readLong();
      byte[] report = reader.readBytes();
      return new VolumeQuery(
          path, sentNanos, report.length == 0 ? null : VolumeReport.decode(report));
    }
  }

  /**
   * Returns null if {@code frame} has another type.
   *
   * @throws MalformedDataException if it has one of these types and is invalid
   */
  static @Nullable RouteMessage decode(byte[] frame) {
    if (frame.length == 0) {
      return null;
    }
    ByteReader reader = new ByteReader(frame, 1, frame.length);
    RouteMessage message =
        switch (Byte.toUnsignedInt(frame[0])) {
          case DIAL_BACK_TYPE -> new DialBack(reader.readLong());
          case PUNCH_REQUEST_TYPE -> new PunchRequest(reader.readLong());
          case PUNCH_ADDRESS_TYPE -> new PunchAddress(reader.readLong(), Address.read(reader));
          case ADVERTISEMENT_TYPE -> Advertisement.read(reader);
          case PROBE_TYPE ->
              new Probe(
                  readDevices(reader, MAX_PATH_LENGTH), reader.readBoolean(), reader.readLong());
          case VOLUME_QUERY_TYPE -> VolumeQuery.read(reader);
          default -> null;
        };
    if (message != null) {
      reader.expectEnd();
    }
    return message;
  }

  /** Reads a list of at most {@code maxCount} distinct devices. */
  static List<DeviceId> readDevices(ByteReader reader, int maxCount) {
    List<DeviceId> devices = new ArrayList<>();
    for (int count = reader.readCount(maxCount); count > 0; count--) {
      devices.add(reader.readDeviceId());
    }
    if (Set.copyOf(devices).size() < devices.size()) {
      throw new MalformedDataException("a list of " + devices.size() + " devices repeats one");
    }
    return devices;
  }
}
