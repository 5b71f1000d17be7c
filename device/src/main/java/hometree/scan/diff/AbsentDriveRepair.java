package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.scan.volume.ScanPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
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
    Deque<Id> directories = new ArrayDeque<>(List.of(context.volume()));
    while (!directories.isEmpty()) {
      KnownEntries entries = ForkRepair.loadMergedEntries(context, directories.pop());
      // A later scan can arrive during the traversal, and this device has no baselines for it.
      if (!hasLatestCompleteScan(context)) {
        break;
      }
      ReplicaSnapshot snapshot = context.getSnapshot();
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

  private static @Nullable Revision findOwnPosition(ScanContext context) {
    return context
        .getSnapshot()
        .findWinner(ScanPosition.createKey(context.volume(), context.replica().getDeviceId()));
  }
}
