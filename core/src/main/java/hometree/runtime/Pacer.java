package hometree.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Applies the {@link LoadSignal}'s policy to one piece of background work. The work runs in slices,
 * at full speed while nobody waits for the device, and otherwise pauses after each slice. The time
 * of a slice includes its disk I/O, so a pause frees both the processor and the disk.
 *
 * <p>Work that can return between slices uses {@link #startSlice}, {@link #isSliceOver}, {@link
 * #finishSlice} and {@link #getDelay}, as a {@link Job} does. Work that has a thread of its own
 * calls {@link #yieldIfDue}. Thread-safe: threads that share a pacer pause together.
 */
public final class Pacer {
  static final Duration TIME_SLICE = Duration.ofMillis(50);

  private final TaskRunner runner;
  private final LoadSignal load;
  private final BooleanSupplier isAwaited;
  private final AtomicLong sleepNanos = new AtomicLong();
  private volatile Duration bulkWorkGap = Duration.ZERO;
  private volatile long sliceStartNanos;
  private volatile long pauseEndNanos = Long.MIN_VALUE;

  /** The time worked on a busy device since the last pause. Short runs add up to one slice. */
  private long usedNanos;

  Pacer(TaskRunner runner, LoadSignal load, BooleanSupplier isAwaited) {
    this.runner = runner;
    this.load = load;
    this.isAwaited = isAwaited;
    startSlice();
  }

  /** Makes the work also yield for {@code gap} after each step of bulk work. */
  void yieldToBulkWork(Duration gap) {
    bulkWorkGap = gap;
  }

  public void startSlice() {
    sliceStartNanos = runner.getMonotonicNanos();
  }

  /** Returns whether the slice has used its time, or a pause that was cut short applies again. */
  public boolean isSliceOver() {
    long nowNanos = runner.getMonotonicNanos();
    return nowNanos - sliceStartNanos >= TIME_SLICE.toNanos()
        || (nowNanos < pauseEndNanos && mustYield());
  }

  /** Charges the time since {@link #startSlice}, if the device is busy. */
  public synchronized void finishSlice() {
    long nowNanos = runner.getMonotonicNanos();
    if (nowNanos >= pauseEndNanos && mustYield()) {
      usedNanos += nowNanos - Math.max(sliceStartNanos, pauseEndNanos);
      if (usedNanos >= TIME_SLICE.toNanos()) {
        pauseEndNanos = load.reservePause(usedNanos);
        usedNanos = 0;
      }
    }
    sliceStartNanos = nowNanos;
  }

  /**
   * Returns zero if the next slice may start, or else when to call again. A pause ends early once
   * the device is idle or the work is awaited.
   */
  public Duration getDelay() {
    long nowNanos = runner.getMonotonicNanos();
    long endNanos = pauseEndNanos;
    return nowNanos < endNanos && mustYield()
        ? Duration.ofNanos(Math.min(endNanos - nowNanos, TIME_SLICE.toNanos()))
        : Duration.ZERO;
  }

  /**
   * If the slice is over, sleeps until the next one starts. The caller must hold no lock or pooled
   * thread that a request needs, unless that request makes the work awaited.
   */
  public void yieldIfDue() {
    if (isSliceOver()) {
      finishSlice();
      Duration delay = getDelay();
      while (delay.isPositive() && runner.trySleep(delay)) {
        delay = getDelay();
      }
      long finishNanos = sliceStartNanos;
      startSlice();
      sleepNanos.addAndGet(sliceStartNanos - finishNanos);
    }
  }

  /** Returns the total time for which {@link #yieldIfDue} has slept. */
  public Duration getSleepTime() {
    return Duration.ofNanos(sleepNanos.get());
  }

  private boolean mustYield() {
    return (load.isBusy() || load.hasBulkWorkWithin(bulkWorkGap)) && !isAwaited.getAsBoolean();
  }
}
