package hometree.runtime;

import java.time.Duration;

/** The clock, timer and threads below a {@link Scheduler}. The simulator replaces them. */
public interface TaskRunner {
  /** A pending call of a callback. */
  interface Timer {
    /** Prevents the call unless it has started. */
    void cancel();
  }

  long getMonotonicNanos();

  /** Runs {@code task} without waiting for other tasks to end. */
  void execute(WorkClass workClass, Runnable task);

  /** Calls {@code callback}, which must not block, after {@code delayNanos}; never directly. */
  Timer startTimer(long delayNanos, Runnable callback);

  /** Blocks for {@code duration}. Returns false if interrupted, or if the clock is simulated. */
  default boolean trySleep(Duration duration) {
    return false;
  }
}
