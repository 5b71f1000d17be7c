package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Summarizes where the time of one round went, from the timelines of its devices. */
final class PhaseReport {
  private static final List<String> PHASES =
      List.of("link", "connected", "first_byte", "last_byte", "applied", "listed");
  private static final double TAIL_START_FRACTION = 0.9;

  private PhaseReport() {}

  /** {@code receivers} are the timelines of the devices that got the backlog. */
  static ObjectNode summarizeTimelines(List<JsonNode> receivers) {
    ObjectNode figures = Json.createObject();
    ObjectNode phases = figures.putObject("phases");
    for (String phase : PHASES) {
      double[] times = sortTimes(receivers, phase);
      if (times.length > 0) {
        phases
            .putObject(phase)
            .put("device_count", times.length)
            .put("half", findQuantile(times, 0.5))
            .put("p90", findQuantile(times, TAIL_START_FRACTION))
            .put("last", findQuantile(times, 1));
      }
    }
    double tailSeconds = findQuantile(sortTimes(receivers, "listed"), TAIL_START_FRACTION);
    figures.set("time_shares", Json.toTree(computeShares(receivers, tailSeconds)));
    double[] latencies =
        receivers.stream()
            .flatMap(line -> line.path("listing_ms").valueStream())
            .mapToDouble(JsonNode::asDouble)
            .sorted()
            .toArray();
    if (latencies.length > 0) {
      figures
          .putObject("listing")
          .put("count", latencies.length)
          .put("p50_ms", findQuantile(latencies, 0.5))
          .put("p99_ms", findQuantile(latencies, 0.99))
          .put("max_ms", findQuantile(latencies, 1));
    }
    return figures;
  }

  /** Returns the fraction of all devices' time up to {@code endSeconds} in each activity. */
  private static Map<String, Double> computeShares(List<JsonNode> receivers, double endSeconds) {
    Map<String, Double> shares = new TreeMap<>();
    for (JsonNode line : receivers) {
      String activity = line.path("activity").asText();
      int count = Math.min(activity.length(), (int) (endSeconds / Activity.INTERVAL_SECONDS));
      for (int index = 0; index < count; index++) {
        String label =
            describeInterval(line, activity.charAt(index), index * Activity.INTERVAL_SECONDS);
        shares.merge(label, 1.0, Double::sum);
      }
    }
    double totalCount = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    shares.replaceAll((_, count) -> Math.round(count / totalCount * 1e3) / 1e3);
    return shares;
  }

  private static String describeInterval(JsonNode line, char symbol, double seconds) {
    if (seconds >= line.path("seconds").asDouble()) {
      return "finished";
    }
    Activity activity =
        Stream.of(Activity.values()).filter(any -> any.symbol == symbol).findAny().orElseThrow();
    if (activity != Activity.WAITING) {
      return activity.getLabel();
    }
    return seconds < line.path("first_byte_seconds").asDouble()
        ? "waiting_for_first_byte"
        : "waiting_for_source";
  }

  private static double[] sortTimes(List<JsonNode> lines, String phase) {
    String name = phase.equals("listed") ? "seconds" : phase + "_seconds";
    return lines.stream()
        .flatMapToDouble(line ->
            line.has(name) ? DoubleStream.of(line.get(name).asDouble()) : DoubleStream.empty())
        .sorted()
        .toArray();
  }

  private static double findQuantile(double[] sortedValues, double fraction) {
    return sortedValues[(int) Math.ceil(fraction * sortedValues.length) - 1];
  }
}
