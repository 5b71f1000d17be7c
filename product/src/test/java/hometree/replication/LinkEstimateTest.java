package hometree.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkEstimateTest {
  private static final long SLOW_BYTES_PER_MILLI = 2500;
  private static final long FAST_BYTES_PER_MILLI = 125_000;

  private final LinkEstimate estimate = new LinkEstimate();

  @Test
  void responsesAreShortOnASlowLinkAndGrowWhenItBecomesFast() {
    exchangeResponses(SLOW_BYTES_PER_MILLI, 0);
    assertThat(estimate.getLowLatencyCreditBytes() / SLOW_BYTES_PER_MILLI).isBetween(9L, 10L);
    assertThat(estimate.getCreditBytes() / SLOW_BYTES_PER_MILLI).isBetween(29L, 30L);

    exchangeResponses(FAST_BYTES_PER_MILLI, 2);
    assertThat(estimate.getLowLatencyCreditBytes()).isEqualTo(LinkEstimate.MAX_CREDIT_BYTES);
  }

  @Test
  void busyPeerOnAFastLinkIsNotLimitedToShortResponses() {
    exchangeResponses(FAST_BYTES_PER_MILLI, 15);
    assertThat(estimate.getLowLatencyCreditBytes()).isEqualTo(LinkEstimate.MAX_CREDIT_BYTES);
  }

  private void exchangeResponses(long bytesPerMilli, long overheadMillis) {
    for (int count = 0; count < 20; count++) {
      long byteCount = estimate.getLowLatencyCreditBytes();
      estimate.recordResponse(
          byteCount, byteCount * 1_000_000 / bytesPerMilli + overheadMillis * 1_000_000);
    }
  }
}
