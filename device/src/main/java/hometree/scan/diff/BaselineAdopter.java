package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.InodeLog;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;

/**
 * Takes the baselines that this device lacks from a volume's {@link InodeLog}. For the scanner's
 * thread.
 */
public record BaselineAdopter(ScanContext context, InodeLog inodeLog) {
  /**
   * Adopts each logged baseline of a current revision, unless this device's own describes the disk.
   */
  public void adoptBaselines() {
    FileStatus root = context.tryReadStatus(VolumePath.ROOT);
    if (root == null) {
      return;
    }
    context.batch().commit();
    inodeLog.suspendAppends();
    inodeLog.forEachEntry(root, this::adoptBaseline);
    context.batch().commit();
  }

  /**
   * Makes the log equal to the baselines. It must follow any {@link #adoptBaselines} that is due.
   */
  void repairLog(FileStatus root) {
    context.batch().commit();
    inodeLog.repairFiles(root, this::isCurrent);
  }

  private void adoptBaseline(Id id, Baseline logged) {
    Baseline own = context.batch().isPending(id) ? null : context.baselines().find(id);
    if (logged.equals(own) || !isCurrent(id, logged)) {
      return;
    }
    VolumePath path = context.findPath(id);
    if (path == null || (own != null && isCurrent(id, own) && !isNewer(logged, own, path))) {
      return;
    }
    // A missing change stamp must not count as one that has changed since the revision.
    context
        .batch()
        .putBaseline(
            id,
            logged.changeStamp() == 0
                ? new Baseline(logged.identity(), 0, 0, Baseline.UNVERIFIED)
                : logged);
    if (context.batch().isFull()) {
      context.batch().commit();
    }
  }

  private boolean isNewer(Baseline logged, Baseline own, VolumePath path) {
    if (logged.identity() == own.identity()) {
      return false;
    }
    FileStatus status = context.tryReadStatus(path);
    return status == null || status.identity() != own.identity();
  }

  private boolean isCurrent(Id id, Baseline baseline) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    int row = Records.findRow(snapshot, id);
    return row != RecordTable.NONE
        && snapshot.isLive(row)
        && baseline.isBoundTo(snapshot.getTable().getRevisionId(row));
  }
}
