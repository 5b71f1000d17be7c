package hometree.harness.checker.load;

import hometree.harness.checker.history.WriteId;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The parameters of a run, and the names that follow from them.
 *
 * @param syntheticFileCount the files in all synthetic volumes, or 0 for no such volumes
 * @param noteBytes the random bytes in the note of each tagged file
 * @param intervalFactor multiplies the time between two steps of each client
 */
public record Plan(
    long seed,
    int deviceCount,
    int seconds,
    int syntheticFileCount,
    int noteBytes,
    int intervalFactor) {
  public static final int MAX_DEVICE_COUNT = 32;

  /** Large notes grow the log enough for checkpoints, trimming and state transfers. */
  public static final int DEFAULT_NOTE_BYTES = 12_000;

  static final int CONTENT_FILE_COUNT = 5;
  public static final String LOG_FOLDER = "/Log";
  public static final String CONTENT_FOLDER = "/Content";
  static final String LOG_TAG = "logged";
  static final String VOLUME_NAME = "disk";
  public static final String BLOCKED_VOLUME_NAME = "blocked";
  static final String SYNTHETIC_VOLUME_NAME = "synthetic";

  private static final int RETAINED_REVISION_COUNT = 32;
  private static final int MAX_NOTE_WRITES_PER_DEVICE = 4;
  private static final int MAX_DEVICE_WRITES_PER_SECOND = 30;
  private static final int MAX_HOUSEHOLD_WRITES_PER_SECOND = 240;

  /** Creates a plan with the full load. */
  public Plan(long seed, int deviceCount, int seconds, int syntheticFileCount, int noteBytes) {
    this(seed, deviceCount, seconds, syntheticFileCount, noteBytes, 1);
  }

  public static String formatDeviceName(int device) {
    return "d" + device;
  }

  public static String formatContentName(int owner, int file) {
    return "d" + owner + "-" + file + ".dat";
  }

  /** A slot is an empty file that becomes a mark when it is tagged or linked. */
  static String formatSlotName(WriteId write) {
    return write + ".slot";
  }

  static String formatNoteName(int note) {
    return "note-" + note + ".slot";
  }

  /** Keeps every note within its retained revisions. */
  int getNoteWritesPerDevice() {
    return Math.min(MAX_NOTE_WRITES_PER_DEVICE, RETAINED_REVISION_COUNT / deviceCount);
  }

  int getWritesPerSecond() {
    return Math.min(MAX_DEVICE_WRITES_PER_SECOND, MAX_HOUSEHOLD_WRITES_PER_SECOND / deviceCount);
  }

  int getMaxWriteCount() {
    return Math.ceilDiv(seconds * getWritesPerSecond(), intervalFactor);
  }

  /** All devices contend for one note at a time, for two seconds. */
  int getNoteCount() {
    return seconds / 2 + 1;
  }

  int getSlotCount() {
    return deviceCount * getMaxWriteCount() + getNoteCount();
  }

  /** Returns the generator of one thread of {@code device}. */
  public Random createRandom(int device, String purpose) {
    return new Random(
        new SplittableRandom(seed * 1_000_003 + device * 8191L + purpose.hashCode()).nextLong());
  }
}
