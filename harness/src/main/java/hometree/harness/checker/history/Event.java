package hometree.harness.checker.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * One line of a history. Times are microseconds since the epoch. An <i>incarnation</i> numbers the
 * lives of a device's state directory: a restore or a wipe starts the next one, a restart does not.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Setup.class), @JsonSubTypes.Type(Event.Attempt.class),
  @JsonSubTypes.Type(Event.Acknowledgement.class), @JsonSubTypes.Type(Event.Rewrite.class),
  @JsonSubTypes.Type(Event.Listing.class), @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.Failure.class), @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Rollback.class), @JsonSubTypes.Type(Event.Stop.class),
  @JsonSubTypes.Type(Event.FinalState.class), @JsonSubTypes.Type(Event.SyntheticListing.class),
  @JsonSubTypes.Type(Event.StatusChange.class), @JsonSubTypes.Type(Event.Disconnection.class)
})
public sealed interface Event {
  /** The incarnation of a request during which the state directory was replaced. */
  int UNKNOWN_INCARNATION = -1;

  static long getCurrentMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** The device is ready for the load, in a household of {@code deviceCount}. */
  record Setup(int device, int deviceCount) implements Event {}

  /**
   * A write, recorded before it is made. Without an acknowledgement its outcome is unknown.
   *
   * @param target the index of the mark that it adds or removes, or the index of the note
   * @param supersededNote the value that a note must have for this write to replace it
   */
  record Attempt(
      WriteId id,
      int incarnation,
      WriteKind kind,
      int target,
      String supersededNote,
      long startMicros)
      implements Event {}

  /** The device reported the write as saved. Its token starts a session named after the write. */
  record Acknowledgement(WriteId id, long endMicros) implements Event {}

  /** A content file had {@code version} on its disk from some time in the interval. */
  record Rewrite(int device, int file, int version, long startMicros, long endMicros)
      implements Event {}

  /**
   * All pages of the log folder.
   *
   * @param session empty if the client sent no token
   * @param slowestRequestMicros the duration of the slowest request for a page
   */
  record Listing(
      int device,
      int incarnation,
      String session,
      String protocol,
      int pageCount,
      Marks marks,
      long slowestRequestMicros,
      long startMicros,
      long endMicros)
      implements Event {}

  /**
   * A response with file content, complete or not.
   *
   * @param listedRevision the revision that the device listed just before
   * @param listedVersion the version that the listed mtime stands for, or 0 if it tells none
   * @param version the version that the bytes belong to
   * @param mismatch how the response differs from {@code version}, or empty
   * @param firstByteMicros when the first bytes of file content arrived
   */
  record Read(
      int device,
      int owner,
      int file,
      String listedRevision,
      int listedVersion,
      String revision,
      String entityTag,
      int version,
      int byteCount,
      String mismatch,
      long startMicros,
      long firstByteMicros,
      long endMicros)
      implements Event {
    /** The revision and entity tag of a read through the mount, which names neither. */
    public static final String UNNAMED = "unnamed";
  }

  /**
   * A request that failed.
   *
   * @param code the API's, or one of the constants here
   * @param owner the device that has the file being read, or {@link #NO_OWNER}
   * @param byteCount the bytes of file content that arrived before the failure
   * @param progressMicros when the last of them arrived, or {@code startMicros} if none did
   */
  record Failure(
      int device,
      int incarnation,
      String operation,
      boolean hasForeignToken,
      String code,
      String detail,
      int owner,
      int byteCount,
      long startMicros,
      long progressMicros,
      long endMicros)
      implements Event {
    public static final int NO_OWNER = -1;
    public static final String MOUNT_ERROR = "mount_error";
    public static final String TIMEOUT = "timeout";
    public static final String NO_RESPONSE = "no_response";
    public static final String UNEXPECTED_EXIT = "unexpected_exit";

    /** A failure of a request other than a read. */
    public Failure(
        int device,
        int incarnation,
        String operation,
        boolean hasForeignToken,
        String code,
        String detail,
        long startMicros,
        long endMicros) {
      this(
          device,
          incarnation,
          operation,
          hasForeignToken,
          code,
          detail,
          NO_OWNER,
          0,
          startMicros,
          startMicros,
          endMicros);
    }
  }

  /** A fault and its repair; {@code suspendsDevice} if no response could be expected meanwhile. */
  record Fault(int device, String kind, boolean suspendsDevice, long startMicros, long endMicros)
      implements Event {
    /**
     * The kind of the time from the restart command after a power loss until the device listens.
     */
    public static final String EXTERNAL_KILL = "EXTERNAL_KILL";

    /** The kind of the time from a wipe until the device has added its volume again. */
    public static final String VOLUME_DETACHED = "VOLUME_DETACHED";

    /** The kind of a time in which the checker's own process did not run. */
    public static final String CHECKER_PAUSE = "CHECKER_PAUSE";

    /** The kind of the moment at which a state transfer was first seen. It excuses nothing. */
    public static final String STATE_TRANSFER = "STATE_TRANSFER";
  }

  /** A fault from outside, during which {@code devices} got no replies from {@code others}. */
  record Disconnection(
      List<Integer> devices, List<Integer> others, long startMicros, long endMicros)
      implements Event {
    /** Requests fail in both directions, also if packets are lost in only one. */
    public boolean separatesDevices(int first, int second) {
      return (devices.contains(first) && others.contains(second))
          || (devices.contains(second) && others.contains(first));
    }
  }

  /** The end of {@code incarnation}; {@code backupMicros} is the backup's time, or 0 for a wipe. */
  record Rollback(int device, int incarnation, long backupMicros, long micros) implements Event {}

  /** The device has no more writes and no more faults. It may still have to recover. */
  record Stop(int device, long micros) implements Event {}

  /**
   * A change of the state, digest or session token. {@code treeDigest} is empty while the load
   * runs.
   */
  record StatusChange(int device, String state, String treeDigest, long micros) implements Event {}

  /**
   * A device's listing of all synthetic volumes after healing, as sums of one hash per file.
   *
   * @param diskHash the paths, sizes and mtimes that the device's own volume has
   * @param listedHash the same for all volumes, as listed
   * @param identityHash the paths, IDs, revisions and capture dates, as listed
   */
  record SyntheticListing(
      int device, long fileCount, long diskHash, long listedHash, long identityHash)
      implements Event {}

  /** The winner and the open conflicts of a note, and the values in its history. */
  record NoteState(List<String> leaves, List<String> history) {}

  /**
   * Everything that a device shows after healing.
   *
   * @param tree the entry at each path, without its availability
   * @param listedDisk the size and mtime of each path of the device's volume, as listed
   * @param actualDisk the same, read from the disk
   * @param readVersions the version read from each content file, or -1
   * @param diskVersions the version of each content file on the device's disk
   * @param endMicros the time since which the device is known to have shown this metadata
   */
  record FinalState(
      Listing log,
      Map<String, String> tree,
      List<String> conflicts,
      Map<Integer, NoteState> notes,
      Map<String, String> listedDisk,
      Map<String, String> actualDisk,
      Map<String, Integer> readVersions,
      Map<String, Integer> diskVersions,
      long endMicros)
      implements Event {
    public FinalState withEndMicros(long micros) {
      return new FinalState(
          log, tree, conflicts, notes, listedDisk, actualDisk, readVersions, diskVersions, micros);
    }

    /** Compares everything but the times and the file content. */
    public boolean hasSameMetadata(FinalState other) {
      return log.marks().equals(other.log.marks())
          && tree.equals(other.tree)
          && conflicts.equals(other.conflicts)
          && notes.equals(other.notes)
          && listedDisk.equals(other.listedDisk)
          && actualDisk.equals(other.actualDisk);
    }
  }
}
