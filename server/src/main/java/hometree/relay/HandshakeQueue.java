package hometree.relay;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The TLS handshakes that wait for one event loop, which alone may call it. A few start between two
 * polls of the sockets, so the devices of a restarted relay delay no stream. The newest start
 * first: under overload, the oldest would finish only after their devices have given up.
 */
final class HandshakeQueue {
  /** Bounds their memory. At a round trip of 300 ms it still keeps one core busy. */
  static final int MAX_RUNNING_COUNT = 512;

  /** A handshake of this age yields to a waiting one, so that stalled clients block nobody. */
  static final Duration MAX_CONTESTED_AGE = Duration.ofSeconds(3);

  private static final int HANDSHAKES_PER_POLL = 4;

  interface Handshake {
    void startHandshake();

    void abortHandshake();
  }

  private final EventExecutor loop;
  private final SequencedSet<Handshake> waitingHandshakes = new LinkedHashSet<>();

  /** The running handshakes, and when each may be aborted. */
  private final SequencedMap<Handshake, Long> expiryNanos = new LinkedHashMap<>();

  private boolean isScheduled;
  private boolean isExpiryScheduled;

  HandshakeQueue(EventExecutor loop) {
    this.loop = loop;
  }

  void addHandshake(Handshake handshake) {
    waitingHandshakes.add(handshake);
    scheduleStarts();
  }

  /** Reports that {@code handshake} has ended, or is no longer needed. */
  void removeHandshake(Handshake handshake) {
    waitingHandshakes.remove(handshake);
    expiryNanos.remove(handshake);
    scheduleStarts();
  }

  private void scheduleStarts() {
    if (waitingHandshakes.isEmpty() || isScheduled) {
      return;
    }
    long delayNanos = computeStartDelayNanos();
    if (delayNanos == 0) {
      isScheduled = true;
      // Unlike a plain task, a scheduled one waits for the next poll.
      var _ = loop.schedule(this::startHandshakes, 0, TimeUnit.NANOSECONDS);
    } else if (!isExpiryScheduled) {
      isExpiryScheduled = true;
      var _ = loop.schedule(this::handleExpiry, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void handleExpiry() {
    isExpiryScheduled = false;
    scheduleStarts();
  }

  private long computeStartDelayNanos() {
    return expiryNanos.size() < MAX_RUNNING_COUNT
        ? 0
        : Math.max(0, expiryNanos.firstEntry().getValue() - loop.ticker().nanoTime());
  }

  private void startHandshakes() {
    try {
      for (int count = 0;
          count < HANDSHAKES_PER_POLL
              && !waitingHandshakes.isEmpty()
              && computeStartDelayNanos() == 0;
          count++) {
        Handshake handshake = waitingHandshakes.removeLast();
        if (expiryNanos.size() == MAX_RUNNING_COUNT) {
          expiryNanos.pollFirstEntry().getKey().abortHandshake();
        }
        expiryNanos.put(handshake, loop.ticker().nanoTime() + MAX_CONTESTED_AGE.toNanos());
        handshake.startHandshake();
      }
    } finally {
      isScheduled = false;
      scheduleStarts();
    }
  }
}
