package hometree.scan.volume;

import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the marker of a volume above or below a directory, without an attachment of that volume.
 */
public record VolumeOverlaps(
    AttachmentRecords records, Function<Path, VolumeFileSystem> fileSystems) {
  /**
   * Returns whether {@code volume} is at an ancestor of {@code root}, or below it at a suffix of a
   * path at which some host has attached it.
   */
  public boolean overlapsRoot(Id volume, Path root) {
    for (Path ancestor = root.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
      if (hasOriginalMarker(ancestor, List.of(), volume)) {
        return true;
      }
    }
    for (List<String> names : records.listRoots(volume)) {
      for (int start = names.size() - 1;
          start >= 0 && FileName.of(names.get(start)).isValid();
          start--) {
        if (hasOriginalMarker(root, names.subList(start, names.size()), volume)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasOriginalMarker(Path base, List<String> names, Id volume) {
    try {
      VolumeFileSystem fileSystem = fileSystems.apply(base.resolve(String.join("/", names)));
      FileStatus root = fileSystem.readStatus(VolumePath.ROOT);
      return root != null && volume.equals(AttachmentRecords.findOriginalVolume(fileSystem, root));
    } catch (IOException | InvalidPathException e) {
      return false;
    }
  }
}
