package hometree.transport.membership;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.route.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who the members are and where they may be. A device that the records do not list is
 * <i>admitted</i> for as long as its admission chain leads to one that they list as active.
 * Thread-safe.
 */
public final class PeerDirectory {
  /**
   * The record of a device that has just joined is usually on its way. Waiting for it makes that
   * device recover from a peer that holds its enrolment.
   */
  private static final int MAX_ADDRESS_COUNT = 24;

  private static final int MAX_DISCOVERED_COUNT = 4;

  private final DeviceId household;
  private final TransportStore store;
  private final Map<DeviceId, List<Address>> discovered = new ConcurrentHashMap<>();
  private final Map<DeviceId, AdmissionChain> admitted = new ConcurrentHashMap<>();
  private volatile Consumer<RetirementNotice> noticeListener = _ -> {};
  private volatile Membership membership = new Membership(Map.of(), Set.of());

  public PeerDirectory(DeviceId household, TransportStore store) {
    this.household = household;
    this.store = store;
  }

  /** Makes {@code listener} receive the statements of devices that are not yet authorized. */
  public void setNoticeListener(Consumer<RetirementNotice> listener) {
    noticeListener = listener;
  }

  /** Returns once the membership reflects the valid ones of {@code statements}. */
  public void offerStatements(List<Statement> statements) {
    if (!statements.isEmpty()) {
      noticeListener.accept(new RetirementNotice(Set.of(), Set.of(), statements));
    }
  }

  public Membership getMembership() {
    return membership;
  }

  public Set<DeviceId> getAdmittedDevices() {
    return Set.copyOf(admitted.keySet());
  }

  /** Never blocks. */
  public boolean isAuthorized(DeviceId device) {
    // In this order, because setMembership lists a device before it removes its admission.
    return admitted.containsKey(device) || membership.active().containsKey(device);
  }

  public synchronized void setMembership(Membership membership) {
    this.membership = membership;
    admitted
        .entrySet()
        .removeIf(entry ->
            membership.isListed(entry.getKey())
                || findRefusal(entry.getKey(), entry.getValue()) != null);
    notifyAll();
  }

  /** Like {@link #authorizeDevice}, but first waits up to {@code timeout} for the member record. */
  public synchronized @Nullable Refusal awaitVerdict(
      DeviceId device, AdmissionChain chain, Duration timeout) throws InterruptedException {
    if (!isAuthorized(device) && findRefusal(device, chain) == null) {
      long deadline = System.nanoTime() + timeout.toNanos();
      while (!membership.isListed(device) && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    }
    return authorizeDevice(device, chain);
  }

  /** Returns why {@code device} must be refused, or else admits it unless it is listed. */
  public synchronized @Nullable Refusal authorizeDevice(DeviceId device, AdmissionChain chain) {
    Refusal refusal = findRefusal(device, chain);
    if (refusal == null && !membership.isListed(device)) {
      admitted.put(device, chain);
    }
    return refusal;
  }

  /** Returns the addresses to try, the one that last worked first. */
  public List<Address> getAddresses(DeviceId device) {
    return Stream.of(
            store.getAddresses(device).stream().limit(1).toList(),
            store.getManualAddresses(device),
            store.getAddresses(device),
            discovered.getOrDefault(device, List.of()),
            membership.active().getOrDefault(device, List.of()))
        .flatMap(List::stream)
        .distinct()
        .limit(MAX_ADDRESS_COUNT)
        .toList();
  }

  /** Remembers where the other side of {@code connection}, which sent {@code hello}, listens. */
  public void rememberAddresses(Connection connection, Hello hello) {
    List<Address> addresses = new ArrayList<>();
    if (connection.getDialedAddress() != null) {
      addresses.add(connection.getDialedAddress());
    } else if (hello.observablePort() != 0 && connection.getRoute() instanceof Route.Direct) {
      addresses.add(Address.of(connection.getRemoteHost(), hello.observablePort()));
    }
    if (!(connection.getRoute() instanceof Route.Direct)) {
      store.getAddresses(connection.getDevice()).stream().limit(1).forEach(addresses::add);
    }
    addresses.addAll(hello.addresses());
    store.recordContact(
        connection.getDevice(), addresses.stream().distinct().limit(MAX_ADDRESS_COUNT).toList());
  }

  /** Records that a route led to {@code device} until now. */
  public void recordSeen(DeviceId device) {
    store.recordContact(device, store.getAddresses(device));
  }

  /** Makes {@code address} the first that is dialed, until the next link. */
  public void preferAddress(DeviceId device, Address address) {
    store.recordContact(
        device,
        Stream.concat(Stream.of(address), store.getAddresses(device).stream()).distinct().toList());
  }

  /** Returns whether {@code address} is new for a member. Announcements are unauthenticated. */
  public boolean addDiscovered(DeviceId device, Address address) {
    List<Address> known = discovered.getOrDefault(device, List.of());
    if (!isAuthorized(device) || known.contains(address)) {
      return false;
    }
    discovered.put(
        device,
        Stream.concat(Stream.of(address), known.stream()).limit(MAX_DISCOVERED_COUNT).toList());
    return true;
  }

  private @Nullable Refusal findRefusal(DeviceId device, AdmissionChain chain) {
    DeviceId anchor = chain.findAnchor(household, device, membership);
    if (anchor == null) {
      return Refusal.NOT_A_MEMBER;
    }
    if (membership.retired().contains(anchor)) {
      return anchor.equals(device) ? Refusal.RETIRED : Refusal.INVITER_RETIRED;
    }
    return null;
  }
}
