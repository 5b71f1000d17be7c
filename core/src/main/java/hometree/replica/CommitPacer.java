package hometree.replica;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spaces commits while a scan runs and fsyncs are slow. On a rotating disk, back-to-back fsyncs
 * would take half of the time from the scan's reads. A local edit is never delayed. Thread-safe.
 * See {@code journal/crawl-on-a-slow-disk.md}.
 */
public final class CommitPacer {
  /** A faster fsync costs no seek. */
  private static final long MIN_SLOW_WRITE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(400).toNanos();
  private static final int PAUSE_FACTOR = 9;
  private static final long APPLY_NANOS_PER_CHANGE = 500;

  private final LongSupplier monotonicNanos;

  /** Their minimum counts, so that one stalled write delays nothing. */
  private final long[] recentWriteNanos = new long[4];

  private int nextWriteIndex;
  private int runningWriteCount;
  private long lastWriteEndNanos;
  private volatile @Nullable Long commitStartNanos;
  private volatile long scanEndNanos = Long.MIN_VALUE;

  CommitPacer(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Records that a scan is reading a disk. */
  public void recordScanStep() {
    scanEndNanos = monotonicNanos.getAsLong() + MAX_PAUSE_NANOS;
  }

  /** Returns the time that should lie between two commits. */
  public synchronized long getPauseNanos() {
    if (monotonicNanos.getAsLong() >= scanEndNanos) {
      return 0;
    }
    long writeNanos = Arrays.stream(recentWriteNanos).min().orElseThrow();
    return writeNanos < MIN_SLOW_WRITE_NANOS
        ? 0
        : Math.min(PAUSE_FACTOR * writeNanos, MAX_PAUSE_NANOS);
  }

  /** Returns the number of changes that can be applied during one durable write. */
  synchronized long getChangesPerWrite() {
    return Arrays.stream(recentWriteNanos).min().orElseThrow() / APPLY_NANOS_PER_CHANGE;
  }

  /**
   * Returns the delay of received edits. Their pause is longer, so that they share a save's fsync.
   */
  synchronized long getDelayNanos() {
    long pauseNanos = getPauseNanos() * 5 / 4;
    return Math.clamp(lastWriteEndNanos + pauseNanos - monotonicNanos.getAsLong(), 0, pauseNanos);
  }

  /**
   * Runs {@code write}, which calls fsync, ahead of the threads that call {@link #awaitSlowWrites}.
   */
  public <T extends @Nullable Object> T runWrite(Supplier<T> write) {
    addRunningWrites(1);
    try {
      return write.get();
    } finally {
      addRunningWrites(-1);
    }
  }

  /**
   * Blocks a scan's reader during a slow fsync, each step of which would queue behind its reads.
   */
  @SuppressWarnings("WaitNotInLoop") // An early return only lets one more read pass.
  public synchronized void awaitSlowWrites() {
    try {
      if (runningWriteCount > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, getPauseNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Like {@link #runWrite}, for the write of a commit, whose duration sets the pause. */
  void runCommit(Runnable write) {
    long startNanos = monotonicNanos.getAsLong();
    commitStartNanos = startNanos;
    try {
      runWrite(() -> {
        write.run();
        return true;
      });
    } finally {
      commitStartNanos = null;
    }
    recordWrite(startNanos);
  }

  /** Returns the age of the running commit's write, or zero. */
  public Duration getCommitDelay() {
    Long startNanos = commitStartNanos;
    return Duration.ofNanos(startNanos == null ? 0 : monotonicNanos.getAsLong() - startNanos);
  }

  private synchronized void addRunningWrites(int count) {
    runningWriteCount += count;
    if (runningWriteCount == 0) {
      notifyAll();
    }
  }

  private synchronized void recordWrite(long startNanos) {
    lastWriteEndNanos = monotonicNanos.getAsLong();
    recentWriteNanos[nextWriteIndex] = lastWriteEndNanos - startNanos;
    nextWriteIndex = (nextWriteIndex + 1) % recentWriteNanos.length;
  }
}
