package hometree.transport.mapping;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.UUID;

/**
 * A mapping that has been requested, and may therefore exist on the router.
 *
 * @param nonce without it, a PCP server refuses to renew or remove the mapping
 */
record Lease(Gateway gateway, Method method, Port port, int externalPort, UUID nonce) {
  /** A stopped device's mappings end after this time. */
  static final Duration LIFETIME = Duration.ofMinutes(20);

  /** In the order of preference. Names are stored. */
  enum Method {
    NAT_PMP_OR_PCP,
    UPNP
  }

  /** Names are stored, and are those of UPnP. */
  enum Protocol {
    TCP,
    UDP
  }

  record Port(Protocol protocol, int number) {
    @Override
    public String toString() {
      return protocol + " port " + number;
    }
  }

  Lease withExternalPort(int number) {
    return new Lease(gateway, method, port, number, nonce);
  }

  static Lease read(ByteReader reader) {
    return new Lease(
        new Gateway(
            InetAddress.ofLiteral(reader.readString()), InetAddress.ofLiteral(reader.readString())),
        Method.valueOf(reader.readString()),
        new Port(Protocol.valueOf(reader.readString()), reader.readInt()),
        reader.readInt(),
        new UUID(reader.readLong(), reader.readLong()));
  }

  static void write(ByteWriter writer, Lease lease) {
    writer
        .writeString(lease.gateway.host().getHostAddress())
        .writeString(lease.gateway.client().getHostAddress())
        .writeString(lease.method.name())
        .writeString(lease.port.protocol().name())
        .writeInt(lease.port.number())
        .writeInt(lease.externalPort)
        .writeLong(lease.nonce.getMostSignificantBits())
        .writeLong(lease.nonce.getLeastSignificantBits());
  }
}
