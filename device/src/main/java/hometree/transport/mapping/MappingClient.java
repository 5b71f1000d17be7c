package hometree.transport.mapping;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;

/** One protocol's requests to a gateway that has just answered its discovery. */
interface MappingClient {
  /** The external address and the lifetime, either of which can differ from the request. */
  record Grant(InetAddress host, int port, Duration lifetime) {}

  /** Throws if {@code gateway} does not answer {@code method}. */
  static MappingClient discoverClient(Gateway gateway, Lease.Method method) throws IOException {
    return switch (method) {
      case NAT_PMP_OR_PCP -> NatPmpClient.discoverClient(gateway);
      case UPNP -> UpnpClient.discoverClient(gateway);
    };
  }

  /**
   * Creates or renews a mapping.
   *
   * @throws MappingRefusedException if this request has certainly changed nothing
   */
  Grant mapPort(Lease lease) throws IOException;

  /** Returns once the mapping does not exist. */
  void unmapPort(Lease lease) throws IOException;
}
