package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Recognises a directory tree by its files, where no identity and no marker does. */
public final class RecordedFiles {
  private static final int MAX_SAMPLE_SIZE = 256;
  private static final long ZONE_STEP_MILLIS = Duration.ofMinutes(15).toMillis();
  private static final long MAX_ZONE_SHIFT_MILLIS = Duration.ofHours(26).toMillis();

  private record Subtree(Id directory, VolumePath path, int sampleSize) {}

  /** How much of a recorded entry a disk must have. */
  enum Comparison {
    TYPE,
    SIZE_AND_MTIME;

    boolean matchesEntry(Body entry, @Nullable FileStatus status) {
      return status != null
          && status.type() == entry.type()
          && (this == TYPE || entry.type() != RecordType.FILE || matchesFile(entry, status));
    }
  }

  /** A recorded entry that the disk lacks at {@code path}, or has with other attributes. */
  record Mismatch(Id entry, VolumePath path) {
    boolean isUnresolved(
        ReplicaSnapshot snapshot, VolumeFileSystem fileSystem, Comparison comparison) {
      Revision winner = Records.findLiveWinner(snapshot, entry);
      return winner != null
          && !comparison.matchesEntry(winner.body(), fileSystem.tryReadStatus(path));
    }
  }

  private RecordedFiles() {}

  /** Compares every entry of {@code volume} with the disk, and returns the first that differs. */
  static @Nullable Mismatch findMismatch(
      ReplicaSnapshot snapshot, Id volume, VolumeFileSystem fileSystem, Comparison comparison) {
    Queue<Map.Entry<Id, VolumePath>> directories = new ArrayDeque<>();
    directories.add(Map.entry(volume, VolumePath.ROOT));
    while (!directories.isEmpty()) {
      Map.Entry<Id, VolumePath> directory = directories.remove();
      for (int row : Records.listChildRows(snapshot, directory.getKey()).toIntArray()) {
        Body body = snapshot.getTable().readWinner(row).body();
        FileName name = new FileName(body.data());
        if (!name.isValid()) {
          continue;
        }
        Id entry = Records.getId(snapshot.getTable(), row);
        VolumePath path = directory.getValue().resolve(name);
        if (!comparison.matchesEntry(body, fileSystem.tryReadStatus(path))) {
          return new Mismatch(entry, path);
        }
        if (body.type() == RecordType.DIRECTORY) {
          directories.add(Map.entry(entry, path));
        }
      }
    }
    return null;
  }

  /**
   * Returns whether at least half of a sample of the files recorded below {@code directory} are
   * below {@code path} with their size and mtime. Names decide only if there is no such file: many
   * disks have a DCIM or a Photos, and those of one vendor have a few equal files.
   */
  public static boolean matchesDisk(
      ReplicaSnapshot snapshot, Id directory, VolumeFileSystem fileSystem, VolumePath path)
      throws IOException {
    if (VolumeGuard.lacksAllKnownEntries(snapshot, directory, fileSystem, path)) {
      return false;
    }
    Map<VolumePath, Body> sample = sampleFiles(snapshot, directory, path);
    return countMatches(sample, fileSystem) * 2 >= sample.size();
  }

  /** As {@link #matchesDisk}, but requires more than half of a sample that is not empty. */
  public static boolean hasMostFiles(
      ReplicaSnapshot snapshot, Id directory, VolumeFileSystem fileSystem, VolumePath path) {
    Map<VolumePath, Body> sample = sampleFiles(snapshot, directory, path);
    return countMatches(sample, fileSystem) * 2 > sample.size();
  }

  /** Returns whether {@link #matchesDisk} has any file to compare. */
  public static boolean hasFiles(ReplicaSnapshot snapshot, Id directory) {
    return !sampleFiles(snapshot, directory, VolumePath.ROOT).isEmpty();
  }

  /** Returns whether the disk has an entry that {@code volume} lacks, other than the marker's. */
  static boolean hasUnrecordedEntry(
      ReplicaSnapshot snapshot, Id volume, VolumeFileSystem fileSystem) throws IOException {
    PathResolver resolver = new PathResolver(snapshot, volume);
    Queue<VolumePath> directories = new ArrayDeque<>(List.of(VolumePath.ROOT));
    AtomicBoolean isFound = new AtomicBoolean();
    while (!directories.isEmpty() && !isFound.get()) {
      VolumePath directory = directories.remove();
      fileSystem.listDirectory(
          directory,
          (name, status) -> {
            VolumePath path = directory.resolve(name);
            if (resolver.findRecord(path, status.type()) == null) {
              isFound.compareAndSet(false, !IgnoreRules.isMarkerDirectory(name));
            } else if (status.isDirectory()) {
              directories.add(path);
            }
          });
    }
    return isFound.get();
  }

  private static int countMatches(Map<VolumePath, Body> sample, VolumeFileSystem fileSystem) {
    int matchCount = 0;
    for (Map.Entry<VolumePath, Body> file : sample.entrySet()) {
      FileStatus status = fileSystem.tryReadStatus(file.getKey());
      matchCount += status != null && matchesFile(file.getValue(), status) ? 1 : 0;
    }
    return matchCount;
  }

  /** Divides the sample evenly among the entries of each directory, which bounds the walk. */
  private static Map<VolumePath, Body> sampleFiles(
      ReplicaSnapshot snapshot, Id directory, VolumePath path) {
    Map<VolumePath, Body> sample = new HashMap<>();
    Queue<Subtree> subtrees = new ArrayDeque<>();
    subtrees.add(new Subtree(directory, path, MAX_SAMPLE_SIZE));
    while (!subtrees.isEmpty()) {
      Subtree subtree = subtrees.remove();
      IntList rows = Records.listChildRows(snapshot, subtree.directory());
      int childCount = Math.min(rows.size(), subtree.sampleSize());
      for (long index = 0; index < childCount; index++) {
        int row = rows.getInt((int) (index * rows.size() / childCount));
        Body body = snapshot.getTable().readWinner(row).body();
        FileName name = new FileName(body.data());
        if (name.isValid() && body.type() == RecordType.DIRECTORY) {
          subtrees.add(
              new Subtree(
                  Records.getId(snapshot.getTable(), row),
                  subtree.path().resolve(name),
                  subtree.sampleSize() / childCount));
        } else if (name.isValid() && body.type() == RecordType.FILE) {
          sample.put(subtree.path().resolve(name), body);
        }
      }
    }
    return sample;
  }

  /** A copy may round mtimes to seconds, and FAT stores them in local time. */
  public static boolean matchesFile(Body file, FileStatus status) {
    long shiftMillis = Math.abs(file.modifiedMillis() - status.modifiedMillis());
    if (!status.hasChangeTime() && shiftMillis <= MAX_ZONE_SHIFT_MILLIS) {
      shiftMillis %= ZONE_STEP_MILLIS;
    }
    boolean isRounded =
        status.modifiedMillis() % 1000 == 0 && shiftMillis < FileStatus.FAT_MTIME_STEP_MILLIS;
    return status.type() == file.type()
        && status.size() == file.size()
        && (shiftMillis == 0 || isRounded);
  }
}
