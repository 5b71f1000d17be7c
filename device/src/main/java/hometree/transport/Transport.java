package hometree.transport;

import hometree.content.ContentPeers;
import hometree.content.ContentStream;
import hometree.content.PathState;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.runtime.Scheduler;
import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.store.KeyValueStore;
import hometree.sync.peer.PeerChannel;
import hometree.transport.address.Address;
import hometree.transport.address.RelayUrl;
import hometree.transport.discovery.Discovery;
import hometree.transport.mapping.PortMapping;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Invitation;
import hometree.transport.membership.Membership;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.TransportStore;
import hometree.transport.relay.RelayPool;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a link to every reachable member and opens content connections. Thread-safe. */
public final class Transport implements ContentPeers, AutoCloseable {
  public static final int PROTOCOL_VERSION = Hello.PROTOCOL_VERSION;

  private final TaskGroup threads = TaskGroup.ofNetworkTasks("transport");
  private final DeviceId localDevice;
  private final TransportStore store;
  private final PeerDirectory directory;
  private final Listener listener;
  private final LinkManager links;
  private final NetworkWatcher network;
  private final PortMapping mapping;
  private final Object pauseLock = new Object();
  private volatile boolean paused;
  private boolean started;
  private boolean closed;

  /** Binds the listening socket. Nothing is accepted or dialed before {@link #start}. */
  public Transport(
      Tls tls,
      DeviceId household,
      AdmissionChain admissions,
      KeyValueStore keyValueStore,
      TransportOptions options,
      PortMapping.GatewayFinder gateways) {
    localDevice = tls.getKey().getDeviceId();
    store = new TransportStore(keyValueStore);
    paused = store.readPaused();
    directory = new PeerDirectory(household, store);
    listener = Listener.bind(options, store.readPort());
    store.writePort(listener.getPort());
    links = new LinkManager(tls, household, admissions, store, directory, listener, threads);
    Discovery discovery =
        options.discovery()
            ? new Discovery(localDevice, listener.getPort(), links::handleDiscovered)
            : null;
    mapping = new PortMapping(store, listener.getBoundAddress(), gateways, Scheduler.ofSystem());
    network = new NetworkWatcher(links, listener, directory, discovery, mapping::requestRenewal);
  }

  /**
   * Starts accepting, and dials every member at once.
   *
   * @return a future that completes when each member has failed to answer or sent a first frame
   */
  public synchronized CompletableFuture<?> start(TransportHandler handler) {
    SilenceClock.SYSTEM.start();
    links.setHandler(handler, network::handleNewLink);
    started = true;
    applySettings();
    network.startMonitoring();
    mapping.requestRenewal();
    return links.startAccepting();
  }

  /** Disconnects retired devices and dials new members and addresses. Never blocks. */
  public void setMembership(Membership membership) {
    links.setMembership(membership);
  }

  /**
   * Returns whether a member that is itself active has last refused this device as retired, on
   * grounds that the recovery key has not reversed. Never blocks.
   */
  public boolean isReportedRetired() {
    return store.getRetirementReporters().stream().anyMatch(directory::isAuthorized);
  }

  /**
   * Asks the members again whether this device is retired, as after an order of the recovery key.
   */
  public void forgetRefusals() {
    store.forgetVerdicts();
    links.reconnectAll();
  }

  /** Returns the devices that are trusted only for their admission chains. */
  public Set<DeviceId> getAdmittedDevices() {
    return directory.getAdmittedDevices();
  }

  /** Returns whether {@code key} holds one of the transport's settings or remembered addresses. */
  public static boolean isOwnKey(byte[] key) {
    return TransportStore.isOwnKey(key);
  }

  /**
   * Stops or resumes all traffic, durably. No peer is connected once a pause has returned, or has
   * failed to be saved.
   */
  public void setPaused(boolean paused) {
    // A separate lock, so that setMembership never waits for the disk.
    synchronized (pauseLock) {
      if (!paused) {
        store.writePaused(false);
      }
      this.paused = paused;
      applySettings();
      if (paused) {
        links.getPeers().forEach(peer -> peer.disconnect("sync is paused on this device"));
        store.writePaused(true);
      }
    }
  }

  public List<String> listWarnings() {
    return network.listWarnings();
  }

  public boolean isPaused() {
    return paused;
  }

  /** Returns where peers can connect, as of the last {@link #refresh}. */
  public List<Address> getAddresses() {
    return Stream.of(
            links.getAddresses().stream(),
            getManualAddresses(localDevice).stream(),
            Stream.ofNullable(mapping.getStatus().address()))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  public List<Address> getManualAddresses(DeviceId device) {
    return store.getManualAddresses(device);
  }

  /**
   * Durably replaces the addresses that a person has given for {@code device}. Those of this device
   * are published.
   */
  public void setManualAddresses(DeviceId device, List<Address> addresses) {
    List<Address> previous = getManualAddresses(device);
    store.writeManualAddresses(device, addresses);
    previous.stream()
        .filter(address -> !addresses.contains(address))
        .forEach(address -> store.forgetAddress(device, address));
    if (!device.equals(localDevice)) {
      links.dialNow(device);
    }
  }

  public PortMapping getPortMapping() {
    return mapping;
  }

  public RelayPool getRelays() {
    return links.getRoutes().getRelays();
  }

  /** See {@link TransportStore#readInvitationRelays}. */
  public List<RelayUrl> readInvitationRelays() {
    return store.readInvitationRelays();
  }

  /** Returns an invitation with the routes over which a new device may reach this one. */
  public Invitation createInvitation(UUID secret) {
    List<List<Address>> memberAddresses =
        directory.getMembership().active().keySet().stream()
            .filter(device -> !device.equals(localDevice) && isReachable(device))
            .map(directory::getAddresses)
            .toList();
    List<RelayUrl> relays =
        getRelays().listRelays().stream()
            .filter(relay -> relay.state() != RelayPool.State.UNUSED)
            .sorted(Comparator.comparing(relay -> relay.state() == RelayPool.State.FAILED))
            .map(RelayPool.RelayStatus::url)
            .toList();
    return Invitation.create(localDevice, secret, getAddresses(), memberAddresses, relays);
  }

  /** Notices a change of network, after which it dials every member. Call it every few seconds. */
  public void refresh() {
    store.saveVerdicts();
    network.refreshHosts();
    links.refreshLastSeen();
    getRelays().updateSelection();
    links.updateBypassLinks();
  }

  /** Dials at once if a route to the members or an address has appeared. */
  public void handleRouteChange() {
    network.handleRouteChange();
  }

  public PeerState getPeerState(DeviceId device) {
    return links
        .getPeer(device)
        .getState(
            findLastSeen(device),
            links.getRoutes().rankRoutes(device).stream().findFirst().orElse(null));
  }

  /** Returns whether there is a link to {@code device}. */
  public boolean isConnected(DeviceId device) {
    return links.isConnected(device);
  }

  @Override
  public boolean isReachable(DeviceId device) {
    return links.getRoutes().isReachable(device);
  }

  @Override
  public List<String> describeRoutes(DeviceId device, Function<DeviceId, String> deviceNames) {
    return links.getRoutes().rankRoutes(device).stream()
        .map(route -> route.describe(deviceNames))
        .toList();
  }

  @Override
  public @Nullable Instant findLastSeen(DeviceId device) {
    return isReachable(device) ? Instant.now() : store.findLastSeen(device);
  }

  @Override
  public Duration getSilence(DeviceId device) {
    return links.getRoutes().getSilence(device);
  }

  @Override
  public Duration subtractStalls(Duration age) {
    return SilenceClock.SYSTEM.subtractStalls(age);
  }

  @Override
  public PathState getPathState(DeviceId device) {
    return links.getRoutes().getPathState(device);
  }

  @Override
  public Duration getReplyAge(DeviceId device) {
    return links.getPeer(device).getReplyAge();
  }

  @Override
  public void recordReply(DeviceId device, long sentNanos) {
    links.getPeer(device).recordReply(sentNanos);
  }

  @Override
  public long updateRoundTrip(DeviceId device, long sampleNanos) {
    Optional<PeerChannel> channel = links.getPeer(device).findChannel();
    channel.ifPresent(current -> current.recordRoundTrip(sampleNanos));
    return channel.map(PeerChannel::getRoundTripNanos).orElse(sampleNanos);
  }

  @Override
  public void sendPing(DeviceId device) {
    links.getRoutes().sendPing(device);
  }

  @Override
  public boolean isBacklogOnSlowLink() {
    return links.getHandler().isBacklogOnSlowLink();
  }

  @Override
  public long getMetadataBytes() {
    return links.getMetadataBytes();
  }

  @Override
  public ContentStream openStream(DeviceId device, Duration timeout) throws IOException {
    return links.getRoutes().openContentStream(device, StreamRequest.CONTENT, timeout);
  }

  @Override
  public void requestVolumeReport(DeviceId device, Consumer<VolumeReport> listener) {
    links.getRoutes().getVolumeQueries().requestReport(device, listener);
  }

  /** As {@link #openStream}, for {@link TransportHandler#serveUploads}. */
  public ContentStream openUploadStream(DeviceId device, Duration timeout) throws IOException {
    return links.getRoutes().openContentStream(device, StreamRequest.UPLOAD, timeout);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      applySettings();
    }
    listener.close();
    network.close();
    mapping.close();
    threads.close();
  }

  private synchronized void applySettings() {
    boolean isRunning = started && !paused && !closed;
    links.setEnabled(isRunning);
    network.setEnabled(isRunning);
  }
}
