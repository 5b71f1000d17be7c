package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.client.DeviceStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives the phases of one device's download from samples of its status. */
final class Timeline {
  /** Other traffic never stops, so the first and last byte are taken this far into the transfer. */
  private static final double MARGIN_FRACTION = 0.02;

  private record Sample(double seconds, DeviceStatus status) {}

  private final DeviceStatus initialStatus;
  private final List<Sample> samples = new ArrayList<>();
  private @Nullable Double appliedSeconds;

  Timeline(DeviceStatus initialStatus) {
    this.initialStatus = initialStatus;
  }

  void addSample(double seconds, DeviceStatus status) {
    samples.add(new Sample(seconds, status));
  }

  /** Records that the device shows the backlog's last change. Only the first call counts. */
  void markApplied(double seconds) {
    if (appliedSeconds == null) {
      appliedSeconds = seconds;
    }
  }

  /** The last sample is the one after which the device listed everything. */
  ObjectNode summarizeSamples() {
    DeviceStatus finalStatus = samples.getLast().status();
    long initialBytes = initialStatus.sumBytesReceived();
    long finalBytes = finalStatus.sumBytesReceived();
    double marginBytes = (finalBytes - initialBytes) * MARGIN_FRACTION;
    ObjectNode figures = Json.createObject();
    putFirstTime(
        figures,
        "connected_seconds",
        status -> status.countConnectedPeers() > initialStatus.countConnectedPeers());
    putFirstTime(
        figures,
        "first_byte_seconds",
        status -> status.sumBytesReceived() > initialBytes + marginBytes);
    putFirstTime(
        figures,
        "last_byte_seconds",
        status -> status.sumBytesReceived() >= finalBytes - marginBytes);
    if (appliedSeconds != null) {
      figures.put("applied_seconds", appliedSeconds);
    }
    figures.put("seconds", samples.getLast().seconds());
    figures.put("bytes_received", finalBytes - initialBytes);
    Map<String, Long> bytesBySource = new HashMap<>();
    finalStatus.peers().forEach(peer -> bytesBySource.put(peer.name(), peer.bytesReceived()));
    initialStatus
        .peers()
        .forEach(peer -> bytesBySource.merge(peer.name(), -peer.bytesReceived(), Long::sum));
    bytesBySource.values().removeIf(byteCount -> byteCount <= marginBytes);
    return figures.set("bytes_by_source", Json.toTree(bytesBySource));
  }

  private void putFirstTime(ObjectNode figures, String name, Predicate<DeviceStatus> condition) {
    samples.stream()
        .filter(sample -> condition.test(sample.status()))
        .findFirst()
        .ifPresent(sample -> figures.put(name, sample.seconds()));
  }
}
