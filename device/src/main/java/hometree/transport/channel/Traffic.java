package hometree.transport.channel;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counters of TCP payload bytes, TLS overhead included.
 *
 * @param arrivalNanos when bytes were last seen to arrive, or else the time of creation
 * @param largeReadNanos when one read last returned a full segment, or else the time of creation
 */
public record Traffic(
    AtomicLong sentBytes,
    AtomicLong receivedBytes,
    AtomicLong arrivalNanos,
    AtomicLong largeReadNanos) {
  static final int FULL_SEGMENT_BYTES = 1400;

  public Traffic() {
    this(
        new AtomicLong(),
        new AtomicLong(),
        new AtomicLong(System.nanoTime()),
        new AtomicLong(System.nanoTime()));
  }
}
