package hometree.scan;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A directory as a pass found it. A new one has no ID until its creation is committed. */
final class Directory {
  final @Nullable Directory parent;
  final VolumePath path;
  final FileStatus status;

  /** Whether its records were made from another copy of it, which may round mtimes differently. */
  final boolean isCopy;

  /** Set once the creation is visible in the replica. */
  @Nullable Id id;

  /** Set by the transaction that creates the directory, for the later edits on the apply thread. */
  @Nullable Id assignedId;

  /** Set by its listing, before any subdirectory is queued. */
  volatile @Nullable IgnoreScope ignoreScope;

  Directory(
      @Nullable Directory parent,
      VolumePath path,
      FileStatus status,
      boolean isCopy,
      @Nullable Id id) {
    this.parent = parent;
    this.path = path;
    this.status = status;
    this.isCopy = isCopy;
    this.id = id;
    this.assignedId = id;
  }

  Id getAssignedId() {
    return Objects.requireNonNull(assignedId, "a directory is created before its entries");
  }

  Id getCommittedId() {
    if (id == null) {
      throw new IllegalStateException("directory \"" + path + "\" is not committed");
    }
    return id;
  }
}
