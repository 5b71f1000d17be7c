package hometree.scan.diff;

import hometree.runtime.Pacer;
import hometree.runtime.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Makes a full pass that finds nothing new yield to clients and peers. Its listings are set aside
 * during a pause, so the workers stay free for notified changes and for readers. A first scan, a
 * small volume and a pass that keeps finding changes never pause. Thread-safe.
 */
final class RescanPacer {
  /** How many entries a pass examines at full speed after its start and after each change. */
  private static final int MAX_UNPACED_ENTRIES = 10_000;

  private final Pacer pacer;
  private final Queue<Runnable> deferredListings = new ConcurrentLinkedQueue<>();

  /** Written only by the scanner's thread. */
  private volatile long unchangedEntryCount;

  /** {@code isAwaited} returns whether a caller waits for the scanner. */
  RescanPacer(Scheduler scheduler, BooleanSupplier isAwaited) {
    // No notification reports a change in a directory that the pass has not reached, so constant
    // load must not slow it.
    pacer =
        scheduler.createPacer(() ->
            unchangedEntryCount < MAX_UNPACED_ENTRIES
                || isAwaited.getAsBoolean()
                || !scheduler.getLoad().isUrgent());
  }

  void startPass() {
    unchangedEntryCount = 0;
  }

  void recordEntries(int entryCount, boolean hasChange) {
    unchangedEntryCount = hasChange ? 0 : unchangedEntryCount + entryCount;
  }

  /** Returns whether {@code listing} was set aside, instead of running now. */
  boolean tryDefer(Runnable listing) {
    if (pacer.isSliceOver()) {
      pacer.finishSlice();
    }
    return pacer.getDelay().isPositive() && deferredListings.add(listing);
  }

  /** Passes the deferred listings to {@code workers} if the pause has ended. */
  void resumeListings(Executor workers) {
    if (!deferredListings.isEmpty() && pacer.getDelay().isZero()) {
      pacer.startSlice();
      for (int count = deferredListings.size(); count > 0; count--) {
        workers.execute(deferredListings.remove());
      }
    }
  }
}
