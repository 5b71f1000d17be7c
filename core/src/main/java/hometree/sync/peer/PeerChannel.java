package hometree.sync.peer;

import hometree.runtime.SilenceClock;
import java.util.OptionalLong;

/**
 * The measurements of one link, shared by replication and content: its round trip and rate, the
 * request window that follows from them, and its failure detector. See {@code
 * journal/striped-transfer.md}. Thread-safe.
 */
public final class PeerChannel {
  public static final int MAX_CREDIT_BYTES = 1 << 20;

  public static final int MIN_RANGE_BYTES = 32 << 10;

  /** A smaller response fits into TCP's initial window, so its duration does not show a rate. */
  private static final int MIN_RATE_SAMPLE_BYTES = 16 << 10;

  private static final long DEFAULT_ROUND_TRIP_NANOS = 20_000_000;

  /** How long a small change may wait behind responses, beyond two round trips. */
  private static final long QUEUE_NANOS = 10_000_000;

  public static final long PING_INTERVAL_NANOS = 250_000_000;
  private static final double FAST_NANOS_PER_BYTE = 1e9 / 8_000_000;

  /** The bytes over which a link is judged fast or slow: more than a traffic shaper's burst. */
  private static final int INTERVAL_BYTES = 128 << 10;

  private static final long ROUND_TRIP_NANOS_PER_REQUEST = 4_000_000;
  private static final int MAX_PARALLEL_REQUESTS = 6;
  private static final int SMOOTHING_SAMPLE_COUNT = 4;

  private long minRoundTripNanos = Long.MAX_VALUE;
  private double nanosPerByte;
  private int rateSampleCount;
  private long handlingDelayNanos;
  private long lastHandledNanos = Long.MIN_VALUE;
  private long deliveredBytes;
  private boolean wasFast;
  private long intervalBytes;
  private long intervalNanos;
  private double intervalNanosPerByte = Double.POSITIVE_INFINITY;
  private long lastResponseNanos = Long.MIN_VALUE;
  private long pingedAtNanos;
  private long pongAtNanos = Long.MIN_VALUE;
  private long outboundDelayNanos;

  /**
   * A ping's time of arrival less that of its sending without queueing: mostly the clocks' offset.
   */
  private long idleTransitNanos;

  private final FailureDetector failureDetector;
  private long answeredNanos;

  /** Creates the channel of a link that was established at {@code nowNanos}. */
  public PeerChannel(long nowNanos, SilenceClock clock) {
    failureDetector = new FailureDetector(nowNanos, clock, this::getRoundTripNanos);
    answeredNanos = nowNanos;
    pingedAtNanos = nowNanos - PING_INTERVAL_NANOS;
  }

  public FailureDetector getFailureDetector() {
    return failureDetector;
  }

  /** Returns whether the caller should send a ping: none was sent within {@code intervalNanos}. */
  public synchronized boolean claimPing(long nowNanos, long intervalNanos) {
    boolean isDue = nowNanos - pingedAtNanos >= intervalNanos;
    pingedAtNanos = isDue ? nowNanos : pingedAtNanos;
    return isDue;
  }

  /** Records that the peer has answered a ping or request that was sent at {@code sentAtNanos}. */
  public synchronized void recordReply(long sentAtNanos) {
    answeredNanos = Math.max(answeredNanos, sentAtNanos);
  }

  /** Returns when the newest ping or request that the peer has answered was sent. */
  public synchronized long getAnsweredNanos() {
    return answeredNanos;
  }

  public synchronized void recordPong(Message.Pong pong, long nowNanos) {
    long roundTripNanos = nowNanos - pong.sentAtNanos();
    recordReply(pong.sentAtNanos());
    recordRoundTrip(roundTripNanos);
    long queueingNanos = Math.max(0, roundTripNanos - minRoundTripNanos);
    long transitNanos = pong.receivedAtNanos() - pong.sentAtNanos();
    if (queueingNanos < QUEUE_NANOS) {
      idleTransitNanos = transitNanos;
    }
    outboundDelayNanos = Math.clamp(transitNanos - idleTransitNanos, 0, queueingNanos);
    pongAtNanos = nowNanos;
  }

  /** Returns how long a recent ping was queued on its way to the peer, if there was one. */
  public synchronized OptionalLong findOutboundDelayNanos(long nowNanos) {
    return pongAtNanos > nowNanos - 2 * PING_INTERVAL_NANOS
        ? OptionalLong.of(outboundDelayNanos)
        : OptionalLong.empty();
  }

  public synchronized void recordRoundTrip(long elapsedNanos) {
    minRoundTripNanos = Math.clamp(elapsedNanos, 0, minRoundTripNanos);
  }

  /**
   * Records a response of {@code byteCount} bytes. Responses arrive in the order of the requests.
   */
  public synchronized void recordResponse(
      long byteCount, long sentAtNanos, long receivedAtNanos, long handledAtNanos) {
    recordRoundTrip(receivedAtNanos - sentAtNanos);
    // The responses that waited for one commit are handled together, and count as one sample.
    boolean isNewSample = receivedAtNanos >= lastHandledNanos;
    handlingDelayNanos =
        Math.max(
            handledAtNanos - receivedAtNanos,
            isNewSample ? handlingDelayNanos * 7 / 8 : handlingDelayNanos);
    lastHandledNanos = handledAtNanos;
    if (byteCount >= MIN_RATE_SAMPLE_BYTES) {
      long startNanos = Math.max(sentAtNanos + minRoundTripNanos, lastResponseNanos);
      double sample = Math.max(1, (double) (receivedAtNanos - startNanos) / byteCount);
      rateSampleCount = Math.min(rateSampleCount + 1, SMOOTHING_SAMPLE_COUNT);
      nanosPerByte += (sample - nanosPerByte) / rateSampleCount;
      // An interval starts with a request, so a burst of delayed responses cannot make a link fast.
      intervalNanos +=
          receivedAtNanos
              - (intervalBytes == 0 ? sentAtNanos : Math.max(sentAtNanos, lastResponseNanos));
      intervalBytes += byteCount;
      if (intervalBytes >= INTERVAL_BYTES) {
        intervalNanosPerByte = (double) intervalNanos / intervalBytes;
        wasFast |= isFast();
        intervalBytes = 0;
        intervalNanos = 0;
      }
    }
    deliveredBytes += byteCount;
    lastResponseNanos = receivedAtNanos;
  }

  public synchronized long getLastResponseNanos() {
    return lastResponseNanos;
  }

  public synchronized long getRoundTripNanos() {
    return minRoundTripNanos == Long.MAX_VALUE ? DEFAULT_ROUND_TRIP_NANOS : minRoundTripNanos;
  }

  /** Returns the time from now until {@code byteCount} bytes, if requested now, have arrived. */
  public synchronized long estimateDeliveryNanos(long byteCount) {
    return getRoundTripNanos() + (long) (byteCount * getNanosPerByte());
  }

  /**
   * Returns the outstanding bytes that keep the connection busy: twice the bandwidth-delay product,
   * where the delay includes a response's wait for the apply thread. Like TCP's, it at most doubles
   * per round trip at first.
   */
  public synchronized long getWindowBytes() {
    long delayNanos = 2 * getRoundTripNanos() + handlingDelayNanos + QUEUE_NANOS;
    return Math.min((long) (delayNanos / getNanosPerByte()), deliveredBytes);
  }

  /**
   * Returns how many peers, this one included, may be asked at once. Under loss, the part of a link
   * that one TCP connection fills shrinks with the round trip.
   */
  public int getParallelRequestCount() {
    return Math.clamp(
        getRoundTripNanos() / ROUND_TRIP_NANOS_PER_REQUEST + 2, 2, MAX_PARALLEL_REQUESTS);
  }

  /** Returns the size at which a request should aim. */
  public synchronized int getRangeBytes() {
    long byteCount = Math.min((long) (QUEUE_NANOS / getNanosPerByte()), deliveredBytes / 4);
    return Math.clamp(byteCount, MIN_RANGE_BYTES, MAX_CREDIT_BYTES / 4);
  }

  /** Returns whether the latest responses arrived at 8 MB/s or more. */
  public synchronized boolean isFast() {
    return intervalNanosPerByte <= FAST_NANOS_PER_BYTE;
  }

  public synchronized boolean hasMeasuredRateAbove(long bytesPerSecond) {
    return intervalNanosPerByte * bytesPerSecond < 1e9;
  }

  /** Records that the peer has measured the opposite direction as {@link #isFast fast}. */
  public synchronized void recordFastUpload() {
    wasFast = true;
  }

  /** Returns whether either direction has been fast since the link was established. */
  public synchronized boolean wasFast() {
    return wasFast;
  }

  /** Without a sample, assumes TCP's initial window per round trip. */
  private double getNanosPerByte() {
    return rateSampleCount > 0
        ? nanosPerByte
        : Math.max(FAST_NANOS_PER_BYTE, (double) getRoundTripNanos() / MIN_RATE_SAMPLE_BYTES);
  }
}
