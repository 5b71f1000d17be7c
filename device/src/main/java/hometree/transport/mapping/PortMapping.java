package hometree.transport.mapping;

import com.offbynull.portmapper.mapper.PortType;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.transport.address.Address;
import hometree.transport.address.MappingScope;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.mapping.RouterSession.Port;
import hometree.transport.membership.TransportStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps this device's ports mapped on the router. While off, it sends nothing. Thread-safe. */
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

  private final TransportStore store;
  private final int peerPort;
  private final Job job;
  private volatile IntSupplier phonePortSupplier = () -> 0;
  private volatile Status status;
  private volatile @Nullable RouterSession session;
  private Duration retryDelay = MIN_RETRY_DELAY;

  public PortMapping(TransportStore store, int peerPort, Scheduler scheduler) {
    this.store = store;
    this.peerPort = peerPort;
    MappingScope scope = store.readMappingScope();
    status =
        new Status(scope, scope == MappingScope.OFF ? State.OFF : State.PENDING, null, 0, null);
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
    if (status.scope() != MappingScope.OFF) {
      job.signal();
    }
  }

  @Override
  public void close() {
    job.close();
    closeSession();
  }

  @SuppressWarnings("ReferenceEquality") // Each call of setScope creates a status.
  private void updateMappings() {
    Status previous = status;
    Status next;
    try {
      next = applyScope(previous.scope());
      retryDelay = MIN_RETRY_DELAY;
    } catch (IOException e) {
      closeSession();
      String remedy = ": enable UPnP or NAT-PMP on the router, forward the port, or use a relay";
      next = new Status(previous.scope(), State.FAILED, null, 0, e.getMessage() + remedy);
      job.signalAfter(retryDelay);
      retryDelay =
          Duration.ofSeconds(
              Math.min(2 * retryDelay.toSeconds(), MAX_RENEWAL_INTERVAL.toSeconds()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    }
    synchronized (this) {
      status = status == previous ? next : status;
    }
  }

  private Status applyScope(MappingScope scope) throws IOException, InterruptedException {
    RouterSession router = session;
    if (scope == MappingScope.OFF) {
      if (router != null) {
        router.unmapOtherPorts(List.of());
      }
      closeSession();
      return new Status(scope, State.OFF, null, 0, null);
    }
    if (router == null) {
      router = new RouterSession();
      session = router;
    }
    List<Port> ports =
        new ArrayList<>(
            List.of(new Port(PortType.TCP, peerPort), new Port(PortType.UDP, peerPort)));
    int phonePort = scope == MappingScope.PEERS_AND_PHONES ? phonePortSupplier.getAsInt() : 0;
    if (phonePort != 0) {
      ports.add(new Port(PortType.TCP, phonePort));
    }
    router.unmapOtherPorts(ports);
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (Port port : ports) {
      addresses.add(router.mapPort(port));
    }
    job.signalAfter(
        Duration.ofSeconds(
            Math.clamp(router.getLeaseSeconds() / 2, 1, MAX_RENEWAL_INTERVAL.toSeconds())));
    InetAddress host = addresses.getFirst().getAddress();
    if (!LocalHosts.isPublic(host)) {
      String error =
          "the router's external address %s is not public, so it is behind another NAT: use a relay"
              .formatted(host.getHostAddress());
      return new Status(scope, State.FAILED, null, 0, error);
    }
    return new Status(
        scope,
        State.MAPPED,
        Address.of(host, addresses.getFirst().getPort()),
        phonePort == 0 ? 0 : addresses.getLast().getPort(),
        null);
  }

  private void closeSession() {
    RouterSession router = session;
    session = null;
    if (router != null) {
      router.close();
    }
  }
}
