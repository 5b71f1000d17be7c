package hometree.scan.read;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeFileSystem.OpenDirectory;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.volume.AttachmentRecords;
import hometree.scan.volume.UnmarkedDiskMatcher;
import hometree.scan.volume.VolumeOrigins;
import hometree.tree.copies.InodeEvidence;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the storage of files on attached volumes, reading each volume's mounts once. */
final class DiskStorageProbe implements LocalFiles.StorageProbe {
  private final Replica replica;
  private final Map<Id, ? extends ScannedVolume> scanners;
  private final Map<Id, Map<VolumePath, VolumeMount>> mountsByVolume = new HashMap<>();
  private final Set<Map.Entry<Id, VolumePath>> examinedDirectories = new HashSet<>();
  private final Map<Map.Entry<Id, VolumePath>, List<VolumeFileSystem>> layersByMountPoint =
      new HashMap<>();
  private final Map<Map.Entry<Id, VolumePath>, Boolean> branchOverlapsByPool = new HashMap<>();
  private final Map<Map.Entry<Id, VolumePath>, Boolean> overlayFlagsByMountPoint = new HashMap<>();
  private final Map<Id, UnmarkedDiskMatcher> matchersByVolume = new HashMap<>();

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
      VolumePath mountPoint = findMountPoint(mounts, path.getParent());
      VolumeMount.Kind kind = findMountKind(mounts, path);
      FileStatus layerStatus = readLayerStatus(scanner, mountPoint, path, status);
      FileStatus stored =
          switch (kind) {
            case LOCAL, AUTOMOUNT ->
                layerStatus != null
                    ? layerStatus
                    : Objects.requireNonNullElse(
                        scanner.getFileSystem().readStatusWithoutLayerNumber(path), status);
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
            this::findMounted);
        examinedDirectories.add(parent);
      }
      if (stored != null && !stored.hasChangeTime()) {
        matchersByVolume
            .computeIfAbsent(
                location.volume(), _ -> new UnmarkedDiskMatcher(replica, scanner.getAttachment()))
            .recordOrigins(path, stored);
      }
      boolean mayBeAlias =
          stored == null
              // A copied-up file has the lower file's inode number, not that of the upper one.
              || (layerStatus == null && scanner.getFileSystem().mayHaveLowerLayerOrigin(path))
              || (kind == VolumeMount.Kind.POOL && hasBranchInVolume(scanner, mountPoint));
      return new LocalFiles.Storage(
          inode.hasChangeTime() ? inode.identity() : 0,
          mayBeAlias,
          status.placeholder() || inode.placeholder(),
          kind == VolumeMount.Kind.LOCAL && status.hasChangeTime() && !status.hasUniqueIdentity()
              ? scanner.getFileSystem().readDriverBirthTime(path)
              : 0);
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "cannot read the status of \"" + path + "\": " + ScanStoppedException.describeFailure(e));
    }
  }

  @Override
  public boolean hasUnionMount(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null
        && scanner.getFileSystem().listMounts().entrySet().stream()
            .anyMatch(mount ->
                mount.getValue().kind() == VolumeMount.Kind.POOL
                    || scanner.getFileSystem().isInOverlay(mount.getKey()));
  }

  @Override
  public boolean hasDriverBirthTimes(Id volume) {
    VolumeFileSystem fileSystem =
        InodeEvidence.findRecorded(replica.getSnapshot(), volume) == InodeEvidence.EXACT
            ? null
            : findMounted(volume);
    try {
      return fileSystem != null && fileSystem.readDriverBirthTime(VolumePath.ROOT) != 0;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void recordDisk(Id volume) {
    VolumeFileSystem fileSystem =
        InodeEvidence.findRecorded(replica.getSnapshot(), volume) == InodeEvidence.EXACT
            ? null
            : findMounted(volume);
    if (fileSystem != null) {
      VolumeOrigins.tryRecordDiskSerial(replica, volume, fileSystem);
    }
  }

  /**
   * Returns {@code status}, or that of the file behind it: an overlay changes inode numbers.
   * Returns null for an overlay's file that no accessible layer has.
   */
  private @Nullable FileStatus readLayerStatus(
      ScannedVolume scanner, VolumePath mountPoint, VolumePath path, FileStatus status)
      throws IOException {
    VolumeFileSystem fileSystem = scanner.getFileSystem();
    Map.Entry<Id, VolumePath> key = Map.entry(scanner.getAttachment().volume(), mountPoint);
    if (!overlayFlagsByMountPoint.computeIfAbsent(key, _ -> fileSystem.isInOverlay(mountPoint))) {
      return status;
    }
    List<VolumeFileSystem> layers =
        layersByMountPoint.computeIfAbsent(key, _ -> fileSystem.openOnLayers(mountPoint));
    VolumePath relativePath = VolumePath.ofSuffix(path.getNames(), mountPoint.getNames().size());
    for (VolumeFileSystem layer : layers) {
      FileStatus stored = layer.tryReadStatus(relativePath);
      if (stored != null && stored.changedMillis() == status.changedMillis()) {
        return stored;
      }
    }
    return null;
  }

  /** A file changes its branch, and so its inode, without a notification from the pool. */
  private boolean hasBranchInVolume(ScannedVolume scanner, VolumePath pool) throws IOException {
    Map.Entry<Id, VolumePath> key = Map.entry(scanner.getAttachment().volume(), pool);
    Boolean hasBranch = branchOverlapsByPool.get(key);
    if (hasBranch == null) {
      List<VolumeMount.Branch> branches = scanner.getFileSystem().listPoolBranches(pool);
      Path root = scanner.getAttachment().root();
      hasBranch =
          branches != null
              && branches.stream().anyMatch(branch -> VolumeOrigins.overlapsBranch(root, branch));
      branchOverlapsByPool.put(key, hasBranch);
    }
    return hasBranch;
  }

  private @Nullable VolumeFileSystem findMounted(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null && AttachmentRecords.hasMarker(scanner.getFileSystem(), volume)
        ? scanner.getFileSystem()
        : null;
  }

  private static VolumePath findMountPoint(Map<VolumePath, VolumeMount> mounts, VolumePath path) {
    VolumePath mountPoint = path;
    while (!mountPoint.isRoot() && !mounts.containsKey(mountPoint)) {
      mountPoint = mountPoint.getParent();
    }
    return mountPoint;
  }

  private static VolumeMount.Kind findMountKind(
      Map<VolumePath, VolumeMount> mounts, VolumePath path) {
    VolumeMount mount = mounts.get(findMountPoint(mounts, path));
    return mount == null ? VolumeMount.Kind.LOCAL : mount.kind();
  }

  private static HometreeException createAbsenceFailure(Id file) {
    return new HometreeException(
        ErrorCode.NOT_FOUND, "file " + file + " is not on this device's disks");
  }
}
