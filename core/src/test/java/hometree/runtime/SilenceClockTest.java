package hometree.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.sync.peer.FailureDetector;
import hometree.sync.peer.PeerChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SilenceClockTest {
  private final Queue<Runnable> networkTasks = new ArrayDeque<>();
  private long nowMillis;
  private final ManualTaskRunner runner =
      new ManualTaskRunner(() -> nowMillis * 1_000_000, networkTasks::add);
  private final SilenceClock clock = new SilenceClock(runner);

  @BeforeEach
  void startClock() {
    clock.start();
  }

  @Test
  void runningProcessCountsAllTime() {
    runFor(5000);
    assertThat(measureMillis()).isEqualTo(5000);
    runFor(60_000);
    assertThat(measureMillis()).isEqualTo(65_000);
  }

  @Test
  void stallDoesNotCountBeforeOrAfterItsHeartbeat() {
    measureMillis();
    runFor(500);
    nowMillis += 10_000;
    assertThat(measureMillis()).isEqualTo(600);
    runFor(1000);
    assertThat(measureMillis()).isBetween(1590L, 1600L);
    assertThat(clock.subtractStalls(Duration.ofMillis(900))).hasMillis(900);
  }

  @Test
  void stallOfAnIdleProcessDoesNotCount() {
    runFor(3050);
    nowMillis += 1200;
    assertThat(measureMillis()).isEqualTo(3100);
  }

  @Test
  void timeWithoutACarrierThreadDoesNotCount() {
    measureMillis();
    for (; nowMillis < 5000; nowMillis += 10) {
      runner.runDueTimers();
    }
    assertThat(measureMillis()).isEqualTo(100);
  }

  @Test
  void linkOutlastsAStallAndIsDeadAfterItsTimeoutOfRunningTime() {
    FailureDetector detector = new PeerChannel(0, clock).getFailureDetector();
    nowMillis += 20_000;
    assertThat(detector.isOverdue(0, nowMillis)).isFalse();
    runFor(7800);
    assertThat(detector.isDead(0, nowMillis)).isFalse();
    runFor(200);
    assertThat(detector.isDead(0, nowMillis)).isTrue();
  }

  private long measureMillis() {
    return clock.measureNanos(0) / 1_000_000;
  }

  private void runFor(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += 10;
      runner.runDueTimers();
      while (!networkTasks.isEmpty()) {
        networkTasks.remove().run();
      }
    }
  }
}
