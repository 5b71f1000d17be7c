package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.bench.scenario.Rounds;
import hometree.harness.process.LocalHousehold;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/**
 * T15: the job of a quiet household, all of which passes through a relay. Its laptop returns with a
 * backlog, makes an edit, and reads from the NAS.
 */
final class QuietJob {
  static final String ALONE_BEFORE = "alone_before";
  static final String TOGETHER = "together";
  static final String ALONE_AFTER = "alone_after";

  private static final List<String> STEPS = List.of("return", "edit", "read", "all");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Lets a link count as stable, and the household's share of the relay's rate refill. */
  private static final Duration ROUND_GAP = Duration.ofMillis(1_100);

  private final FleetHousehold household;
  private final CoreShares cores;
  private final FleetMember laptop;
  private final LargeFileReader reader;
  private final Samples samples = new Samples();

  QuietJob(FleetHousehold household, CoreShares cores) {
    this.household = household;
    this.cores = cores;
    laptop = household.listAwayLaptops().getFirst();
    reader = new LargeFileReader(laptop, household.getNas());
  }

  void runRounds(String condition, int roundCount) {
    int endCount = household.getMarkerCount() + 2 * roundCount;
    runRoundsWhile(condition, () -> household.getMarkerCount() < endCount);
  }

  /** Runs at least one round, on a platform thread that no other client delays. */
  void runRoundsWhile(String condition, BooleanSupplier isRunning) {
    FutureTask<Boolean> rounds =
        new FutureTask<>(
            () -> {
              cores.confineQuietThread();
              do {
                runRound(condition);
              } while (isRunning.getAsBoolean());
            },
            true);
    Thread.ofPlatform().daemon().start(rounds);
    Concurrency.getResult(rounds);
  }

  /** Returns the times, and each step's median under load over its lower median alone. */
  ObjectNode summarizeRounds() {
    ObjectNode summary = samples.summarizeSamples();
    ObjectNode slowdowns = summary.putObject("slowdown");
    for (String step : STEPS) {
      slowdowns.put(
          step,
          Rounds.computeRatio(
              computeMedian(TOGETHER, step),
              Math.min(computeMedian(ALONE_BEFORE, step), computeMedian(ALONE_AFTER, step))));
    }
    return summary;
  }

  private double computeMedian(String condition, String step) {
    return samples.computePercentile(condition + "_" + step, 50);
  }

  private void runRound(String condition) {
    laptop.getClient().pauseSync();
    laptop.createBacklog(household.plan.backlogSize());
    household.writeMarker(laptop);
    double seconds =
        timeStep(
            condition + "_return",
            () -> {
              laptop.getClient().resumeSync();
              waitForMarkers();
            });
    seconds +=
        timeStep(
            condition + "_edit",
            () -> {
              household.writeMarker(laptop);
              waitForMarkers();
            });
    seconds += timeStep(condition + "_read", reader::readRange);
    samples.addSample(condition + "_all", Math.round(seconds * 1e4) / 1e4);
    Concurrency.sleep(ROUND_GAP);
  }

  private double timeStep(String label, Runnable step) {
    long startNanos = System.nanoTime();
    step.run();
    double seconds = Math.round((System.nanoTime() - startNanos) / 1e5) / 1e4;
    samples.addSample(label, seconds);
    return seconds;
  }

  private void waitForMarkers() {
    for (FleetMember member : household.members) {
      Concurrency.waitUntil(
          () -> member + " to list every marker",
          LocalHousehold.CONVERGENCE_TIMEOUT,
          POLL_INTERVAL,
          () -> FleetHousehold.countMarkers(member) == household.getMarkerCount());
    }
  }
}
