package hometree.transport;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.dial.Dialer;
import hometree.transport.membership.Hello;
import hometree.transport.membership.PeerDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges admission chains with unknown devices that discovery announces, or that answer at a
 * member's address. Such a device may have joined while this one was away. Thread-safe.
 */
final class Introducer {
  private static final Logger LOG = LoggerFactory.getLogger(Introducer.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** Per retry interval; announcements are unauthenticated. */
  private static final int MAX_ATTEMPT_COUNT = 64;

  private record Candidate(DeviceId device, Address address) {}

  private final Hello hello;
  private final Dialer dialer;
  private final PeerDirectory directory;
  private final TaskGroup threads;
  private final BiConsumer<DeviceId, Address> admissionListener;
  private final Set<Candidate> recentCandidates = new HashSet<>();

  Introducer(
      Hello hello,
      Dialer dialer,
      PeerDirectory directory,
      TaskGroup threads,
      BiConsumer<DeviceId, Address> admissionListener) {
    this.hello = hello;
    this.dialer = dialer;
    this.directory = directory;
    this.threads = threads;
    this.admissionListener = admissionListener;
  }

  /** Never blocks. Calls the listener if the directory admits {@code device}. */
  synchronized void startIntroduction(DeviceId device, Address address) {
    Candidate candidate = new Candidate(device, address);
    if (recentCandidates.size() < MAX_ATTEMPT_COUNT && recentCandidates.add(candidate)) {
      threads.execute(() -> exchangeChains(candidate));
    }
  }

  private void exchangeChains(Candidate candidate) {
    DeviceId device = candidate.device();
    try (Connection connection =
        dialer.connect(device, List.of(candidate.address()), Acceptor.HANDSHAKE_TIMEOUT)) {
      connection.setReadTimeout(Acceptor.HANDSHAKE_TIMEOUT);
      connection.sendFrame(hello.encode());
      if (directory.authorizeDevice(device, Hello.read(connection).admissions()) == null) {
        admissionListener.accept(device, candidate.address());
      }
    } catch (IOException e) {
      LOG.debug("the introduction to {} failed: {}", candidate, e.toString());
    } finally {
      var _ = threads.schedule(() -> removeCandidate(candidate), RETRY_INTERVAL);
    }
  }

  private synchronized void removeCandidate(Candidate candidate) {
    recentCandidates.remove(candidate);
  }
}
