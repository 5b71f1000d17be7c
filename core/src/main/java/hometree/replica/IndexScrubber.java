package hometree.replica;

import hometree.index.RecordTable;
import hometree.runtime.Pacer;
import java.util.function.Supplier;

/**
 * Verifies every page of the index soon after a start, or after a client has read from it. See
 * {@code journal/index-integrity.md}. Thread-safe.
 */
final class IndexScrubber {
  /** The pause after a scrub, as a multiple of its duration: at most 1% of a core and the disk. */
  private static final int PAUSE_FACTOR = 100;

  /** A scrub during which the process was frozen appears to have taken hours. */
  private static final long MAX_PAUSE_MILLIS = 120_000;

  /** The first requests after a start need the processors and the disk. */
  private static final long START_DELAY_MILLIS = 3000;

  private final Environment environment;
  private volatile boolean hasUnverifiedRead;
  private volatile long nextScrubAtMillis = Long.MIN_VALUE;

  IndexScrubber(Environment environment) {
    this.environment = environment;
  }

  /** Declares that the start has not verified every page of the image. */
  void recordUnverifiedImage() {
    nextScrubAtMillis = environment.getMonotonicMillis() + START_DELAY_MILLIS;
    hasUnverifiedRead = true;
  }

  void recordRead() {
    if (!hasUnverifiedRead) {
      hasUnverifiedRead = true;
    }
  }

  boolean isScrubDue(long nowMillis) {
    return hasUnverifiedRead && nowMillis >= nextScrubAtMillis;
  }

  /**
   * Throws {@link hometree.index.DamagedIndexException} if a page is damaged.
   *
   * @param currentTable is called once the reads count as verified, so that none used a later table
   */
  void scrubTable(Supplier<RecordTable> currentTable) {
    hasUnverifiedRead = false;
    Pacer pacer = environment.scheduler().createPacer(() -> false);
    long startMillis = environment.getMonotonicMillis();
    currentTable.get().verifyPages(pacer::yieldIfDue);
    long endMillis = environment.getMonotonicMillis();
    long workMillis = endMillis - startMillis - pacer.getSleepTime().toMillis();
    nextScrubAtMillis = endMillis + Math.min(MAX_PAUSE_MILLIS, PAUSE_FACTOR * workMillis);
  }
}
