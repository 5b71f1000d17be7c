package hometree.scan.ignore;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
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
    SETTLED_COPY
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

  public boolean isEmpty() {
    return observations.isEmpty();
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
    observations.computeIfAbsent(key, _ -> new Observation(directory, null));
    return type.cast(previous.value);
  }

  /**
   * Returns whether {@code mv} may still be moving {@code source} to the directory {@code copy}.
   */
  boolean mayBeMoving(VolumePath source, VolumePath copy, FileStatus copyStatus) {
    Key key = new Key(copy, Kind.SETTLED_COPY);
    Retained settled = findRetained(key);
    if (settled != null && settled.identity == copyStatus.identity()) {
      return false;
    }
    observations.computeIfAbsent(key, _ -> new Observation(source, copy));
    return true;
  }

  private void settleDirectory(Key key, Observation observation) {
    FileStatus copy = observation.copy == null ? null : fileSystem.tryReadStatus(observation.copy);
    replaceRetained(key, copy == null ? null : new Retained(copy.identity(), true));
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
    private final @Nullable VolumePath copy;
    private List<SubtreeSize> previous = List.of();
    private List<SubtreeSize> running = List.of();
    private long previousEndNanos;

    Observation(VolumePath source, @Nullable VolumePath copy) {
      this.source = source;
      this.copy = copy;
    }

    boolean isDue(long nowNanos) {
      return previous.isEmpty() || nowNanos - previousEndNanos >= QUIET_NANOS;
    }

    /** Returns whether two successive counts have shown neither a deletion nor a copying. */
    boolean advanceCounts(long nowNanos) {
      if (running.isEmpty()) {
        running =
            (copy == null ? List.of(source) : List.of(source, copy))
                .stream().map(path -> new SubtreeSize(fileSystem, path)).toList();
      }
      if (!running.stream().allMatch(SubtreeSize::advanceCount)) {
        return false;
      }
      boolean isSettled =
          !previous.isEmpty()
              && !running.getFirst().hasShrunkSince(previous.getFirst())
              && (copy == null
                  || !running.getLast().isApproaching(previous.getLast(), running.getFirst()));
      previous = running;
      running = List.of();
      previousEndNanos = nowNanos;
      return isSettled;
    }
  }
}
