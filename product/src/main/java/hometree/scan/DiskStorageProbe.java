package hometree.scan;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replication.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.Map;

/** Finds the storage of files on attached volumes, reading each volume's mounts once. */
final class DiskStorageProbe implements LocalFiles.StorageProbe {
  private final Replica replica;
  private final Map<Id, VolumeScanner> scanners;

  DiskStorageProbe(Replica replica, Map<Id, VolumeScanner> scanners) {
    this.replica = replica;
    this.scanners = scanners;
  }

  @Override
  public LocalFiles.Storage readStorage(Id file) {
    Records.Location location = Records.findLocation(replica.getSnapshot(), file);
    VolumeScanner scanner = location == null ? null : scanners.get(location.volume());
    if (location == null || scanner == null) {
      throw createAbsenceFailure(file);
    }
    VolumePath path = location.path();
    try {
      FileStatus status = scanner.context.fileSystem().readStatus(path);
      if (status == null) {
        throw createAbsenceFailure(file);
      }
      return new LocalFiles.Storage(
          status.hasChangeTime() ? status.identity() : 0, false, status.placeholder());
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "cannot read the status of \"" + path + "\": " + ScanStoppedException.describeFailure(e));
    }
  }

  private static HometreeException createAbsenceFailure(Id file) {
    return new HometreeException(
        ErrorCode.NOT_FOUND, "file " + file + " is not on this device's disks");
  }
}
