package hometree.harness.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in order of time, then of scheduling. */
final class EventQueue {
  private record Event(long timeMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(timeMicros, other.timeMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  static final long MILLISECOND = 1000;
  static final long SECOND = 1000 * MILLISECOND;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long eventCount;
  private int depth;

  long getNowMicros() {
    return nowMicros;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns the number of events that are running, one inside the other. */
  int getDepth() {
    return depth;
  }

  void schedule(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  void runFor(long durationMicros) {
    runUntil(() -> false, durationMicros);
  }

  /** Returns whether {@code condition} came to hold in time. An event may call this too. */
  boolean runUntil(BooleanSupplier condition, long timeoutMicros) {
    long end = nowMicros + timeoutMicros;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeMicros() > end) {
        nowMicros = Math.max(nowMicros, end);
        return false;
      }
      Event event = events.remove();
      nowMicros = event.timeMicros();
      depth++;
      try {
        event.action().run();
      } finally {
        depth--;
      }
    }
    return true;
  }
}
