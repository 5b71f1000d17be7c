package hometree.transport.mapping;

import hometree.transport.address.Address;
import hometree.transport.mapping.Lease.Method;
import hometree.transport.mapping.Lease.Port;
import hometree.transport.mapping.MappingClient.Grant;
import hometree.transport.membership.TransportStore;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, renews and removes mappings. A lease is saved before its request, and is kept until the
 * router has removed it or it has expired, so that no failure or restart leaves a port open that
 * this device does not know of. Not thread-safe.
 */
final class LeaseTable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseTable.class);

  /** How many consecutive external ports are requested while other devices hold them. */
  private static final int MAX_CONFLICT_COUNT = 16;

  /** See {@link MappingClient#discoverClient}. */
  interface ClientFactory {
    MappingClient discoverClient(Gateway gateway, Method method) throws IOException;
  }

  private final TransportStore store;
  private final ClientFactory clients;
  private final LongSupplier nanoClock;

  /** Expiries are not saved, so that a renewal writes nothing and an idle disk can sleep. */
  private final Map<Lease, Long> expiryNanos = new HashMap<>();

  LeaseTable(TransportStore store, ClientFactory clients, LongSupplier nanoClock) {
    this.store = store;
    this.clients = clients;
    this.nanoClock = nanoClock;
    store.readLeases(Lease::read).forEach(lease -> extendLease(lease, Lease.LIFETIME));
  }

  /** Returns whether a mapping may still exist, on any router. */
  boolean hasLeases() {
    removeExpiredLeases();
    return !expiryNanos.isEmpty();
  }

  /**
   * Maps exactly {@code ports} on {@code gateway}, and returns their grants. After a refusal, none
   * of them stays mapped.
   */
  List<Grant> mapPorts(Gateway gateway, List<Port> ports) throws IOException {
    removeExpiredLeases();
    MappingRefusedException refusal = null;
    String failure = "does not answer UPnP, NAT-PMP or PCP";
    // A router may offer several methods, and refuse requests on some.
    for (Method method :
        Stream.of(Method.values())
            .sorted(Comparator.comparing(other -> listLeases(gateway.host(), other).isEmpty()))
            .toList()) {
      MappingClient client = null;
      try {
        client = clients.discoverClient(gateway, method);
        return mapPorts(client, gateway, method, ports);
      } catch (MappingRefusedException e) {
        unmapPorts(gateway, _ -> true);
        refusal = refusal == null ? e : refusal;
      } catch (IOException | IllegalArgumentException e) {
        LOG.debug("cannot map ports by {}: {}", method, e.toString());
        failure =
            client == null ? failure : "has not completed the request (" + e.getMessage() + ")";
      }
    }
    if (refusal != null) {
      throw refusal;
    }
    throw new IOException("the router %s %s".formatted(gateway.host().getHostAddress(), failure));
  }

  /** Removes the mappings on {@code gateway} that {@code filter} accepts, as far as it answers. */
  void unmapPorts(Gateway gateway, Predicate<Lease> filter) {
    for (Method method : Method.values()) {
      List<Lease> leases = listLeases(gateway.host(), method).stream().filter(filter).toList();
      try {
        if (!leases.isEmpty()) {
          MappingClient client = clients.discoverClient(gateway, method);
          leases.forEach(lease -> unmapPort(client, lease));
        }
      } catch (IOException | IllegalArgumentException e) {
        LOG.debug("cannot remove mappings by {}: {}", method, e.toString());
      }
    }
  }

  private List<Grant> mapPorts(
      MappingClient client, Gateway gateway, Method method, List<Port> ports) throws IOException {
    Predicate<Lease> isCurrent =
        lease ->
            lease.gateway().equals(gateway)
                && lease.method() == method
                && ports.contains(lease.port());
    // First, because a router's methods can share one table.
    unmapPorts(gateway, isCurrent.negate());
    List<Grant> grants = new ArrayList<>();
    for (Port port : ports) {
      // Peers use one external port number for both protocols.
      boolean sharesNumber = !grants.isEmpty() && port.number() == ports.getFirst().number();
      int externalPort = sharesNumber ? grants.getFirst().port() : port.number();
      Lease lease =
          expiryNanos.keySet().stream()
              .filter(isCurrent.and(held -> held.port().equals(port)))
              .findFirst()
              .orElseGet(() -> new Lease(gateway, method, port, externalPort, UUID.randomUUID()));
      Grant grant = mapFreePort(client, lease);
      MappingRefusedException.requirePublic(grant.host());
      grants.add(grant);
    }
    return grants;
  }

  private Grant mapFreePort(MappingClient client, Lease preferred) throws IOException {
    Lease lease = preferred;
    for (int conflictCount = 0; ; conflictCount++) {
      boolean isRenewal = expiryNanos.containsKey(lease);
      extendLease(lease, Lease.LIFETIME);
      saveLeases();
      try {
        Grant grant = client.mapPort(lease);
        expiryNanos.remove(lease);
        extendLease(lease.withExternalPort(grant.port()), grant.lifetime());
        saveLeases();
        return grant;
      } catch (MappingRefusedException e) {
        if (!isRenewal) {
          removeLease(lease);
        }
        if (!e.isPortConflict() || conflictCount == MAX_CONFLICT_COUNT) {
          throw e;
        }
        if (isRenewal) {
          // Some routers report a device's own mapping as a conflict, so the port is tried again.
          client.unmapPort(lease);
          removeLease(lease);
        } else {
          lease = lease.withExternalPort(lease.externalPort() % Address.MAX_PORT + 1);
        }
      }
    }
  }

  private void unmapPort(MappingClient client, Lease lease) {
    try {
      client.unmapPort(lease);
      removeLease(lease);
    } catch (IOException e) {
      LOG.warn("cannot remove the mapping of {}: {}", lease.port(), e.getMessage());
    }
  }

  private List<Lease> listLeases(InetAddress gatewayHost, Method method) {
    return expiryNanos.keySet().stream()
        .filter(lease -> lease.gateway().host().equals(gatewayHost) && lease.method() == method)
        .toList();
  }

  /** A router may keep a mapping beyond a short lifetime that it has reported. */
  private void extendLease(Lease lease, Duration lifetime) {
    long lifetimeNanos = Math.max(lifetime.toNanos(), Lease.LIFETIME.toNanos());
    expiryNanos.put(lease, nanoClock.getAsLong() + lifetimeNanos);
  }

  private void removeLease(Lease lease) {
    expiryNanos.remove(lease);
    saveLeases();
  }

  private void removeExpiredLeases() {
    if (expiryNanos.values().removeIf(nanos -> nanos - nanoClock.getAsLong() <= 0)) {
      saveLeases();
    }
  }

  private void saveLeases() {
    store.writeLeases(
        expiryNanos.keySet().stream().sorted(Comparator.comparing(Lease::nonce)).toList(),
        Lease::write);
  }
}
