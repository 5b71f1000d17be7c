package hometree.scan.ignore;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.PossibleCopy.Content;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays sharing what was left out until its directory has stopped changing. {@code rm -r} may
 * delete an ignore file, or the entries that show a directory's purpose, before the private files;
 * and {@code mv} to another disk first copies an excluded directory. Thread-safe.
 */
public final class PendingRelaxations {
  /** Separates two counts of a directory. */
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  /** A partial copy under another name that has not grown for this long is no stalled move. */
  private static final long MAX_STALL_NANOS = Duration.ofMinutes(10).toNanos();

  /** A move that has stalled may do so again before its deletion, for this many times as long. */
  private static final int STALL_FACTOR = 4;

  /** From this many observations, as in a first scan, no further empty directory is delayed. */
  private static final int MAX_OBSERVATIONS_FOR_EMPTY = 64;

  /** Beyond this, the restrictions that were seen longest ago end without a delay. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private static final int BYTES_PER_ENTRY = 256;

  /** What a directory's own entries say about the others. */
  enum Kind {
    IGNORE_FILE,
    STATE_DIRECTORY,
    CONTENT_REASON,
    HOME,
    /** No restriction: the directory has turned out not to be the target of a move. */
    SETTLED_COPY,
    /** No restriction: the directory was shared before any file could show it to be a target. */
    UNDECIDED_COPY
  }

  private record Key(VolumePath directory, Kind kind) {}

  private record Retained(long identity, Object value) {
    int estimateBytes() {
      return BYTES_PER_ENTRY + (value instanceof String text ? text.length() : 0);
    }
  }

  private final VolumeFileSystem fileSystem;
  private final SequencedMap<Key, Retained> retained = new LinkedHashMap<>();
  private final Map<Key, Observation> observations = new ConcurrentHashMap<>();
  private int retainedBytes;

  PendingRelaxations(VolumeFileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns whether no directory will settle soon. A stalled copy holds up no scan. */
  public boolean isEmpty() {
    return observations.values().stream().allMatch(observation -> observation.isStalled);
  }

  /**
   * Continues the counts, and passes each directory that has stopped changing to {@code onSettled}.
   * Returns whether more can be done at once. For the scanner's thread.
   */
  public boolean advanceCounts(long nowNanos, Consumer<VolumePath> onSettled) {
    for (Map.Entry<Key, Observation> entry : observations.entrySet()) {
      Observation observation = entry.getValue();
      if (observation.isDue(nowNanos)) {
        if (observation.advanceCounts(nowNanos)) {
          settleDirectory(entry.getKey(), observation);
          onSettled.accept(entry.getKey().directory);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the restriction in effect: {@code current}, which the disk has now, or the one that
   * {@code directory} has just lost.
   */
  <T> @Nullable T applyRestriction(
      VolumePath directory, Kind kind, Class<T> type, @Nullable T current) {
    Key key = new Key(directory, kind);
    Retained previous = findRetained(key);
    FileStatus status =
        current == null && previous == null ? null : fileSystem.tryReadStatus(directory);
    if (status == null) {
      return current;
    }
    if (current != null) {
      replaceRetained(key, new Retained(status.identity(), current));
      observations.remove(key);
      return current;
    }
    if (previous == null || previous.identity != status.identity()) {
      replaceRetained(key, null);
      return null;
    }
    observations.computeIfAbsent(key, _ -> new Observation(directory, null, false));
    return type.cast(previous.value);
  }

  /**
   * Returns whether {@code mv} may still be moving a directory to {@code copy}.
   *
   * @param delaysEmpty whether that may be so for a directory of another name that has no file yet
   */
  boolean mayBeMoving(PossibleCopy copy, Content content, boolean delaysEmpty) {
    Key key = new Key(copy.path(), Kind.SETTLED_COPY);
    Retained settled = findRetained(key);
    boolean isSettled = settled != null && settled.identity == copy.status().identity();
    if (settled != null && isSettled && settled.value.equals(true)) {
      return false;
    }
    Observation current = observations.get(key);
    if (current != null && current.hasCopiedFiles) {
      return true;
    }
    if (content == Content.COPIED) {
      observations.put(key, new Observation(copy.source().path(), copy, true));
      return true;
    }
    // What has settled without a copied file may still be the copy of another source.
    if (!isSettled
        && (copy.hasNameOfSource()
            || (content == Content.EMPTY
                && delaysEmpty
                && observations.size() < MAX_OBSERVATIONS_FOR_EMPTY))) {
      observations.putIfAbsent(key, new Observation(copy.source().path(), copy, false));
    }
    return observations.containsKey(key);
  }

  /** Returns whether a move to {@code directory} may have stalled before its first file. */
  boolean isUndecided(VolumePath directory) {
    Retained undecided = findRetained(new Key(directory, Kind.UNDECIDED_COPY));
    FileStatus status = undecided == null ? null : fileSystem.tryReadStatus(directory);
    return undecided != null && status != null && undecided.identity == status.identity();
  }

  /** Records that a file below {@code directory} is shared. */
  void markDecided(VolumePath directory) {
    replaceRetained(new Key(directory, Kind.UNDECIDED_COPY), null);
  }

  private void settleDirectory(Key key, Observation observation) {
    FileStatus copy =
        observation.copy == null ? null : fileSystem.tryReadStatus(observation.copy.path());
    if (copy != null && !observation.hasCopiedFiles) {
      replaceRetained(
          new Key(key.directory, Kind.UNDECIDED_COPY), new Retained(copy.identity(), true));
    }
    replaceRetained(
        key, copy == null ? null : new Retained(copy.identity(), observation.hasCopiedFiles));
    observations.remove(key);
  }

  private synchronized @Nullable Retained findRetained(Key key) {
    return retained.get(key);
  }

  private synchronized void replaceRetained(Key key, @Nullable Retained next) {
    Retained previous = retained.remove(key);
    retainedBytes -= previous == null ? 0 : previous.estimateBytes();
    if (next != null) {
      retained.put(key, next);
      retainedBytes += next.estimateBytes();
    }
    while (retainedBytes > MAX_RETAINED_BYTES) {
      retainedBytes -= retained.pollFirstEntry().getValue().estimateBytes();
    }
  }

  /** Repeated counts of a directory that may be shrinking, and of its possible copy. */
  private final class Observation {
    private final VolumePath source;
    private final @Nullable PossibleCopy copy;
    private List<SubtreeSize> previous = List.of();
    private List<SubtreeSize> running = List.of();
    private long previousEndNanos;
    private long changeNanos;
    private long longestStallNanos;
    private volatile boolean hasCopiedFiles;
    private volatile boolean isStalled;

    Observation(VolumePath source, @Nullable PossibleCopy copy, boolean hasCopiedFiles) {
      this.source = source;
      this.copy = copy;
      this.hasCopiedFiles = hasCopiedFiles;
    }

    /** The pauses between the counts of a stalled copy double, and later grow by an eighth. */
    boolean isDue(long nowNanos) {
      long stallNanos = previousEndNanos - changeNanos;
      return previous.isEmpty()
          || nowNanos - previousEndNanos
              >= Math.clamp(stallNanos, QUIET_NANOS, Math.max(stallNanos, MAX_STALL_NANOS) / 8);
    }

    /**
     * Returns whether the counts have shown neither a deletion nor a copying, running or stalled.
     */
    boolean advanceCounts(long nowNanos) {
      if (running.isEmpty()) {
        if (copy != null && !hasCopiedFiles) {
          Content content = copy.compareContent();
          if (content == Content.UNRELATED && !copy.hasNameOfSource()) {
            return true;
          }
          hasCopiedFiles = content == Content.COPIED;
        }
        running =
            (copy == null ? List.of(source) : List.of(source, copy.path()))
                .stream().map(path -> new SubtreeSize(fileSystem, path)).toList();
      }
      SubtreeSize sourceSize = running.getFirst();
      SubtreeSize copySize = running.getLast();
      // The source of an empty copy need not be counted.
      if (!copySize.advanceCount() || !(copySize.isEmpty() || sourceSize.advanceCount())) {
        return false;
      }
      boolean isQuiet =
          !previous.isEmpty()
              && !sourceSize.hasShrunkSince(previous.getFirst())
              && (copy == null || !copySize.isApproaching(previous.getLast(), sourceSize));
      changeNanos = isQuiet ? changeNanos : nowNanos;
      long quietNanos = nowNanos - changeNanos;
      boolean isPartial = copySize.isSmallerThan(sourceSize);
      isStalled =
          isQuiet
              && copy != null
              && (quietNanos < MAX_STALL_NANOS || (isPartial && copy.hasNameOfSource()))
              && (isPartial || quietNanos < STALL_FACTOR * longestStallNanos)
              && copy.compareContent() == Content.COPIED;
      if (isStalled && isPartial) {
        longestStallNanos = Math.max(longestStallNanos, quietNanos);
      }
      previous = running;
      running = List.of();
      previousEndNanos = nowNanos;
      return isQuiet && !isStalled;
    }
  }
}
