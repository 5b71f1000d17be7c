package hometree.harness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Logger REPLICATION_LOG = Logger.getLogger("hometree.replication");

  @BeforeAll
  static void silenceExpectedErrors() {
    REPLICATION_LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreLogging() {
    REPLICATION_LOG.setLevel(null);
  }

  @Test
  void promisesHoldOnTheFixedSeeds() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(0, 100)
        .parallel()
        .forEach(seed -> {
          try {
            Simulation.run(seed).forEach((name, count) -> totals.merge(name, count, Long::sum));
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("replay with: ./hometree simulate " + seed + " 1", e);
          }
        });
    assertThat(totals)
        .containsKeys(
            "whole transfers into a new index",
            "partial transfers",
            "transfers resumed on another checkpoint",
            "images loaded",
            "images rejected",
            "fault: restore",
            "fault: clone",
            "fault: damage",
            "fault: full_disk");
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1000; seed < 1005; seed++) {
      assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
    }
  }
}
