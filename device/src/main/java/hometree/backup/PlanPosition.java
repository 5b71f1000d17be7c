package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.VersionVector;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The changes of the tree that a catalog has recorded.
 *
 * @param startMillis since when the catalog has accounted for every change; format 1 did not
 * @param seenMillisByDevice the time of each device's last change in {@code vector}
 */
record PlanPosition(
    VersionVector vector, long startMillis, Map<DeviceId, Long> seenMillisByDevice) {
  /** Returns the earliest time, since {@link #startMillis}, of a later change by {@code device}. */
  long getSeenMillis(DeviceId device) {
    return Math.max(startMillis, seenMillisByDevice.getOrDefault(device, startMillis));
  }

  void encode(ByteWriter writer) {
    writer.writeVector(vector).writeSignedVarint(startMillis);
    writer.writeList(
        seenMillisByDevice.entrySet(),
        (item, entry) -> item.writeDeviceId(entry.getKey()).writeSignedVarint(entry.getValue()));
  }

  static PlanPosition decode(ByteReader reader) {
    return new PlanPosition(
        reader.readVector(),
        reader.readSignedVarint(),
        reader.readList(item -> Map.entry(item.readDeviceId(), item.readSignedVarint())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }
}
