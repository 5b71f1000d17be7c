package hometree.scan.record;

import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.ignore.IgnoreScope;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A directory as a pass found it. A new one has no ID until its creation is committed. */
public final class Directory {
  private final @Nullable Directory parent;
  private final VolumePath path;
  private final FileStatus status;
  private final boolean isCopy;
  private @Nullable Id id;
  private @Nullable Id assignedId;

  /** Set by its listing, before any subdirectory is queued. */
  private volatile @Nullable IgnoreScope ignoreScope;

  public Directory(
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

  /** Returns null for the directory at which a pass started. */
  public @Nullable Directory getParent() {
    return parent;
  }

  public VolumePath getPath() {
    return path;
  }

  public FileStatus getStatus() {
    return status;
  }

  /** Returns whether {@code other} is its status. The roots of all FAT disks have one identity. */
  public boolean isSameDirectory(FileStatus other) {
    return other.identity() == status.identity() && other.mountId() == status.mountId();
  }

  /**
   * Returns whether its records were made from another copy, which may round mtimes differently.
   */
  public boolean isCopy() {
    return isCopy;
  }

  /** Returns null until the creation is visible in the replica. */
  public @Nullable Id findId() {
    return id;
  }

  public Id getCommittedId() {
    if (id == null) {
      throw new IllegalStateException("directory \"" + path + "\" is not committed");
    }
    return id;
  }

  /** Called by the transaction that creates the directory, for the later edits on its thread. */
  public void assignId(Id newId) {
    assignedId = newId;
  }

  public Id getAssignedId() {
    return Objects.requireNonNull(assignedId, "a directory is created before its entries");
  }

  /** Called on the scanner's thread once the creation is visible. */
  public void markCommitted() {
    id = assignedId;
  }

  /** Loads the scope of this directory, and retains it for the subdirectories. Thread-safe. */
  public IgnoreScope loadIgnoreScope(IgnoreRules rules, Set<FileName> candidateNames)
      throws IOException {
    IgnoreScope scope =
        rules.loadScope(parent == null ? null : parent.ignoreScope, path, candidateNames);
    ignoreScope = scope;
    return scope;
  }
}
