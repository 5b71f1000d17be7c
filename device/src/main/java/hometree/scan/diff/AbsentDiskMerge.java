package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.baseline.Baseline;
import hometree.scan.commit.EditBatch;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.KnownEntries.Duplicate;
import hometree.scan.record.Records;
import hometree.tree.identity.Edges;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Merges the entries that concurrent scans recorded alike, which {@link ForkRepair} would merge
 * whatever the disk holds. The disk may be at another host, so each revision loses to every
 * concurrent one. See {@code journal/single-writer.md}.
 */
public final class AbsentDiskMerge {
  private AbsentDiskMerge() {}

  /** Reads every record of the volume. No pass may be open. */
  public static void mergeEqualEntries(ScanContext context) {
    Deque<Id> directories = new ArrayDeque<>(List.of(context.volume()));
    while (!directories.isEmpty()) {
      Id directory = directories.pop();
      boolean hasMerged;
      do {
        hasMerged = mergeChildren(context, directory);
      } while (hasMerged);
      RecordTable table = context.getSnapshot().getTable();
      Records.listChildRows(context.getSnapshot(), directory)
          .intStream()
          .filter(row -> table.getType(row) == RecordType.DIRECTORY)
          .forEach(row -> directories.push(Records.getId(table, row)));
    }
  }

  /** Merges disjoint pairs in one transaction, and returns whether there were any. */
  private static boolean mergeChildren(ScanContext context, Id directory) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Set<Id> pairedIds = new HashSet<>();
    List<Duplicate> duplicates =
        new KnownEntries(snapshot, directory)
            .getDuplicates().stream()
                .filter(duplicate -> areEqual(snapshot, duplicate))
                .filter(duplicate ->
                    pairedIds.add(duplicate.kept()) && pairedIds.add(duplicate.dropped()))
                .limit(EditBatch.MAX_EDITS)
                .toList();
    return !duplicates.isEmpty()
        && context
            .replica()
            .write(transaction -> {
              // More changes may have arrived since the snapshot.
              List<Duplicate> unchanged =
                  duplicates.stream()
                      .filter(duplicate -> areEqual(transaction.getSnapshot(), duplicate))
                      .toList();
              unchanged.forEach(duplicate -> mergeDuplicate(context, transaction, duplicate));
              context.baselines().drainDirtyPages(transaction::putLocal);
              return !unchanged.isEmpty();
            });
  }

  /** Only the disk can decide a conflict, which moving a child would close. */
  private static boolean areEqual(ReplicaSnapshot snapshot, Duplicate duplicate) {
    RecordState kept = readState(snapshot, duplicate.kept());
    RecordState dropped = readState(snapshot, duplicate.dropped());
    Body first = kept.winner().body();
    Body second = dropped.winner().body();
    return kept.conflicts().isEmpty()
        && dropped.conflicts().isEmpty()
        && !first.deleted()
        && !second.deleted()
        && first.parent().equals(second.parent())
        && Arrays.equals(first.data(), second.data())
        && (first.type() == RecordType.DIRECTORY
            ? Records.listChildRows(snapshot, duplicate.dropped())
                .intStream()
                .allMatch(row -> snapshot.getTable().readState(row).conflicts().isEmpty())
            : (first.size() == second.size() && first.modifiedMillis() == second.modifiedMillis()));
  }

  private static void mergeDuplicate(
      ScanContext context, Transaction transaction, Duplicate duplicate) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    for (int row : Records.listChildRows(snapshot, duplicate.dropped()).toIntArray()) {
      Revision child = snapshot.getTable().readWinner(row);
      transaction.putWithWinnersTimestamp(
          child.key(), Records.carryBody(child, duplicate.kept(), child.body().takenSeconds()));
    }
    Revision dropped = readState(snapshot, duplicate.dropped()).winner();
    transaction.putWithWinnersTimestamp(dropped.key(), dropped.body().asDeleted());
    Edges.mergeDuplicate(transaction, duplicate.dropped(), duplicate.kept());
    Baseline baseline = context.baselines().find(duplicate.dropped());
    if (baseline != null && context.baselines().find(duplicate.kept()) == null) {
      context.baselines().put(duplicate.kept(), baseline);
    }
  }

  private static RecordState readState(ReplicaSnapshot snapshot, Id id) {
    return Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(id)));
  }
}
