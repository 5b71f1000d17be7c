package hometree.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RelayBackoffTest {
  private final RelayBackoff backoff = new RelayBackoff(0);

  @Test
  void cutOffDeviceRetriesWithinATwentiethOfItsOutage() {
    assertThat(computeDelayAfter(36_000, true)).isBetween(1_500L, 1_900L);
  }

  @Test
  void longOutageReachesTheLongestDelay() {
    assertThat(computeDelayAfter(600_000, true)).isEqualTo(20_000);
  }

  @Test
  void relayThatRefusesIsSoonAskedRarely() {
    assertThat(computeDelayAfter(36_000, false)).isEqualTo(20_000);
  }

  private long computeDelayAfter(long outageMillis, boolean isCutOff) {
    long delayMillis = 0;
    for (long nowMillis = 0; nowMillis < outageMillis; nowMillis += delayMillis) {
      delayMillis = backoff.computeDelayMillis(nowMillis * 1_000_000, isCutOff);
    }
    return delayMillis;
  }
}
