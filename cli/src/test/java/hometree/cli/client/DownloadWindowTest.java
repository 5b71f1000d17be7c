package hometree.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadWindowTest {
  private static final int FILE_COUNT = 5000;
  private static final int FILE_BYTES = 8000;

  private record Response(double requestSeconds, double arrivalSeconds) {}

  /** One link in virtual time, on which a lost packet delays its file by a round trip. */
  @ParameterizedTest
  @CsvSource({"0.3, 1.5, 0.1", "0.3, 5, 0.1", "0.1, 20, 0", "0.02, 20, 0.05"})
  void fillsTheLinkWithAShortQueue(double roundTripSeconds, double megabits, double lossRate)
      throws InterruptedException {
    DownloadWindow window = new DownloadWindow();
    Random random = new Random(1);
    Queue<Response> responses =
        new PriorityQueue<>(Comparator.comparingDouble(Response::arrivalSeconds));
    List<Double> queueDelays = new ArrayList<>();
    double fileSeconds = FILE_BYTES * 8 / megabits / 1e6;
    double nowSeconds = 0;
    double linkFreeSeconds = 0;
    while (queueDelays.size() < FILE_COUNT) {
      while (window.hasRoom(FILE_BYTES)) {
        window.startDownload(FILE_BYTES);
        queueDelays.add(Math.max(0, linkFreeSeconds - nowSeconds));
        linkFreeSeconds = Math.max(linkFreeSeconds, nowSeconds) + fileSeconds;
        int roundTripCount = random.nextDouble() < lossRate ? 2 : 1;
        responses.add(
            new Response(nowSeconds, linkFreeSeconds + roundTripCount * roundTripSeconds));
      }
      Response response = responses.remove();
      nowSeconds = response.arrivalSeconds();
      window.recordResponse((long) (1e9 * (nowSeconds - response.requestSeconds())));
      window.endDownload(FILE_BYTES);
    }
    queueDelays.sort(null);
    assertThat(nowSeconds).isLessThan(1.25 * FILE_COUNT * fileSeconds);
    assertThat(queueDelays.get(FILE_COUNT / 2)).isLessThan(0.1);
  }

  @Test
  void runsTwoLargeDownloadsBesideSmallOnes() throws InterruptedException {
    DownloadWindow window = new DownloadWindow();
    window.startDownload(1 << 20);
    window.startDownload(1 << 20);
    assertThat(window.hasRoom(1 << 20)).isFalse();
    assertThat(window.hasRoom(FILE_BYTES)).isTrue();
  }
}
