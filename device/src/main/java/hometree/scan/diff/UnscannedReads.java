package hometree.scan.diff;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.media.CaptureDatePass;
import hometree.scan.record.Records;
import hometree.scan.volume.RecordedFiles;
import java.util.function.BiConsumer;

/**
 * Keeps files readable while no pass can examine them, as on a read-only drive.
 *
 * <p>A file that has its recorded path, size and mtime may still have other bytes, so it is served
 * under a new content version. See {@code journal/single-writer.md}.
 */
public final class UnscannedReads {
  private UnscannedReads() {}

  /**
   * Makes {@code file} readable on a volume that this device must not record, and returns whether
   * it matches its record. A revision changes only the content version, and loses every conflict.
   */
  public static boolean tryRenewVersion(ScanContext context, Id file) {
    return tryProveFile(
        context, file, (winner, baseline) -> context.batch().renewVersion(winner, baseline));
  }

  /** Marks {@code file} as unverified if necessary, and returns whether it matches its record. */
  static boolean tryUpdateBaseline(ScanContext context, Id file) {
    context.batch().commit();
    return tryProveFile(
        context,
        file,
        (winner, baseline) ->
            context
                .batch()
                .putBaseline(file, baseline.withFlag(Baseline.UNVERIFIED).bindTo(winner.id())));
  }

  /** Commits {@code edit} if {@code file} matches its record, and no baseline proves its bytes. */
  private static boolean tryProveFile(
      ScanContext context, Id file, BiConsumer<Revision, Baseline> edit) {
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
      edit.accept(winner, Baseline.of(status, mayHoldDate ? Baseline.NEEDS_CAPTURE_DATE : 0));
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
