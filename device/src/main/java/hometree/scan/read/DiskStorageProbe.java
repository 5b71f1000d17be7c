package hometree.scan.read;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.LocalFiles;
import hometree.scan.ScanStoppedException;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem.OpenDirectory;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.volume.AttachmentRecords;
import hometree.scan.volume.VolumeOrigins;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the storage of files on attached volumes, reading each volume's mounts once. */
final class DiskStorageProbe implements LocalFiles.StorageProbe {
  private final Replica replica;
  private final Map<Id, ? extends ScannedVolume> scanners;
  private final Map<Id, Map<VolumePath, VolumeMount>> mountsByVolume = new HashMap<>();
  private final Set<Map.Entry<Id, VolumePath>> examinedDirectories = new HashSet<>();
  private final Set<Id> comparedVolumes = new HashSet<>();

  DiskStorageProbe(Replica replica, Map<Id, ? extends ScannedVolume> scanners) {
    this.replica = replica;
    this.scanners = scanners;
  }

  @Override
  public LocalFiles.Storage readStorage(Id file) {
    Records.Location location = Records.findLocation(replica.getSnapshot(), file);
    ScannedVolume scanner = location == null ? null : scanners.get(location.volume());
    if (location == null || scanner == null) {
      throw createAbsenceFailure(file);
    }
    VolumePath path = location.path();
    // A lookup by path lists the whole directory if that ignores letter case.
    try (OpenDirectory directory = scanner.getFileSystem().openDirectory(path.getParent())) {
      FileStatus status = directory.readStatus(path.getName());
      if (status == null) {
        throw createAbsenceFailure(file);
      }
      Map<VolumePath, VolumeMount> mounts =
          mountsByVolume.computeIfAbsent(
              location.volume(), _ -> scanner.getFileSystem().listMounts());
      FileStatus stored =
          switch (findMountKind(mounts, path)) {
            case LOCAL, AUTOMOUNT -> status;
            case POOL -> scanner.getFileSystem().readBranchStatus(path);
            case FOREIGN, HOMETREE -> null;
          };
      FileStatus inode = stored == null ? status : stored;
      Map.Entry<Id, VolumePath> parent = Map.entry(location.volume(), path.getParent());
      if (stored != null && !stored.hasUniqueIdentity() && !examinedDirectories.contains(parent)) {
        VolumeOrigins.recordMarkers(
            replica,
            location.volume(),
            scanner.getFileSystem(),
            path.getParent(),
            stored,
            this::isMounted);
        if (!stored.hasChangeTime() && !comparedVolumes.contains(location.volume())) {
          VolumeOrigins.recordUnmarkedVolumes(replica, location.volume(), scanner.getFileSystem());
          comparedVolumes.add(location.volume());
        }
        examinedDirectories.add(parent);
      }
      return new LocalFiles.Storage(
          inode.hasChangeTime() ? inode.identity() : 0, stored == null, status.placeholder());
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "cannot read the status of \"" + path + "\": " + ScanStoppedException.describeFailure(e));
    }
  }

  private boolean isMounted(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null && AttachmentRecords.hasMarker(scanner.getFileSystem(), volume);
  }

  private static VolumeMount.Kind findMountKind(
      Map<VolumePath, VolumeMount> mounts, VolumePath path) {
    VolumePath mountPoint = path;
    while (!mountPoint.isRoot() && !mounts.containsKey(mountPoint)) {
      mountPoint = mountPoint.getParent();
    }
    VolumeMount mount = mounts.get(mountPoint);
    return mount == null ? VolumeMount.Kind.LOCAL : mount.kind();
  }

  private static HometreeException createAbsenceFailure(Id file) {
    return new HometreeException(
        ErrorCode.NOT_FOUND, "file " + file + " is not on this device's disks");
  }
}
