package hometree.transport.mapping;

import hometree.transport.mapping.Lease.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;

/** The MAP opcode of the Port Control Protocol (RFC 6887 sections 7 and 11). */
record PcpClient(Gateway gateway) implements MappingClient {
  static final byte VERSION = 2;

  private static final byte MAP_OPCODE = 1;
  private static final int MESSAGE_BYTES = 60;
  private static final int RESULT_OFFSET = 3;
  private static final int NONCE_OFFSET = 24;
  private static final int NONCE_BYTES = 12;

  @Override
  public Grant mapPort(Lease lease) throws IOException {
    ByteBuffer reply = requestMapping(lease, Lease.LIFETIME);
    byte[] host = new byte[16];
    reply.get(44, host);
    return new Grant(
        InetAddress.getByAddress(host),
        reply.getChar(42),
        Duration.ofSeconds(Integer.toUnsignedLong(reply.getInt(4))));
  }

  @Override
  public void unmapPort(Lease lease) throws IOException {
    requestMapping(lease.withExternalPort(0), Duration.ZERO);
  }

  private ByteBuffer requestMapping(Lease lease, Duration lifetime) throws IOException {
    ByteBuffer request = ByteBuffer.allocate(MESSAGE_BYTES);
    request.put(VERSION).put(MAP_OPCODE).putShort((short) 0).putInt((int) lifetime.toSeconds());
    putMappedAddress(request, gateway.client().getAddress())
        .putLong(lease.nonce().getLeastSignificantBits())
        .putInt((int) (lease.nonce().getMostSignificantBits() >>> 32))
        .put((byte) (lease.port().protocol() == Protocol.UDP ? 17 : 6))
        .put(new byte[3])
        .putShort((short) lease.port().number())
        .putShort((short) lease.externalPort());
    putMappedAddress(request, new byte[4]);
    ByteBuffer nonce = request.slice(NONCE_OFFSET, NONCE_BYTES);
    ByteBuffer reply =
        gateway.sendControlRequest(
            request.array(),
            Gateway.REQUEST_TIMEOUT,
            candidate ->
                candidate.get(RESULT_OFFSET) != 0
                    || (candidate.limit() >= MESSAGE_BYTES
                        && candidate.slice(NONCE_OFFSET, NONCE_BYTES).equals(nonce)));
    int resultCode = Byte.toUnsignedInt(reply.get(RESULT_OFFSET));
    if (resultCode != 0) {
      throw MappingRefusedException.ofFault(lease, "PCP result " + resultCode, false);
    }
    return reply;
  }

  /** Appends {@code host} as an IPv4-mapped IPv6 address. */
  private static ByteBuffer putMappedAddress(ByteBuffer buffer, byte[] host) {
    return buffer.putLong(0).putInt(0xffff).put(host);
  }
}
