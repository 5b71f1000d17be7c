package hometree.model;

/**
 * Describes one stream: the changes of one run of one device's process, or its changes of one
 * portable drive.
 *
 * @param predecessor the device's last change before this stream, or {@link Id#NONE}; the stream is
 *     applied only after it
 */
public record StreamHeader(long stream, DeviceId device, Id predecessor) {
  private static final long DRIVE_TAG_MASK = 0xffff;
  private static final long DRIVE_TAG = 0xd21e;

  /** Returns the ID of a drive's stream that has the upper 48 of {@code randomBits}. */
  public static long createDriveStreamId(long randomBits) {
    return (randomBits & ~DRIVE_TAG_MASK) | DRIVE_TAG;
  }

  /**
   * Returns whether the changes of {@code stream} are committed on a drive before their device
   * stores them.
   */
  public static boolean isDriveStream(long stream) {
    return (stream & DRIVE_TAG_MASK) == DRIVE_TAG;
  }
}
