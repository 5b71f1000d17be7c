package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.scan.volume.ScanPosition;
import hometree.tree.identity.Edges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges the scans of a portable drive's hosts when they sync after the drive has left. The host
 * that scanned it last and completely has a baseline for everything on it, so a record without one
 * describes an entry that was gone by then.
 */
public final class AbsentDriveRepair {
  private AbsentDriveRepair() {}

  /** Notes that the baselines are complete as of this device's current scan position. */
  static void recordCompleteScan(ScanContext context) {
    Revision position = findOwnPosition(context);
    Baseline root = context.baselines().find(context.volume());
    if (context.isPortable()
        && context.report().listProblems().isEmpty()
        && position != null
        && root != null
        && !root.isBoundTo(position.id())) {
      context.batch().putBaseline(context.volume(), root.bindTo(position.id()));
      context.batch().commit();
    }
  }

  public static void repairRecords(ScanContext context) {
    if (hasLatestCompleteScan(context)) {
      context
          .batch()
          .commitWithoutDisk(() -> {
            OutdatedWinnerRepair.restoreScannedLeaves(context);
            deleteUnseenEntries(context);
            if (hasLatestCompleteScan(context)) {
              ForkRepair.finishFullPass(context);
            }
          });
    }
  }

  private static boolean hasLatestCompleteScan(ScanContext context) {
    Revision position = findOwnPosition(context);
    Baseline root = context.baselines().find(context.volume());
    ScanPosition latest = ScanPosition.findLatest(context.getSnapshot(), context.volume());
    return context.isHostedHere()
        && position != null
        && root != null
        && root.isBoundTo(position.id())
        && latest.generation() > 0
        && latest.equals(ScanPosition.decodeBody(position.body()));
  }

  private static void deleteUnseenEntries(ScanContext context) {
    Map<Id, Id> droppedIds = findDroppedIds(context);
    Deque<Id> directories = new ArrayDeque<>(List.of(context.volume()));
    while (!directories.isEmpty()) {
      KnownEntries entries = ForkRepair.loadMergedEntries(context, directories.pop());
      // A later scan can arrive during the traversal, and this device has no baselines for it.
      if (!hasLatestCompleteScan(context)) {
        break;
      }
      ReplicaSnapshot snapshot = context.getSnapshot();
      List<KnownEntries.Duplicate> duplicates = new ArrayList<>();
      entries.forEachUnseen(id -> {
        Id dropped = droppedIds.get(id);
        if (dropped != null && context.baselines().find(id) == null) {
          duplicates.add(new KnownEntries.Duplicate(id, dropped));
        }
      });
      if (!duplicates.isEmpty()) {
        // Repeating the merge transfers this device's baselines, and the children that it added.
        ForkRepair.mergeDuplicates(context, duplicates);
      }
      entries.forEachUnseen(id -> {
        if (context.baselines().find(id) == null) {
          MissingEntries.deleteSubtree(context, id);
        } else if (snapshot.getTable().getType(Records.findRow(snapshot, id))
            == RecordType.DIRECTORY) {
          directories.push(id);
        }
      });
    }
    context.batch().commit();
  }

  /** Returns the IDs with a baseline that another host's merge has dropped, by their kept IDs. */
  private static Map<Id, Id> findDroppedIds(ScanContext context) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    Map<Id, Id> droppedIds = new HashMap<>();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (snapshot.isLive(row)
          || !table.getType(row).isDiskEntry()
          || snapshot.findRow(table.getRecord(row)) != row) {
        continue;
      }
      Id id = Records.getId(table, row);
      Id kept = context.baselines().find(id) == null ? null : Edges.findAliasTarget(snapshot, id);
      if (kept != null
          && table.readLeaves(row).stream()
              .noneMatch(leaf -> OutdatedWinnerRepair.isOwnDeletion(context, leaf))) {
        droppedIds.put(kept, id);
      }
    }
    return droppedIds;
  }

  private static @Nullable Revision findOwnPosition(ScanContext context) {
    return context
        .getSnapshot()
        .findWinner(ScanPosition.createKey(context.volume(), context.replica().getDeviceId()));
  }
}
