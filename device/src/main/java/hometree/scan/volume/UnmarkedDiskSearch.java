package hometree.scan.volume;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.record.Records;
import hometree.tree.TreeView;
import hometree.tree.copies.Fingerprint;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Applies {@link UnmarkedDiskMatcher} to the records of files whose fingerprints were written
 * before either host knew the other's volume. It reads no disk. One caller at a time drives {@link
 * #connectVolumes}; {@link #isBehind} is thread-safe.
 */
public final class UnmarkedDiskSearch {
  /** The rows that have been searched. The reference lets a replaced table be freed. */
  private record Progress(WeakReference<RecordTable> table, int rowCount) {}

  private final Replica replica;
  private final Supplier<TreeView> getView;
  private volatile Progress progress = new Progress(new WeakReference<>(null), 0);

  public UnmarkedDiskSearch(Replica replica, Supplier<TreeView> getView) {
    this.replica = replica;
    this.getView = getView;
  }

  /** Returns whether {@code snapshot} has fingerprints that may connect two volumes. */
  public boolean isBehind(ReplicaSnapshot snapshot) {
    Set<Id> volumes = snapshot.getHousehold().volumes().keySet();
    return volumes.stream().anyMatch(this::isHostedHere)
        && volumes.stream().anyMatch(volume -> VolumeOrigins.isUnmarked(snapshot, volume))
        && streamNewFileRows(snapshot).findAny().isPresent();
  }

  /** Searches the groups of the new fingerprints, and records the origins of hosted volumes. */
  public void connectVolumes() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (isBehind(snapshot)) {
      TreeView view = getView.get();
      snapshot = view.getSnapshot();
      searchGroups(view);
    }
    progress = new Progress(new WeakReference<>(snapshot.getTable()), snapshot.getRowCount());
  }

  private IntStream streamNewFileRows(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    Progress searched = progress;
    return IntStream.range(
            table.equals(searched.table().get()) ? searched.rowCount() : 0, snapshot.getRowCount())
        .filter(row -> table.getField(table.getRecord(row)).equals(Fields.FINGERPRINT))
        .map(row -> snapshot.findRow(table.getParentRecord(row)))
        .filter(row -> row != NONE && hasFingerprintWithoutInode(snapshot, row));
  }

  private static boolean hasFingerprintWithoutInode(ReplicaSnapshot snapshot, int fileRow) {
    Fingerprint fingerprint = Fingerprint.findCurrent(snapshot, fileRow);
    return fingerprint != null
        && fingerprint.inodeHash() == Fingerprint.UNKNOWN_INODE
        && !fingerprint.isOnNetworkMount();
  }

  private void searchGroups(TreeView view) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RoaringBitmap memberRows = new RoaringBitmap();
    for (int row : streamNewFileRows(snapshot).toArray()) {
      if (memberRows.checkedAdd(row)) {
        memberRows.add(view.getCopyGroups().getOtherMembers(row, Integer.MAX_VALUE));
      }
    }
    Map<Id, UnmarkedDiskMatcher> matchersByVolume = new HashMap<>();
    for (int row : memberRows) {
      Records.Location location =
          hasFingerprintWithoutInode(snapshot, row)
              ? Records.findLocation(snapshot, Records.getId(snapshot.getTable(), row))
              : null;
      if (location != null) {
        matchersByVolume
            .computeIfAbsent(
                location.volume(), volume -> UnmarkedDiskMatcher.ofRecordedRoots(replica, volume))
            .takeMatches(location.path(), createStatus(snapshot.getTable().readWinner(row).body()))
            .forEach(unmarked -> recordConnection(location.volume(), unmarked));
      }
    }
  }

  /** Returns what {@code file} records of a status without a ctime. */
  private static FileStatus createStatus(Body file) {
    return new FileStatus(
        file.type(),
        file.size(),
        file.modifiedMillis(),
        /* identity= */ 1,
        /* changeStamp= */ 0,
        /* mountId= */ 0,
        FileStatus.NO_CHANGE_TIME,
        /* hasUniqueIdentity= */ false,
        /* placeholder= */ false);
  }

  /** Only a volume's host writes its origins, because a concurrent write would hide some. */
  private void recordConnection(Id marked, Id unmarked) {
    if (isHostedHere(marked)) {
      VolumeOrigins.addOrigins(replica, marked, new TreeSet<>(Set.of(unmarked.toString())));
    } else if (isHostedHere(unmarked)) {
      VolumeOrigins.addOrigins(replica, unmarked, new TreeSet<>(Set.of(marked.toString())));
    }
  }

  private boolean isHostedHere(Id id) {
    Volume volume = replica.getSnapshot().getHousehold().volumes().get(id);
    return volume != null && volume.host().equals(replica.getDeviceId());
  }
}
