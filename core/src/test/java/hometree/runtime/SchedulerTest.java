package hometree.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulerTest {
  private long nowMillis;
  private final ManualTaskRunner runner =
      new ManualTaskRunner(() -> nowMillis * 1_000_000, Runnable::run);
  private final Scheduler scheduler = new Scheduler(runner, 2);
  private final List<Long> startMillis = new ArrayList<>();

  @Test
  void signalsCoalesceAndAnIdleOrClosedJobHasNoTimer() {
    Job job = scheduler.createJob("job", WorkClass.MAINTENANCE, () -> startMillis.add(nowMillis));
    job.signalAfter(Duration.ofMillis(30));
    job.signalAfter(Duration.ofMillis(10));
    job.signalAfter(Duration.ofMillis(20));
    runUntil(100);
    assertThat(startMillis).containsExactly(10L);
    assertThat(runner.getTimerCount()).isZero();

    job.signal();
    job.close();
    assertThat(runner.getTimerCount()).isZero();
  }

  @Test
  void failedJobIsReportedAndRetriedWithBackoff() {
    scheduler
        .createJob(
            "saving",
            WorkClass.BLOCKING,
            () -> {
              startMillis.add(nowMillis);
              if (startMillis.size() < 4) {
                throw new StackOverflowError();
              }
            })
        .signal();

    runUntil(5000);
    assertThat(scheduler.getJobMonitor().listFailures())
        .singleElement()
        .asString()
        .startsWith("saving failed");
    runUntil(60_000);
    assertThat(startMillis).containsExactly(0L, 1000L, 3000L, 7000L);
    assertThat(scheduler.getJobMonitor().listFailures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"MAINTENANCE, false, 50", "MAINTENANCE, true, 1000", "REPLICATION, true, 50"})
  void onlyMaintenancePausesBetweenSlicesAndOnlyUnderLoad(
      WorkClass workClass, boolean isBusy, long expectedPeriodMillis) {
    if (isBusy) {
      scheduler.getLoad().startWaiter();
    }
    scheduler
        .createSlicedJob(
            "job",
            workClass,
            isSliceOver -> {
              startMillis.add(nowMillis);
              while (!isSliceOver.getAsBoolean()) {
                nowMillis++;
              }
              return startMillis.size() < 3;
            })
        .signal();

    runUntil(5000);
    assertThat(startMillis).containsExactly(0L, expectedPeriodMillis, 2 * expectedPeriodMillis);
  }

  @Test
  void skipPauseAffectsOnlyTheNextRun() {
    scheduler.getLoad().startWaiter();
    Job job =
        scheduler.createSlicedJob(
            "job",
            WorkClass.MAINTENANCE,
            _ -> {
              startMillis.add(nowMillis);
              nowMillis += 50;
              return startMillis.size() < 3;
            });
    job.skipPause();
    job.signal();

    runUntil(5000);
    assertThat(startMillis).containsExactly(0L, 50L, 1050L);
  }

  @Test
  void executorLimitsItsWorkersAndSurvivesAFailedTask() {
    Queue<Runnable> workers = new ArrayDeque<>();
    LimitedExecutor executor = new LimitedExecutor(workers::add, 1);
    executor.execute(() -> {
      throw new IllegalStateException();
    });
    executor.execute(() -> startMillis.add(nowMillis));

    assertThat(workers).hasSize(1);
    assertThatThrownBy(workers.remove()::run).isInstanceOf(IllegalStateException.class);
    workers.remove().run();
    assertThat(startMillis).hasSize(1);
  }

  @Test
  void concurrentSignalsAreNotLostAndRunsDoNotOverlap() throws InterruptedException {
    int signalCount = 100_000;
    AtomicInteger sentCount = new AtomicInteger();
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger overlapCount = new AtomicInteger();
    CountDownLatch lastSignalSeen = new CountDownLatch(1);
    Runnable work =
        () -> {
          overlapCount.addAndGet(runningCount.getAndIncrement());
          if (sentCount.get() == signalCount) {
            lastSignalSeen.countDown();
          }
          runningCount.decrementAndGet();
        };
    try (Job job = Scheduler.ofSystem().createJob("job", WorkClass.BLOCKING, work)) {
      IntStream.range(0, signalCount)
          .parallel()
          .forEach(_ -> {
            sentCount.incrementAndGet();
            job.signal();
          });
      assertThat(lastSignalSeen.await(1, TimeUnit.MINUTES)).isTrue();
    }
    assertThat(overlapCount).hasValue(0);
  }

  @Test
  void cancelledGroupDiscardsItsQueuedAndDelayedTasks() {
    Queue<Runnable> queuedTasks = new ArrayDeque<>();
    TaskGroup group = new TaskGroup(scheduler, "group", queuedTasks::add);
    group.execute(() -> startMillis.add(nowMillis));
    group.schedule(() -> startMillis.add(nowMillis), Duration.ofMillis(10));

    group.cancelTasks();
    queuedTasks.remove().run();
    assertThat(startMillis).isEmpty();
    assertThat(runner.getTimerCount()).isZero();
  }

  @Test
  void backoffTimerSlowsDownUntilTheNextActivity() {
    try (BackoffTimer timer =
        new BackoffTimer(scheduler, Duration.ofMillis(100), () -> startMillis.add(nowMillis))) {
      timer.start();
      runUntil(10_000);
      startMillis.clear();
      runUntil(20_000);
      assertThat(startMillis).hasSize(5);

      timer.recordActivity();
      runUntil(20_301);
      assertThat(startMillis).hasSize(8);
    }
    assertThat(runner.getTimerCount()).isZero();
  }

  @Test
  void backoffTimerStaysFastWhileClientsRead() {
    try (BackoffTimer timer =
        new BackoffTimer(scheduler, Duration.ofMillis(100), () -> startMillis.add(nowMillis))) {
      timer.start();
      while (nowMillis < 20_000) {
        scheduler.getLoad().recordActivity();
        runUntil(nowMillis + 1000);
      }
      assertThat(startMillis).hasSize(199);
    }
  }

  @Test
  void pollsSlowDownUntilTheNextCommit() {
    try (Job job =
        scheduler.createJob("job", WorkClass.BLOCKING, () -> startMillis.add(nowMillis))) {
      job.startPolling();
      runUntil(8_001);
      assertThat(startMillis).containsExactly(0L, 2_000L, 4_000L, 6_000L, 8_000L);

      runUntil(60_000);
      startMillis.clear();
      runUntil(100_000);
      assertThat(startMillis).hasSize(4);

      runUntil(101_000);
      startMillis.clear();
      scheduler.getLoad().recordActivity();
      runUntil(105_000);
      assertThat(startMillis).containsExactly(102_000L, 104_000L);
    }
    assertThat(runner.getTimerCount()).isZero();
  }

  private void runUntil(long endMillis) {
    for (; nowMillis < endMillis; nowMillis++) {
      runner.runDueTimers();
    }
  }
}
