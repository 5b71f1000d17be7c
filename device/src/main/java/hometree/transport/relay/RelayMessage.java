package hometree.transport.relay;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.transport.address.RelayToken;
import java.time.Duration;

/** The frames of a control connection: a type byte and the fields, after a 4-byte length. */
public sealed interface RelayMessage {
  /** A relay refuses a device with another value. */
  int PROTOCOL_VERSION = 1;

  int MAX_FRAME_BYTES = 256;

  /** How often a device pings. It is below the idle timeouts of NATs. */
  Duration PING_INTERVAL = Duration.ofSeconds(25);

  /** The first message of a device. Its version comes first in every version. */
  record Register(long version, RelayToken token) implements RelayMessage {}

  /** {@code handle} names the registration in tickets, and {@code secret} signs them. */
  record Registered(long handle, RelayToken secret) implements RelayMessage {}

  /** The relay's last message. */
  record Refused(String reason) implements RelayMessage {}

  /** Another device of the household is registered under {@code handle}, or not if that is 0. */
  record Presence(DeviceId device, long handle) implements RelayMessage {}

  /** {@code caller} waits for a data connection with {@code secret} in its ticket. */
  record Call(DeviceId caller, RelayToken secret) implements RelayMessage {}

  /** The relay returns it. */
  record Ping() implements RelayMessage {}

  /** The relay passes it to {@code device}, with the sender in that field. */
  record Probe(DeviceId device, boolean isReply, long sentNanos) implements RelayMessage {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Register message -> message.token.write(out.writeByte(0).writeVarint(message.version));
      case Registered message -> message.secret.write(out.writeByte(1).writeLong(message.handle));
      case Refused message -> out.writeByte(2).writeString(message.reason);
      case Presence message ->
          out.writeByte(3).writeDeviceId(message.device).writeLong(message.handle);
      case Call message -> message.secret.write(out.writeByte(4).writeDeviceId(message.caller));
      case Ping _ -> out.writeByte(5);
      case Probe message ->
          out.writeByte(6)
              .writeDeviceId(message.device)
              .writeBoolean(message.isReply)
              .writeLong(message.sentNanos);
    }
    return out.toByteArray();
  }

  /**
   * Decodes the result of {@link #encode}.
   *
   * @throws MalformedDataException if {@code frame} is invalid
   */
  static RelayMessage decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    int type = in.readByte();
    RelayMessage message =
        switch (type) {
          case 0 -> new Register(in.readVarint(), RelayToken.read(in));
          case 1 -> new Registered(in.readLong(), RelayToken.read(in));
          case 2 -> new Refused(in.readString());
          case 3 -> new Presence(in.readDeviceId(), in.readLong());
          case 4 -> new Call(in.readDeviceId(), RelayToken.read(in));
          case 5 -> new Ping();
          case 6 -> new Probe(in.readDeviceId(), in.readBoolean(), in.readLong());
          default -> throw new MalformedDataException("unknown relay message type " + type);
        };
    if (!(message instanceof Register)) {
      in.expectEnd();
    }
    return message;
  }
}
