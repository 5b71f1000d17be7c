package hometree.node;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DeviceStatusTest {
  @Test
  void warnsOfAClockThatIsWrongInEitherDirection() {
    assertThat(findWarning(Duration.ofMinutes(5))).isEmpty();
    assertThat(findWarning(Duration.ofMinutes(-5))).isEmpty();
    assertThat(findWarning(Duration.ofHours(2)).orElseThrow())
        .contains("\"nas\" is 120 minutes ahead of");
    assertThat(findWarning(Duration.ofDays(-3650)).orElseThrow())
        .contains("5256000 minutes behind");
  }

  private static Optional<String> findWarning(Duration skew) {
    return new DeviceStatus(
            new DeviceId(1, 1),
            "nas",
            false,
            false,
            true,
            false,
            List.of(),
            0,
            0,
            null,
            0,
            0,
            skew.toMillis(),
            null,
            "direct",
            List.of())
        .findClockWarning();
  }
}
