package hometree.transport.mapping;

import hometree.transport.discovery.LocalHosts;
import java.io.IOException;
import java.net.InetAddress;

/**
 * A failure with a known reason, unlike a missing reply. The message has the cause and the remedy.
 */
final class MappingRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isPortConflict;

  MappingRefusedException(String message) {
    this(message, false);
  }

  private MappingRefusedException(String message, boolean isPortConflict) {
    super(message);
    this.isPortConflict = isPortConflict;
  }

  static MappingRefusedException ofFault(Lease lease, String fault, boolean isPortConflict) {
    return new MappingRefusedException(
        "the router has refused to map %s (%s): let this device map ports in the router's settings, forward the port, or use a relay"
            .formatted(lease.port(), fault),
        isPortConflict);
  }

  /** Throws unless the router's external address {@code host} can be dialed from the internet. */
  static void requirePublic(InetAddress host) throws MappingRefusedException {
    if (host.isAnyLocalAddress()) {
      throw new MappingRefusedException(
          "the router reports no external address: check its internet connection, or use a relay if it is behind another NAT");
    }
    if (!LocalHosts.isPublic(host)) {
      throw new MappingRefusedException(
          "the router's external address %s is not public, so it is behind another NAT: use a relay"
              .formatted(host.getHostAddress()));
    }
  }

  /** Returns whether another external port may be granted. */
  boolean isPortConflict() {
    return isPortConflict;
  }
}
