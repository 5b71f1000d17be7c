package hometree.transport;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.transport.address.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Redials a peer through an outage of random length, in virtual time. */
class RedialerSimulationTest {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final Address ADDRESS = new Address("192.0.2.1", 7400);

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;
  private final ManualTaskRunner runner = new ManualTaskRunner(() -> nowNanos, tasks::add);
  private final SilenceClock clock = new SilenceClock(runner);
  private boolean isReachable;
  private boolean isLinked;
  private int attemptCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void silentEndOfAnOutageAddsAtMostFivePercent(int seed) {
    Random random = new Random(seed);
    Duration outage = Duration.ofSeconds(1L << random.nextInt(12));
    startRedialer(random);
    runFor(outage);
    assertThat(attemptCount).isLessThan(200 + (int) outage.toSeconds() / 10);

    isReachable = true;
    runFor(Duration.ofMillis(Math.clamp(outage.toMillis() / 20, 100, 20_000)).plus(STEP));
    assertThat(isLinked).isTrue();

    attemptCount = 0;
    runFor(Duration.ofMinutes(1));
    assertThat(attemptCount).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void probesOfAPeerThatRefusesCauseFewAttempts(int seed) {
    Redialer redialer = startRedialer(new Random(seed));
    runFor(Duration.ofMinutes(10));
    attemptCount = 0;
    for (int probeCount = 0; probeCount < 3000; probeCount++) {
      redialer.handleProbe(ADDRESS);
      runFor(Duration.ofMillis(200));
    }
    assertThat(attemptCount).isBetween(30, 100);

    isReachable = true;
    redialer.dialNow();
    runFor(STEP);
    assertThat(isLinked).isTrue();
  }

  @Test
  void eventsDuringAStallDoNotEachAddAnAttempt() {
    clock.start();
    Redialer redialer = startRedialer(new Random(0));
    for (int eventCount = 0; eventCount < 10; eventCount++) {
      nowNanos += Duration.ofSeconds(2).toNanos();
      redialer.dialNow();
    }
    List.copyOf(tasks).forEach(Runnable::run);
    // The clock counts the 0.1 s after each of its first two heartbeats as running time.
    assertThat(attemptCount).isEqualTo(2);
  }

  private Redialer startRedialer(Random random) {
    Redialer redialer =
        new Redialer(
            () -> isLinked,
            new TaskGroup(new Scheduler(runner, 1), "redialing", tasks::add),
            clock,
            () -> List.of(ADDRESS),
            () -> Duration.ZERO,
            (_, _) -> {
              attemptCount++;
              if (!isReachable) {
                throw new IOException("no route");
              }
              isLinked = true;
            },
            random);
    redialer.setEnabled(true);
    return redialer;
  }

  private void runFor(Duration duration) {
    for (long stepCount = duration.dividedBy(STEP); stepCount > 0; stepCount--) {
      nowNanos += STEP.toNanos();
      runner.runDueTimers();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }
}
