package hometree.managed;

import hometree.model.HometreeException;
import hometree.scan.disk.VolumePath;
import org.jspecify.annotations.Nullable;

/** One atomic change below a managed root. Missing parents of a target are created. */
public sealed interface FileChange {
  /** Returns the path that is written or deleted. */
  VolumePath path();

  /**
   * Gives the finished {@code file} the name {@code path}.
   *
   * @param versionPath a free path that receives the file at {@code path}, if there is one. If
   *     null, a taken {@code path} fails with {@code ALREADY_EXISTS}
   */
  record Put(StagedFile file, VolumePath path, @Nullable VolumePath versionPath)
      implements FileChange {}

  /**
   * Renames the file or directory {@code source}. A deletion that keeps a version is a move to that
   * version's path.
   *
   * @param versionPath as in {@link Put}
   */
  record Move(VolumePath source, VolumePath path, @Nullable VolumePath versionPath)
      implements FileChange {}

  /** Creates the directory {@code path} unless it exists. */
  record CreateDirectory(VolumePath path) implements FileChange {}

  /** Deletes a file or an empty directory permanently, if it exists. */
  record Delete(VolumePath path) implements FileChange {}

  /** Makes the existing file {@code path} durable, which its writer may have left undone. */
  record Sync(VolumePath path) implements FileChange {}

  /**
   * A change that was refused, and undone unless it is a {@link Delete} or the disk still fails.
   */
  record Failure(FileChange change, HometreeException cause) {}
}
