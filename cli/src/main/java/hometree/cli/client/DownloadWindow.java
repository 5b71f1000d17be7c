package hometree.cli.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Bounds the downloads that run at once. A small file takes a round trip, so a long path needs
 * many, but each one too many waits in the link's queue, in front of metadata. The limit therefore
 * follows the delay of the responses. See {@code journal/small-files.md}. Thread-safe.
 */
public final class DownloadWindow {
  public static final int MAX_COUNT = 48;
  private static final int MIN_COUNT = 4;

  /** A larger file fills the link by itself, and more of them would make the owner's disk seek. */
  private static final long MAX_SMALL_BYTES = 256 << 10;

  private static final int MAX_LARGE_COUNT = 2;
  private static final long TARGET_QUEUE_NANOS = Duration.ofMillis(40).toNanos();

  /** A lost packet or a new stream delays one response, and a queue delays all of these. */
  private static final int RECENT_DELAY_COUNT = 8;

  private static final double STEP_PER_RESPONSE = 0.5;

  private final Deque<Long> recentDelays = new ArrayDeque<>();
  private long minDelayNanos = Long.MAX_VALUE;
  private double limit = MIN_COUNT;
  private int runningCount;
  private int largeCount;

  /** Waits until a download of {@code size} bytes may start, and counts it as running. */
  public synchronized void startDownload(long size) throws InterruptedException {
    while (!hasRoom(size)) {
      wait();
    }
    runningCount++;
    largeCount += size > MAX_SMALL_BYTES ? 1 : 0;
  }

  /** Records that a response has begun {@code delayNanos} after its request. */
  public synchronized void recordResponse(long delayNanos) {
    if (recentDelays.size() == RECENT_DELAY_COUNT) {
      recentDelays.removeFirst();
    }
    recentDelays.add(delayNanos);
    long recentNanos = Collections.min(recentDelays);
    // At the lowest limit, a lasting delay is the path's own, as when the next owner is further.
    boolean isNewPath = limit == MIN_COUNT && recentDelays.size() == RECENT_DELAY_COUNT;
    minDelayNanos = isNewPath ? recentNanos : Math.min(minDelayNanos, recentNanos);
    boolean isQueueing = recentNanos - minDelayNanos > TARGET_QUEUE_NANOS;
    if (isQueueing) {
      limit = Math.max(limit - STEP_PER_RESPONSE, MIN_COUNT);
    } else if (runningCount >= limit / 2) {
      limit = Math.min(limit + STEP_PER_RESPONSE, MAX_COUNT);
      notifyAll();
    }
  }

  public synchronized void endDownload(long size) {
    runningCount--;
    largeCount -= size > MAX_SMALL_BYTES ? 1 : 0;
    notifyAll();
  }

  /** Waits until no download runs. */
  public synchronized void awaitDownloads() throws InterruptedException {
    while (runningCount > 0) {
      wait();
    }
  }

  synchronized boolean hasRoom(long size) {
    return runningCount < (int) limit && (size <= MAX_SMALL_BYTES || largeCount < MAX_LARGE_COUNT);
  }
}
