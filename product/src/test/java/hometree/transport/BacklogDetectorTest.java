package hometree.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogDetectorTest {
  private long nowNanos;
  private final BacklogDetector detector = new BacklogDetector(() -> nowNanos);

  @Test
  void onlyARecentLargeFrameIsBulkTraffic() {
    detector.recordFrame(100);
    assertThat(detector.hasBulkTraffic()).isFalse();
    detector.recordFrame(BacklogDetector.BULK_FRAME_BYTES);
    assertThat(detector.hasBulkTraffic()).isTrue();
    advanceSeconds(3);
    assertThat(detector.hasBulkTraffic()).isFalse();
    assertThat(detector.getFrameBytes()).isEqualTo(100 + BacklogDetector.BULK_FRAME_BYTES);
  }

  @Test
  void linkIsSlowUntilAnEchoIsFastAndIsMeasuredAgainBeforeThatExpires() {
    assertThat(detector.claimEcho()).isTrue();
    assertThat(detector.claimEcho()).isFalse();
    detector.recordEcho(BacklogDetector.FAST_ECHO_TIME.multipliedBy(2));
    assertThat(detector.isLinkFast()).isFalse();

    advanceSeconds(1);
    assertThat(detector.claimEcho()).isTrue();
    detector.recordEcho(BacklogDetector.FAST_ECHO_TIME);
    advanceSeconds(5);
    assertThat(detector.claimEcho()).isFalse();
    advanceSeconds(10);
    assertThat(detector.isLinkFast()).isTrue();
    assertThat(detector.claimEcho()).isTrue();
    advanceSeconds(10);
    assertThat(detector.isLinkFast()).isFalse();
  }

  private void advanceSeconds(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }
}
