package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Durations in seconds, by label. Thread-safe. */
final class Samples {
  private final Map<String, List<Double>> secondsByLabel = new LinkedHashMap<>();

  synchronized void addSample(String label, double seconds) {
    secondsByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(seconds);
  }

  /** Returns the least sample that {@code percent} of them do not exceed, or NaN without any. */
  synchronized double computePercentile(String label, int percent) {
    List<Double> sorted = secondsByLabel.getOrDefault(label, List.of()).stream().sorted().toList();
    return sorted.isEmpty()
        ? Double.NaN
        : sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1);
  }

  synchronized ObjectNode summarizeSamples() {
    ObjectNode summary = Json.createObject();
    secondsByLabel.forEach((label, seconds) ->
        summary
            .putObject(label)
            .put("count", seconds.size())
            .put("p50", computePercentile(label, 50))
            .put("p90", computePercentile(label, 90))
            .put("p99", computePercentile(label, 99))
            .put("max", computePercentile(label, 100)));
    return summary;
  }
}
