package hometree.harness.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundReportTest {
  private static final JsonNode LAPTOP =
      createDevice("ab", createRound("laptop", 0.1, 10).put("is_source", true));
  private static final JsonNode NAS = createDevice("ab", createRound("nas", 0.7, 1_200));

  @Test
  void reportsTheSlowestAwakeDeviceAndTheUploadCopies() {
    JsonNode phone = createDevice("ab", createRound("phone", 2.5, 1_000).put("tcp_seconds", 2.0));
    JsonNode sleeper = createDevice("ab", createRound("desktop", 9, 1_100).put("woke_later", true));

    JsonNode result = RoundReport.summarizeDevices(List.of(LAPTOP, NAS, phone, sleeper), 100);

    assertThat(result.get("verified").asBoolean()).isTrue();
    assertThat(result.at("/rounds/0/seconds").asDouble()).isEqualTo(2.5);
    assertThat(result.at("/rounds/0/tcp_seconds").asDouble()).isEqualTo(2.0);
    assertThat(result.at("/rounds/0/computer_seconds").asDouble()).isEqualTo(0.7);
    assertThat(result.at("/rounds/0/wake_seconds").asDouble()).isEqualTo(9);
    assertThat(result.at("/rounds/0/bytes_per_change").asDouble()).isEqualTo(10);
    assertThat(result.at("/rounds/0/laptop_upload_copies").asDouble()).isEqualTo(1.5);
  }

  @Test
  void isUnverifiedWithMissingOrDifferentIdentities() {
    for (String identitySum : List.of("", "cd")) {
      JsonNode phone = createDevice(identitySum, createRound("phone", 2.5, 1_000));
      JsonNode result = RoundReport.summarizeDevices(List.of(LAPTOP, NAS, phone), 100);
      assertThat(result.get("verified").asBoolean()).isFalse();
    }
  }

  private static ObjectNode createRound(String deviceClass, double seconds, int bytesReceived) {
    return Json.createObject()
        .put("class", deviceClass)
        .put("seconds", seconds)
        .put("bytes_received", bytesReceived)
        .put("bytes_sent", 1_500);
  }

  private static JsonNode createDevice(String identitySum, JsonNode round) {
    ObjectNode device = Json.createObject();
    device.putArray("rounds").add(round);
    device.putObject("verification").put("identity_sum", identitySum);
    return device;
  }
}
