package hometree.scan.diff;

import static hometree.scan.identity.EntryHistory.MOVE_WINDOW_MILLIS;

import hometree.scan.disk.ScanEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The wall clock's readings during the last move window of monotonic time. They keep a recent
 * timestamp recent after the wall clock has jumped forward.
 */
public final class WallClockHistory {
  private static final long WINDOW_NANOS = Duration.ofMillis(MOVE_WINDOW_MILLIS).toNanos();
  private static final long RESOLUTION_MILLIS = 1000;

  private record Reading(long monotonicNanos, long wallClockMillis) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  void recordReading(ScanEnvironment environment) {
    Reading now = new Reading(environment.getMonotonicNanos(), environment.getWallClockMillis());
    while (!readings.isEmpty()
        && now.monotonicNanos() - readings.getFirst().monotonicNanos() > WINDOW_NANOS) {
      readings.removeFirst();
    }
    if (readings.isEmpty()
        || Math.abs(now.wallClockMillis() - readings.getLast().wallClockMillis())
            >= RESOLUTION_MILLIS) {
      readings.add(now);
    }
  }

  /** Returns the lowest timestamp that a pass within the last move window can have written. */
  long computeMoveWindowStartMillis(ScanEnvironment environment) {
    recordReading(environment);
    return readings.stream()
        .mapToLong(reading -> reading.wallClockMillis() - RESOLUTION_MILLIS)
        .reduce(environment.getWallClockMillis() - MOVE_WINDOW_MILLIS, Math::min);
  }
}
