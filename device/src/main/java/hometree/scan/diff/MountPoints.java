package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.DiskEntry;
import hometree.scan.volume.RecordedFiles;
import hometree.scan.volume.ScanPosition;
import hometree.scan.volume.VolumeGuard;
import hometree.scan.volume.VolumeMounts;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the entries of a disk that is not at its mount point, and replicates which directories are
 * mount points. The baselines have that flag too, but a restore, a salvage or a reinstallation
 * loses them.
 */
public final class MountPoints {
  private MountPoints() {}

  /** Returns whether {@code directory} was a mount point when it was last scanned. */
  static boolean wasMountPoint(ScanContext context, Id directory) {
    Baseline baseline = context.baselines().find(directory);
    return (baseline != null && baseline.hasFlag(Baseline.MOUNT_POINT))
        || hasProperty(context.getSnapshot(), directory);
  }

  /**
   * Returns whether {@code directory}, at {@code path}, lacks the disk that it had. Thread-safe.
   */
  public static boolean isUnmounted(
      ScanContext context, VolumeFileSystem fileSystem, Id directory, VolumePath path) {
    if (!wasMountPoint(context, directory)) {
      return false;
    }
    FileStatus status = fileSystem.tryReadStatus(path);
    FileStatus parent = fileSystem.tryReadStatus(path.getParent());
    return status == null || parent == null || status.mountId() == parent.mountId();
  }

  /** Returns false, and reports why, if {@code entry} hides the recorded directory {@code id}. */
  static boolean checkDirectory(ScanContext context, DiskEntry entry, Id id, boolean acceptsDisk) {
    VolumeMounts mounts = context.guard().getMounts();
    boolean involvesMount = entry.isMountPoint() || wasMountPoint(context, id);
    try {
      if (acceptsDisk
          || !(involvesMount
              ? isOtherDisk(context, entry, id)
              : mayBeUnmounted(context, entry.getPath(), id))
          || context.mirrorsHousehold(id)) {
        if (involvesMount || mounts.getUnavailableMountPoints().contains(id)) {
          mounts.markRecognised(id, entry.getPath(), entry.status());
        }
        return true;
      }
      updateProperty(context, id, involvesMount);
      if (entry.isMountPoint()) {
        context
            .report()
            .addProblem(
                entry.getPath(),
                "the mounted disk lacks most of the recorded files; mount the recorded disk, or run"
                    + " `hometree volume accept NAME` if its files were moved, changed or deleted");
      } else {
        context.reportUnmounted(entry.getPath());
      }
    } catch (IOException e) {
      context.reportUnreadable(entry.getPath(), e);
    }
    mounts.markUnavailable(id, entry.getPath());
    return false;
  }

  private static boolean isOtherDisk(ScanContext context, DiskEntry entry, Id id)
      throws IOException {
    Baseline baseline = context.baselines().find(id);
    FileStatus status = entry.status();
    // The roots of all FAT disks have one identity.
    boolean isSameDirectory =
        baseline != null
            && baseline.identity() == status.identity()
            && context.guard().getMounts().isIdentityReliable(entry.getPath(), status);
    if (isSameDirectory) {
      return false;
    }
    if (!RecordedFiles.matchesDisk(
        context.getSnapshot(), id, context.fileSystem(), entry.getPath())) {
      return true;
    }
    context.guard().getMounts().getUnconfirmedDisks().addDisk(id);
    return false;
  }

  /**
   * Among records of release 0.2.0 without a baseline, only emptiness hints at a mount point.
   * Portable drives have none.
   */
  static boolean mayBeUnmounted(ScanContext context, VolumePath path, Id id) throws IOException {
    if (context.baselines().find(id) != null
        || context.isPortable()
        || ScanPosition.areMountPointsRecorded(context.getSnapshot(), context.volume())
        || !VolumeGuard.lacksAllKnownEntries(
            context.getSnapshot(), id, context.fileSystem(), path)) {
      return false;
    }
    AtomicBoolean isEmpty = new AtomicBoolean(true);
    context.fileSystem().listDirectory(path, (_, _) -> isEmpty.set(false));
    return isEmpty.get();
  }

  static void updateProperty(ScanContext context, Id directory, boolean isMountPoint) {
    if (hasProperty(context.getSnapshot(), directory) != isMountPoint) {
      Body body = isMountPoint ? Body.ofText("") : Body.ofText("").asDeleted();
      context.batch().putResolved(new RecordKey(directory, Fields.MOUNT_POINT), body);
    }
  }

  private static boolean hasProperty(ReplicaSnapshot snapshot, Id directory) {
    int row = snapshot.findRow(new RecordKey(directory, Fields.MOUNT_POINT));
    return row != RecordTable.NONE && snapshot.isLive(row);
  }
}
