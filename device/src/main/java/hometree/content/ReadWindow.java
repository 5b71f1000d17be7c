package hometree.content;

import hometree.content.cache.ChunkRun;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that one stream has requested and not yet received.
 *
 * <p>Whatever exceeds the path's bandwidth-delay product waits in the slowest link's queue, ahead
 * of metadata. The window is therefore the measured rate times the unloaded round-trip time plus
 * {@link #TARGET_QUEUE_NANOS}. Each stream measures only its own share of the link, so the bound
 * also holds for the sum of concurrent streams, down to one chunk each.
 *
 * <p>On a long path, each lost packet delays the responses behind it by a round trip, which looks
 * like a queue. There, probes on another connection tell the two apart.
 */
public final class ReadWindow {
  static final long TARGET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  static final long MAX_BYTES = 16L << 20;

  private static final long INITIAL_BYTES = 2L * ChunkRun.CHUNK_BYTES;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A longer round trip is queueing or a pause, and would inflate the window. */
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * Larger requests leave part of the window unused and arrive in bursts that look like a queue.
   */
  private static final int REQUESTS_PER_WINDOW = 16;

  /** A delay of more round trips counts as queueing, whatever the probes show. */
  private static final int MAX_RETRANSMISSION_COUNT = 3;

  /**
   * While a retransmission holds back the responses, the window must cover several round trips. The
   * excess waits in the owner's socket, and not in front of metadata.
   */
  private static final double LOSSY_GAIN = 0.5;

  private long windowBytes = INITIAL_BYTES;
  private long updatedNanos;

  /**
   * Whether the window doubles per round trip, as it does on a long path until it meets a queue.
   */
  private boolean isInSlowStart = true;

  /** Forgets a measurement that is too old to describe the link. Call when nothing is in flight. */
  public void expireIfIdle(long nowNanos) {
    if (nowNanos - updatedNanos > EXPIRY_NANOS) {
      windowBytes = Math.min(windowBytes, INITIAL_BYTES);
      isInSlowStart = true;
    }
  }

  /** Returns the size of the next request, or 0 if {@code inFlightBytes} fills the window. */
  public int computeRequestBytes(long inFlightBytes) {
    long share = ChunkRun.alignDown(windowBytes / REQUESTS_PER_WINDOW);
    int requestBytes = Math.clamp(share, ChunkRun.CHUNK_BYTES, ChunkRun.MAX_BYTES);
    return inFlightBytes + requestBytes <= windowBytes ? requestBytes : 0;
  }

  /**
   * Records a response of {@code responseBytes}.
   *
   * @param inFlightBytes the bytes in flight once its request was sent, all of which have now
   *     arrived
   * @param probeRoundTripNanos see {@link ContentStream#probeRoundTripNanos}
   */
  public void recordResponse(
      int responseBytes,
      long inFlightBytes,
      long sentNanos,
      long nowNanos,
      long roundTripNanos,
      LongSupplier probeRoundTripNanos) {
    long unloadedNanos = Math.min(roundTripNanos, MAX_ROUND_TRIP_NANOS);
    long delayNanos = Math.max(1, nowNanos - sentNanos);
    boolean isLongPath = unloadedNanos > TARGET_QUEUE_NANOS;
    if (isLongPath) {
      long maxRetransmissionNanos = MAX_RETRANSMISSION_COUNT * unloadedNanos;
      delayNanos =
          Math.clamp(
              probeRoundTripNanos.getAsLong(),
              Math.max(1, delayNanos - maxRetransmissionNanos),
              delayNanos);
    }
    double scale = (double) (unloadedNanos + TARGET_QUEUE_NANOS) / delayNanos;
    if (scale < 1) {
      isInSlowStart = false;
      // Rounded up, because the window is used in whole chunks.
      windowBytes = Math.min(windowBytes, ChunkRun.alignUp((long) (inFlightBytes * scale) + 1));
    } else if (inFlightBytes >= windowBytes / 4) {
      // Scales the window once per round trip. Doubling at most keeps a shaper's initial burst from
      // inflating it, and a request that left it mostly empty says nothing about a larger one.
      double gain = Math.min(1, scale - 1);
      if (isLongPath && isInSlowStart) {
        gain = 1;
      } else if (nowNanos - sentNanos - delayNanos > unloadedNanos / 2) {
        gain = LOSSY_GAIN;
      } else if (nowNanos - sentNanos > unloadedNanos + TARGET_QUEUE_NANOS) {
        gain /= 4; // Only the probes say that there is no queue, and they lag behind it.
      }
      long growth = (long) (responseBytes * gain);
      windowBytes = Math.min(windowBytes + growth, MAX_BYTES);
    }
    updatedNanos = nowNanos;
  }
}
