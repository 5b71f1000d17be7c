package hometree.relay;

import hometree.api.endpoint.MetricsText;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** A relay's counters. They name no household and no device. Thread-safe. */
final class RelayMetrics {
  private final LongAdder forwardedBytes = new LongAdder();
  private final LongAdder throttledNanos = new LongAdder();
  private final Map<Refusal, Long> refusalCounts = new ConcurrentHashMap<>();

  void recordForwarding(int byteCount, long delayNanos) {
    forwardedBytes.add(byteCount);
    throttledNanos.add(delayNanos);
  }

  void recordRefusal(Refusal refusal) {
    refusalCounts.merge(refusal, 1L, Long::sum);
  }

  /** Returns the Prometheus text. */
  String formatText(Registry.Totals totals) {
    MetricsText text = new MetricsText();
    text.addGauge(
        "hometree_relay_households",
        "Households with a registered device.",
        totals.householdCount());
    text.addGauge("hometree_relay_devices", "Registered devices.", totals.deviceCount());
    text.addGauge("hometree_relay_streams", "Spliced or waiting streams.", totals.streamCount());
    addCounter(
        text, "hometree_relay_forwarded_bytes_total", "Bytes of streams.", forwardedBytes.sum());
    addCounter(
        text,
        "hometree_relay_throttled_seconds_total",
        "How long streams have waited for their household's rate.",
        throttledNanos.sum() / 1e9);
    String name = "hometree_relay_refusals_total";
    text.addFamily(name, "counter", "Connections that the relay has closed.");
    for (Refusal refusal : Refusal.values()) {
      text.addSample(
          name,
          MetricsText.formatLabel("reason", refusal.name().toLowerCase(Locale.ROOT)),
          refusalCounts.getOrDefault(refusal, 0L));
    }
    return text.toString();
  }

  private static void addCounter(MetricsText text, String name, String help, Number value) {
    text.addFamily(name, "counter", help);
    text.addSample(name, "", value);
  }
}
