package hometree.scan.volume;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.scan.record.Records;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Detects the entries that other hosts have recorded on one volume. Their scan position may never
 * follow, because not every commit has one and the host can be lost.
 */
final class ForeignEntries {
  private final Id volume;
  private final DeviceId device;
  private WeakReference<RecordTable> examinedTable = new WeakReference<>(null);
  private int examinedRowCount;
  private VersionVector examinedVector = VersionVector.EMPTY;

  ForeignEntries(Id volume, DeviceId device) {
    this.volume = volume;
    this.device = device;
  }

  /** Returns whether such an entry has arrived since the previous call. */
  boolean pollArrivals(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    VersionVector vector = computeOtherHostsVector(snapshot);
    int firstRow = examinedTable.refersTo(table) ? examinedRowCount : 0;
    boolean hasArrived =
        !examinedVector.covers(vector)
            && IntStream.range(firstRow, snapshot.getRowCount())
                .filter(row -> table.getType(row).isDiskEntry())
                .filter(row -> vector.covers(table.getRevisionId(row)))
                .filter(row -> !examinedVector.covers(table.getRevisionId(row)))
                .mapToObj(row -> Records.findLocation(snapshot, Records.getId(table, row)))
                .filter(Objects::nonNull)
                .anyMatch(location -> location.volume().equals(volume));
    examinedTable = new WeakReference<>(table);
    examinedRowCount = snapshot.getRowCount();
    examinedVector = vector;
    return hasArrived;
  }

  private VersionVector computeOtherHostsVector(ReplicaSnapshot snapshot) {
    // A host that cannot write the marker has no position.
    Set<DeviceId> hosts =
        Stream.concat(
                ScanPosition.listRevisions(snapshot, volume).stream(),
                ScanPosition.listLeaves(snapshot, volume, Fields.ATTACHMENT_PREFIX).stream())
            .map(revision -> snapshot.getAuthor(revision.id()))
            .filter(host -> !host.equals(device))
            .collect(Collectors.toSet());
    return hosts.isEmpty()
        ? VersionVector.EMPTY
        : VersionVector.of(
            snapshot.getFullVector().getEntries().stream()
                .filter(last -> hosts.contains(snapshot.getAuthor(last)))
                .toList());
  }
}
