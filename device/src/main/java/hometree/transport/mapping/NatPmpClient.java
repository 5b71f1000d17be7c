package hometree.transport.mapping;

import hometree.transport.mapping.Lease.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;

/** NAT-PMP (RFC 6886). */
record NatPmpClient(Gateway gateway, InetAddress externalHost) implements MappingClient {
  private static final byte VERSION = 0;
  private static final byte[] ADDRESS_REQUEST = {VERSION, 0};
  private static final int RESULT_OFFSET = 2;
  private static final int NETWORK_FAILURE = 3;

  /** A gateway that speaks only PCP answers with its own version (RFC 6887 section 9). */
  static MappingClient discoverClient(Gateway gateway) throws IOException {
    ByteBuffer reply =
        gateway.sendControlRequest(
            ADDRESS_REQUEST,
            Gateway.DISCOVERY_TIMEOUT,
            candidate -> candidate.get(0) == PcpClient.VERSION || isComplete(candidate, 12));
    if (reply.get(0) == PcpClient.VERSION) {
      return new PcpClient(gateway);
    }
    byte[] host = new byte[4];
    int resultCode = reply.getChar(RESULT_OFFSET);
    if (resultCode == 0) {
      reply.get(8, host);
    } else if (resultCode != NETWORK_FAILURE) {
      throw new IOException("NAT-PMP is switched off: result " + resultCode);
    }
    return new NatPmpClient(gateway, InetAddress.getByAddress(host));
  }

  @Override
  public Grant mapPort(Lease lease) throws IOException {
    MappingRefusedException.requirePublic(externalHost);
    ByteBuffer reply = requestMapping(lease, Lease.LIFETIME);
    return new Grant(
        externalHost,
        reply.getChar(10),
        Duration.ofSeconds(Integer.toUnsignedLong(reply.getInt(12))));
  }

  @Override
  public void unmapPort(Lease lease) throws IOException {
    requestMapping(lease.withExternalPort(0), Duration.ZERO);
  }

  private ByteBuffer requestMapping(Lease lease, Duration lifetime) throws IOException {
    ByteBuffer request =
        ByteBuffer.allocate(12)
            .put(VERSION)
            .put((byte) (lease.port().protocol() == Protocol.UDP ? 1 : 2))
            .putShort((short) 0)
            .putShort((short) lease.port().number())
            .putShort((short) lease.externalPort())
            .putInt((int) lifetime.toSeconds());
    ByteBuffer reply =
        gateway.sendControlRequest(
            request.array(), Gateway.REQUEST_TIMEOUT, candidate -> isComplete(candidate, 16));
    int resultCode = reply.getChar(RESULT_OFFSET);
    if (resultCode != 0) {
      throw MappingRefusedException.ofFault(lease, "NAT-PMP result " + resultCode, false);
    }
    return reply;
  }

  /** The reply to a failed request may end after its result code. */
  private static boolean isComplete(ByteBuffer reply, int byteCount) {
    return reply.get(0) == VERSION
        && (reply.getChar(RESULT_OFFSET) != 0 || reply.limit() >= byteCount);
  }
}
