package hometree.scan.ignore;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the entries and bytes below a directory on its own mount, in short steps. */
final class SubtreeSize {
  private static final int ENTRIES_PER_STEP = 1024;

  private final VolumeFileSystem fileSystem;
  private final Deque<VolumePath> unlisted = new ArrayDeque<>();
  private final long mountId;
  private long entryCount;
  private long byteCount;
  private boolean hasLostDirectory;

  SubtreeSize(VolumeFileSystem fileSystem, VolumePath root) {
    this.fileSystem = fileSystem;
    FileStatus status = fileSystem.tryReadStatus(root);
    mountId = status == null ? 0 : status.mountId();
    if (status != null && status.isDirectory()) {
      unlisted.push(root);
    }
  }

  /** Lists some more directories, and returns whether the counts are complete. */
  boolean advanceCount() {
    long endCount = entryCount + ENTRIES_PER_STEP;
    for (int i = 0; i < ENTRIES_PER_STEP && entryCount < endCount && !unlisted.isEmpty(); i++) {
      VolumePath directory = unlisted.pop();
      try {
        fileSystem.listDirectory(
            directory,
            (name, status) -> {
              entryCount++;
              if (!status.isDirectory()) {
                byteCount += status.size();
              } else if (status.mountId() == mountId) {
                unlisted.push(directory.resolve(name));
              }
            });
      } catch (IOException e) {
        // Every count omits a directory that stays unreadable.
        hasLostDirectory |= e instanceof NoSuchFileException;
      }
    }
    return unlisted.isEmpty();
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  boolean isSmallerThan(SubtreeSize other) {
    return entryCount <= other.entryCount
        && byteCount <= other.byteCount
        && (entryCount < other.entryCount || byteCount < other.byteCount);
  }

  boolean hasShrunkSince(SubtreeSize earlier) {
    return entryCount < earlier.entryCount || hasLostDirectory;
  }

  /** Returns whether it has grown since {@code earlier}, but not beyond {@code limit}. */
  boolean isApproaching(SubtreeSize earlier, SubtreeSize limit) {
    return (entryCount > earlier.entryCount || byteCount > earlier.byteCount)
        && entryCount <= limit.entryCount
        && byteCount <= limit.byteCount;
  }
}
