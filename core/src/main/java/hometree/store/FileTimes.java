package hometree.store;

import java.nio.file.attribute.FileTime;
import java.time.Instant;

/** Converts times for the JDK's file operations. */
public final class FileTimes {
  private FileTimes() {}

  /**
   * Returns {@code time}, rounded down to a second if it is before 1970. On Unix, the JDK stores
   * such a time with a fraction of a second as the epoch.
   */
  public static FileTime toStorableTime(Instant time) {
    return FileTime.from(
        time.isBefore(Instant.EPOCH) ? Instant.ofEpochSecond(time.getEpochSecond()) : time);
  }
}
