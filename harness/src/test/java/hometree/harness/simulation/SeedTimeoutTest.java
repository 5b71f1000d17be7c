package hometree.harness.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.harness.InvariantViolation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SeedTimeoutTest {
  @Test
  void simulationThatNeverEndsFails() {
    CompletableFuture<Void> release = new CompletableFuture<>();

    assertThatThrownBy(() -> SeedTimeout.runWithTimeout(Duration.ofMillis(50), release::join))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith("SimulationEnds");
    release.complete(null);
  }

  @Test
  void violationOfTheSimulationIsPassedOn() {
    InvariantViolation violation = new InvariantViolation("Example", "detail");

    assertThatThrownBy(() ->
            SeedTimeout.runWithTimeout(
                Duration.ofMinutes(5),
                () -> {
                  throw violation;
                }))
        .isSameAs(violation);
  }
}
