package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import hometree.harness.identity.PromiseOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds on all cores, and prints each failure at once, then the totals. */
@Command(
    name = "simulate",
    description = "Check the promises in deterministic simulations of faulty households.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int SEEDS_PER_PROGRESS_LINE = 1000;
  private static final int MAX_MESSAGE_LENGTH = 600;

  @Parameters(index = "0", paramLabel = "FIRST_SEED")
  long firstSeed;

  @Parameters(
      index = "1",
      paramLabel = "SEED_COUNT",
      description = "With 1, prints the log and the failure's stack trace.")
  int seedCount;

  @Option(
      names = "--scenario",
      description = "${COMPLETION-CANDIDATES} (default: all, for each seed).")
  List<Scenario> scenarios = List.of(Scenario.values());

  @Option(names = "--threads", description = "Seeds that run at once (default: one per core).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Fail a seed whose scenario takes longer (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 300;

  @Mixin PromiseOptions promiseOptions = new PromiseOptions();

  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  @Override
  public Integer call() {
    Logger.getLogger("").setLevel(seedCount == 1 ? Level.INFO : Level.OFF);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      LongStream.range(firstSeed, firstSeed + seedCount)
          .forEach(seed -> executor.execute(() -> runSeed(seed)));
    }
    totals.forEach((name, count) -> System.out.println(name + ": " + count));
    failures.values().stream()
        .collect(
            Collectors.groupingBy(
                failure ->
                    failure instanceof InvariantViolation violation
                        ? violation.getInvariant()
                        : failure.getClass().getSimpleName(),
                TreeMap::new,
                Collectors.counting()))
        .forEach(
            (cause, count) -> System.out.println("seeds that fail on " + cause + ": " + count));
    System.out.println((seedCount - failures.size()) + " passed, " + failures.size() + " failed");
    return failures.isEmpty() ? 0 : 1;
  }

  private void runSeed(long seed) {
    if (seed > firstSeed && seed % SEEDS_PER_PROGRESS_LINE == 0) {
      System.err.println("starting seed " + seed);
    }
    try {
      for (Scenario scenario : scenarios) {
        SeedTimeout.runWithTimeout(
                Duration.ofSeconds(timeoutSeconds),
                () -> scenario.runSeed(seed, promiseOptions.getPromises()))
            .forEach((name, count) -> totals.merge(name, count, Long::sum));
      }
    } catch (Error | RuntimeException e) {
      failures.put(seed, e);
      printFailure(seed, e);
    }
  }

  private void printFailure(long seed, Throwable failure) {
    String message = failure.toString();
    System.out.println(
        "seed "
            + seed
            + ": "
            + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    if (seedCount == 1) {
      failure.printStackTrace(System.out);
    }
  }
}
