package hometree.scan.diff;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.media.CaptureDatePass;
import hometree.scan.record.Records;
import hometree.scan.volume.RecordedFiles;

/**
 * Keeps files readable on a volume that this device must not record, such as a read-only drive.
 *
 * <p>A file that has its recorded path, size and mtime may still have other bytes, so it is served
 * under a new content version. That revision changes nothing else, and loses to every concurrent
 * one. See {@code journal/single-writer.md}.
 */
public final class WaitingVolumeReads {
  private WaitingVolumeReads() {}

  /** Returns whether {@code file} matches its record, and now has a baseline that proves it. */
  public static boolean tryRenewVersion(ScanContext context, Id file) {
    Revision winner = Records.findLiveWinner(context.getSnapshot(), file);
    VolumePath path = context.findPath(file);
    FileStatus status = path == null ? null : context.tryReadStatus(path);
    if (winner == null || status == null || !RecordedFiles.matchesFile(winner.body(), status)) {
      return false;
    }
    Baseline baseline = context.baselines().find(file);
    if (baseline != null && isOtherInode(context, baseline, status)) {
      return false;
    }
    if (baseline == null
        || !baseline.matches(winner.id(), status)
        || baseline.hasFlag(Baseline.UNVERIFIED)) {
      boolean mayHoldDate = CaptureDatePass.mayHoldDate(winner.body().decodeText(), status.size());
      context
          .batch()
          .renewVersion(winner, Baseline.of(status, mayHoldDate ? Baseline.NEEDS_CAPTURE_DATE : 0));
      context.batch().commit();
    }
    return true;
  }

  /** The recorded inode may be at another path, unless the whole volume is a copy. */
  private static boolean isOtherInode(ScanContext context, Baseline baseline, FileStatus status) {
    if (!status.hasUniqueIdentity() || baseline.identity() == status.identity()) {
      return false;
    }
    Baseline recordedRoot = context.baselines().find(context.volume());
    FileStatus root = context.tryReadStatus(VolumePath.ROOT);
    return recordedRoot == null || root == null || recordedRoot.identity() == root.identity();
  }
}
