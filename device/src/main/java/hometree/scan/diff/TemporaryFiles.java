package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.scan.identity.Members;
import java.util.regex.Pattern;

/** Distinguishes the last step of a save from the rename of an unrelated file. */
final class TemporaryFiles {
  /** Excludes words such as "temple" and "template". */
  private static final Pattern TEMPORARY_PREFIX =
      Pattern.compile("\\.|tmp|temp(orary|file|(?!\\p{Ll}))");

  private TemporaryFiles() {}

  /** Returns whether {@code file}, which took the name of {@code target}, is its next version. */
  static boolean isTemporaryFor(ScanContext context, Revision file, Revision target) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    int row = snapshot.findRow(file.key());
    if (file.key().equals(target.key())
        || file.body().type() == RecordType.DIRECTORY
        || BackupNames.isBackupOf(target.body().data(), file.body().data())
        || Members.isMember(snapshot, table.getRecord(row))) {
      return false;
    }
    VolumePath targetPath = context.findPath(target.key().subject());
    Baseline baseline = context.baselines().find(target.key().subject());
    if (isDerivedName(file.body().data(), target.body().data())
        || (targetPath != null
            && baseline != null
            && hasBackup(context, targetPath, baseline.identity()))) {
      return true;
    }
    EntryHistory history = EntryHistory.readFrom(table, row);
    return !file.body().deleted()
        && (hasTemporaryName(file)
            || !history.isRecordedNoLaterThan(
                EntryHistory.readFrom(table, snapshot.findRow(target.key()))))
        && (isNewerTemporarySibling(snapshot, file, target)
            || history.hasAppearedSince(
                context.clockHistory().computeMoveWindowStartMillis(context.environment())))
        && !(targetPath != null && isMoveSource(context, targetPath));
  }

  /** The caller may have read the status of {@code path} after the last flush of notifications. */
  private static boolean isMoveSource(ScanContext context, VolumePath path) {
    context.watcher().flushNotifications();
    return context.dirtyPaths().isMoveSource(path);
  }

  /** Needs no time window, which a suspend or a clock jump during a restart would exceed. */
  private static boolean isNewerTemporarySibling(
      ReplicaSnapshot snapshot, Revision file, Revision target) {
    return hasTemporaryName(file)
        && file.body().parent().equals(target.body().parent())
        && (file.body().modifiedMillis() >= target.body().modifiedMillis()
            || isWrittenAfter(snapshot, file, target));
  }

  /**
   * Returns whether {@code file} was recorded when it was written, and after the content of {@code
   * target}. Unlike mtimes, that order holds after the clock was set back.
   */
  private static boolean isWrittenAfter(ReplicaSnapshot snapshot, Revision file, Revision target) {
    Id earlier = target.contentVersion();
    Id later = file.contentVersion();
    while (!later.isNone() && later.stream() != earlier.stream()) {
      StreamHeader header = snapshot.findStreamHeader(later.stream());
      later = header == null ? Id.NONE : header.predecessor();
    }
    return later.sequence() >= earlier.sequence()
        && Math.abs(file.timestamp() - file.body().modifiedMillis())
            <= EntryHistory.MOVE_WINDOW_MILLIS;
  }

  /** Returns whether a backup name of {@code original} has the inode {@code identity}. */
  static boolean hasBackup(ScanContext context, VolumePath original, long identity) {
    return BackupNames.listBackupNames(original.getName()).stream()
        .map(name -> context.tryReadStatus(original.getParent().resolve(name)))
        .anyMatch(status -> status != null && status.identity() == identity);
  }

  private static boolean hasTemporaryName(Revision file) {
    return TEMPORARY_PREFIX.matcher(file.body().decodeText()).lookingAt();
  }

  /** For {@code a.txt}: {@code a.txt.new}, {@code .a.txt.Xy12} or the backup {@code a.txt~}. */
  private static boolean isDerivedName(byte[] name, byte[] targetName) {
    String text = new FileName(name).toString();
    String prefix = new FileName(targetName) + ".";
    return text.equals(prefix + "new")
        || text.startsWith(prefix + "tmp")
        || text.startsWith("." + prefix)
        || BackupNames.isBackupOf(name, targetName);
  }
}
