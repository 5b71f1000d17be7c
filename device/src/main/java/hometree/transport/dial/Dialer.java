package hometree.transport.dial;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.ConnectionRace;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.membership.RefusedException;
import hometree.transport.route.AddressOrder;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Connects to a device through the first of its addresses that works, as in RFC 8305. */
public final class Dialer {
  public static final Duration ATTEMPT_DELAY = Duration.ofMillis(150);

  /** Allows one retransmitted SYN; after that a new attempt is faster than TCP's own backoff. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Turns a TCP connection to {@code address} into the result of an attempt. */
  public interface Handshake {
    Connection perform(MeteredSocket socket, Address address) throws IOException;
  }

  private final Tls tls;
  private final SocketRegistry sockets;
  private final Executor executor;
  private final BiConsumer<DeviceId, Address> mismatchListener;

  public Dialer(Tls tls, SocketRegistry sockets, Executor executor) {
    this(tls, sockets, executor, (_, _) -> {});
  }

  /** {@code mismatchListener} gets each device that answers instead of the expected one. */
  public Dialer(
      Tls tls,
      SocketRegistry sockets,
      Executor executor,
      BiConsumer<DeviceId, Address> mismatchListener) {
    this.mismatchListener = mismatchListener;
    this.tls = tls;
    this.sockets = sockets;
    this.executor = executor;
  }

  /** Returns a dialer that registers its sockets with {@code scope}. */
  public Dialer withScope(SocketRegistry scope) {
    return new Dialer(tls, scope, executor, mismatchListener);
  }

  /** Returns a connection whose other side has proved that it is {@code device}. */
  public Connection connect(DeviceId device, List<Address> addresses, Duration timeout)
      throws IOException {
    return connect(device, addresses, timeout, () -> {});
  }

  /** {@code connectListener} runs for each TCP connection, before its TLS handshake. */
  public Connection connect(
      DeviceId device, List<Address> addresses, Duration timeout, Runnable connectListener)
      throws IOException {
    return raceAddresses(
        addresses,
        timeout,
        (socket, address) -> {
          connectListener.run();
          Connection connection = tls.performHandshake(socket, address);
          if (!connection.getDevice().equals(device)) {
            mismatchListener.accept(connection.getDevice(), address);
            throw new IOException("another device answers there");
          }
          return connection;
        });
  }

  /** Runs the client's TLS handshake with {@code device} over a tunnel or a relayed socket. */
  public Connection connectOver(MeteredSocket socket, DeviceId device) throws IOException {
    Connection connection = tls.performForwardedHandshake(socket, device);
    if (!connection.getDevice().equals(device)) {
      throw new IOException("another device answers on that route");
    }
    return connection;
  }

  public Connection raceAddresses(List<Address> addresses, Duration timeout, Handshake handshake)
      throws IOException {
    ConnectionRace race = new ConnectionRace(executor, ATTEMPT_DELAY);
    for (Address address : AddressOrder.orderAddresses(addresses)) {
      // The attempt that resolves a name adds its further hosts, so a slow lookup delays no other.
      race.addAttempt(scope -> {
        List<InetAddress> hosts = resolveHosts(address);
        hosts.stream()
            .skip(1)
            .forEach(host -> race.addAttempt(other -> dialHost(host, address, handshake, other)));
        return dialHost(hosts.getFirst(), address, handshake, scope);
      });
    }
    return race.awaitWinner(sockets, timeout, addresses);
  }

  private static List<InetAddress> resolveHosts(Address address) throws IOException {
    try {
      return AddressOrder.orderHosts(List.of(InetAddress.getAllByName(address.host())));
    } catch (IOException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }

  private static Connection dialHost(
      InetAddress host, Address address, Handshake handshake, SocketRegistry scope)
      throws IOException {
    MeteredSocket socket = new MeteredSocket();
    scope.register(socket);
    try {
      socket.connect(new InetSocketAddress(host, address.port()), CONNECT_TIMEOUT_MILLIS);
      return handshake.perform(socket, address);
    } catch (RefusedException e) {
      throw e;
    } catch (SocketTimeoutException e) {
      throw new SocketTimeoutException(address + ": " + e.getMessage());
    } catch (IOException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }
}
