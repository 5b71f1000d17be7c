package hometree.sync.peer;

import hometree.runtime.SilenceClock;

/** The sending half of an authenticated, ordered, reliable connection to one peer. Thread-safe. */
public interface PeerLink {
  /** The size limit of a frame in either direction. */
  int MAX_FRAME_BYTES = 8 << 20;

  /** Queues {@code frame} without blocking. Does nothing once the connection is closed. */
  void send(byte[] frame);

  /** Returns the size of the frames that {@link #send} has queued and that still take memory. */
  default long getQueuedBytes() {
    return 0;
  }

  /**
   * Returns the channel in which the session that starts at {@code nowNanos} measures this link.
   */
  default PeerChannel openChannel(long nowNanos) {
    return new PeerChannel(nowNanos, SilenceClock.WITHOUT_STALLS);
  }

  /** Closes the connection without blocking. Idempotent. */
  void close(String reason);
}
