package hometree.transport.mapping;

import hometree.transport.discovery.LocalHosts;
import hometree.transport.mapping.UpnpService.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;

/** Port mappings of UPnP's WANIPConnection and WANPPPConnection. */
record UpnpClient(List<UpnpService> services) implements MappingClient {
  private static final String NO_SUCH_ENTRY = "714";
  private static final String ONLY_PERMANENT_LEASES = "725";

  /** ConflictInMappingEntry and ConflictWithOtherMechanisms. */
  private static final Set<String> PORT_CONFLICTS = Set.of("718", "729");

  private static final InetAddress NO_ADDRESS = InetAddress.ofLiteral("0.0.0.0");

  static MappingClient discoverClient(Gateway gateway) throws IOException {
    return new UpnpClient(UpnpService.discoverServices(gateway));
  }

  /** A router may list a service for each kind of uplink, of which one leads to the internet. */
  @Override
  public Grant mapPort(Lease lease) throws IOException {
    UpnpService service = services.getFirst();
    InetAddress host = NO_ADDRESS;
    for (UpnpService candidate : services) {
      InetAddress candidateHost = LocalHosts.isPublic(host) ? NO_ADDRESS : readHost(candidate);
      if (!candidateHost.equals(NO_ADDRESS)) {
        service = candidate;
        host = candidateHost;
      }
    }
    MappingRefusedException.requirePublic(host);
    Response response =
        service.invokeAction(
            "AddPortMapping",
            "RemoteHost",
            "",
            "ExternalPort",
            lease.externalPort(),
            "Protocol",
            lease.port().protocol(),
            "InternalPort",
            lease.port().number(),
            "InternalClient",
            lease.gateway().client().getHostAddress(),
            "Enabled",
            1,
            "PortMappingDescription",
            "hometree",
            "LeaseDuration",
            Lease.LIFETIME.toSeconds());
    if (response.errorCode().equals(ONLY_PERMANENT_LEASES)) {
      throw new MappingRefusedException(
          "the router grants only permanent leases, which would stay open after this device stops: enable NAT-PMP on it, forward the port, or use a relay");
    }
    if (!response.errorCode().isEmpty()) {
      throw MappingRefusedException.ofFault(
          lease, response.describeFault(), PORT_CONFLICTS.contains(response.errorCode()));
    }
    return new Grant(host, lease.externalPort(), Lease.LIFETIME);
  }

  /** Asks every service, because the one that has the mapping may be disconnected by now. */
  @Override
  public void unmapPort(Lease lease) throws IOException {
    Object[] key = {
      "RemoteHost", "", "ExternalPort", lease.externalPort(), "Protocol", lease.port().protocol()
    };
    String fault = "";
    boolean isRemoved = false;
    for (UpnpService service : services) {
      // After an expiry or a restart of the router, the external port may be another device's.
      String client =
          service.invokeAction("GetSpecificPortMappingEntry", key).getArgument("InternalClient");
      if (client.isEmpty() || client.equals(lease.gateway().client().getHostAddress())) {
        Response response = service.invokeAction("DeletePortMapping", key);
        if (response.errorCode().isEmpty()) {
          isRemoved = true;
        } else if (!response.errorCode().equals(NO_SUCH_ENTRY)) {
          fault = response.describeFault();
        }
      }
    }
    if (!isRemoved && !fault.isEmpty()) {
      throw new IOException(fault);
    }
  }

  /** Returns {@link #NO_ADDRESS} if {@code service} is not connected. */
  private static InetAddress readHost(UpnpService service) throws IOException {
    String status = service.invokeAction("GetStatusInfo").getArgument("ConnectionStatus");
    String host = service.invokeAction("GetExternalIPAddress").getArgument("ExternalIPAddress");
    // A disconnected service may still report its last address.
    boolean isDisconnected = status.matches("Unconfigured|Disconnect.*");
    return isDisconnected || host.isEmpty() ? NO_ADDRESS : InetAddress.ofLiteral(host);
  }
}
