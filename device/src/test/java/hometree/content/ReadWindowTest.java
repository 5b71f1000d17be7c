package hometree.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window against a simulated link with one queue, in simulated time. */
class ReadWindowTest {
  private static final long WARM_UP_NANOS = 3_000_000_000L;
  private static final long END_NANOS = 13_000_000_000L;
  private static final long PROBE_INTERVAL_NANOS = 200_000_000;

  private record Result(double utilization, long maxQueueMillis) {}

  private record Response(
      int stream, int bytes, long inFlight, long sentNanos, long arrivalNanos) {}

  @ParameterizedTest
  @CsvSource({
    "1000, 1, 1",
    "1000, 30, 1",
    "100, 100, 1",
    "20, 2, 1",
    "20, 50, 1",
    "20, 20, 4",
    "5, 40, 1",
    "2, 5, 1"
  })
  void fillsTheLinkAndBoundsItsQueue(int megabitsPerSecond, int roundTripMillis, int streamCount) {
    Result result = simulateLink(megabitsPerSecond, roundTripMillis, streamCount, 0);
    assertThat(result.utilization()).isGreaterThan(0.9);
    assertThat(result.maxQueueMillis()).isLessThanOrEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"5, 300", "20, 100", "100, 300"})
  void doesNotTakeRetransmissionsForAQueue(int megabitsPerSecond, int roundTripMillis) {
    assertThat(simulateLink(megabitsPerSecond, roundTripMillis, 1, 0.2).utilization())
        .isGreaterThan(0.5);
  }

  /** A loss delays a response, and those behind it, by one round trip. Probes are never lost. */
  private static Result simulateLink(
      int megabitsPerSecond, int roundTripMillis, int streamCount, double lossesPerResponse) {
    Random random = new Random(1);
    TreeMap<Long, Long> probeRoundTripsByArrival = new TreeMap<>();
    long roundTripNanos = roundTripMillis * 1_000_000L;
    ReadWindow[] windows = new ReadWindow[streamCount];
    long[] inFlight = new long[streamCount];
    Queue<Response> responses = new ArrayDeque<>();
    for (int stream = 0; stream < streamCount; stream++) {
      windows[stream] = new ReadWindow();
    }
    long nowNanos = 0;
    long linkFreeNanos = 0;
    long nextProbeNanos = 0;
    long maxQueueNanos = 0;
    long receivedBytes = 0;
    while (nowNanos < END_NANOS) {
      for (int stream = 0; stream < streamCount; stream++) {
        for (int bytes; (bytes = windows[stream].computeRequestBytes(inFlight[stream])) > 0; ) {
          inFlight[stream] += bytes;
          linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + bytes * 8000L / megabitsPerSecond;
          long delayNanos = (random.nextDouble() < lossesPerResponse ? 2 : 1) * roundTripNanos;
          responses.add(
              new Response(stream, bytes, inFlight[stream], nowNanos, linkFreeNanos + delayNanos));
        }
      }
      Response response = responses.remove();
      if (nowNanos > WARM_UP_NANOS) {
        maxQueueNanos = Math.max(maxQueueNanos, linkFreeNanos - nowNanos);
        receivedBytes += response.bytes();
      }
      nowNanos = Math.max(nowNanos, response.arrivalNanos());
      // As in the product, a probe leaves with a response and before the next requests.
      if (nowNanos >= nextProbeNanos) {
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        long arrivalNanos = Math.max(linkFreeNanos, nowNanos) + roundTripNanos;
        probeRoundTripsByArrival.put(arrivalNanos, arrivalNanos - nowNanos);
      }
      long probeNanos =
          probeRoundTripsByArrival.headMap(nowNanos, true).descendingMap().values().stream()
              .limit(3)
              .min(Long::compare)
              .orElse(0L);
      inFlight[response.stream()] -= response.bytes();
      windows[response.stream()].recordResponse(
          response.bytes(),
          response.inFlight(),
          response.sentNanos(),
          nowNanos,
          roundTripNanos,
          () -> probeNanos);
    }
    double utilization = receivedBytes * 8000.0 / megabitsPerSecond / (END_NANOS - WARM_UP_NANOS);
    return new Result(utilization, maxQueueNanos / 1_000_000);
  }
}
