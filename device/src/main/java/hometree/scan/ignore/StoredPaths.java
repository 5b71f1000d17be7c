package hometree.scan.ignore;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The spelling of a path as a crawl sees it. {@link VolumeFileSystem#readStatus} checks the letter
 * case only of the last name, so a path can exist that no listing returns.
 */
final class StoredPaths {
  private StoredPaths() {}

  static boolean hasStoredSpelling(VolumeFileSystem fileSystem, VolumePath path) {
    for (VolumePath prefix = path; !prefix.isRoot(); prefix = prefix.getParent()) {
      if (fileSystem.tryReadStatus(prefix) == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns the existing {@code path} with each name as its directory lists it. */
  static VolumePath resolveSpelling(VolumeFileSystem fileSystem, VolumePath path)
      throws IOException {
    VolumePath stored = VolumePath.ROOT;
    for (FileName name : path.getNames()) {
      List<FileName> spellings = new ArrayList<>();
      if (fileSystem.readStatus(stored.resolve(name)) == null) {
        String foldedName = Names.foldText(name.toString());
        fileSystem.listDirectory(
            stored,
            (listed, _) -> {
              if (Names.foldText(listed.toString()).equals(foldedName)) {
                spellings.add(listed);
              }
            });
      }
      stored = stored.resolve(spellings.isEmpty() ? name : spellings.getFirst());
    }
    return stored;
  }
}
