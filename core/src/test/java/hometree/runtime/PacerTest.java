package hometree.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The share of a manual clock's time that background work gets. */
class PacerTest {
  private long nowMillis;
  private final ManualTaskRunner runner =
      new ManualTaskRunner(() -> nowMillis * 1_000_000, Runnable::run);
  private final Scheduler scheduler = new Scheduler(runner, 2);
  private final LoadSignal load = scheduler.getLoad();

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void allWorkSharesATwentiethOfAReconnectionAndAThirdOfConstantLoad(int jobCount) {
    load.startWaiter();
    Pacer[] pacers = new Pacer[jobCount];
    Arrays.setAll(pacers, _ -> scheduler.createPacer(() -> false));

    long[] urgentMillis = runUntil(30_000, pacers);
    assertThat(Arrays.stream(urgentMillis).sum()).isBetween(1400L, 1700L);
    runUntil(35_000, pacers);
    long[] sustainedMillis = runUntil(65_000, pacers);
    for (int index = 0; index < jobCount; index++) {
      assertThat(urgentMillis[index]).isGreaterThan(1200 / jobCount);
      assertThat(sustainedMillis[index] * jobCount).isBetween(9500L, 10_500L);
    }
  }

  @Test
  void pauseEndsWhenTheClientHasLeft() {
    LoadSignal.Waiter waiter = load.startWaiter();
    Pacer pacer = scheduler.createPacer(() -> false);
    assertThat(runUntil(100, pacer)).containsExactly(50);
    waiter.close();
    assertThat(runUntil(400, pacer)).containsExactly(0);
    assertThat(runUntil(900, pacer)).containsExactly(500);
  }

  @Test
  void awaitedWorkNeverPauses() {
    load.startWaiter();
    assertThat(runUntil(1000, scheduler.createPacer(() -> true))).containsExactly(1000);
  }

  @Test
  void shortRequestsAndCommitsLeaveMostOfTheTime() {
    Pacer pacer = scheduler.createPacer(() -> false);
    long workMillis = 0;
    for (int count = 0; count < 100; count++) {
      load.recordBulkWork();
      try (var _ = load.startWaiter()) {
        nowMillis += 2;
      }
      workMillis += runUntil(nowMillis + 98, pacer)[0];
    }
    assertThat(workMillis).isGreaterThan(9000);
  }

  @Test
  void workThatYieldsToBulkWorkGetsAThirdOfACrawl() {
    Pacer pacer = scheduler.createPacer(() -> false);
    pacer.yieldToBulkWork(Duration.ofSeconds(10));
    load.recordBulkWork();
    assertThat(runUntil(9000, pacer)).containsExactly(3000);
  }

  @Test
  void backlogIsLoadAndShortGapsDoNotKeepItUrgent() {
    for (; nowMillis < 29_000; nowMillis += 100) {
      load.recordBacklog();
      assertThat(load.isUrgent()).isTrue();
    }
    for (; nowMillis < 40_000; nowMillis += 600) {
      load.recordBacklog();
    }
    load.recordBacklog();
    assertThat(load.isBusy()).isTrue();
    assertThat(load.isUrgent()).isFalse();

    nowMillis += 10_000;
    load.recordBacklog();
    assertThat(load.isUrgent()).isTrue();
  }

  @Test
  void longSliceDelaysNoWorkBeyondTheMaximumPause() {
    load.startWaiter();
    Pacer pacer = scheduler.createPacer(() -> false);
    nowMillis += Duration.ofMinutes(10).toMillis();
    pacer.finishSlice();
    assertThat(runUntil(nowMillis + LoadSignal.MAX_PAUSE.toMillis() + 50, pacer))
        .containsExactly(50);
  }

  /** Runs each pacer's work in steps of 1 ms, on a processor of its own, and returns its time. */
  private long[] runUntil(long endMillis, Pacer... pacers) {
    long[] workMillis = new long[pacers.length];
    while (nowMillis < endMillis) {
      Pacer[] running =
          Arrays.stream(pacers).filter(pacer -> pacer.getDelay().isZero()).toArray(Pacer[]::new);
      Arrays.stream(running).forEach(Pacer::startSlice);
      nowMillis++;
      for (Pacer pacer : running) {
        pacer.finishSlice();
        workMillis[Arrays.asList(pacers).indexOf(pacer)]++;
      }
    }
    return workMillis;
  }
}
