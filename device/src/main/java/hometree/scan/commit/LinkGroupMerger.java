package hometree.scan.commit;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.record.Records;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Merges the {@link Fields#LINK_GROUP}s of hard links that no commit saw together: an earlier
 * release scanned them, or their volumes were attached at different times. Use an instance once.
 */
final class LinkGroupMerger {
  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final BaselineTable baselines;
  private final AttachedDisks disks;

  /** A union-find forest of groups, whose roots are absent. */
  private final Map<Id, Id> mergedGroups = new HashMap<>();

  LinkGroupMerger(Replica replica, BaselineTable baselines, AttachedDisks disks) {
    this.replica = replica;
    this.snapshot = replica.getSnapshot();
    this.baselines = baselines;
    this.disks = disks;
  }

  void mergeGroups() {
    RepeatedIdentities repeated = new RepeatedIdentities(snapshot.getFileCount());
    disks.forEachIdentity(repeated::addIdentity);
    baselines.forEachEntry(repeated::mayBeRepeated, this::mergeLinks);
    if (mergedGroups.isEmpty()) {
      return;
    }
    Set<Id> files = new TreeSet<>(mergedGroups.keySet());
    RecordTable table = snapshot.getTable();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (table.getType(row) == RecordType.PROPERTY
          && table.getField(table.getRecord(row)).equals(Fields.LINK_GROUP)) {
        files.add(table.getRecordId(table.getParentRecord(row)));
      }
    }
    files.stream()
        .filter(file -> mergedGroups.containsKey(readGroup(file)))
        .gather(Gatherers.windowFixed(EditBatch.MAX_EDITS))
        .forEach(batch -> replica.write(transaction -> writeGroups(transaction, batch)));
  }

  private void mergeLinks(Id file, Baseline baseline) {
    List<Id> candidates = disks.listEntries(baselines.getVolume(), baseline.identity());
    if (candidates.size() < 2
        || !isLiveFile(file)
        || candidates.stream().noneMatch(other -> isInOtherGroup(other, file))) {
      return;
    }
    FileStatus status = disks.readStatus(file);
    if (status != null && status.hasChangeTime() && status.identity() == baseline.identity()) {
      for (Id link : disks.listLinks(baselines, status.identity(), status)) {
        if (isInOtherGroup(link, file)) {
          List<Id> roots = List.of(findRoot(link), findRoot(file));
          mergedGroups.put(Collections.max(roots), Collections.min(roots));
        }
      }
    }
  }

  private boolean isInOtherGroup(Id link, Id file) {
    return isLiveFile(link) && !findRoot(link).equals(findRoot(file));
  }

  private boolean isLiveFile(Id id) {
    int row = Records.findRow(snapshot, id);
    return row != RecordTable.NONE
        && snapshot.isLive(row)
        && snapshot.getTable().getType(row) == RecordType.FILE;
  }

  private Id findRoot(Id file) {
    Id group = readGroup(file);
    while (mergedGroups.containsKey(group)) {
      group = mergedGroups.get(group);
    }
    return group;
  }

  private Id readGroup(Id file) {
    Revision group = snapshot.findWinner(new RecordKey(file, Fields.LINK_GROUP));
    return group == null ? file : Id.parse(group.body().decodeText());
  }

  /** Skips a file that the scanner of another volume has moved to another group meanwhile. */
  private int writeGroups(Transaction transaction, List<Id> files) {
    for (Id file : files) {
      if (HardLinkWriter.readGroup(transaction, file).equals(readGroup(file).toString())) {
        transaction.putResolved(
            new RecordKey(file, Fields.LINK_GROUP), Body.ofText(findRoot(file).toString()));
      }
    }
    return files.size();
  }
}
