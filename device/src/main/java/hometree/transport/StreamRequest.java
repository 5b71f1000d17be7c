package hometree.transport;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.transport.route.RouteMessage;
import java.net.ProtocolException;
import java.util.List;

/**
 * The frame after the hellos of a stream, in which the side that needs the stream says what for.
 *
 * @param path for a tunnel, the devices after the receiver; empty if the tunnel ends there
 */
@SuppressWarnings("EnumOrdinal") // The enum states that its ordinals are part of the protocol.
record StreamRequest(Service service, List<DeviceId> path) {
  /** Ordinals are part of the protocol. */
  enum Service {
    CONTENT,
    /** The stream carries another TLS connection. */
    TUNNEL,
    /** The receiver sends padding, from which the sender learns the rate of this address. */
    PADDING,
    /** The stream carries operations on the receiver's managed volumes. */
    UPLOAD
  }

  static final StreamRequest CONTENT = new StreamRequest(Service.CONTENT, List.of());
  static final StreamRequest UPLOAD = new StreamRequest(Service.UPLOAD, List.of());
  static final StreamRequest PADDING = new StreamRequest(Service.PADDING, List.of());

  byte[] encode() {
    return new ByteWriter()
        .writeByte(service.ordinal())
        .writeList(path, ByteWriter::writeDeviceId)
        .toByteArray();
  }

  static StreamRequest decode(byte[] frame) throws ProtocolException {
    try {
      ByteReader reader = new ByteReader(frame);
      StreamRequest request =
          new StreamRequest(
              Service.values()[reader.readCount(Service.values().length - 1)],
              RouteMessage.readDevices(reader, RouteMessage.MAX_PATH_LENGTH));
      reader.expectEnd();
      return request;
    } catch (MalformedDataException e) {
      throw new ProtocolException("malformed stream request: " + e.getMessage());
    }
  }
}
