package hometree.transport.mapping;

import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.transport.address.Address;
import hometree.transport.address.MappingScope;
import hometree.transport.mapping.Lease.Port;
import hometree.transport.mapping.Lease.Protocol;
import hometree.transport.mapping.MappingClient.Grant;
import hometree.transport.membership.TransportStore;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps this device's ports mapped on its default gateway. While off, it only removes its earlier
 * mappings. Thread-safe.
 */
public final class PortMapping implements AutoCloseable {
  /** A renewal also notices a restarted router and a new public address. */
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofMinutes(5);

  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(15);

  public enum State {
    OFF,
    /** The router has yet to apply the latest setting. */
    PENDING,
    MAPPED,
    FAILED
  }

  /**
   * The outcome of the latest request to the router.
   *
   * @param address where members can connect, while mapped
   * @param phonePort the external port of the LAN listener, or 0
   * @param error the cause and the remedy, after a failure
   */
  public record Status(
      MappingScope scope,
      State state,
      @Nullable Address address,
      int phonePort,
      @Nullable String error) {}

  /** Reads the system's routing table. */
  public interface GatewayFinder {
    Optional<InetAddress> findDefaultGateway() throws IOException;
  }

  private final TransportStore store;
  private final InetSocketAddress listenAddress;
  private final GatewayFinder gateways;
  private final LeaseTable leases;
  private final Job job;
  private volatile IntSupplier phonePortSupplier = () -> 0;
  private volatile Status status;
  private Duration retryDelay = MIN_RETRY_DELAY;

  public PortMapping(
      TransportStore store,
      InetSocketAddress listenAddress,
      GatewayFinder gateways,
      Scheduler scheduler) {
    this.store = store;
    this.listenAddress = listenAddress;
    this.gateways = gateways;
    leases = new LeaseTable(store, MappingClient::discoverClient, scheduler::getMonotonicNanos);
    MappingScope scope = store.readMappingScope();
    boolean isOff = scope == MappingScope.OFF && !leases.hasLeases();
    status = new Status(scope, isOff ? State.OFF : State.PENDING, null, 0, null);
    job = scheduler.createJob("mapping ports", WorkClass.BLOCKING, this::updateMappings);
  }

  public Status getStatus() {
    return status;
  }

  /** Saves {@code scope}. The router is asked in the background. */
  public synchronized void setScope(MappingScope scope) {
    store.writeMappingScope(scope);
    status = new Status(scope, State.PENDING, status.address(), 0, null);
    job.signal();
  }

  /** {@code supplier} returns the port of the LAN listener, or 0 while that is off. */
  public void setPhonePortSupplier(IntSupplier supplier) {
    phonePortSupplier = supplier;
    requestRenewal();
  }

  /** Asks the router again soon, as after a start or a change of network. */
  public void requestRenewal() {
    if (status.state() != State.OFF) {
      job.signal();
    }
  }

  @Override
  public void close() {
    job.close();
  }

  @SuppressWarnings("ReferenceEquality") // Each call of setScope creates a status.
  private void updateMappings() {
    Status previous = status;
    Status next;
    try {
      next = previous.scope() == MappingScope.OFF ? unmapPorts() : mapPorts(previous.scope());
      retryDelay = MIN_RETRY_DELAY;
    } catch (IOException | RuntimeException e) {
      // Clients wait while the state is PENDING, so every failure must end it.
      LoggerFactory.getLogger(PortMapping.class).debug("cannot update the port mappings", e);
      String remedy =
          e instanceof MappingRefusedException
              ? ""
              : ": enable UPnP or NAT-PMP on the router, forward the port, or use a relay";
      next = new Status(previous.scope(), State.FAILED, null, 0, e.getMessage() + remedy);
      job.signalAfter(retryDelay);
      retryDelay =
          Duration.ofSeconds(
              Math.min(2 * retryDelay.toSeconds(), MAX_RENEWAL_INTERVAL.toSeconds()));
    }
    synchronized (this) {
      status = status == previous ? next : status;
    }
  }

  private Status unmapPorts() throws IOException {
    if (leases.hasLeases()) {
      findGateway().ifPresent(gateway -> leases.unmapPorts(gateway, _ -> true));
    }
    if (leases.hasLeases()) {
      throw new MappingRefusedException(
          "the router has not confirmed the removal, so its port may stay open for up to %d minutes: this device keeps trying"
              .formatted(Lease.LIFETIME.toMinutes()));
    }
    return new Status(MappingScope.OFF, State.OFF, null, 0, null);
  }

  private Status mapPorts(MappingScope scope) throws IOException {
    Gateway gateway =
        findGateway()
            .orElseThrow(() ->
                new MappingRefusedException(
                    "this device is behind no IPv4 router, or does not listen on its network: check the network and --listen, or use a relay"));
    int peerPort = listenAddress.getPort();
    List<Port> ports =
        new ArrayList<>(
            List.of(new Port(Protocol.TCP, peerPort), new Port(Protocol.UDP, peerPort)));
    int phonePort = scope == MappingScope.PEERS_AND_PHONES ? phonePortSupplier.getAsInt() : 0;
    if (phonePort != 0) {
      ports.add(new Port(Protocol.TCP, phonePort));
    }
    List<Grant> grants = leases.mapPorts(gateway, ports);
    long leaseSeconds =
        grants.stream().mapToLong(grant -> grant.lifetime().toSeconds()).min().orElseThrow();
    job.signalAfter(
        Duration.ofSeconds(Math.clamp(leaseSeconds / 2, 1, MAX_RENEWAL_INTERVAL.toSeconds())));
    return new Status(
        scope,
        State.MAPPED,
        Address.of(grants.getFirst().host(), grants.getFirst().port()),
        phonePort == 0 ? 0 : grants.getLast().port(),
        null);
  }

  /** Returns nothing if no router can forward to the listener. */
  private Optional<Gateway> findGateway() throws IOException {
    InetAddress listenHost = listenAddress.getAddress();
    boolean acceptsRoutedIpv4 =
        listenHost.isAnyLocalAddress()
            || (listenHost instanceof Inet4Address && !listenHost.isLoopbackAddress());
    Optional<InetAddress> host =
        acceptsRoutedIpv4 ? gateways.findDefaultGateway() : Optional.empty();
    return host.isEmpty()
        ? Optional.empty()
        : Optional.of(Gateway.ofListener(host.get(), listenHost));
  }
}
