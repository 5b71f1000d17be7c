package hometree.scan.diff;

import hometree.model.Id;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds a directory below the new directory that has taken its name. */
final class NestedDirectoryMoves {
  private static final int MAX_LISTED_DIRECTORIES = 64;

  private NestedDirectoryMoves() {}

  /** Returns whether {@code known} is an annotated directory whose inode is below {@code entry}. */
  static boolean isMovedBelow(ScanContext context, Id known, DiskEntry entry) {
    Baseline baseline = context.baselines().find(known);
    if (baseline == null
        || !entry.status().isDirectory()
        || !entry.status().hasUniqueIdentity()
        || entry.isMountPoint()
        || baseline.identity() == entry.status().identity()
        || !Records.isComponentMember(context.getSnapshot(), known)) {
      return false;
    }
    List<VolumePath> paths = new ArrayList<>(List.of(entry.getPath()));
    for (int index = 0; index < paths.size(); index++) {
      VolumePath directory = paths.get(index);
      Set<Long> identities = new HashSet<>();
      try {
        context
            .fileSystem()
            .listDirectory(
                directory,
                (name, status) -> {
                  if (status.isDirectory() && status.mountId() == entry.status().mountId()) {
                    identities.add(status.identity());
                    if (paths.size() < MAX_LISTED_DIRECTORIES) {
                      paths.add(directory.resolve(name));
                    }
                  }
                });
      } catch (IOException reportedByTheListing) {
        // The entries that were read before the failure still count.
      }
      if (identities.contains(baseline.identity())) {
        return true;
      }
    }
    return false;
  }
}
