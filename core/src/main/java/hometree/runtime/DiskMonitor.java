package hometree.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a disk that has stopped answering, from the age of its unfinished calls. It has no thread
 * and does no I/O. Thread-safe.
 */
public final class DiskMonitor {
  private static final Duration SILENCE_THRESHOLD = Duration.ofSeconds(2);

  private final LongSupplier monotonicNanos;
  private final Duration blockedThreshold;
  private final Runnable onUnblocked;
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();
  private volatile long lastAnswerNanos;

  /** Work that a call runs on its own thread, and that does not wait for the disk. */
  @FunctionalInterface
  public interface Callback<E extends Exception> {
    void run() throws E;
  }

  /** One call into the disk's file system, confined to its thread. */
  public final class Call implements AutoCloseable {
    private volatile long startNanos = monotonicNanos.getAsLong();
    private volatile boolean isWaiting = true;

    private Call() {}

    /** Runs {@code callback}, then restarts the timing. */
    public <E extends Exception> void runUntimed(Callback<E> callback) throws E {
      recordAnswer();
      callback.run();
      startNanos = monotonicNanos.getAsLong();
      isWaiting = true;
    }

    @Override
    public void close() {
      calls.remove(this);
      if (isWaiting) {
        lastAnswerNanos = recordAnswer();
      }
    }

    private long recordAnswer() {
      isWaiting = false;
      long nowNanos = monotonicNanos.getAsLong();
      if (nowNanos - startNanos >= blockedThreshold.toNanos() && !isBlocked()) {
        onUnblocked.run();
      }
      return nowNanos;
    }
  }

  /**
   * Creates a monitor.
   *
   * @param blockedThreshold the age of a call from which the disk counts as blocked
   * @param onUnblocked runs when the last such call is answered, and must not block
   */
  DiskMonitor(LongSupplier monotonicNanos, Duration blockedThreshold, Runnable onUnblocked) {
    this.monotonicNanos = monotonicNanos;
    this.blockedThreshold = blockedThreshold;
    this.onUnblocked = onUnblocked;
    lastAnswerNanos = monotonicNanos.getAsLong();
  }

  public Call startCall() {
    Call call = new Call();
    calls.add(call);
    return call;
  }

  public boolean isBlocked() {
    return !calls.isEmpty() && getLongestDelay().compareTo(blockedThreshold) >= 0;
  }

  /** Returns the age of the oldest unanswered call, or zero. */
  public Duration getLongestDelay() {
    long nowNanos = monotonicNanos.getAsLong();
    long delayNanos = 0;
    for (Call call : calls) {
      if (call.isWaiting) {
        delayNanos = Math.max(delayNanos, nowNanos - call.startNanos);
      }
    }
    return Duration.ofNanos(delayNanos);
  }

  <T extends @Nullable Object> T timeCall(DiskQueue.Task<T> call) throws IOException {
    try (Call _ = startCall()) {
      return call.run();
    }
  }

  /** Returns whether a call has waited {@link #SILENCE_THRESHOLD}, in which no other has ended. */
  boolean isSilent() {
    return monotonicNanos.getAsLong() - lastAnswerNanos >= SILENCE_THRESHOLD.toNanos()
        && getLongestDelay().compareTo(SILENCE_THRESHOLD) >= 0;
  }
}
