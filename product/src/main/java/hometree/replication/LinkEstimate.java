package hometree.replication;

/**
 * Sizes bulk requests to one peer so that a response occupies the link for a bounded time, which is
 * how long a small change can queue behind it.
 */
final class LinkEstimate {
  private static final int MIN_CREDIT_BYTES = 16 << 10;
  private static final int INITIAL_CREDIT_BYTES = 48 << 10;
  static final int MAX_CREDIT_BYTES = 1 << 20;

  private static final long TARGET_RESPONSE_NANOS = 30_000_000;
  private static final long SHORT_RESPONSE_NANOS = 10_000_000;

  /** A busy peer on a fast link looks slow until its responses have grown. */
  private static final int SLOW_RESPONSES_BEFORE_SHORT = 4;

  private static final long FAST_BYTES_PER_SECOND = 8_000_000;

  /** One fast response may be a traffic shaper's initial burst. */
  private static final int FAST_RESPONSES_REQUIRED = 2;

  private int creditBytes = INITIAL_CREDIT_BYTES;
  private long roundTripNanos = Long.MAX_VALUE;
  private int consecutiveFastResponses;
  private int consecutiveSlowResponses;

  int getCreditBytes() {
    return creditBytes;
  }

  /**
   * Returns the credit for a time when small changes matter. On a slow link it shortens the queue
   * to a third, for a few percent of throughput: see {@code journal/edit-latency.md}.
   */
  int getLowLatencyCreditBytes() {
    if (consecutiveSlowResponses < SLOW_RESPONSES_BEFORE_SHORT) {
      return creditBytes;
    }
    long shortBytes =
        creditBytes * addRoundTrips(SHORT_RESPONSE_NANOS) / addRoundTrips(TARGET_RESPONSE_NANOS);
    return (int) Math.max(shortBytes, MIN_CREDIT_BYTES);
  }

  boolean isFast() {
    return consecutiveFastResponses >= FAST_RESPONSES_REQUIRED;
  }

  /** Returns 2 for a fast link, 0 for a slow one, and 1 while that is unknown. */
  int getRank() {
    return isFast() ? 2 : consecutiveSlowResponses >= FAST_RESPONSES_REQUIRED ? 0 : 1;
  }

  /** Returns the time after which a request counts as unanswered. */
  long getStallTimeoutMillis() {
    return 1000 + (roundTripNanos == Long.MAX_VALUE ? 0 : 4 * roundTripNanos / 1_000_000);
  }

  void recordResponse(long byteCount, long elapsedNanos) {
    if (byteCount < MIN_CREDIT_BYTES) {
      roundTripNanos = Math.min(roundTripNanos, elapsedNanos);
      return;
    }
    long bytesPerSecond = byteCount * 1_000_000_000 / Math.max(1, elapsedNanos);
    boolean isFast = bytesPerSecond >= FAST_BYTES_PER_SECOND;
    consecutiveFastResponses = isFast ? consecutiveFastResponses + 1 : 0;
    consecutiveSlowResponses = isFast ? 0 : consecutiveSlowResponses + 1;
    long target = bytesPerSecond * (addRoundTrips(TARGET_RESPONSE_NANOS) / 1000) / 1_000_000;
    creditBytes =
        Math.clamp(Math.min(target, 4L * creditBytes), MIN_CREDIT_BYTES, MAX_CREDIT_BYTES);
  }

  /** One request is outstanding per stream, so a response must outlast several round trips. */
  private long addRoundTrips(long responseNanos) {
    return responseNanos
        + (roundTripNanos == Long.MAX_VALUE ? 0 : 4 * Math.min(roundTripNanos, 100_000_000));
  }
}
