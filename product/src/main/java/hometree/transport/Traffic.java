package hometree.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counters of TCP payload bytes, TLS overhead included.
 *
 * @param arrivalNanos when bytes were last seen to arrive; initially the time of creation
 */
record Traffic(AtomicLong sentBytes, AtomicLong receivedBytes, AtomicLong arrivalNanos) {
  Traffic() {
    this(new AtomicLong(), new AtomicLong(), new AtomicLong(System.nanoTime()));
  }
}
