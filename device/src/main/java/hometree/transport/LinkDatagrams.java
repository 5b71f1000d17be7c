package hometree.transport;

import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.Link;
import hometree.transport.discovery.Prober;
import hometree.transport.membership.Hello;
import hometree.transport.route.PathMonitor;
import hometree.transport.route.PathProbe;
import hometree.transport.tls.DatagramKey;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a {@link PathMonitor}'s probes in UDP datagrams beside the direct links. Thread-safe. */
final class LinkDatagrams implements PathMonitor.Network {
  private static final Logger LOG = LoggerFactory.getLogger(LinkDatagrams.class);

  /** The UDP payloads that fill an Ethernet frame. */
  private static final int LARGE_IPV4_BYTES = 1472;

  private static final int LARGE_IPV6_BYTES = 1452;

  /**
   * One direct link.
   *
   * @param address null while the peer's UDP port is unknown
   * @param earlierRoundTripNanos that of earlier links between the same hosts, because a link that
   *     opens during congestion has never seen the unloaded path
   */
  private record Endpoint(
      Link link,
      DatagramKey key,
      @Nullable InetSocketAddress address,
      InetAddress localHost,
      long earlierRoundTripNanos) {
    long getRoundTripNanos() {
      return Math.min(earlierRoundTripNanos, link.getChannel().getRoundTripNanos());
    }

    boolean hasHostsOf(Connection other) {
      return link.getConnection().getRemoteHost().equals(other.getRemoteHost())
          && localHost.equals(other.getLocalHost());
    }
  }

  private final Prober prober;
  private final Peers peers;
  private final Map<DeviceId, Endpoint> endpoints = new ConcurrentHashMap<>();

  LinkDatagrams(Prober prober, Peers peers) {
    this.peers = peers;
    this.prober = prober;
  }

  /** Replaces the peer's previous link, unless {@code link} is relayed. */
  void addLink(Link link, long localRunId, Hello peerHello) {
    if (link.isDirect()) {
      byte[] secret =
          new ByteWriter()
              .writeLong(link.getId())
              .writeLong(localRunId ^ link.getRunId())
              .toByteArray();
      InetSocketAddress address = findAddress(link.getConnection(), peerHello);
      Endpoint previous = endpoints.get(link.getDevice());
      long earlierNanos =
          previous != null && previous.hasHostsOf(link.getConnection())
              ? previous.getRoundTripNanos()
              : Long.MAX_VALUE;
      endpoints.put(
          link.getDevice(),
          new Endpoint(
              link,
              new DatagramKey(secret),
              address,
              link.getConnection().getLocalHost(),
              earlierNanos));
    }
  }

  /** Passes the probe in {@code datagram}, if it belongs to an open link, to {@code receiver}. */
  void handleDatagram(
      byte[] datagram, InetSocketAddress source, BiConsumer<DeviceId, PathProbe> receiver) {
    for (Endpoint endpoint : List.copyOf(endpoints.values())) {
      Link link = endpoint.link();
      byte[] plaintext = link.isClosed() ? null : endpoint.key().decrypt(datagram);
      if (plaintext != null && source.getAddress().equals(link.getConnection().getRemoteHost())) {
        // A NAT may have changed the port.
        endpoints.replace(
            link.getDevice(),
            endpoint,
            new Endpoint(
                link,
                endpoint.key(),
                source,
                endpoint.localHost(),
                endpoint.earlierRoundTripNanos()));
        try {
          receiver.accept(link.getDevice(), PathProbe.decode(plaintext));
        } catch (MalformedDataException e) {
          LOG.debug("device {} has sent a malformed probe: {}", link.getDevice(), e.getMessage());
        }
      }
    }
  }

  @Override
  public void sendProbe(DeviceId neighbor, PathProbe probe) {
    Endpoint endpoint = endpoints.get(neighbor);
    InetSocketAddress address = endpoint == null ? null : endpoint.address();
    if (endpoint == null || address == null || endpoint.link().isClosed()) {
      return;
    }
    byte[] plaintext = probe.encode();
    int largeBytes =
        address.getAddress() instanceof Inet6Address ? LARGE_IPV6_BYTES : LARGE_IPV4_BYTES;
    int paddedBytes = probe.getPaddedBytes(largeBytes) - DatagramKey.OVERHEAD_BYTES;
    plaintext = Arrays.copyOf(plaintext, Math.max(plaintext.length, paddedBytes));
    prober.sendDatagram(endpoint.key().encrypt(plaintext), address);
  }

  @Override
  public long getRoundTripNanos(DeviceId neighbor) {
    return findEndpoint(neighbor).map(Endpoint::getRoundTripNanos).orElse(0L);
  }

  @Override
  public long getLargeReadNanos(DeviceId device) {
    return peers.getPeer(device).getTraffic().largeReadNanos().get();
  }

  @Override
  public void keepLinkAlive(DeviceId neighbor) {
    findEndpoint(neighbor).map(Endpoint::link).ifPresent(Link::restartTimeout);
  }

  private Optional<Endpoint> findEndpoint(DeviceId neighbor) {
    return Optional.ofNullable(endpoints.get(neighbor));
  }

  /** A device receives datagrams on the number of its TCP port. */
  private static @Nullable InetSocketAddress findAddress(Connection connection, Hello peerHello) {
    Address dialedAddress = connection.getDialedAddress();
    int port =
        dialedAddress != null
            ? dialedAddress.port()
            : peerHello.addresses().stream()
                .filter(address ->
                    address.findLiteralHost().equals(Optional.of(connection.getRemoteHost())))
                .mapToInt(Address::port)
                .findFirst()
                .orElse(peerHello.observablePort());
    return port == 0 ? null : new InetSocketAddress(connection.getRemoteHost(), port);
  }
}
