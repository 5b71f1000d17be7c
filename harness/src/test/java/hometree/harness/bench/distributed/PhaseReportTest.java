package hometree.harness.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseReportTest {
  @Test
  void reportsQuantilesAndTheSharesBeforeTheTail() {
    List<JsonNode> receivers = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      receivers.add(createTimeline(0.1, ".tCC........", List.of(1.0, 2.0)));
    }
    for (int index = 0; index < 4; index++) {
      receivers.add(createTimeline(0.2, ".t.dCCCC....", List.of(3.0)));
    }
    receivers.add(createTimeline(0.3, ".t.dCCCCCCCC", List.of(400.0)));

    JsonNode report = PhaseReport.summarizeTimelines(receivers);

    assertThat(report.at("/phases/listed"))
        .hasToString("{\"device_count\":10,\"half\":0.1,\"p90\":0.2,\"last\":0.3}");
    assertThat(report.at("/phases").has("connected")).isFalse();
    assertThat(report.get("listing"))
        .hasToString("{\"count\":15,\"p50_ms\":2.0,\"p99_ms\":400.0,\"max_ms\":400.0}");
    assertThat(report.get("time_shares"))
        .hasToString(
            "{\"computing\":0.375,\"disk\":0.063,\"finished\":0.25,\"transferring\":0.125,"
                + "\"waiting_for_first_byte\":0.125,\"waiting_for_source\":0.063}");
  }

  private static JsonNode createTimeline(double seconds, String activity, List<Double> latencies) {
    ObjectNode timeline = Json.createObject().put("seconds", seconds).put("activity", activity);
    return timeline.put("first_byte_seconds", 0.025).set("listing_ms", Json.toTree(latencies));
  }
}
