package hometree.transport.relay;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.address.RelayUrl;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.route.Route;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This device's registrations with the household's relays. Without any, it sends nothing. */
public final class RelayPool {
  /** Called without a lock of the pool. */
  public interface Listener {
    /** Reports that the result of {@link #getDevices} may have changed. */
    void handlePresenceChange();

    /** See {@link Registration.Listener#expectsCall}. */
    boolean expectsCall();

    void handleProbeReply(Route.Relayed relay, DeviceId device, long sentNanos);

    /** See {@link Registration.Listener#serveSocket}. */
    void serveSocket(MeteredSocket socket);
  }

  public enum State {
    /** Two relays of a higher rank work, or sync is paused. */
    UNUSED,
    CONNECTING,
    REGISTERED,
    FAILED
  }

  /**
   * One relay as this device sees it.
   *
   * @param deviceCount the other devices that are registered there
   */
  public record RelayStatus(
      RelayUrl url, State state, int deviceCount, @Nullable String lastError) {}

  private final DeviceId household;
  private final DeviceId localDevice;
  private final Dialer dialer;
  private final SocketRegistry sockets;
  private final TaskGroup threads;
  private final Listener listener;
  private final Map<RelayUrl, RelayClient> clients = new ConcurrentHashMap<>();
  private volatile List<RelayUrl> rankedRelays = List.of();
  private boolean isEnabled;

  public RelayPool(
      DeviceId household,
      DeviceId localDevice,
      Dialer dialer,
      SocketRegistry sockets,
      TaskGroup threads,
      Listener listener) {
    this.household = household;
    this.localDevice = localDevice;
    this.dialer = dialer;
    this.sockets = sockets;
    this.threads = threads;
    this.listener = listener;
  }

  public void setRelays(Collection<RelayUrl> relays) {
    rankedRelays = RelaySelection.rankRelays(household, relays);
    updateSelection();
  }

  public synchronized void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    updateSelection();
  }

  /** Starts and ends registrations. Call it every few seconds. */
  public synchronized void updateSelection() {
    Map<RelayUrl, RelaySelection.State> states = new HashMap<>();
    clients.forEach((url, client) -> states.put(url, client.getState()));
    List<RelayUrl> selection =
        isEnabled ? RelaySelection.selectRelays(rankedRelays, states) : List.of();
    for (RelayUrl url : states.keySet()) {
      if (!selection.contains(url)) {
        Objects.requireNonNull(clients.remove(url)).close();
      }
    }
    selection.forEach(url -> clients.computeIfAbsent(url, this::startClient));
  }

  /** Returns the relays in the order of this household's preference. */
  public List<RelayStatus> listRelays() {
    return rankedRelays.stream().map(this::getStatus).toList();
  }

  /** Returns the other devices at each relay with which this one is registered. */
  public Map<Route.Relayed, Set<DeviceId>> getDevices() {
    Map<Route.Relayed, Set<DeviceId>> devices = new HashMap<>();
    clients.forEach((url, client) -> {
      Registration registration = client.findRegistration();
      if (registration != null) {
        devices
            .computeIfAbsent(new Route.Relayed(url.address()), _ -> new HashSet<>())
            .addAll(registration.getDevices());
      }
    });
    return devices;
  }

  /** Returns a socket that {@code relay} will splice to {@code device}. */
  public MeteredSocket connect(Route.Relayed relay, DeviceId device, SocketRegistry scope)
      throws IOException {
    return findRegistration(relay, device)
        .orElseThrow(() -> new IOException("not registered with relay " + relay.address()))
        .connect(device, scope);
  }

  /** Connects the bound {@code socket} to a relay, and returns the address that the relay sees. */
  public InetSocketAddress observeAddress(MeteredSocket socket, Duration timeout)
      throws IOException {
    return rankedRelays.stream()
        .flatMap(url -> Stream.ofNullable(clients.get(url)))
        .flatMap(client -> Stream.ofNullable(client.findRegistration()))
        .findFirst()
        .orElseThrow(() -> new IOException("this device is registered with no relay"))
        .observeAddress(socket, timeout);
  }

  /** Never blocks. */
  public void sendProbe(Route.Relayed relay, DeviceId device, long sentNanos) {
    findRegistration(relay, device)
        .ifPresent(
            current -> current.sendMessage(new RelayMessage.Probe(device, false, sentNanos)));
  }

  /** Ends the registration with {@code relay} unless it still forwards. Never blocks. */
  public void requestTest(Route.Relayed relay) {
    streamClients(relay)
        .filter(client -> client.findRegistration() != null)
        .forEach(RelayClient::requestTest);
  }

  /** Tests every registration and retries the others at once. */
  public void reconnectAll() {
    for (RelayClient client : clients.values()) {
      client.requestTest();
      client.skipBackoff();
    }
  }

  /** As {@link #reconnectAll}, but a registration ends only if its relay answers with a reset. */
  public void resumeAfterStall() {
    for (RelayClient client : clients.values()) {
      Registration registration = client.findRegistration();
      if (registration != null) {
        registration.sendMessage(new RelayMessage.Ping());
      }
      client.skipBackoff();
    }
  }

  /** Returns a registration with {@code relay}, preferably under a token that the device has. */
  private Optional<Registration> findRegistration(Route.Relayed relay, DeviceId device) {
    return streamClients(relay)
        .flatMap(client -> Stream.ofNullable(client.findRegistration()))
        .min(Comparator.comparing(registration -> !registration.getDevices().contains(device)));
  }

  private Stream<RelayClient> streamClients(Route.Relayed relay) {
    return rankedRelays.stream()
        .filter(url -> url.address().equals(relay.address()))
        .flatMap(url -> Stream.ofNullable(clients.get(url)));
  }

  private RelayStatus getStatus(RelayUrl url) {
    RelayClient client = clients.get(url);
    if (client == null) {
      return new RelayStatus(url, State.UNUSED, 0, null);
    }
    Registration registration = client.findRegistration();
    String error = client.findLastError();
    return registration != null
        ? new RelayStatus(url, State.REGISTERED, registration.getDevices().size(), null)
        : new RelayStatus(url, error == null ? State.CONNECTING : State.FAILED, 0, error);
  }

  private RelayClient startClient(RelayUrl url) {
    return new RelayClient(
        url,
        localDevice,
        dialer,
        sockets,
        threads,
        new Registration.Listener() {
          @Override
          public void handlePresenceChange() {
            updateSelection();
            listener.handlePresenceChange();
          }

          @Override
          public boolean expectsCall() {
            return listener.expectsCall();
          }

          @Override
          public void handleProbeReply(DeviceId device, long sentNanos) {
            listener.handleProbeReply(new Route.Relayed(url.address()), device, sentNanos);
          }

          @Override
          public void serveSocket(MeteredSocket socket) {
            listener.serveSocket(socket);
          }
        });
  }
}
