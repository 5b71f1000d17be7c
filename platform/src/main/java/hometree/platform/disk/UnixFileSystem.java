package hometree.platform.disk;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A volume on a system with one tree of mounts. */
public abstract class UnixFileSystem extends DirectoryFileSystem {
  private static final Set<VolumeMount.Kind> REMOTE_KINDS =
      Set.of(VolumeMount.Kind.FOREIGN, VolumeMount.Kind.HOMETREE);

  private final Path rootPath;
  private volatile Set<VolumePath> remoteMountPoints = Set.of();
  private volatile Set<VolumePath> localMountPoints = Set.of();
  final HeldDirectories heldDirectories;

  public UnixFileSystem(Path root) {
    super(root);
    rootPath = root;
    heldDirectories = new HeldDirectories(root);
  }

  @Override
  public void holdRoot() {
    heldDirectories.startHolding();
  }

  @Override
  public void releaseRoot() {
    heldDirectories.releaseDirectories();
  }

  /**
   * Holds the nested disk of {@code path} if {@code status} shows FAT, whose directories tell no
   * disk from another. Returns whether it was not held before, so that the status must be read
   * again.
   */
  protected final boolean holdNestedDisk(VolumePath path, @Nullable FileStatus status)
      throws IOException {
    if (status == null || status.hasChangeTime()) {
      return false;
    }
    VolumePath mountPoint = path;
    while (!mountPoint.isRoot() && !localMountPoints.contains(mountPoint)) {
      mountPoint = mountPoint.getParent();
    }
    return !mountPoint.isRoot() && heldDirectories.holdDirectory(mountPoint);
  }

  @Override
  public Map<VolumePath, VolumeMount> listMounts() {
    Map<VolumePath, VolumeMount> mounts = readMountTable().listMounts(rootPath);
    remoteMountPoints =
        mounts.entrySet().stream()
            .filter(
                mount -> !mount.getKey().isRoot() && REMOTE_KINDS.contains(mount.getValue().kind()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
    localMountPoints =
        mounts.entrySet().stream()
            .filter(mount -> mount.getValue().kind() == VolumeMount.Kind.LOCAL)
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
    return mounts;
  }

  @Override
  public @Nullable List<VolumeMount.Branch> listPoolBranches(VolumePath path) throws IOException {
    Path absolute = NativePaths.resolve(rootPath, path.getNames());
    return MergerfsPool.listBranches(
        readMountTable().findMountPoint(absolute), absolute, this::openOther);
  }

  @Override
  public final List<VolumeFileSystem> openOnBranches(VolumePath directory) throws IOException {
    Path absolute = NativePaths.resolve(rootPath, directory.getNames());
    return MergerfsPool.openOnBranches(
        readMountTable().findMountPoint(absolute), absolute, this::openOther);
  }

  @Override
  public final boolean isInOverlay(VolumePath directory) {
    return readMountTable().isInOverlay(NativePaths.resolve(rootPath, directory.getNames()));
  }

  @Override
  public final List<VolumeFileSystem> openOnLayers(VolumePath directory) {
    Path absolute = NativePaths.resolve(rootPath, directory.getNames());
    return readMountTable().listLayerPaths(absolute).stream()
        .filter(Files::isDirectory)
        .map(this::openOther)
        .toList();
  }

  @Override
  public final @Nullable FileStatus readBranchStatus(VolumePath path) throws IOException {
    Path file = MergerfsPool.findBranchFile(NativePaths.resolve(rootPath, path.getNames()));
    Path directory = file == null ? null : file.getParent();
    return directory == null
        ? null
        : openOther(directory).readStatus(VolumePath.ROOT.resolve(path.getName()));
  }

  @Override
  public final List<Path> listAlternativeRoots() {
    List<Path> roots = new ArrayList<>();
    for (Path mountPoint : readMountTable().listLocalMountPoints()) {
      roots.add(mountPoint);
      for (int start = 0; start < rootPath.getNameCount(); start++) {
        roots.add(mountPoint.resolve(rootPath.subpath(start, rootPath.getNameCount())));
      }
    }
    return roots;
  }

  @Override
  public final boolean isWholeDisk() {
    return readMountTable().isWholeDisk(rootPath);
  }

  @Override
  public long readDiskSerial() throws IOException {
    VolumeMount mount = listMounts().get(VolumePath.ROOT);
    return mount == null || mount.blockDevice().isEmpty()
        ? 0
        : UdevDatabase.readSerial(mount.blockDevice());
  }

  @Override
  public final int readFatSerial(FileStatus status) throws IOException {
    VolumeMount mount = listMounts().get(VolumePath.ROOT);
    return mount == null || mount.blockDevice().isEmpty()
        ? 0
        : FatSerials.readSerial(mount.blockDevice());
  }

  public MountTable readMountTable() {
    return MountTable.readCurrent();
  }

  /** Returns the nested mounts that depend on a server, as of the last {@link #listMounts}. */
  public final Set<VolumePath> getRemoteMountPoints() {
    return remoteMountPoints;
  }

  /** Returns the same kind of file system for another {@code root}. */
  public abstract VolumeFileSystem openOther(Path root);
}
