package hometree.http;

import hometree.runtime.BytePool.Reservation;
import java.time.Duration;
import java.util.List;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Shortens the idle timeout of a socket while another request waits for the heap that its request
 * holds. Otherwise a slow client may take its time. Thread-safe.
 */
final class BulkIdleTimeout implements AutoCloseable {
  /** A client that stalls must release its reservations before the others' wait ends. */
  static final Duration CONTENDED_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final EndPoint socket;
  private final List<Reservation> reservations;
  private final Scheduler scheduler;
  private long ordinaryMillis;
  private boolean isShortened;
  private boolean isClosed;

  private BulkIdleTimeout(EndPoint socket, List<Reservation> reservations, Scheduler scheduler) {
    this.socket = socket;
    this.reservations = reservations;
    this.scheduler = scheduler;
  }

  static BulkIdleTimeout start(
      EndPoint socket, List<Reservation> reservations, Scheduler scheduler) {
    BulkIdleTimeout timeout = new BulkIdleTimeout(socket, reservations, scheduler);
    timeout.pollReservations();
    return timeout;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    setShortened(false);
  }

  private synchronized void pollReservations() {
    if (!isClosed) {
      setShortened(reservations.stream().anyMatch(Reservation::isContended));
      scheduler.schedule(this::pollReservations, POLL_INTERVAL);
    }
  }

  private void setShortened(boolean value) {
    if (value == isShortened) {
      return;
    }
    isShortened = value;
    if (value) {
      ordinaryMillis = socket.getIdleTimeout();
    }
    socket.setIdleTimeout(value ? CONTENDED_TIMEOUT.toMillis() : ordinaryMillis);
  }
}
