package hometree.scan.diff;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a directory below the new directory that has taken its name. */
final class NestedDirectoryMoves {
  private static final int MAX_LISTED_DIRECTORIES = 64;

  private NestedDirectoryMoves() {}

  /** Returns whether the inode of the directory {@code known} is below {@code entry}. */
  static boolean isMovedBelow(
      ScanContext context, MoveDetector moves, Revision known, DiskEntry entry) {
    Id id = known.key().subject();
    Baseline baseline = context.baselines().find(id);
    if (baseline == null
        || !entry.status().isDirectory()
        || entry.isMountPoint()
        || baseline.identity() == entry.status().identity()
        // In a restored tree, each level would list the levels below it again.
        || (entry.directory().isCopy() && !Records.isComponentMember(context.getSnapshot(), id))) {
      return false;
    }
    List<VolumePath> paths = new ArrayList<>(List.of(entry.getPath()));
    for (int index = 0; index < paths.size(); index++) {
      VolumePath directory = paths.get(index);
      Map<VolumePath, FileStatus> matches = new HashMap<>();
      try {
        context
            .fileSystem()
            .listDirectory(
                directory,
                (name, status) -> {
                  if (status.isDirectory() && status.mountId() == entry.status().mountId()) {
                    if (status.identity() == baseline.identity()) {
                      matches.put(directory.resolve(name), status);
                    }
                    if (paths.size() < MAX_LISTED_DIRECTORIES) {
                      paths.add(directory.resolve(name));
                    }
                  }
                });
      } catch (IOException reportedByTheListing) {
        // The entries that were read before the failure still count.
      }
      if (matches.entrySet().stream()
          .anyMatch(match ->
              moves.isSameInode(
                  known,
                  match.getValue(),
                  () -> moves.resemblesRecord(known, match.getKey(), match.getValue())))) {
        return true;
      }
    }
    return false;
  }
}
