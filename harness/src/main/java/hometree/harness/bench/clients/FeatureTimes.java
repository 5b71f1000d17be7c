package hometree.harness.bench.clients;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The times of each feature, in milliseconds, in the order of their first measurement. */
final class FeatureTimes {
  private final Map<String, List<Long>> millisByFeature = new LinkedHashMap<>();

  void recordMillis(String feature, double millis) {
    millisByFeature.computeIfAbsent(feature, _ -> new ArrayList<>()).add(Math.round(millis));
  }

  /** Records the wall time of a process, whatever its exit code. */
  CommandResult timeProcess(String feature, ProcessBuilder command) {
    Stopwatch stopwatch = new Stopwatch();
    CommandResult result = ChildProcesses.runCommand(command);
    recordMillis(feature, stopwatch.getSeconds() * 1000);
    return result;
  }

  /** Records the wall time of a program that must succeed, and returns its output. */
  String timeProgram(String feature, String... command) {
    return timeProcess(feature, new ProcessBuilder(command)).requireSuccess().stdout();
  }

  /** As {@link #timeProgram}, for {@code ./hometree arguments} on {@code device}. */
  String timeCommand(String feature, DeviceProcess device, String... arguments) {
    return timeProcess(feature, device.buildCommand(List.of(arguments))).requireSuccess().stdout();
  }

  /** Returns each feature's median and worst time, and all its times in order. */
  ObjectNode summarizeTimes() {
    ObjectNode summary = Json.createObject();
    millisByFeature.forEach((feature, millis) -> {
      List<Long> sorted = millis.stream().sorted().toList();
      summary
          .putObject(feature)
          .put("median_ms", sorted.get(sorted.size() / 2))
          .put("worst_ms", sorted.getLast())
          .set("rounds", Json.toTree(millis));
    });
    return summary;
  }

  static void requireEqual(String description, long expected, long actual) {
    if (actual != expected) {
      throw new HarnessException("%s is %d; expected %d".formatted(description, actual, expected));
    }
  }
}
