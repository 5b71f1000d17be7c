package hometree.platform.linux;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.NativePaths;
import hometree.platform.disk.PathDirectoryHandle;
import hometree.platform.disk.Syscall;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;

/** A directory descriptor, which the JDK's file operations use through {@code /proc/self/fd}. */
final class LinuxDirectoryHandle extends PathDirectoryHandle {
  private static final int AT_FDCWD = -100;
  private static final int ENOTDIR = 20;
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
