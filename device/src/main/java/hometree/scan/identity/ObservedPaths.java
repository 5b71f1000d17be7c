package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives an entry's paths from live revisions, including those before a bare tombstone. */
final class ObservedPaths {
  private ObservedPaths() {}

  /**
   * Returns the path in {@code volume} by the last live revision of {@code id} and of each
   * ancestor, or no names.
   */
  static List<FileName> listLastNames(ReplicaSnapshot snapshot, Id volume, Id id) {
    List<FileName> names = new ArrayList<>();
    Id entry = id;
    while (!entry.equals(volume)) {
      int row = snapshot.findRow(RecordKey.ofEntity(entry));
      Revision last =
          row == NONE ? null : EntryHistory.findLastObservation(snapshot.getTable(), row);
      if (last == null
          || !last.body().type().isDiskEntry()
          || names.size() == VolumePath.MAX_DEPTH) {
        return List.of();
      }
      names.add(new FileName(last.body().data()));
      entry = last.body().parent();
    }
    return names.reversed();
  }

  /** Returns whether revisions of {@code id} and of its ancestors form {@code path}. */
  static boolean hadPath(ReplicaSnapshot snapshot, Id volume, Id id, VolumePath path) {
    Set<Id> entries = Set.of(id);
    for (FileName name : path.getNames().reversed()) {
      entries =
          entries.stream()
              .flatMap(entry -> streamLiveRevisions(snapshot, entry))
              .map(Revision::body)
              .filter(body -> Arrays.equals(body.data(), name.bytes()))
              .map(Body::parent)
              .collect(Collectors.toSet());
    }
    return entries.contains(volume);
  }

  private static Stream<Revision> streamLiveRevisions(ReplicaSnapshot snapshot, Id entry) {
    RecordTable table = snapshot.getTable();
    return IntStream.iterate(
            snapshot.findRow(RecordKey.ofEntity(entry)), row -> row != NONE, table::getPreviousRow)
        .mapToObj(row -> EntryHistory.readFrom(table, row))
        .flatMap(history -> history.listLiveRevisions().stream());
  }
}
