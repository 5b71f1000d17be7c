package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.process.ThreadTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Samples the kernel's counters of one device process, to show where a round's time goes. */
final class ActivitySampler {
  private static final String APPLY_THREAD_NAME = "apply";
  private static final String TCP_ESTABLISHED = "01";
  private static final int STOLEN_TIME_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  private record Sample(
      double seconds, Map<String, ThreadTimes> threads, long networkBytes, double stolenSeconds) {}

  private final long processId;
  private final int coreCount;
  private final DeviceOptions options;
  private final Instant start;
  private final List<Sample> samples = new ArrayList<>();
  private final Set<String> initialConnections;
  private final CompletableFuture<Void> sampling;
  private @Nullable Double linkSeconds;
  private volatile boolean isStopped;

  /** Takes a sample at {@code start}, and then one per interval. */
  ActivitySampler(long processId, int coreCount, DeviceOptions options, Instant start) {
    this.processId = processId;
    this.coreCount = coreCount;
    this.options = options;
    this.start = start;
    initialConnections = listPeerConnections();
    sampling = CompletableFuture.runAsync(this::takeSamples, Thread.ofPlatform().daemon()::start);
  }

  private void takeSamples() {
    for (long index = 0; !isStopped; index++) {
      Concurrency.sleepUntil(start.plusNanos((long) (index * Activity.INTERVAL_SECONDS * 1e9)));
      double seconds = Duration.between(start, Instant.now()).toNanos() / 1e9;
      samples.add(
          new Sample(
              seconds, ThreadTimes.readAll(processId), readNetworkBytes(), readStolenSeconds()));
      if (linkSeconds == null && !initialConnections.containsAll(listPeerConnections())) {
        linkSeconds = roundToMillis(seconds);
      }
      index = Math.max(index, (long) (seconds / Activity.INTERVAL_SECONDS));
    }
  }

  /** Returns the activity of the whole round, and the threads' times up to {@code endSeconds}. */
  ObjectNode stopAndSummarize(double endSeconds) {
    isStopped = true;
    sampling.join();
    StringBuilder activity = new StringBuilder();
    Map<String, Double> runSeconds = new TreeMap<>();
    Map<String, Double> queuedSeconds = new TreeMap<>();
    double stolenSeconds = 0;
    for (int index = 1; index < samples.size(); index++) {
      Sample before = samples.get(index - 1);
      Sample after = samples.get(index);
      List<ThreadTimes> threads = subtractTimes(after, before);
      char symbol = classifyInterval(before, after, threads).symbol;
      while (activity.length() < Math.round(after.seconds / Activity.INTERVAL_SECONDS)) {
        activity.append(symbol);
      }
      if (before.seconds < endSeconds) {
        stolenSeconds += after.stolenSeconds - before.stolenSeconds;
        for (ThreadTimes thread : threads) {
          runSeconds.merge(thread.poolName(), thread.runNanos() / 1e9, Double::sum);
          queuedSeconds.merge(thread.poolName(), thread.queuedNanos() / 1e9, Double::sum);
        }
      }
    }
    ObjectNode figures = Json.createObject().put("activity", activity.toString());
    if (linkSeconds != null) {
      figures.put("link_seconds", linkSeconds);
    }
    figures.put("core_count", coreCount).put("stolen_seconds", roundToMillis(stolenSeconds));
    putTimes(figures.putObject("cpu_seconds"), runSeconds);
    putTimes(figures.putObject("queued_seconds"), queuedSeconds);
    return figures;
  }

  private Activity classifyInterval(Sample before, Sample after, List<ThreadTimes> threads) {
    double seconds = after.seconds - before.seconds;
    long runNanos = threads.stream().mapToLong(ThreadTimes::runNanos).sum();
    long applyNanos =
        threads.stream()
            .filter(thread -> thread.poolName().equals(APPLY_THREAD_NAME))
            .mapToLong(thread -> thread.runNanos() + thread.queuedNanos())
            .sum();
    return Activity.classify(
        threads.stream().anyMatch(ThreadTimes::isBlockedOnDisk),
        Math.max(runNanos / coreCount, applyNanos) / 1e9 / seconds,
        (after.networkBytes - before.networkBytes) / seconds);
  }

  private static List<ThreadTimes> subtractTimes(Sample after, Sample before) {
    ThreadTimes newThread = new ThreadTimes("", 0, 0, false);
    List<ThreadTimes> differences = new ArrayList<>();
    after.threads.forEach((id, times) -> {
      ThreadTimes earlier = before.threads.getOrDefault(id, newThread);
      differences.add(
          new ThreadTimes(
              times.poolName(),
              times.runNanos() - earlier.runNanos(),
              times.queuedNanos() - earlier.queuedNanos(),
              times.isBlockedOnDisk()));
    });
    return differences;
  }

  private static void putTimes(ObjectNode target, Map<String, Double> secondsByPool) {
    secondsByPool.forEach((poolName, seconds) -> {
      if (roundToMillis(seconds) > 0) {
        target.put(poolName, roundToMillis(seconds));
      }
    });
  }

  /** Returns the address pairs of the established connections from or to a peer port. */
  private Set<String> listPeerConnections() {
    String port = ":%04X".formatted(options.getPeerPort());
    return List.of("/proc/net/tcp", "/proc/net/tcp6").stream()
        .flatMap(path -> readTable(path).stream())
        .filter(row -> row[3].equals(TCP_ESTABLISHED))
        .filter(row -> row[1].endsWith(port) || row[2].endsWith(port))
        .map(row -> row[1] + row[2])
        .collect(Collectors.toSet());
  }

  /** Returns the bytes that the interface has received and sent. */
  private long readNetworkBytes() {
    return readTable("/proc/net/dev").stream()
        .filter(row -> row[0].equals(options.interfaceName + ":"))
        .mapToLong(row -> Long.parseLong(row[1]) + Long.parseLong(row[9]))
        .sum();
  }

  /** Returns the processor time that a hypervisor has given to other guests. */
  private static double readStolenSeconds() {
    return Long.parseLong(readTable("/proc/stat").getFirst()[STOLEN_TIME_COLUMN])
        / TICKS_PER_SECOND;
  }

  private static List<String[]> readTable(String path) {
    try {
      return Files.readAllLines(Path.of(path)).stream()
          .map(line -> line.strip().split(" +"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double roundToMillis(double seconds) {
    return Math.round(seconds * 1e3) / 1e3;
  }
}
