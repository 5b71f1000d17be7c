package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import java.io.IOException;

/** An empty mount point has its own permissions, which say nothing about the disk's files. */
public final class AbsentDisks {
  private AbsentDisks() {}

  /**
   * Returns whether the root, or a mount point above {@code entry} at {@code path}, shows another
   * directory than the recorded one. It needs no permission to enter that directory.
   */
  public static boolean isOnAbsentDisk(
      ReplicaSnapshot snapshot,
      BaselineTable baselines,
      VolumeFileSystem fileSystem,
      Id entry,
      VolumePath path) {
    Revision winner = Records.findLiveWinner(snapshot, entry);
    for (VolumePath ancestor = path; winner != null && !ancestor.isRoot(); ) {
      ancestor = ancestor.getParent();
      Baseline baseline = baselines.find(winner.body().parent());
      if (baseline != null && (ancestor.isRoot() || baseline.hasFlag(Baseline.MOUNT_POINT))) {
        FileStatus status = fileSystem.tryReadStatus(ancestor);
        if (status != null && status.identity() != baseline.identity()) {
          return true;
        }
      }
      winner = Records.findLiveWinner(snapshot, winner.body().parent());
    }
    return false;
  }

  /**
   * Returns whether the disk that had the absent {@code entry} at {@code path} is provably present:
   * the nearest ancestor that exists is the recorded directory, and no mount point is below it.
   */
  public static boolean isOnPresentDisk(
      ReplicaSnapshot snapshot,
      BaselineTable baselines,
      VolumeFileSystem fileSystem,
      Id entry,
      VolumePath path)
      throws IOException {
    Revision winner = Records.findLiveWinner(snapshot, entry);
    for (VolumePath ancestor = path; winner != null && !ancestor.isRoot(); ) {
      ancestor = ancestor.getParent();
      Baseline baseline = baselines.find(winner.body().parent());
      FileStatus status = fileSystem.readStatus(ancestor);
      if (status != null) {
        return baseline != null && status.identity() == baseline.identity();
      }
      if (baseline == null || baseline.hasFlag(Baseline.MOUNT_POINT)) {
        return false;
      }
      winner = Records.findLiveWinner(snapshot, winner.body().parent());
    }
    return false;
  }
}
