package hometree.http;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.runtime.BytePool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.Test;

class BulkIdleTimeoutTest {
  private static final Duration ORDINARY_TIMEOUT = Duration.ofMinutes(10);
  private static final int POOL_BYTES = 1024;

  @Test
  void timeoutIsShortOnlyWhileAnotherRequestWaits() throws Exception {
    ScheduledExecutorScheduler scheduler = new ScheduledExecutorScheduler();
    scheduler.start();
    BytePool pool = new BytePool(POOL_BYTES);
    BytePool.Reservation held = pool.reserveBytes(POOL_BYTES, Duration.ZERO);
    ByteArrayEndPoint socket = new ByteArrayEndPoint(scheduler, ORDINARY_TIMEOUT.toMillis());
    try (var _ = BulkIdleTimeout.start(socket, List.of(held), scheduler)) {
      assertThat(socket.getIdleTimeout()).isEqualTo(ORDINARY_TIMEOUT.toMillis());

      CompletableFuture<BytePool.Reservation> waiter =
          CompletableFuture.supplyAsync(
              () -> pool.reserveBytes(POOL_BYTES, ORDINARY_TIMEOUT), Thread.ofVirtual()::start);
      waitUntil(
          "the timeout is short",
          () -> socket.getIdleTimeout() == BulkIdleTimeout.CONTENDED_TIMEOUT.toMillis());

      held.close();
      waiter.join().close();
      waitUntil(
          "the timeout is restored", () -> socket.getIdleTimeout() == ORDINARY_TIMEOUT.toMillis());
    } finally {
      scheduler.stop();
    }
  }
}
