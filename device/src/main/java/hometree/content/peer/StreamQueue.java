package hometree.content.peer;

import hometree.content.Deadline;
import hometree.runtime.SystemTaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idle streams to one device, and the requests that wait for one of them or for their turn to
 * dial. See {@code journal/overload.md}. Thread-safe.
 */
public final class StreamQueue<C> {
  /** A quarter of the handshakes that a device accepts at once. */
  static final int MAX_DIAL_COUNT = 32;

  /**
   * A copy of many small files over a long path uses this many, and a new one takes three round
   * trips.
   */
  private static final int MAX_IDLE_COUNT = 48;

  private static final Duration SURPLUS_LIFETIME = Duration.ofSeconds(5);
  private static final Duration IDLE_LIFETIME = Protocol.IDLE_TIMEOUT.minusSeconds(10);
  private static final Duration SATURATED_DIAL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REAR_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Runs whenever a request has to go on waiting, and throws to end the wait. */
  public interface WaitCheck {
    void run() throws IOException;
  }

  private record IdleStream<C>(C connection, Deadline surplusExpiry, Deadline expiry) {}

  private final int lastingIdleCount;
  private final Consumer<C> closeStream;
  private final Deque<IdleStream<C>> idleStreams = new ArrayDeque<>();
  private final Deque<Thread> waiters = new ArrayDeque<>();
  private volatile long receiptNanos = System.nanoTime();
  private int dialCount;
  private boolean isExpiryScheduled;

  /** When to dial again, if the device has had no room for the latest new stream. */
  private @Nullable Deadline saturatedUntil;

  /** Idle streams beyond {@code lastingIdleCount} last only {@link #SURPLUS_LIFETIME}. */
  public StreamQueue(int lastingIdleCount, Consumer<C> closeStream) {
    this.lastingIdleCount = lastingIdleCount;
    this.closeStream = closeStream;
  }

  /**
   * Returns an idle stream, or null if the caller must dial one and then call {@link #endDial}.
   *
   * @param isRepeated whether the request has had its turn, and so goes before the others
   */
  public @Nullable C awaitTurn(boolean isRepeated, WaitCheck check) throws IOException {
    Thread thread = Thread.currentThread();
    synchronized (this) {
      var _ = isRepeated ? waiters.offerFirst(thread) : waiters.offerLast(thread);
    }
    try {
      for (boolean hasWaited = false; ; hasWaited = true) {
        if (hasWaited) {
          check.run();
        }
        boolean isFirst;
        synchronized (this) {
          closeExpired();
          if (streamEligibleWaiters().anyMatch(thread::equals)) {
            waiters.remove(thread);
            return claimIdleOrDial();
          }
          isFirst = thread.equals(waiters.peekFirst());
        }
        if (!hasWaited) {
          check.run();
        }
        LockSupport.parkNanos((isFirst ? IdleTimeout.POLL_INTERVAL : REAR_POLL_INTERVAL).toNanos());
      }
    } finally {
      synchronized (this) {
        waiters.remove(thread);
        wakeWaiters();
      }
    }
  }

  public synchronized void endDial() {
    dialCount--;
    wakeWaiters();
  }

  /** Notes that the device has had no room for a new stream. */
  public synchronized void recordSaturation() {
    saturatedUntil = Deadline.after(SATURATED_DIAL_INTERVAL);
  }

  /** Notes that the device serves a new stream. */
  public synchronized void recordAdmission() {
    saturatedUntil = null;
    wakeWaiters();
  }

  /** Returns how long ago the device last confirmed a request, on any stream. */
  public Duration getReceiptAge() {
    return Duration.ofNanos(System.nanoTime() - receiptNanos);
  }

  public void recordReceipt() {
    receiptNanos = System.nanoTime();
  }

  /** Returns whether the queue has taken ownership of {@code connection}. */
  public synchronized boolean offerIdle(C connection) {
    if (idleStreams.size() >= MAX_IDLE_COUNT + waiters.size()) {
      return false;
    }
    idleStreams.addLast(
        new IdleStream<>(
            connection, Deadline.after(SURPLUS_LIFETIME), Deadline.after(IDLE_LIFETIME)));
    scheduleExpiry();
    wakeWaiters();
    return true;
  }

  public synchronized void closeIdle() {
    idleStreams.forEach(idle -> closeStream.accept(idle.connection()));
    idleStreams.clear();
  }

  private Stream<Thread> streamEligibleWaiters() {
    int dialRoom = MAX_DIAL_COUNT - dialCount;
    if (saturatedUntil != null) {
      dialRoom = Math.min(dialRoom, saturatedUntil.hasPassed() ? 1 : 0);
    }
    return waiters.stream().limit(idleStreams.size() + dialRoom);
  }

  private @Nullable C claimIdleOrDial() {
    if (!idleStreams.isEmpty()) {
      return idleStreams.removeLast().connection();
    }
    if (saturatedUntil != null) {
      recordSaturation(); // One dial at a time tests for room.
    }
    dialCount++;
    return null;
  }

  /** The first one is woken in any case, because it pings the device for all of them. */
  private void wakeWaiters() {
    LockSupport.unpark(waiters.peekFirst());
    streamEligibleWaiters().forEach(LockSupport::unpark);
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && idleStreams.size() > lastingIdleCount) {
      isExpiryScheduled = true;
      SystemTaskRunner.executeAfter(SURPLUS_LIFETIME.dividedBy(4), this::runExpiry);
    }
  }

  private synchronized void runExpiry() {
    isExpiryScheduled = false;
    closeExpired();
    scheduleExpiry();
  }

  private void closeExpired() {
    for (IdleStream<C> oldest = idleStreams.peekFirst();
        oldest != null
            && (idleStreams.size() > lastingIdleCount ? oldest.surplusExpiry() : oldest.expiry())
                .hasPassed();
        oldest = idleStreams.peekFirst()) {
      closeStream.accept(idleStreams.removeFirst().connection());
    }
  }
}
