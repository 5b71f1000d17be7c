package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Where one phone's time goes, from the start of a measurement until it lists the change. */
final class PhoneTimeline {
  static final int SAMPLE_INTERVAL_MILLIS = 100;

  private static final int MIN_LARGE_RESPONSE_BYTES = 50_000;

  private record Sample(long millis, long throttledMillis, long receivedBytes) {}

  private final BenchPhone phone;
  private final double linkBytesPerMilli;
  private final Map<String, Long> initialCpuMillis;
  private final List<Sample> samples = new ArrayList<>();
  private boolean isFinished;

  PhoneTimeline(BenchPhone phone, PhoneSettings settings) {
    this.phone = phone;
    linkBytesPerMilli = settings.megabitsPerSecond * 1000.0 / Byte.SIZE;
    initialCpuMillis = phone.readCpuMillis();
    recordSample();
  }

  synchronized void recordSample() {
    if (!isFinished) {
      samples.add(
          new Sample(
              System.currentTimeMillis(),
              phone.readThrottledMillis(),
              phone.link.readReceivedBytes()));
    }
  }

  /**
   * Ends the recording, and describes it. All arguments are in milliseconds since the epoch.
   *
   * @param events the result of {@code probe.listEvents}
   * @param appliedMillis when the NAS had applied the change
   */
  synchronized ObjectNode finishRecording(JsonNode events, long startMillis, long appliedMillis) {
    recordSample();
    isFinished = true;
    LongSummaryStatistics responseMillis =
        events
            .path("deltas")
            .valueStream()
            .filter(delta -> delta.path("end").asLong() > startMillis)
            .filter(delta -> delta.path("bytes").asLong() >= MIN_LARGE_RESPONSE_BYTES)
            .flatMap(delta -> Stream.of(delta.path("start"), delta.path("end")))
            .mapToLong(JsonNode::asLong)
            .summaryStatistics();
    ObjectNode result = Json.createObject().put("name", phone.name);
    if (responseMillis.getCount() > 0) {
      result.put("first_byte_ms", responseMillis.getMin() - startMillis);
      result.put("last_byte_ms", responseMillis.getMax() - startMillis);
    }
    result.set(
        "responses",
        Json.toTree(
            events
                .path("deltas")
                .valueStream()
                .filter(delta -> delta.path("end").asLong() > startMillis)
                .map(delta ->
                    "%d to %d ms: %d bytes"
                        .formatted(
                            delta.path("start").asLong() - startMillis,
                            delta.path("end").asLong() - startMillis,
                            delta.path("bytes").asLong()))
                .toList()));
    result.put("published_ms", events.path("published").asLong() - startMillis);
    result.put("listed_ms", events.path("listed").asLong() - startMillis);
    result.put(
        "received_bytes", samples.getLast().receivedBytes() - samples.getFirst().receivedBytes());
    ObjectNode cpu = result.putObject("cpu_ms");
    phone
        .readCpuMillis()
        .forEach((type, total) -> cpu.put(type, total - initialCpuMillis.getOrDefault(type, 0L)));
    return result.set(
        "spent_ms",
        Json.toTree(attributeTime(events, startMillis, appliedMillis, responseMillis.getMax())));
  }

  /**
   * Gives each interval to the first that applies: the quota is used up, the link carries bytes, a
   * write of IndexedDB is open, or the phone waits.
   */
  private Map<String, Long> attributeTime(
      JsonNode events, long startMillis, long appliedMillis, long lastByteMillis) {
    Map<String, Long> millisByActivity = new TreeMap<>();
    for (int index = 1; index < samples.size(); index++) {
      Sample previous = samples.get(index - 1);
      Sample sample = samples.get(index);
      long start = Math.max(startMillis, previous.millis());
      long end = Math.min(events.path("listed").asLong(), sample.millis());
      long writingMillis =
          events
              .path("writes")
              .valueStream()
              .mapToLong(write ->
                  Math.min(end, write.path("end").asLong())
                      - Math.max(start, write.path("start").asLong()))
              .reduce(0, Math::max);
      String wait =
          end <= appliedMillis ? "for_apply" : end <= lastByteMillis ? "for_delta" : "for_other";
      long remainingMillis = Math.max(0, end - start);
      for (Map.Entry<String, Long> activity :
          List.of(
              Map.entry("computing", sample.throttledMillis() - previous.throttledMillis()),
              Map.entry(
                  "receiving",
                  Math.round(
                      (sample.receivedBytes() - previous.receivedBytes()) / linkBytesPerMilli)),
              Map.entry("on_disk", writingMillis),
              Map.entry("waiting_" + wait, remainingMillis))) {
        long millis = Math.min(remainingMillis, activity.getValue());
        millisByActivity.merge(activity.getKey(), millis, Long::sum);
        remainingMillis -= millis;
      }
    }
    return millisByActivity;
  }

  /** Returns when half, nine tenths and all of {@code phones} had finished each phase. */
  static ObjectNode summarizePhases(List<ObjectNode> phones) {
    ObjectNode result = Json.createObject();
    for (String phase : List.of("first_byte_ms", "last_byte_ms", "published_ms", "listed_ms")) {
      List<Long> millis = phones.stream().map(each -> each.path(phase).asLong()).sorted().toList();
      result
          .putObject(phase)
          .put("half", millis.get(Math.ceilDiv(millis.size(), 2) - 1))
          .put("p90", millis.get(Math.max(0, millis.size() * 9 / 10 - 1)))
          .put("last", millis.getLast());
    }
    return result;
  }
}
