package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The positions from which the live entries and deleted members of one snapshot were renamed. */
final class FormerPositions {
  private record Position(Id parent, FileName name) {
    static Position of(Body body) {
      return new Position(body.parent(), new FileName(body.data()));
    }
  }

  /**
   * The latest time at which a child left a position, and the last current row of those children.
   */
  private record Departure(long timestampMillis, int row) {
    Departure mergeWith(Departure other) {
      return new Departure(
          Math.max(timestampMillis, other.timestampMillis), Math.max(row, other.row));
    }
  }

  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;

  private final Map<Id, Map<Position, Departure>> departuresByDirectory = new HashMap<>();

  private @Nullable Map<Integer, List<Integer>> deletedRowsByParent;

  FormerPositions(ReplicaSnapshot snapshot, ChangeTracker tracker) {
    this.snapshot = snapshot;
    this.tracker = tracker;
  }

  /**
   * Returns whether an entry was renamed away from the position of {@code candidate} after {@code
   * startMillis}, other than to a backup name. Searches the directories that have held {@code
   * candidate}, where a rotation or a swap leaves that entry.
   *
   * @param firstRow entries that have no row from this one on left before {@code startMillis}
   */
  boolean hasPredecessorSince(Candidate candidate, long startMillis, int firstRow) {
    Position position = Position.of(candidate.getWinner().body());
    return candidate.history().listLiveRevisions().stream()
        .map(revision -> revision.body().parent())
        .map(directory -> departuresByDirectory.computeIfAbsent(directory, this::readDepartures))
        .map(departures -> departures.get(position))
        .filter(Objects::nonNull)
        .anyMatch(
            departure -> departure.timestampMillis() > startMillis && departure.row() >= firstRow);
  }

  /** Returns whether a child of {@code directory} was renamed from the position of {@code body}. */
  boolean hasChildFrom(Id directory, Body body) {
    return departuresByDirectory
        .computeIfAbsent(directory, this::readDepartures)
        .containsKey(Position.of(body));
  }

  private Map<Position, Departure> readDepartures(Id directory) {
    RecordTable table = snapshot.getTable();
    Map<Position, Departure> departures = new HashMap<>();
    IntConsumer visitor =
        row -> {
          if (!table.getRevisionId(row).equals(table.getRecordId(table.getRecord(row)))
              && !BackupNames.isBackupName(table.readData(row))) {
            addDepartures(EntryHistory.readFrom(table, row).listLiveRevisions(), row, departures);
          }
        };
    int record = table.findRecord(directory);
    snapshot.forEachChild(record, visitor);
    listDeletedMemberRows(record).forEach(visitor::accept);
    return departures;
  }

  private List<Integer> listDeletedMemberRows(int parentRecord) {
    if (deletedRowsByParent == null) {
      deletedRowsByParent =
          tracker
              .streamDeletedMemberRows(snapshot)
              .boxed()
              .collect(Collectors.groupingBy(snapshot.getTable()::getParentRecord));
    }
    return deletedRowsByParent.getOrDefault(parentRecord, List.of());
  }

  private static void addDepartures(
      List<Revision> revisions, int row, Map<Position, Departure> departures) {
    Position current = Position.of(revisions.getFirst().body());
    for (int index = 1; index < revisions.size(); index++) {
      Position former = Position.of(revisions.get(index).body());
      if (!former.equals(current)) {
        departures.merge(
            former, new Departure(revisions.get(index - 1).timestamp(), row), Departure::mergeWith);
      }
    }
  }
}
