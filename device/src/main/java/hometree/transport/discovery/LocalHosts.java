package hometree.transport.discovery;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the IP addresses at which a listening socket of this machine can be reached. */
public final class LocalHosts {
  private static final Logger LOG = LoggerFactory.getLogger(LocalHosts.class);
  private static final int MAX_HOST_COUNT = 8;
  private static final int DISCARD_PORT = 9;

  /**
   * The networks that container and virtual machine managers create. No other machine reaches them,
   * and their guests reach the host's other addresses.
   */
  private static final Pattern HOST_ONLY_INTERFACE =
      Pattern.compile(
          "br-[0-9a-f]{12}|(docker|virbr|vmnet|vboxnet|podman|cni|flannel|cali|lxcbr|lxdbr|incusbr).*");

  record Candidate(
      String interfaceName, boolean isPointToPoint, boolean isPreferredSource, InetAddress host) {
    /**
     * The first address of a private subnet usually belongs to a bridge that this machine manages.
     */
    private boolean isGateway() {
      return host instanceof Inet4Address && host.isSiteLocalAddress() && host.getAddress()[3] == 1;
    }
  }

  private LocalHosts() {}

  /** Returns whether {@code host} can be dialed from the internet. */
  public static boolean isPublic(InetAddress host) {
    byte[] bytes = host.getAddress();
    boolean isCarrierGrade = bytes.length == 4 && bytes[0] == 100 && (bytes[1] & 0xc0) == 64;
    boolean isUniqueLocal = bytes.length == 16 && (bytes[0] & 0xfe) == 0xfc;
    // 192.0.0.0/24 (RFC 6890) includes the router's end of a Dual-Stack Lite tunnel.
    boolean isProtocolAssignment =
        bytes.length == 4 && bytes[0] == (byte) 192 && bytes[1] == 0 && bytes[2] == 0;
    return !isCarrierGrade
        && !isProtocolAssignment
        && !isUniqueLocal
        && !host.isSiteLocalAddress()
        && !host.isLinkLocalAddress()
        && !host.isLoopbackAddress()
        && !host.isAnyLocalAddress();
  }

  /**
   * Returns the addresses of a socket bound to {@code boundHost}, most widely reachable first;
   * never empty.
   */
  public static List<InetAddress> findHosts(InetAddress boundHost) {
    if (!boundHost.isAnyLocalAddress()) {
      return List.of(boundHost);
    }
    try {
      return selectHosts(
          NetworkInterface.networkInterfaces().flatMap(LocalHosts::listCandidates).toList());
    } catch (SocketException e) {
      LOG.debug("cannot list the network interfaces", e);
      return selectHosts(List.of());
    }
  }

  /** Returns the IPv4 {@code hosts}, and one IPv6 host of each interface that has no IPv4 one. */
  static List<InetAddress> selectDiscoveryHosts(List<InetAddress> hosts) {
    Set<NetworkInterface> coveredInterfaces = new HashSet<>();
    List<InetAddress> selectedHosts = new ArrayList<>();
    for (InetAddress host : hosts) {
      try {
        if (coveredInterfaces.add(NetworkInterface.getByInetAddress(host))
            || host instanceof Inet4Address) {
          selectedHosts.add(host);
        }
      } catch (SocketException e) {
        LOG.debug("cannot find the interface of {}", host, e);
        selectedHosts.add(host);
      }
    }
    return selectedHosts;
  }

  /** Returns whether an interface of this machine that is up still has {@code host}. */
  public static boolean isAssigned(InetAddress host) {
    try {
      NetworkInterface network = NetworkInterface.getByInetAddress(host);
      return network != null && network.isUp();
    } catch (SocketException e) {
      LOG.debug("cannot find the interface of {}", host, e);
      return true; // A failure is no evidence that the address is gone.
    }
  }

  /** Returns whether {@code host} is this machine, or in the subnet of an interface but a VPN's. */
  public static boolean isOnLink(InetAddress host) {
    if (host.isLoopbackAddress()) {
      return true;
    }
    try {
      for (NetworkInterface network : NetworkInterface.networkInterfaces().toList()) {
        if (!network.isPointToPoint()
            && network.getInterfaceAddresses().stream().anyMatch(own -> isInSubnet(host, own))) {
          return true;
        }
      }
      return false;
    } catch (SocketException e) {
      LOG.debug("cannot list the network interfaces", e);
      return true;
    }
  }

  private static boolean isInSubnet(InetAddress host, InterfaceAddress subnet) {
    byte[] hostBytes = host.getAddress();
    byte[] subnetBytes = subnet.getAddress().getAddress();
    BigInteger difference = new BigInteger(1, hostBytes).xor(new BigInteger(1, subnetBytes));
    return hostBytes.length == subnetBytes.length
        && difference.bitLength() <= Byte.SIZE * hostBytes.length - subnet.getNetworkPrefixLength();
  }

  /**
   * Returns whether the system would send from {@code host} to another address of its subnet. It
   * avoids deprecated IPv6 addresses (RFC 6724), which Java cannot otherwise tell from current
   * ones.
   */
  private static boolean isPreferredSource(InetAddress host) {
    if (host instanceof Inet4Address || host.isLinkLocalAddress()) {
      return true;
    }
    byte[] neighbor = host.getAddress();
    neighbor[neighbor.length - 1] ^= 1;
    try (DatagramChannel channel = DatagramChannel.open()) {
      // Connecting a datagram socket selects its source address and sends nothing.
      channel.connect(new InetSocketAddress(InetAddress.getByAddress(neighbor), DISCARD_PORT));
      return channel.socket().getLocalAddress().equals(host);
    } catch (IOException e) {
      LOG.debug("cannot select a source address in the subnet of {}", host, e);
      return false;
    }
  }

  private static Stream<Candidate> listCandidates(NetworkInterface network) {
    try {
      if (!network.isUp() || network.isLoopback()) {
        return Stream.empty();
      }
      boolean isPointToPoint = network.isPointToPoint();
      return network
          .inetAddresses()
          .map(host ->
              new Candidate(network.getName(), isPointToPoint, isPreferredSource(host), host));
    } catch (SocketException e) {
      LOG.debug("the interface {} has vanished", network.getName(), e);
      return Stream.empty();
    }
  }

  static List<InetAddress> selectHosts(List<Candidate> candidates) {
    List<InetAddress> hosts =
        candidates.stream()
            // A link-local IPv6 address needs a scope, which differs on each machine.
            .filter(candidate ->
                candidate.host instanceof Inet4Address || !candidate.host.isLinkLocalAddress())
            .filter(candidate -> !HOST_ONLY_INTERFACE.matcher(candidate.interfaceName).matches())
            .sorted(
                Comparator.comparing((Candidate candidate) -> candidate.host.isLinkLocalAddress())
                    .thenComparing(candidate -> !(candidate.host instanceof Inet4Address))
                    .thenComparing(candidate -> !candidate.isPreferredSource)
                    .thenComparing(Candidate::isGateway)
                    .thenComparing(Candidate::isPointToPoint)
                    .thenComparing(candidate -> candidate.host.getHostAddress()))
            .map(Candidate::host)
            .limit(MAX_HOST_COUNT)
            .toList();
    return hosts.isEmpty() ? List.of(InetAddress.getLoopbackAddress()) : hosts;
  }
}
