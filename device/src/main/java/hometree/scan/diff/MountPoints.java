package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.baseline.Baseline;

/**
 * Replicates which directories are mount points. The baselines have that flag too, but a removal of
 * the volume, a restore, a salvage or a reinstallation loses them.
 */
final class MountPoints {
  private MountPoints() {}

  /** Returns whether {@code directory} was a mount point when it was last scanned. */
  static boolean wasMountPoint(ScanContext context, Id directory) {
    Baseline baseline = context.baselines().find(directory);
    return (baseline != null && baseline.hasFlag(Baseline.MOUNT_POINT))
        || hasProperty(context.getSnapshot(), directory);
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
