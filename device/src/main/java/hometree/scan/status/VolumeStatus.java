package hometree.scan.status;

import hometree.model.Id;
import hometree.scan.VolumeManager;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a volume that is attached to this device.
 *
 * @param message why the volume is not being scanned, with the remedy; otherwise null
 * @param scannedEntryCount the entries that the running or latest full scan has visited
 * @param knownEntryCount the entries recorded so far: the expected total of a rescan
 * @param pendingCaptureDateCount the files whose capture date is still to be read
 * @param lastScanMillis when the latest full scan since the start ended, or 0
 * @param fullyWatched whether every directory reports changes; otherwise rescans find them
 * @param problems the first {@link #MAX_LISTED_PATHS} unreadable or unmounted paths
 * @param ignoreRules the patterns in effect, defaults first
 * @param ignored what the running or latest full scan has left out
 * @param warnings the lines of ignore files that do not do what they evidently should
 */
public record VolumeStatus(
    Id id,
    String name,
    String path,
    boolean portable,
    State state,
    @Nullable String message,
    long scannedEntryCount,
    long knownEntryCount,
    long pendingCaptureDateCount,
    long lastScanMillis,
    boolean fullyWatched,
    List<Problem> problems,
    List<String> ignoreRules,
    IgnoreOptions options,
    List<IgnoredEntries> ignored,
    List<Problem> warnings) {
  public static final int MAX_LISTED_PATHS = 100;

  /** What the volume's scanner is doing. */
  public enum State {
    /** The replica is recovering or lacks records of the volume, so nothing is recorded yet. */
    WAITING,
    SCANNING,
    READING_DATES,
    IDLE,
    /** The disk is absent or unreadable. Its files stay listed. */
    UNAVAILABLE,
    /** The disk is older than the household's records; see {@link VolumeManager#acceptVolume}. */
    OLD_COPY,
    /** The scan's result could not be saved. It is retried. */
    FAILED
  }

  /** A path, relative to the volume, that could not be scanned. Its records stay as they are. */
  public record Problem(String path, String message) {}

  /** The entries with one reason, and the first {@link #MAX_LISTED_PATHS} of their paths. */
  public record IgnoredEntries(IgnoreReason reason, long count, List<String> paths) {}

  /** Returns this status without the names and patterns of what is left out. */
  public VolumeStatus omitWithheldNames() {
    return new VolumeStatus(
        id,
        name,
        path,
        portable,
        state,
        message,
        scannedEntryCount,
        knownEntryCount,
        pendingCaptureDateCount,
        lastScanMillis,
        fullyWatched,
        problems,
        List.of(),
        options,
        ignored.stream()
            .map(entries -> new IgnoredEntries(entries.reason(), entries.count(), List.of()))
            .toList(),
        List.of());
  }

  public long countIgnored() {
    return ignored.stream().mapToLong(IgnoredEntries::count).sum();
  }

  public List<String> listIgnoredPaths() {
    return ignored.stream()
        .flatMap(entries -> entries.paths().stream())
        .limit(MAX_LISTED_PATHS)
        .toList();
  }
}
