package hometree.scan.diff;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.identity.InodeRecords;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.scan.volume.ScanPosition;
import hometree.tree.identity.Component;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Repairs what two hosts, or a restored device, wrote about one disk without having synced. */
final class ForkRepair {
  private ForkRepair() {}

  /** Returns the records in {@code directory}, after merging those that share a name. */
  static KnownEntries loadMergedEntries(ScanContext context, Id directory) {
    KnownEntries entries = new KnownEntries(context.getSnapshot(), directory);
    if (entries.getDuplicates().isEmpty()) {
      return entries;
    }
    context.batch().commit();
    for (KnownEntries.Duplicate duplicate : entries.getDuplicates()) {
      ReusedPathRepair.repairRecord(context, duplicate.kept());
      ReusedPathRepair.repairRecord(context, duplicate.dropped());
      ForkedSaveRepair.repairRecord(context, duplicate.kept());
      ForkedSaveRepair.repairRecord(context, duplicate.dropped());
    }
    new MovedDuplicateRepair(context)
        .repairDuplicates(new KnownEntries(context.getSnapshot(), directory).getDuplicates())
        .forEach(destination -> loadMergedEntries(context, destination));
    mergeDuplicates(context, new KnownEntries(context.getSnapshot(), directory).getDuplicates());
    return new KnownEntries(context.getSnapshot(), directory);
  }

  /**
   * Gives annotated entries that this device has never seen the identity that their previous host
   * recorded, so that they keep their IDs if they were renamed since.
   */
  static void adoptRecordedIdentities(ScanContext context) {
    InodeRecords.forEachIdentity(
        context.getSnapshot(),
        (id, identity) -> {
          if (context.baselines().find(id) == null
              && context.baselines().findByIdentity(identity).isEmpty()
              && !hasSuccessor(context.getSnapshot(), id)) {
            adoptIdentity(context, id, identity);
          }
        });
    context.batch().commit();
  }

  /** Gives {@code id} a baseline with {@code identity}, if it is in the volume. */
  static void adoptIdentity(ScanContext context, Id id, long identity) {
    if (context.findPath(id) != null) {
      context.batch().putBaseline(id, new Baseline(identity, 0, 0, Baseline.UNVERIFIED));
      context.batch().commitIfDue();
    }
  }

  /** The inode of such an entry is that of its successor, which must keep its own ID. */
  private static boolean hasSuccessor(ReplicaSnapshot snapshot, Id id) {
    return Records.isDeleted(snapshot, id)
        && !Component.of(snapshot, id).listLiveMembers().isEmpty();
  }

  /** Deletes each dropped record, and gives its children and its ID to the kept one. */
  static void mergeDuplicates(ScanContext context, List<KnownEntries.Duplicate> duplicates) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();

    Map<Id, Id> keptIds = new HashMap<>();
    duplicates.forEach(duplicate -> keptIds.put(duplicate.dropped(), duplicate.kept()));
    for (KnownEntries.Duplicate duplicate : duplicates) {
      Id kept = findKeptId(duplicate, keptIds);
      Id dropped = duplicate.dropped();
      for (int row : Records.listChildRows(snapshot, dropped).toIntArray()) {
        putCopy(context, table.readWinner(row), kept);
      }
      Revision droppedWinner = table.readWinner(Records.findRow(snapshot, dropped));
      transferObservation(context, droppedWinner, kept);
      context.batch().mergeDuplicate(droppedWinner, kept);
      context.batch().commitIfDue();
    }
    context.batch().commit();
  }

  /**
   * After a full pass the winners match the disk, so this closes their conflicts and deletes the
   * entries that one host left in a directory that another deleted.
   */
  static void finishFullPass(ScanContext context) {
    deleteOrphans(context);
    context.batch().commit();
    repairSaves(context);
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();

    for (int row = snapshot.nextConflictedRow(0);
        row != NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      if (table.getType(row).isDiskEntry()
          && table.readLeaves(row).stream()
              .anyMatch(leaf -> context.findPath(leaf.body().parent()) != null)
          && !ReusedPathRepair.repairRecord(context, Records.getId(table, row))) {
        Revision winner = table.readWinner(row);
        putCopy(context, winner, winner.body().parent());
      }
    }
    context.batch().commit();
    resolveOwnPosition(context);
  }

  private static void repairSaves(ScanContext context) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    for (int row = snapshot.nextConflictedRow(0);
        row != NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      if (table.getType(row) == RecordType.FILE
          && ForkedSaveRepair.repairRecord(context, Records.getId(table, row))) {
        loadMergedEntries(context, table.readWinner(row).body().parent());
      }
    }
  }

  /** A restored or cloned device has written its own position on both sides of the fork. */
  private static void resolveOwnPosition(ScanContext context) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordKey key = ScanPosition.createKey(context.volume(), context.replica().getDeviceId());
    RecordState position = snapshot.findState(key);
    if (position != null && !position.conflicts().isEmpty()) {
      Body latest =
          ScanPosition.findLatest(snapshot, context.volume())
              .encodeBody(ScanPosition.areMountPointsRecorded(snapshot, context.volume()));
      context.batch().putResolved(key, latest);
    }
    context.batch().commit();
  }

  /** If this device has only seen the dropped record on the disk, the kept one continues that. */
  private static void transferObservation(ScanContext context, Revision dropped, Id kept) {
    Baseline baseline = context.baselines().find(dropped.key().subject());
    if (baseline == null || context.baselines().find(kept) != null) {
      return;
    }
    Body body = dropped.body();
    if (baseline.isBoundTo(dropped.id()) && body.type() != RecordType.DIRECTORY) {
      context
          .batch()
          .reviseRecord(
              kept, Records.carryBody(dropped, body.parent(), body.takenSeconds()), baseline);
    } else {
      context.batch().putBaseline(kept, baseline);
    }
  }

  private static void deleteOrphans(ScanContext context) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    int liveParent = NONE;
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (!snapshot.isLive(row)
          || table.getParentRecord(row) == liveParent
          || !table.getType(row).isDiskEntry()) {
        continue;
      }
      int parentRow = snapshot.findRow(table.getParentRecord(row));
      if (parentRow == NONE || snapshot.isLive(parentRow)) {
        liveParent = table.getParentRecord(row);
      } else if (context.findPath(Records.getId(table, row)) != null) {
        MissingEntries.deleteSubtree(context, Records.getId(table, row));
      }
    }
  }

  /** Of three or more records, a kept one may be dropped in turn. */
  private static Id findKeptId(KnownEntries.Duplicate duplicate, Map<Id, Id> keptIds) {
    Id kept = duplicate.kept();
    for (Id next = kept; next != null; next = keptIds.get(next)) {
      kept = next;
    }
    return kept;
  }

  private static void putCopy(ScanContext context, Revision winner, Id parent) {
    context
        .batch()
        .putResolved(winner.key(), Records.carryBody(winner, parent, winner.body().takenSeconds()));
    context.batch().commitIfDue();
  }
}
