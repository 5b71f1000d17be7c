package hometree.transport;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.discovery.Prober;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The listening TCP socket, the UDP socket with the same port, and the addresses at which peers can
 * reach it.
 */
final class Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int BACKLOG = 256;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private static final class MeteredServerSocket extends ServerSocket {
    MeteredServerSocket() throws IOException {}

    @Override
    public MeteredSocket accept() throws IOException {
      MeteredSocket socket = MeteredSocket.createForAccept();
      implAccept(socket);
      return socket;
    }
  }

  private final MeteredServerSocket serverSocket;
  private final Prober prober;
  private final TransportOptions options;

  private Listener(MeteredServerSocket serverSocket, TransportOptions options) throws IOException {
    prober = new Prober((InetSocketAddress) serverSocket.getLocalSocketAddress());
    this.serverSocket = serverSocket;
    this.options = options;
  }

  /** Binds to the listen address; if its port is 0, to {@code preferredPort} when that is free. */
  static Listener bind(TransportOptions options, int preferredPort) {
    Address listen = options.listen();
    if (listen.port() == 0 && preferredPort != 0) {
      try {
        return bind(options, new Address(listen.host(), preferredPort).resolve());
      } catch (IOException e) {
        LOG.info("the previous peer port {} is unavailable: {}", preferredPort, e.getMessage());
      }
    }
    try {
      return bind(options, listen.resolve());
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot listen for peers on %s (%s): choose another --listen address"
              .formatted(listen, e.getMessage()),
          e);
    }
  }

  private static Listener bind(TransportOptions options, InetSocketAddress address)
      throws IOException {
    MeteredServerSocket serverSocket = new MeteredServerSocket();
    try {
      serverSocket.bind(address, BACKLOG);
      return new Listener(serverSocket, options);
    } catch (IOException e) {
      serverSocket.close();
      throw e;
    }
  }

  Prober getProber() {
    return prober;
  }

  InetSocketAddress getBoundAddress() {
    return new InetSocketAddress(serverSocket.getInetAddress(), getPort());
  }

  int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Returns the port if it is open at whatever address a peer sees this device at, else 0. */
  int getObservablePort() {
    return options.advertised().isEmpty() && serverSocket.getInetAddress().isAnyLocalAddress()
        ? getPort()
        : 0;
  }

  /** Returns the addresses to publish, which change when the machine changes its network. */
  List<Address> findAddresses() {
    if (!options.advertised().isEmpty()) {
      return options.advertised();
    }
    return findHosts().stream().map(host -> Address.of(host, getPort())).distinct().toList();
  }

  /** Returns the local IP addresses that accept connections, IPv4 first; never empty. */
  List<InetAddress> findHosts() {
    return LocalHosts.findHosts(serverSocket.getInetAddress());
  }

  /** Passes accepted sockets to {@code consumer} until {@link #close}. */
  void runAcceptLoop(Consumer<MeteredSocket> consumer) {
    while (!serverSocket.isClosed()) {
      try {
        consumer.accept(serverSocket.accept());
      } catch (IOException e) {
        if (!serverSocket.isClosed()) {
          LOG.warn("cannot accept a peer connection: {}", e.getMessage());
          LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
        }
      }
    }
  }

  @Override
  public void close() {
    prober.close();
    try {
      serverSocket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
