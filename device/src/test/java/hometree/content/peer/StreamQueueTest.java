package hometree.content.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StreamQueueTest {
  private final StreamQueue<PeerConnection> queue = new StreamQueue<>(0, PeerConnection::close);

  @Test
  void requestWaitsWhileTheLimitOfDialsIsRunning() {
    for (int index = 0; index < StreamQueue.MAX_DIAL_COUNT; index++) {
      assertThat(tryDial()).isTrue();
    }
    assertThat(tryDial()).isFalse();
    queue.endDial();
    assertThat(tryDial()).isTrue();
  }

  @Test
  void saturatedDeviceIsDialedAgainAlthoughNoStreamBecomesIdle() throws IOException {
    queue.recordSaturation();
    assertThat(queue.awaitTurn(false, () -> {})).isNull();
    queue.recordAdmission();
    assertThat(tryDial()).isTrue();
  }

  private boolean tryDial() {
    try {
      return queue.awaitTurn(
              false,
              () -> {
                throw new IOException("the request would wait");
              })
          == null;
    } catch (IOException e) {
      return false;
    }
  }
}
