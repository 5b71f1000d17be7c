package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.SystemTaskRunner;
import hometree.transport.address.Address;
import hometree.transport.channel.Link;
import hometree.transport.discovery.Discovery;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.discovery.ReachabilityMonitor;
import hometree.transport.membership.PeerDirectory;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows this device's addresses, and searches for the members that have no link. Thread-safe. */
final class NetworkWatcher implements ReachabilityMonitor.Network, AutoCloseable {
  private final LinkManager links;
  private final Listener listener;
  private final PeerDirectory directory;
  private final ReachabilityMonitor monitor;
  private final @Nullable Discovery discovery;
  private final Runnable hostChangeListener;
  private List<InetAddress> hosts;
  private boolean isEnabled;
  private boolean closed;

  NetworkWatcher(
      LinkManager links,
      Listener listener,
      PeerDirectory directory,
      @Nullable Discovery discovery,
      Runnable hostChangeListener) {
    this.hostChangeListener = hostChangeListener;
    this.links = links;
    this.listener = listener;
    this.directory = directory;
    this.discovery = discovery;
    hosts = listener.findHosts();
    monitor =
        new ReachabilityMonitor(
            this, listener.getProber()::sendRequest, System::currentTimeMillis, System::nanoTime);
  }

  void startMonitoring() {
    scheduleReachabilityTick(Duration.ZERO);
  }

  synchronized void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    if (discovery != null) {
      discovery.setHosts(isEnabled ? hosts : List.of());
    }
  }

  void handleRouteChange() {
    monitor.handleRouteChange();
    refreshHosts();
  }

  List<String> listWarnings() {
    return discovery == null ? List.of() : discovery.listWarnings();
  }

  void handleNewLink() {
    monitor.handleNewLink();
  }

  @Override
  public int countConnectedPeers() {
    return links.countConnectedPeers();
  }

  @Override
  public boolean isAway() {
    return links.isAway();
  }

  @Override
  public List<DeviceId> listAbsentPeers() {
    return links.listAbsentPeers();
  }

  @Override
  public List<Address> getAddresses(DeviceId device) {
    return directory.getAddresses(device);
  }

  @Override
  public void reconnectAll() {
    links.reconnectAll();
    refreshHosts();
  }

  @Override
  public void resumeAfterStall() {
    links.resumeAfterStall();
    refreshHosts();
  }

  /**
   * Responses are multicast, so the device with the lowest ID asks for all that it is linked to.
   */
  @Override
  public void sendDiscoveryQuery() {
    if (discovery != null
        && links.getPeers().stream().filter(Peer::isConnected).allMatch(links::isArbiter)) {
      discovery.sendQuery();
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    if (discovery != null) {
      discovery.close();
    }
  }

  /** A tick does not block, so it runs on the timer and wakes up no second thread. */
  private synchronized void scheduleReachabilityTick(Duration delay) {
    if (!closed) {
      SystemTaskRunner.INSTANCE.startTimer(
          delay.toNanos(),
          () -> {
            int tickCount = monitor.getTicksPerWakeUp();
            scheduleReachabilityTick(ReachabilityMonitor.TICK_INTERVAL.multipliedBy(tickCount));
            links.getRoutes().testStalledLinks();
            for (int index = 0; index < tickCount; index++) {
              monitor.runTick();
            }
          });
    }
  }

  void refreshHosts() {
    List<InetAddress> currentHosts = listener.findHosts();
    synchronized (this) {
      if (currentHosts.equals(hosts)) {
        return;
      }
      for (Peer peer : links.getPeers()) {
        for (Link link : peer.listLinks()) {
          InetAddress host = link.getConnection().getLocalHost();
          if (!host.isLoopbackAddress()
              && hosts.contains(host)
              && !currentHosts.contains(host)
              && !LocalHosts.isAssigned(host)) {
            link.close("this device has lost the address " + host.getHostAddress());
          }
        }
      }
      hosts = currentHosts;
      links.refreshAddresses();
      setEnabled(isEnabled);
    }
    hostChangeListener.run();
    links.reconnectAll();
  }
}
