package hometree.replica;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes a salvaged marker again once its damaged parent has arrived, if that parent outranks a
 * concurrent value: listings read only the stored winner of a record. Any device may do so, because
 * concurrent markers do not conflict.
 */
final class SalvagedMarkerRepair {
  private SalvagedMarkerRepair() {}

  static List<Revision> findSupersededWinners(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    return IntStream.iterate(
            snapshot.nextConflictedRow(0),
            row -> row != RecordTable.NONE,
            row -> snapshot.nextConflictedRow(row + 1))
        .filter(row -> table.getType(row) == RecordType.PROPERTY)
        .mapToObj(table::readState)
        .filter(
            state -> !SalvagedEdits.applyMarkers(snapshot, state).winner().equals(state.winner()))
        .map(RecordState::winner)
        .toList();
  }

  /** Returns the number of markers that it has written. */
  static int writeMarkers(Transaction transaction) {
    List<Revision> winners = findSupersededWinners(transaction.getSnapshot());
    winners.forEach(
        winner -> transaction.putConcurrent(winner.key(), Body.MARKER, List.of(winner.id())));
    return winners.size();
  }
}
