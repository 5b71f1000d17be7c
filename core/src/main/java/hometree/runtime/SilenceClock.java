package hometree.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long another device has been silent. It stops while this process is stalled, by a
 * signal, a collection or a lack of processor time, because a reply may then wait unread. A stall
 * shows as a late heartbeat. See {@code journal/overload.md}. Thread-safe.
 */
public final class SilenceClock {
  /** The clock of this process, which its transport starts. */
  public static final SilenceClock SYSTEM = new SilenceClock(SystemTaskRunner.INSTANCE);

  /** Is never started, and so suits times of any clock, such as a simulator's. */
  public static final SilenceClock WITHOUT_STALLS = new SilenceClock(SystemTaskRunner.INSTANCE);

  /** An unnoticed stall is shorter than this, and so than every timeout. */
  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The interval between heartbeats during a wait, and the delay from which one is late. */
  private static final long ACTIVE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Consecutive stalls are an interval apart, so these cover the longest timeout. */
  private static final int MAX_STALL_COUNT = 128;

  private record Stall(long startNanos, long endNanos) {
    long measureOverlapNanos(long fromNanos, long toNanos) {
      return Math.max(0, Math.min(endNanos, toNanos) - Math.max(startNanos, fromNanos));
    }
  }

  private final TaskRunner runner;
  private final Deque<Stall> stalls = new ArrayDeque<>();
  private TaskRunner.@Nullable Timer timer;
  private boolean isActive;
  private long heartbeatNanos;
  private long activeUntilNanos;

  /** Creates a clock that notices no stall before {@link #start}. */
  public SilenceClock(TaskRunner runner) {
    this.runner = runner;
    activeUntilNanos = runner.getMonotonicNanos();
  }

  /** Starts the heartbeats, which never end. Idempotent. */
  public synchronized void start() {
    if (timer == null) {
      scheduleHeartbeat(runner.getMonotonicNanos());
    }
  }

  /** Returns the part of the last {@code age} in which this process was running. */
  public Duration subtractStalls(Duration age) {
    long nowNanos = runner.getMonotonicNanos();
    return Duration.ofNanos(measureNanos(nowNanos - age.toNanos(), nowNanos));
  }

  /** Returns how long this process has been running since the monotonic time {@code startNanos}. */
  public long measureNanos(long startNanos) {
    return measureNanos(startNanos, runner.getMonotonicNanos());
  }

  /** Returns how long this process was running between two monotonic times. */
  public synchronized long measureNanos(long startNanos, long endNanos) {
    long runningNanos = endNanos - startNanos;
    if (timer == null) {
      return runningNanos;
    }
    long nowNanos = runner.getMonotonicNanos();
    activeUntilNanos = nowNanos + IDLE_INTERVAL_NANOS;
    if (!isActive) {
      timer.cancel();
      recordHeartbeat(heartbeatNanos);
    }
    for (Stall stall : stalls) {
      runningNanos -= stall.measureOverlapNanos(startNanos, endNanos);
    }
    // After a stall, the caller may run before the heartbeat.
    Stall current = findCurrentStall(nowNanos);
    return runningNanos - (current == null ? 0 : current.measureOverlapNanos(startNanos, endNanos));
  }

  private @Nullable Stall findCurrentStall(long nowNanos) {
    long dueNanos = heartbeatNanos + getIntervalNanos();
    return nowNanos - dueNanos > ACTIVE_INTERVAL_NANOS
        ? new Stall(heartbeatNanos + ACTIVE_INTERVAL_NANOS, nowNanos)
        : null;
  }

  /** {@code previousNanos} identifies the timer, which may have been cancelled too late. */
  private synchronized void recordHeartbeat(long previousNanos) {
    if (previousNanos != heartbeatNanos) {
      return;
    }
    long nowNanos = runner.getMonotonicNanos();
    Stall stall = findCurrentStall(nowNanos);
    if (stall != null) {
      if (stalls.size() == MAX_STALL_COUNT) {
        stalls.removeFirst();
      }
      stalls.add(stall);
      activeUntilNanos = nowNanos + IDLE_INTERVAL_NANOS;
    }
    scheduleHeartbeat(nowNanos);
  }

  /** During a wait, a heartbeat queues for a carrier thread, as the readers of the links do. */
  private void scheduleHeartbeat(long nowNanos) {
    heartbeatNanos = nowNanos;
    isActive = nowNanos - activeUntilNanos < 0;
    Runnable heartbeat = () -> recordHeartbeat(nowNanos);
    timer =
        runner.startTimer(
            getIntervalNanos(),
            isActive ? () -> runner.execute(WorkClass.NETWORK, heartbeat) : heartbeat);
  }

  private long getIntervalNanos() {
    return isActive ? ACTIVE_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
  }
}
