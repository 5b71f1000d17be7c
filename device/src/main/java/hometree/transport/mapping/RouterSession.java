package hometree.transport.mapping;

import com.offbynull.portmapper.PortMapperFactory;
import com.offbynull.portmapper.gateways.network.NetworkGateway;
import com.offbynull.portmapper.gateways.network.internalmessages.KillNetworkRequest;
import com.offbynull.portmapper.gateways.process.ProcessGateway;
import com.offbynull.portmapper.gateways.process.internalmessages.KillProcessRequest;
import com.offbynull.portmapper.mapper.MappedPort;
import com.offbynull.portmapper.mapper.PortMapper;
import com.offbynull.portmapper.mapper.PortType;
import com.offbynull.portmapper.mappers.pcp.PcpPortMapper;
import com.offbynull.portmapper.mappers.upnpigd.FirewallUpnpIgdPortMapper;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** The mappings on one router, and the library's I/O thread. Not thread-safe. */
final class RouterSession implements AutoCloseable {
  /** A stopped device's mappings end after this time. */
  private static final Duration LIFETIME = Duration.ofMinutes(20);

  record Port(PortType type, int number) {}

  private final NetworkGateway network = NetworkGateway.create();
  private final Map<Port, MappedPort> mappings = new HashMap<>();
  private List<PortMapper> mappers = List.of();

  /** Creates or renews the mapping of {@code port}, and returns its external address. */
  InetSocketAddress mapPort(Port port) throws IOException, InterruptedException {
    if (mappers.isEmpty()) {
      mappers = discoverMappers();
    }
    MappedPort previous = mappings.get(port);
    String cause = "";
    // A router may offer several protocols, and refuse requests on some.
    for (PortMapper mapper : mappers) {
      try {
        MappedPort mapped =
            previous != null
                ? renewMapping(mapper, previous)
                : mapper.mapPort(port.type(), port.number(), port.number(), LIFETIME.toSeconds());
        mappers = List.of(mapper);
        mappings.put(port, mapped);
        return new InetSocketAddress(mapped.getExternalAddress(), mapped.getExternalPort());
      } catch (IllegalStateException | IllegalArgumentException e) {
        cause = String.valueOf(e.getMessage());
      }
    }
    throw new IOException(
        "the router has not mapped %s port %d (%s)".formatted(port.type(), port.number(), cause));
  }

  /** Removes the mappings of all ports except {@code retainedPorts}. */
  void unmapOtherPorts(List<Port> retainedPorts) throws InterruptedException {
    for (Port port : List.copyOf(mappings.keySet())) {
      if (!retainedPorts.contains(port)) {
        try {
          mappers.getFirst().unmapPort(mappings.remove(port));
        } catch (IllegalStateException | IllegalArgumentException e) {
          LoggerFactory.getLogger(RouterSession.class)
              .warn("the mapping of {} stays until it expires: {}", port, e.getMessage());
        }
      }
    }
  }

  /** Returns the seconds of the shortest lease, which the router may have shortened. */
  long getLeaseSeconds() {
    return mappings.values().stream().mapToLong(MappedPort::getLifetime).min().orElse(0);
  }

  @Override
  public void close() {
    network.getBus().send(new KillNetworkRequest());
  }

  private static MappedPort renewMapping(PortMapper mapper, MappedPort mapping)
      throws InterruptedException {
    // The library renews with a new nonce, which a PCP server must refuse while the mapping exists.
    if (mapper instanceof PcpPortMapper) {
      mapper.unmapPort(mapping);
    }
    return mapper.refreshPort(mapping, LIFETIME.toSeconds());
  }

  /**
   * PCP comes last, because it refuses a restarted device until the earlier mapping has expired.
   */
  private List<PortMapper> discoverMappers() throws IOException, InterruptedException {
    ProcessGateway processes = ProcessGateway.create();
    try {
      List<PortMapper> found =
          PortMapperFactory.discover(network.getBus(), processes.getBus()).stream()
              .filter(mapper -> mapper.getSourceAddress() instanceof Inet4Address)
              .filter(mapper -> !(mapper instanceof FirewallUpnpIgdPortMapper)) // Only for IPv6.
              .sorted(Comparator.comparing(PcpPortMapper.class::isInstance))
              .toList();
      if (found.isEmpty()) {
        throw new IOException("no router answers UPnP, NAT-PMP or PCP");
      }
      return found;
    } finally {
      processes.getBus().send(new KillProcessRequest());
    }
  }
}
