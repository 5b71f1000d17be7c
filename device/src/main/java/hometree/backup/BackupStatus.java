package hometree.backup;

import hometree.content.ContentService;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The state of a backup, which every device derives from replicated records alone.
 *
 * @param path the current path of the source
 * @param targetPath the path of the managed volume
 * @param isHostReachable whether this device could read from the backup now
 * @param missing the files without a current copy, by the device or drive that has them
 */
public record BackupStatus(
    Backup backup,
    String path,
    String targetPath,
    String host,
    boolean isHostReachable,
    long fileCount,
    long byteCount,
    List<MissingFiles> missing,
    HostReport report) {
  /**
   * The files of one volume that have no current copy.
   *
   * @param sinceMillis when the owner saw the oldest of these changes, by its clock
   * @param examplePaths those of the first {@link #MAX_EXAMPLE_COUNT}
   */
  public record MissingFiles(
      String device,
      boolean isReachable,
      long fileCount,
      long byteCount,
      long sinceMillis,
      List<String> examplePaths) {}

  private static final int MAX_EXAMPLE_COUNT = 10;

  static BackupStatus describeBackup(TreeView view, ContentService content, Backup backup) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordTable table = snapshot.getTable();
    Volume volume = Objects.requireNonNull(snapshot.getHousehold().volumes().get(backup.volume()));
    HostReport report = HostReport.read(snapshot, backup);
    boolean isHeld = snapshot.getHousehold().isActive(volume.host()) && !backup.isOrphan(snapshot);
    RoaringBitmap rows = new RoaringBitmap();
    Entry source = backup.findSource(view);
    try {
      if (source == null) {
        report = report.withProblem(backup.describeMissingSource(snapshot));
      } else {
        new SourceFiles(view, source).listings.forEach(listing -> rows.or(listing.rows()));
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      report = report.withProblem(e.getMessage());
    }
    if (backup.isOrphan(snapshot)) {
      report = report.withProblem(backup.describeRemovedVolume());
    } else if (!isHeld) {
      report = report.withProblem("its host is retired; attach its volume to another device");
    }
    long fileCount = 0;
    long byteCount = 0;
    String field = backup.getCopyField();
    Map<Id, RoaringBitmap> missingRows = new TreeMap<>();
    for (int row : rows) {
      if (table.getType(row) == RecordType.FILE) {
        fileCount++;
        byteCount += table.getSize(row);
        if (!isHeld || !BackupCopies.isCurrent(snapshot, row, field)) {
          missingRows
              .computeIfAbsent(view.getRowAccess().findVolume(row), _ -> new RoaringBitmap())
              .add(row);
        }
      }
    }
    Entry target = view.findById(backup.volume());
    return new BackupStatus(
        backup,
        backup.getCurrentPath(view),
        target == null ? volume.name() : Objects.requireNonNull(target.path()),
        snapshot.getHousehold().getDeviceName(volume.host()),
        !content.isOffline(backup.volume(), volume.host()),
        fileCount,
        byteCount,
        missingRows.values().stream().map(each -> describeMissing(view, content, each)).toList(),
        report);
  }

  public long countMissingFiles() {
    return missing.stream().mapToLong(MissingFiles::fileCount).sum();
  }

  private static MissingFiles describeMissing(
      TreeView view, ContentService content, RoaringBitmap rows) {
    RecordTable table = view.getSnapshot().getTable();
    List<Entry> examples =
        view.getRowAccess().createEntries(rows.limit(MAX_EXAMPLE_COUNT).toArray());
    Entry first = examples.getFirst();
    return new MissingFiles(
        first.device(),
        first.host() != null && !content.isOffline(first.volume(), first.host()),
        rows.getLongCardinality(),
        rows.stream().mapToLong(table::getSize).sum(),
        rows.stream()
            .mapToLong(row -> SourceFiles.findFirstEqualRevision(table.readState(row)).timestamp())
            .min()
            .orElseThrow(),
        examples.stream().map(entry -> Objects.requireNonNull(entry.path())).toList());
  }
}
