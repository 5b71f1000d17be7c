package hometree.platform.linux;

import hometree.platform.disk.MergerfsPool;
import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.NativePaths;
import hometree.platform.disk.PathDirectoryHandle;
import hometree.platform.disk.Syscall;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;

/** A directory descriptor, which the JDK's file operations use through {@code /proc/self/fd}. */
final class LinuxDirectoryHandle extends PathDirectoryHandle {
  private static final int AT_FDCWD = -100;
  private static final int EEXIST = 17;
  private static final int ENOTDIR = 20;
  private static final int RENAME_NOREPLACE = 1;
  private static final int RENAME_EXCHANGE = 2;
  private static final int O_DIRECTORY = Syscall.isArm() ? 0x4000 : 0x10000;
  private static final int O_NOFOLLOW = Syscall.isArm() ? 0x8000 : 0x20000;

  private final int descriptor;

  private LinuxDirectoryHandle(int descriptor) {
    super(Path.of("/proc/self/fd/" + descriptor));
    this.descriptor = descriptor;
  }

  static DirectoryHandle openDirectory(Path directory) throws IOException {
    return openAt(AT_FDCWD, NativePaths.getBytes(directory), 0);
  }

  @Override
  public DirectoryHandle openChild(FileName name) throws IOException {
    return openAt(descriptor, name.bytes(), O_NOFOLLOW);
  }

  /** By default, mergerfs renames only into a directory that the entry's own branch has. */
  @Override
  public void renameEntry(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    Path targetDirectory = ((LinuxDirectoryHandle) target).getDirectory();
    // It reports success if one branch succeeds, which would split a directory.
    if (MergerfsPool.listBranchDirectories(resolvePath(name)).size() > 1) {
      try {
        MergerfsPool.cloneDirectory(targetDirectory, resolvePath(name));
      } catch (IOException unwritableBranch) {
        // Under the other policies, mergerfs creates the directory itself, as root.
      }
    }
    try {
      super.renameEntry(name, target, targetName);
    } catch (AtomicMoveNotSupportedException crossesDisks) {
      if (!MergerfsPool.cloneDirectory(targetDirectory, resolvePath(name))) {
        throw crossesDisks;
      }
      super.renameEntry(name, target, targetName);
    }
  }

  /** After any other error, the caller's plain rename reports the cause in the JDK's words. */
  @Override
  public boolean tryRenameEntry(
      FileName name, DirectoryHandle target, FileName targetName, RenameMode mode)
      throws IOException {
    int targetOffset = name.bytes().length + 1;
    try (NativeBuffer buffer =
        NativeBuffer.allocate(targetOffset + targetName.bytes().length + 1)) {
      buffer.bytes().put(0, name.bytes()).put(targetOffset, targetName.bytes());
      long result =
          Syscall.RENAMEAT2.invoke(
              descriptor,
              buffer.address(),
              ((LinuxDirectoryHandle) target).descriptor,
              buffer.address() + targetOffset,
              mode == RenameMode.EXCHANGE ? RENAME_EXCHANGE : RENAME_NOREPLACE);
      if (result == -EEXIST) {
        throw new FileAlreadyExistsException(targetName.toString());
      }
      return result == 0;
    }
  }

  /** mergerfs reports success for the fsync of a directory without passing it on. */
  @Override
  public void syncEntries() throws IOException {
    super.syncEntries();
    for (Path directory : MergerfsPool.listBranchDirectories(getDirectory())) {
      DirectorySync.syncDirectory(directory);
    }
  }

  @Override
  public void close() {
    Syscall.closeDescriptor(descriptor);
  }

  private static DirectoryHandle openAt(int parent, byte[] name, int flags) throws IOException {
    try (NativeBuffer buffer = NativeBuffer.allocate(name.length + 1)) {
      buffer.bytes().put(name);
      long result =
          Syscall.OPENAT.invoke(
              parent, buffer.address(), flags | O_DIRECTORY | Syscall.O_CLOEXEC, 0, 0);
      if (result == -ENOTDIR || result == -Syscall.ELOOP) {
        throw new NotDirectoryException(new FileName(name).toString());
      }
      return new LinuxDirectoryHandle(Syscall.requireSuccess(result, VolumePath.ROOT));
    }
  }
}
