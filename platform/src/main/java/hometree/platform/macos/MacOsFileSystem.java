package hometree.platform.macos;

import hometree.model.RecordType;
import hometree.platform.disk.MountTable;
import hometree.platform.disk.NativePaths;
import hometree.platform.disk.NioFileSystem;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A directory on macOS. */
public final class MacOsFileSystem extends NioFileSystem {
  /** The FSEvents flags MustScanSubDirs, RootChanged, Mount and Unmount. */
  private static final int UNKNOWN_CHANGES = 0x1 | 0x20 | 0x40 | 0x80;

  private static final int CREATED = 0x100;
  private static final int REMOVED_OR_RENAMED = 0x200 | 0x800;
  private static final int ATTRIBUTES_OR_BYTES_WRITTEN = 0x400 | 0x1000 | 0x4000;
  private static final int IS_DIRECTORY = 0x20000;

  private final Path root;

  public MacOsFileSystem(Path root) {
    super(root, /* hasBirthTimes= */ true);
    this.root = root;
  }

  /** A name that differs from the one on the disk only in case would be recorded as a hard link. */
  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    FileStatus status = lookUpStatus(path);
    if (status == null || path.isRoot() || status.type() == RecordType.SYMLINK) {
      return status;
    }
    try {
      String name = path.getName().toString();
      String storedName =
          String.valueOf(NativePaths.resolve(root, path.getNames()).toRealPath().getFileName());
      return storedName.equalsIgnoreCase(name) && !storedName.equals(name) ? null : status;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    Path realRoot = root.toRealPath();
    return new FsEventsWatcher(
        realRoot.toString(),
        (path, flags) -> forwardEvent(realRoot, Path.of(path), flags, listener));
  }

  /** Omits a local root, which would make its rescans as rare as those on Linux. */
  @Override
  public Map<VolumePath, VolumeMount> listMounts() {
    Map<VolumePath, VolumeMount> mounts = super.listMounts();
    mounts.computeIfPresent(
        VolumePath.ROOT, (_, mount) -> mount.kind() == VolumeMount.Kind.LOCAL ? null : mount);
    return mounts;
  }

  @Override
  public MountTable readMountTable() {
    return MacOsMounts.readTable();
  }

  /** Asking mergerfs takes a system call of Linux. */
  @Override
  public @Nullable List<VolumeMount.Branch> listPoolBranches(VolumePath path) {
    return null;
  }

  /** The drivers of FAT, exFAT and network shares make inode numbers up. */
  @Override
  public boolean hasStableInodes(Path directory) throws IOException {
    return List.of("apfs", "hfs").contains(Files.getFileStore(directory).type());
  }

  /** FSEvents merges the events of one path, so several of the {@code flags} can be set. */
  void forwardEvent(Path realRoot, Path file, int flags, ChangeListener listener) {
    if ((flags & UNKNOWN_CHANGES) != 0 || !file.startsWith(realRoot)) {
      listener.onVolumeOverflow();
      return;
    }
    if (file.equals(realRoot)) {
      return;
    }
    VolumePath path = VolumePath.parse(realRoot.relativize(file).toString());
    if ((flags & ATTRIBUTES_OR_BYTES_WRITTEN) != 0 && (flags & IS_DIRECTORY) == 0) {
      openedPaths.recordWrite(NativePaths.resolve(root, path.getNames()));
      listener.onFileWritten(path);
    }
    if ((flags & REMOVED_OR_RENAMED) != 0) {
      listener.onEntryMovedAway(path);
    } else if ((flags & CREATED) != 0) {
      listener.onEntryChanged(path);
    }
  }
}
