package hometree.harness.bench;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.harness.HarnessException;
import hometree.harness.bench.load.LatencyRecorder;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  @Test
  void refusesARoundInWhichOneDeviceClassHasNoSample() {
    LatencyRecorder latencies = new LatencyRecorder();
    latencies.recordSince("laptop", System.nanoTime());

    latencies.requireSamples("laptop");
    assertThatThrownBy(() -> latencies.requireSamples("phone"))
        .isInstanceOf(HarnessException.class)
        .hasMessageContaining("no sample for phone");
  }
}
