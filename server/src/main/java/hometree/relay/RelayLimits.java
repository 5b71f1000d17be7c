package hometree.relay;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.ResourceBudget;

/**
 * What a relay grants to each household, and to all of them together.
 *
 * @param householdBytesPerSecond the rate of all of a household's streams, in both directions
 */
public record RelayLimits(
    int householdDeviceCount,
    int householdStreamCount,
    long householdBytesPerSecond,
    long deviceCount,
    long streamCount) {
  public static final int DEFAULT_DEVICE_COUNT = 128;
  public static final int DEFAULT_STREAM_COUNT = 256;
  public static final int DEFAULT_MEGABITS_PER_SECOND = 200;

  /** A registration takes about 8 KB, and a waiting handshake 2 KB. */
  private static final long HEAP_BYTES_PER_DEVICE = 12 << 10;

  /**
   * A stream's six buffers, and some slack. They are outside the heap, where the JVM sets the same
   * limit.
   */
  private static final long BUFFER_BYTES_PER_STREAM = 8L * Splice.BUFFER_BYTES;

  public RelayLimits {
    if (householdDeviceCount < 1 || householdStreamCount < 1 || householdBytesPerSecond < 1) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "a household's limits must be positive, but are %d devices, %d streams and %d bytes per second"
              .formatted(householdDeviceCount, householdStreamCount, householdBytesPerSecond));
    }
  }

  /** Returns the limit for the TLS handshakes that wait or run. */
  int getHandshakeCount() {
    return Math.clamp(deviceCount / 2, 1024, Integer.MAX_VALUE);
  }

  /** Returns the given limits for each household, and totals that fit this process's memory. */
  public static RelayLimits ofHousehold(int deviceCount, int streamCount, int megabitsPerSecond) {
    long heapBytes = ResourceBudget.PROCESS.getHeapBytes();
    return new RelayLimits(
        deviceCount,
        streamCount,
        megabitsPerSecond * 1_000_000L / Byte.SIZE,
        heapBytes / HEAP_BYTES_PER_DEVICE,
        heapBytes / BUFFER_BYTES_PER_STREAM);
  }
}
