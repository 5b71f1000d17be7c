package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.identity.Exclusions;
import java.util.function.BiPredicate;

/** What was below an excluded directory is only for its owner and for the host of the backup. */
record SpanVisibility(BackupContext context, String backupId, DeviceId reader)
    implements BiPredicate<FileHistory, Span> {
  @Override
  public boolean test(FileHistory history, Span span) {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Volume volume = snapshot.getHousehold().volumes().get(history.volume());
    if (reader.equals(context.replica().getDeviceId())
        || (volume != null && volume.host().equals(reader))) {
      return true;
    }
    return isShared(history, span);
  }

  /** Returns whether every member may read {@code span}. */
  boolean isShared(FileHistory history, Span span) {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Id parent = span.placement().parent();
    return !Exclusions.isExcluded(snapshot, history.file())
        && (parent.isNone()
            ? !context.isWithdrawn().test(history.file()) || isDirectoryListed(span)
            : !Exclusions.isExcluded(snapshot, parent));
  }

  /** A span of format 1 has only its path, and the deletion of a file names no directory. */
  private boolean isDirectoryListed(Span span) {
    TreeView view = context.tree().getBackgroundView();
    Backup backup = Backup.find(view.getSnapshot(), backupId);
    String directory = span.path().substring(0, span.path().lastIndexOf('/') + 1);
    Entry entry = backup == null ? null : view.find(backup.getCurrentPath(view) + "/" + directory);
    return entry != null && !entry.volume().isNone();
  }
}
