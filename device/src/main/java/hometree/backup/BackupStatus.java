package hometree.backup;

import hometree.content.ContentService;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.scan.status.VolumeStatus;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The state of a backup, which a device derives from replicated records and from its own scanners.
 *
 * @param path the current path of the source
 * @param targetPath the path of the managed volume
 * @param isHostReachable whether this device could read from the backup now
 * @param isScanning whether this device's first scan of a part of the source is still listing files
 * @param missing the files without a current copy, by the device or drive that has them
 */
public record BackupStatus(
    Backup backup,
    String path,
    String targetPath,
    String host,
    boolean isHostReachable,
    boolean isScanning,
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

  static BackupStatus describeBackup(TreeView view, BackupContext context, Backup backup) {
    ContentService content = context.content();
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordTable table = snapshot.getTable();
    Volume volume = Objects.requireNonNull(snapshot.getHousehold().volumes().get(backup.volume()));
    HostReport report = HostReport.read(snapshot, backup);
    boolean isHeld = snapshot.getHousehold().isActive(volume.host()) && !backup.isOrphan(snapshot);
    RoaringBitmap rows = new RoaringBitmap();
    Entry source = backup.findSource(view);
    List<VolumeStatus> localVolumes = List.of();
    try {
      if (source == null) {
        report = report.withProblem(backup.describeMissingSource(snapshot));
      } else {
        SourceFiles files = new SourceFiles(view, source);
        files.listings.forEach(listing -> rows.or(listing.rows()));
        localVolumes =
            context.volumes().listVolumes().stream()
                .filter(
                    each -> !each.id().equals(backup.volume()) && files.mayListVolume(each.id()))
                .toList();
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      report = report.withProblem(e.getMessage());
    }
    for (VolumeStatus local : localVolumes) {
      String problem = context.volumes().findRecordingProblem(local.id());
      if (!backup.isStopped() && problem != null) {
        report =
            report.withProblem(
                "changes in volume \"%s\" are not listed, and so not copied: %s"
                    .formatted(local.name(), problem));
      }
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
        !backup.isStopped()
            && localVolumes.stream()
                .anyMatch(each ->
                    each.state() == VolumeStatus.State.SCANNING && each.lastScanMillis() == 0),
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
