package hometree.harness.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.DeviceStatus;
import hometree.harness.client.DeviceStatus.Peer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void separatesTheBacklogFromOtherTraffic() {
    Timeline timeline = new Timeline(createStatus(false, 5_000, 7_000));
    timeline.addSample(0.1, createStatus(false, 5_000, 7_100));
    timeline.addSample(0.2, createStatus(true, 5_100, 7_200));
    timeline.addSample(0.3, createStatus(true, 50_000, 7_300));
    timeline.addSample(0.4, createStatus(true, 105_000, 7_400));
    timeline.addSample(0.5, createStatus(true, 105_000, 7_500));

    JsonNode figures = timeline.summarizeSamples();

    assertThat(List.of("connected_seconds", "first_byte_seconds", "last_byte_seconds", "seconds"))
        .map(name -> figures.get(name).asDouble())
        .containsExactly(0.2, 0.3, 0.4, 0.5);
    assertThat(figures.get("bytes_received").asLong()).isEqualTo(100_500);
    assertThat(figures.get("bytes_by_source")).hasToString("{\"laptop\":100000}");
  }

  private static DeviceStatus createStatus(boolean connected, long laptopBytes, long nasBytes) {
    List<Peer> peers =
        List.of(new Peer("laptop", connected, 0, laptopBytes), new Peer("nas", true, 0, nasBytes));
    return new DeviceStatus("ready", 0, "", false, false, peers);
  }
}
