package hometree.scan.volume;

import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.List;

/** Finds the marker of a volume above or below a root, without an attachment of that volume. */
public record VolumeOverlaps(AttachmentRecords records) {
  /**
   * Returns whether {@code volume} encloses the root of {@code fileSystem}, or is below it at a
   * suffix of a path at which some host has attached it. An evidently copied marker does not count.
   */
  public boolean overlapsRoot(Id volume, VolumeFileSystem fileSystem) {
    for (List<String> root : records.listRoots(volume)) {
      List<FileName> names = root.stream().map(FileName::of).filter(FileName::isValid).toList();
      for (int start = 0; start < names.size(); start++) {
        if (enclosesDirectory(volume, fileSystem, VolumePath.ofSuffix(names, start))) {
          return true;
        }
      }
    }
    return enclosesDirectory(volume, fileSystem, VolumePath.ROOT);
  }

  private static boolean enclosesDirectory(
      Id volume, VolumeFileSystem fileSystem, VolumePath path) {
    try {
      FileStatus status = fileSystem.readStatus(path);
      return status != null
          && status.isDirectory()
          && VolumeOrigins.listMarkedVolumes(fileSystem, path).contains(volume.toString());
    } catch (IOException e) {
      return false;
    }
  }
}
