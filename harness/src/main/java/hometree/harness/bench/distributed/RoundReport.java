package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.bench.scenario.Rounds;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Combines the results of all drivers. */
final class RoundReport {
  private RoundReport() {}

  /** The result is verified if all devices passed their check with the same IDs and revisions. */
  static ObjectNode summarizeDevices(List<JsonNode> devices, int changeCount) {
    List<String> identitySums =
        devices.stream()
            .map(device -> device.at("/verification/identity_sum").asText())
            .distinct()
            .toList();
    ObjectNode result = Json.createObject();
    result.put("verified", identitySums.size() == 1 && !identitySums.contains(""));
    ArrayNode rounds = result.putArray("rounds");
    for (int index = 0; index < devices.getFirst().path("rounds").size(); index++) {
      String pointer = "/rounds/" + index;
      rounds.add(
          summarizeRound(devices.stream().map(device -> device.at(pointer)).toList(), changeCount));
    }
    devices.stream()
        .sorted(Comparator.comparing(device -> device.path("name").asText()))
        .forEach(result.putArray("devices")::add);
    return result;
  }

  private static ObjectNode summarizeRound(List<JsonNode> lines, int changeCount) {
    JsonNode laptop = selectLines(lines, "is_source", true).getFirst();
    List<JsonNode> awake = selectLines(lines, "woke_later", false);
    List<JsonNode> sleepers = selectLines(lines, "woke_later", true);
    List<JsonNode> computers =
        awake.stream().filter(line -> !line.path("class").asText().equals("phone")).toList();
    ObjectNode figures = Json.createObject().put("outage", laptop.path("outage").asText());
    figures.put("outage_seconds", laptop.path("outage_seconds").asDouble());
    figures.put("late_seconds", collectValues(lines, "late_seconds").getMax());
    figures.put("seconds", collectValues(awake, "seconds").getMax());
    figures.put("tcp_seconds", collectValues(awake, "tcp_seconds").getMax());
    figures.put("computer_seconds", collectValues(computers, "seconds").getMax());
    if (!sleepers.isEmpty()) {
      figures.put("wake_seconds", collectValues(sleepers, "seconds").getMax());
    }
    figures.put("is_cold", laptop.path("is_cold").asBoolean());
    figures.setAll(
        PhaseReport.summarizeTimelines(
            selectLines(awake, "is_source", false).stream()
                .filter(line -> !line.has("fault"))
                .toList()));
    double backlogBytes =
        collectValues(
                selectLines(lines, "is_source", false).stream()
                    .filter(line -> !line.has("fault"))
                    .toList(),
                "bytes_received")
            .getMin();
    return figures
        .put("bytes_per_change", Rounds.computeRatio(backlogBytes, changeCount))
        .put(
            "laptop_upload_copies",
            Rounds.computeRatio(laptop.path("bytes_sent").asDouble(), backlogBytes));
  }

  private static List<JsonNode> selectLines(List<JsonNode> lines, String name, boolean value) {
    return lines.stream().filter(line -> line.path(name).asBoolean() == value).toList();
  }

  private static DoubleSummaryStatistics collectValues(List<JsonNode> lines, String name) {
    return lines.stream().mapToDouble(line -> line.path(name).asDouble()).summaryStatistics();
  }
}
