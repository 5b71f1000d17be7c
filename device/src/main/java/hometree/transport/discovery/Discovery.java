package hometree.transport.discovery;

import hometree.model.DeviceId;
import hometree.runtime.Scheduler;
import hometree.runtime.SystemTaskRunner;
import hometree.runtime.WorkClass;
import hometree.transport.address.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.jmdns.ServiceEvent;
import javax.jmdns.ServiceInfo;
import javax.jmdns.ServiceListener;
import javax.jmdns.impl.DNSOutgoing;
import javax.jmdns.impl.JmDNSImpl;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Announces this device and finds others with multicast DNS. An announcement only suggests an
 * address to dial; TLS decides who is there. Thread-safe, and no method blocks.
 */
public final class Discovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final String SERVICE_TYPE = "_hometree._tcp.local.";
  private static final Pattern INSTANCE_NAME = Pattern.compile("([0-9a-f]{32})-.*");

  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final DeviceId device;
  private final int port;
  private final BiConsumer<DeviceId, Address> addressConsumer;

  /** JmDNS blocks for seconds when it starts, so its calls are queued here. */
  private final Executor executor = Scheduler.ofSystem().createExecutor(WorkClass.BLOCKING, 1);

  private final Executor closeExecutor = Scheduler.ofSystem().getExecutor(WorkClass.BLOCKING);

  private boolean isClosed;
  private volatile List<InetAddress> hosts = List.of();

  /** The addresses whose responder has failed, and is not yet replaced. */
  private final Set<InetAddress> failedHosts = ConcurrentHashMap.newKeySet();

  private final Map<InetAddress, JmDNSImpl> responders = new ConcurrentHashMap<>();

  public Discovery(DeviceId device, int port, BiConsumer<DeviceId, Address> addressConsumer) {
    this.device = device;
    this.port = port;
    this.addressConsumer = addressConsumer;
  }

  /** Runs on the networks of {@code hosts}, with one responder per interface that has no IPv4. */
  public synchronized void setHosts(List<InetAddress> hosts) {
    if (!isClosed) {
      this.hosts = LocalHosts.selectDiscoveryHosts(hosts);
      executor.execute(this::updateResponders);
    }
  }

  /** Returns one line for each address on which discovery is failing. */
  public List<String> listWarnings() {
    return hosts.stream()
        .filter(failedHosts::contains)
        .map(host ->
            "discovery on %s has failed and will be retried: allow UDP port 5353 in the firewall"
                .formatted(host.getHostAddress()))
        .toList();
  }

  /** Asks every network for its devices. JmDNS itself asks only when a responder starts. */
  public synchronized void sendQuery() {
    if (!isClosed) {
      executor.execute(() ->
          responders.values().forEach(responder -> responder.startServiceResolver(SERVICE_TYPE)));
    }
  }

  @Override
  public synchronized void close() {
    setHosts(List.of());
    isClosed = true;
  }

  /**
   * Applies the newest addresses, so the calls that queue up behind a slow one have no work left.
   */
  private void updateResponders() {
    List.copyOf(responders.keySet()).stream()
        .filter(host -> !hosts.contains(host))
        .forEach(this::closeResponder);
    for (InetAddress host : hosts) {
      if (!host.isLoopbackAddress()
          && !failedHosts.contains(host)
          && !responders.containsKey(host)) {
        startResponder(host);
      }
    }
  }

  private void closeResponder(InetAddress host) {
    JmDNSImpl responder = responders.remove(host);
    if (responder != null) {
      closeExecutor.execute(responder::close);
    }
  }

  private void scheduleReplacement(InetAddress host) {
    if (failedHosts.add(host)) {
      executor.execute(() -> closeResponder(host));
      SystemTaskRunner.INSTANCE.startTimer(
          RETRY_DELAY.toNanos(),
          () ->
              executor.execute(() -> {
                failedHosts.remove(host);
                updateResponders();
              }));
    }
  }

  private void startResponder(InetAddress host) {
    // A new name for each responder keeps peers' cached records from hiding a new address.
    String name = device + "-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    try {
      JmDNSImpl responder =
          new JmDNSImpl(host, name) {
            // JmDNS's own recovery sends too, and closes the socket for good if that fails.
            @Override
            public void recover() {
              if (responders.containsValue(this)) {
                scheduleReplacement(host);
              }
            }

            // JmDNS goes on querying and announcing for seconds while it closes.
            @Override
            public void send(DNSOutgoing message) throws IOException {
              if (hosts.contains(host)) {
                super.send(message);
              }
            }
          };
      responders.put(host, responder);
      responder.addServiceListener(SERVICE_TYPE, new Browser());
      responder.registerService(ServiceInfo.create(SERVICE_TYPE, name, port, "version=1"));
    } catch (IOException e) {
      LOG.warn("cannot discover devices on {}: {}", host.getHostAddress(), e.getMessage());
      scheduleReplacement(host);
    }
  }

  private final class Browser implements ServiceListener {
    @Override
    public void serviceAdded(ServiceEvent event) {
      // Starts the queries; their answer arrives through serviceResolved.
      event.getDNS().requestServiceInfo(event.getType(), event.getName(), 1);
    }

    @Override
    public void serviceRemoved(ServiceEvent event) {}

    @Override
    public void serviceResolved(ServiceEvent event) {
      Matcher matcher = INSTANCE_NAME.matcher(event.getName());
      if (matcher.matches()) {
        for (InetAddress host : event.getInfo().getInetAddresses()) {
          addressConsumer.accept(
              DeviceId.parse(matcher.group(1)), Address.of(host, event.getInfo().getPort()));
        }
      }
    }
  }
}
