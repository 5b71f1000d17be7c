package hometree.transport.mapping;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The default IPv4 gateway {@code host}, and this device's address {@code client} behind it. */
record Gateway(InetAddress host, InetAddress client) {
  /** The port of NAT-PMP and PCP. */
  static final int CONTROL_PORT = 5351;

  static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(7);
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration FIRST_RETRANSMISSION_DELAY = Duration.ofMillis(500);
  private static final int MAX_DATAGRAM_BYTES = 2048;

  /** Returns the gateway {@code host} for a listener that is bound to {@code listenHost}. */
  static Gateway ofListener(InetAddress host, InetAddress listenHost) throws IOException {
    if (!listenHost.isAnyLocalAddress()) {
      return new Gateway(host, listenHost);
    }
    try (DatagramSocket socket = openSocket()) {
      // Connecting selects the source address and sends nothing.
      socket.connect(new InetSocketAddress(host, CONTROL_PORT));
      return new Gateway(host, socket.getLocalAddress());
    }
  }

  /**
   * Sends {@code requests} to {@code target} with exponential backoff, and returns the first
   * datagram from the gateway that {@code isReply} accepts.
   */
  ByteBuffer exchangeDatagrams(
      InetSocketAddress target,
      List<byte[]> requests,
      Duration timeout,
      Predicate<ByteBuffer> isReply)
      throws IOException {
    try (DatagramSocket socket = openSocket()) {
      socket.bind(new InetSocketAddress(client, 0));
      if (target.getAddress().isMulticastAddress()) {
        NetworkInterface network = NetworkInterface.getByInetAddress(client);
        socket.setOption(StandardSocketOptions.IP_MULTICAST_IF, network);
      } else {
        socket.connect(target); // A closed port then fails at once.
      }
      long startNanos = System.nanoTime();
      long nextSendMillis = 0;
      for (long elapsedMillis = 0;
          elapsedMillis < timeout.toMillis();
          elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis()) {
        if (elapsedMillis >= nextSendMillis) {
          for (byte[] request : requests) {
            socket.send(new DatagramPacket(request, request.length, target));
          }
          nextSendMillis = 2 * elapsedMillis + FIRST_RETRANSMISSION_DELAY.toMillis();
        }
        socket.setSoTimeout((int) (Math.min(nextSendMillis, timeout.toMillis()) - elapsedMillis));
        DatagramPacket packet =
            new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
        try {
          socket.receive(packet);
        } catch (SocketTimeoutException e) {
          continue;
        }
        ByteBuffer reply = ByteBuffer.wrap(packet.getData(), 0, packet.getLength());
        if (packet.getAddress().equals(host) && isReply.test(reply)) {
          return reply;
        }
      }
      throw new SocketTimeoutException("no reply within " + timeout.toSeconds() + " s");
    }
  }

  /** As {@link #exchangeDatagrams}, for one request of NAT-PMP or PCP. */
  ByteBuffer sendControlRequest(byte[] request, Duration timeout, Predicate<ByteBuffer> isReply)
      throws IOException {
    // Both protocols have the opcode in the second byte, with its high bit set in a reply.
    return exchangeDatagrams(
        new InetSocketAddress(host, CONTROL_PORT),
        List.of(request),
        timeout,
        reply ->
            reply.limit() >= 4
                && reply.get(1) == (byte) (request[1] | 0x80)
                && isReply.test(reply));
  }

  private static DatagramSocket openSocket() throws IOException {
    return DatagramChannel.open(StandardProtocolFamily.INET).socket();
  }
}
