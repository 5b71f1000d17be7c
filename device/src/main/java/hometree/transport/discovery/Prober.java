package hometree.transport.discovery;

import hometree.transport.address.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether a device runs at an address with one UDP datagram, which costs a quarter of a
 * failed dial's bytes and no thread. Both ends use the number of their TCP port, so a datagram's
 * source is an address to dial. Datagrams are unauthenticated and identify nobody. Thread-safe.
 */
public final class Prober implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);
  private static final int MAX_DATAGRAM_BYTES = 1500;
  private static final byte[] REQUEST = {'h', '?'};
  private static final byte[] REPLY = {'h', '!'};

  private final DatagramSocket socket;
  private final Set<Address> unroutableAddresses = ConcurrentHashMap.newKeySet();

  public Prober(InetSocketAddress localAddress) throws SocketException {
    socket = bindSocket(localAddress);
  }

  /** From another port this device still gets replies, but no requests. */
  private static DatagramSocket bindSocket(InetSocketAddress address) throws SocketException {
    try {
      return new DatagramSocket(address);
    } catch (BindException e) {
      LOG.info(
          "UDP port {} is unavailable, so peers cannot probe this device: {}",
          address.getPort(),
          e.getMessage());
      return new DatagramSocket(0, address.getAddress());
    }
  }

  /**
   * Sends a request to {@code address}, unless its host is a name, whose lookup could block.
   *
   * @return whether a route to {@code address} has appeared since the previous request to it
   */
  public boolean sendRequest(Address address) {
    try {
      InetAddress host = InetAddress.ofLiteral(address.host());
      socket.send(new DatagramPacket(REQUEST, REQUEST.length, host, address.port()));
    } catch (IOException | IllegalArgumentException e) {
      unroutableAddresses.add(address);
      return false;
    }
    boolean hasNewRoute = unroutableAddresses.contains(address);
    if (hasNewRoute) {
      unroutableAddresses.clear();
    }
    return hasNewRoute;
  }

  /** Sends {@code payload}, which must be longer than a request. A failure counts as a loss. */
  public void sendDatagram(byte[] payload, InetSocketAddress target) {
    try {
      socket.send(new DatagramPacket(payload, payload.length, target));
    } catch (IOException e) {
      LOG.debug("cannot send a datagram to {}: {}", target, e.toString());
    }
  }

  /**
   * Passes the source of each request and reply to {@code sourceListener} until {@link #close}, and
   * answers a request if it returns true. Other datagrams go to {@code datagramListener}.
   */
  public void runReceiveLoop(
      Predicate<Address> sourceListener, BiConsumer<byte[], InetSocketAddress> datagramListener) {
    byte[] buffer = new byte[MAX_DATAGRAM_BYTES];
    while (!socket.isClosed()) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      try {
        socket.receive(packet);
        byte[] payload = Arrays.copyOf(packet.getData(), packet.getLength());
        boolean isRequest = Arrays.equals(payload, REQUEST);
        if (payload.length > REQUEST.length) {
          datagramListener.accept(
              payload, new InetSocketAddress(packet.getAddress(), packet.getPort()));
        } else if ((isRequest || Arrays.equals(payload, REPLY))
            && sourceListener.test(Address.of(packet.getAddress(), packet.getPort()))
            && isRequest) {
          socket.send(new DatagramPacket(REPLY, REPLY.length, packet.getSocketAddress()));
        }
      } catch (IOException e) {
        LOG.debug("cannot receive or answer a probe: {}", e.toString());
      }
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
