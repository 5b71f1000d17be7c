package hometree.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hometree.testing.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TunnelLimiterTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final List<String> closedTunnels = new CopyOnWriteArrayList<>();
  private final TunnelLimiter limiter = new TunnelLimiter(3, nowNanos::get);

  @Test
  void newTunnelReplacesAnIdleOneButNoneThatIsActiveOrBeingDialed() throws IOException {
    acquirePermit("dialing", Duration.ZERO);
    acquirePermit("idle", Duration.ZERO).recordActivity();
    nowNanos.addAndGet(TunnelLimiter.MIN_IDLE_TIME.toNanos());
    acquirePermit("active", Duration.ZERO).recordActivity();

    acquirePermit("new", Duration.ZERO);
    assertThatIOException().isThrownBy(() -> acquirePermit("refused", Duration.ZERO));
    assertThat(closedTunnels).containsExactly("idle");
  }

  @Test
  void newTunnelWaitsForAnActiveOneToEnd() throws Exception {
    acquirePermit("first", Duration.ZERO).recordActivity();
    acquirePermit("second", Duration.ZERO).recordActivity();
    TunnelLimiter.Permit third = acquirePermit("third", Duration.ZERO);
    FutureTask<TunnelLimiter.Permit> waiter =
        new FutureTask<>(() -> acquirePermit("waiting", Duration.ofSeconds(1)));
    Thread thread = Thread.ofPlatform().start(waiter);
    Waiting.waitUntil("the tunnel waits", () -> thread.getState() == Thread.State.TIMED_WAITING);

    third.close();
    assertThat(waiter.get()).isNotNull();
    assertThat(closedTunnels).isEmpty();
  }

  private TunnelLimiter.Permit acquirePermit(String name, Duration timeout) throws IOException {
    return limiter.acquirePermit(timeout, () -> closedTunnels.add(name));
  }
}
