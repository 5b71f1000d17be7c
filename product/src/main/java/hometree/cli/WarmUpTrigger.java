package hometree.cli;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Delays the warm-up. Its methods throw {@link CancellationException} on an interrupt. */
final class WarmUpTrigger {
  /** The contract of {@link Thread#sleep(Duration)}. */
  @FunctionalInterface
  interface Sleeper {
    void sleepFor(Duration duration) throws InterruptedException;
  }

  /** In a smaller tree, interpreted code answers within a few milliseconds. */
  static final int MIN_FILE_COUNT = 500_000;

  private static final Duration SIZE_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(25);

  private final LongSupplier getFileCount;
  private final BooleanSupplier isIdle;
  private final Sleeper sleeper;

  WarmUpTrigger(LongSupplier getFileCount, BooleanSupplier isIdle, Sleeper sleeper) {
    this.getFileCount = getFileCount;
    this.isIdle = isIdle;
    this.sleeper = sleeper;
  }

  /** Returns once the tree has had {@link #MIN_FILE_COUNT} files and the device is idle. */
  void waitUntilDue() {
    while (getFileCount.getAsLong() < MIN_FILE_COUNT) {
      sleepFor(SIZE_POLL_INTERVAL);
    }
    waitUntilIdle();
  }

  void waitUntilIdle() {
    while (Thread.currentThread().isInterrupted() || !isIdle.getAsBoolean()) {
      sleepFor(IDLE_POLL_INTERVAL);
    }
  }

  private void sleepFor(Duration duration) {
    try {
      sleeper.sleepFor(duration);
    } catch (InterruptedException _) {
      throw new CancellationException("the device is stopping");
    }
  }
}
