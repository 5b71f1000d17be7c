package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.discovery.LocalHosts;
import hometree.transport.membership.Hello;
import hometree.transport.membership.PeerDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the fastest of a member's addresses on the local networks, such as its cable instead of its
 * Wi-Fi, by measuring them during a large read. See {@code journal/routes.md}. Thread-safe.
 */
final class InterfaceSelector {
  private static final Logger LOG = LoggerFactory.getLogger(InterfaceSelector.class);

  /** A stream that has received less does not start a measurement. */
  private static final long MIN_STREAM_BYTES = 1 << 20;

  private static final long SAMPLE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long REPEAT_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_CANDIDATE_COUNT = 6;
  private static final int BUFFER_BYTES = 16 << 10;

  /** Smaller differences are within the noise of one sample. */
  private static final int MIN_SPEEDUP = 2;

  private record Measurement(Set<Address> peerAddresses, List<Address> ownAddresses, long nanos) {}

  private final PeerDirectory directory;
  private final StreamDialer dialer;
  private final HelloFactory hellos;
  private final Executor executor;
  private final Map<DeviceId, Measurement> measurements = new ConcurrentHashMap<>();
  private final Map<DeviceId, Long> switchNanos = new ConcurrentHashMap<>();

  InterfaceSelector(
      PeerDirectory directory, StreamDialer dialer, HelloFactory hellos, Executor executor) {
    this.directory = directory;
    this.dialer = dialer;
    this.hellos = hellos;
    this.executor = executor;
  }

  /** Serves {@link StreamRequest#PADDING}. */
  static void sendPadding(Connection connection) throws IOException {
    byte[] padding = new byte[BUFFER_BYTES];
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < 2 * SAMPLE_NANOS; ) {
      connection.getOutput().write(padding);
    }
  }

  /**
   * Returns whether a faster address was found after {@code stream} was opened at {@code
   * startNanos}. Starts a measurement in the background if one is due.
   */
  boolean hasFasterAddress(Peer peer, Connection stream, long startNanos) {
    if (stream.getDialedAddress() != null
        && stream.getSocket().getReceivedBytes() >= MIN_STREAM_BYTES
        && claimMeasurement(peer.getId())) {
      executor.execute(() -> measureAddresses(peer, stream));
    }
    return switchNanos.getOrDefault(peer.getId(), startNanos) - startNanos > 0;
  }

  /** Makes the next large read measure again, because a new link has reordered the addresses. */
  void forgetMeasurement(DeviceId device) {
    measurements.remove(device);
  }

  private synchronized boolean claimMeasurement(DeviceId device) {
    Measurement previous = measurements.get(device);
    Measurement next =
        new Measurement(
            Set.copyOf(directory.getAddresses(device)), hellos.getAddresses(), System.nanoTime());
    boolean isDue =
        previous == null
            || !previous.peerAddresses().equals(next.peerAddresses())
            || !previous.ownAddresses().equals(next.ownAddresses())
            || next.nanos() - previous.nanos() > REPEAT_INTERVAL_NANOS;
    if (isDue) {
      measurements.put(device, next);
    }
    return isDue;
  }

  private void measureAddresses(Peer peer, Connection stream) {
    List<Connection> candidates = dialCandidates(peer);
    try {
      Map<Boolean, List<Connection>> groups =
          candidates.stream()
              .collect(Collectors.partitioningBy(other -> hasSameHosts(other, stream)));
      List<Connection> alternatives = groups.getOrDefault(false, List.of());
      if (alternatives.isEmpty()) {
        return;
      }
      // The read shares the current addresses with their sample, so its bytes count too.
      long startBytes = peer.getTraffic().receivedBytes().get();
      long startNanos = System.nanoTime();
      groups.getOrDefault(true, List.of()).stream().limit(1).forEach(this::measureRate);
      double minRate =
          MIN_SPEEDUP
              * computeRate(peer.getTraffic().receivedBytes().get() - startBytes, startNanos);
      Address fastestAddress = null;
      for (Connection alternative : alternatives) {
        double rate = measureRate(alternative);
        if (rate > minRate) {
          minRate = rate;
          fastestAddress = alternative.getDialedAddress();
        }
      }
      if (fastestAddress != null) {
        LOG.debug("device {} is fastest at {}", peer.getId(), fastestAddress);
        directory.preferAddress(peer.getId(), fastestAddress);
        switchNanos.put(peer.getId(), System.nanoTime());
      }
    } finally {
      candidates.forEach(Connection::close);
    }
  }

  private List<Connection> dialCandidates(Peer peer) {
    List<Connection> connections = new ArrayList<>();
    directory.getAddresses(peer.getId()).stream()
        .filter(address -> address.findLiteralHost().filter(LocalHosts::isOnLink).isPresent())
        .limit(MAX_CANDIDATE_COUNT)
        .forEach(address -> {
          try {
            Hello hello = hellos.createHello(Hello.Purpose.STREAM, peer);
            connections.add(dialer.dialStream(peer, List.of(address), hello, CONNECT_TIMEOUT));
          } catch (IOException e) {
            LOG.debug("cannot measure {}: {}", address, e.toString());
          }
        });
    return connections;
  }

  /** Returns bytes per nanosecond, and closes {@code connection}. */
  private double measureRate(Connection connection) {
    long startNanos = System.nanoTime();
    long byteCount = 0;
    try (connection) {
      connection.setReadTimeout(Duration.ofNanos(SAMPLE_NANOS));
      connection.sendFrame(StreamRequest.PADDING.encode());
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count = 0; count >= 0 && System.nanoTime() - startNanos < SAMPLE_NANOS; ) {
        byteCount += count;
        count = connection.getInput().read(buffer);
      }
    } catch (IOException e) {
      LOG.debug("the sample of {} has ended: {}", connection.getDialedAddress(), e.toString());
    }
    return computeRate(byteCount, startNanos);
  }

  private static double computeRate(long byteCount, long startNanos) {
    return (double) byteCount / Math.max(1, System.nanoTime() - startNanos);
  }

  private static boolean hasSameHosts(Connection first, Connection second) {
    return first.getLocalHost().equals(second.getLocalHost())
        && first.getRemoteHost().equals(second.getRemoteHost());
  }
}
