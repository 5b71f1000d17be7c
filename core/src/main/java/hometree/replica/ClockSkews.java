package hometree.replica;

import hometree.model.DeviceId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Each device's clock minus this one's, as last measured here or by a peer. Thread-safe. */
public final class ClockSkews {
  private final Map<DeviceId, Long> skewMillisByDevice = new ConcurrentHashMap<>();

  public void putSkewMillis(DeviceId device, long skewMillis) {
    skewMillisByDevice.put(device, skewMillis);
  }

  /** Returns 0 if {@code device} has not been measured. */
  public long getSkewMillis(DeviceId device) {
    return skewMillisByDevice.getOrDefault(device, 0L);
  }
}
