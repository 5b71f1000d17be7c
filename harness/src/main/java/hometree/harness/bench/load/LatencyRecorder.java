package hometree.harness.bench.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.SynchronizedHistogram;

/** Latency histograms by label. Thread-safe. */
public final class LatencyRecorder {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Map<String, Histogram> histograms = new ConcurrentSkipListMap<>();

  /** Records the time from {@code scheduledNanos}, a {@link System#nanoTime} value, until now. */
  public void recordSince(String label, long scheduledNanos) {
    long microseconds = (System.nanoTime() - scheduledNanos) / 1_000;
    histograms
        .computeIfAbsent(label, _ -> new SynchronizedHistogram(SIGNIFICANT_DIGITS))
        .recordValue(microseconds);
  }

  /** Throws {@link HarnessException} unless {@code label} has a sample. */
  public void requireSamples(String label) {
    if (!histograms.containsKey(label)) {
      throw new HarnessException("a round has no sample for " + label + "; raise --seconds");
    }
  }

  /** Returns every recorded latency in milliseconds, so that machines can pool theirs. */
  public List<Double> listMillis() {
    List<Double> latencies = new ArrayList<>();
    for (Histogram histogram : histograms.values()) {
      for (HistogramIterationValue bucket : histogram.recordedValues()) {
        latencies.addAll(
            Collections.nCopies(
                (int) bucket.getCountAtValueIteratedTo(), bucket.getValueIteratedTo() / 1e3));
      }
    }
    return latencies;
  }

  /** Returns the count, median, 99th percentile and maximum of each label. */
  public ObjectNode summarizeLatencies() {
    ObjectNode summary = Json.createObject();
    histograms.forEach((label, histogram) ->
        summary
            .putObject(label)
            .put("count", histogram.getTotalCount())
            .put("p50_ms", histogram.getValueAtPercentile(50) / 1e3)
            .put("p99_ms", histogram.getValueAtPercentile(99) / 1e3)
            .put("max_ms", histogram.getMaxValue() / 1e3));
    return summary;
  }
}
