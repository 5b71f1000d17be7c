package hometree.scan.commit;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.replica.Transaction;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import hometree.scan.identity.AttachedDisks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the hard links of one inode the same {@link Fields#LINK_GROUP} in the commit that lists
 * them, so that no report counts one twice. Use one instance for one transaction.
 */
final class HardLinkWriter {
  /** A file that is new, or has another inode. With {@code wasLinked}, it has left a group. */
  private record ChangedFile(Id id, FileStatus status, boolean wasLinked) {}

  private final Transaction transaction;
  private final BaselineTable baselines;
  private final AttachedDisks disks;
  private final List<ChangedFile> changedFiles = new ArrayList<>();

  /** The changed files whose group is still that of their former inode. */
  private final Set<Id> pendingIds = new HashSet<>();

  HardLinkWriter(Transaction transaction, BaselineTable baselines, AttachedDisks disks) {
    this.transaction = transaction;
    this.baselines = baselines;
    this.disks = disks;
  }

  /** As {@link #addEntry}, for a record that has no baseline yet. */
  void addNewEntry(Id id, FileStatus status) {
    if (status.type() == RecordType.FILE) {
      changedFiles.add(new ChangedFile(id, status, /* wasLinked= */ false));
    }
  }

  /** Must be called before the baseline of {@code id} is replaced. */
  void addEntry(Id id, FileStatus status) {
    if (status.type() != RecordType.FILE) {
      return;
    }
    Baseline previous = baselines.find(id);
    if (previous == null || previous.identity() != status.identity()) {
      boolean wasLinked =
          previous != null
              && !previous.isFromEarlierMount(status)
              && findLink(id, previous.identity(), status) != null;
      changedFiles.add(new ChangedFile(id, status, wasLinked));
    }
  }

  /** Must be called once the baselines of all added entries are stored. */
  void writeGroups() {
    changedFiles.forEach(file -> pendingIds.add(file.id()));
    for (ChangedFile file : changedFiles) {
      Id link = findLink(file.id(), file.status().identity(), file.status());
      if (link != null || file.wasLinked()) {
        String group =
            link == null ? transaction.getNextId().toString() : readGroup(transaction, link);
        if (!group.equals(readGroup(transaction, file.id()))) {
          transaction.putResolved(new RecordKey(file.id(), Fields.LINK_GROUP), Body.ofText(group));
        }
      }
      pendingIds.remove(file.id());
    }
  }

  /** Returns another file with {@code identity} on the disk of {@code status}, or null. */
  private @Nullable Id findLink(Id file, long identity, FileStatus status) {
    if (!status.hasChangeTime()) {
      return null; // Such a file system has no stable inode numbers.
    }
    for (Id other : disks.listLinks(baselines, identity, status)) {
      if (!other.equals(file) && !pendingIds.contains(other) && isGroupKnown(other)) {
        return other;
      }
    }
    return null;
  }

  /** The index by identity may hold only deleted links, as after the rotation of backups. */
  private boolean isGroupKnown(Id file) {
    RecordState state = transaction.findState(RecordKey.ofEntity(file));
    return (state != null && !state.winner().body().deleted())
        || transaction.findState(new RecordKey(file, Fields.LINK_GROUP)) != null;
  }

  static String readGroup(Transaction transaction, Id file) {
    RecordState state = transaction.findState(new RecordKey(file, Fields.LINK_GROUP));
    return state == null ? file.toString() : state.winner().body().decodeText();
  }
}
