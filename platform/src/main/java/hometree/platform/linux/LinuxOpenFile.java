package hometree.platform.linux;

import static hometree.platform.disk.Syscall.closeDescriptor;
import static hometree.platform.disk.Syscall.requireSuccess;

import hometree.model.RecordType;
import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A file descriptor. The lock keeps a call from using the descriptor's number after another file
 * has reused it.
 */
final class LinuxOpenFile implements VolumeFileSystem.OpenFile {
  private static final int POSIX_FADV_DONTNEED = 4;

  private final LinuxFileSystem fileSystem;
  private final ReentrantLock lock = new ReentrantLock();
  private final int descriptor;
  private final VolumePath path;
  private final boolean mayHideWrites;
  private boolean isClosed;

  LinuxOpenFile(
      LinuxFileSystem fileSystem, int descriptor, VolumePath path, boolean mayHideWrites) {
    this.fileSystem = fileSystem;
    this.descriptor = descriptor;
    this.path = path;
    this.mayHideWrites = mayHideWrites;
  }

  @Override
  public FileStatus readStatus() throws IOException {
    lock.lock();
    try {
      FileStatus status = fileSystem.readStatus(getDescriptor(), path);
      if (status == null || status.type() != RecordType.FILE) {
        throw new NoSuchFileException(path.toString());
      }
      return status;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public int readPermissions() throws IOException {
    lock.lock();
    try {
      return LinuxFileSystem.readPermissions(getDescriptor(), path);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public boolean mayHideWrites() {
    return mayHideWrites;
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    int length = target.remaining();
    if (length == 0) {
      return 0;
    }
    int count;
    if (target.isDirect()) {
      try {
        count = readInto(MemorySegment.ofBuffer(target).address(), length, position);
      } finally {
        Reference.reachabilityFence(target);
      }
      target.position(target.position() + count);
    } else {
      try (NativeBuffer buffer = NativeBuffer.allocate(length)) {
        count = readInto(buffer.address(), length, position);
        target.put(buffer.bytes().limit(count));
      }
    }
    return count == 0 ? -1 : count;
  }

  @Override
  public void releaseCachedPages(long endPosition) throws IOException {
    lock.lock();
    try {
      Syscall.FADVISE64.invoke(getDescriptor(), 0, endPosition, POSIX_FADV_DONTNEED, 0);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (!isClosed) {
        isClosed = true;
        closeDescriptor(descriptor);
      }
    } finally {
      lock.unlock();
    }
  }

  private int readInto(long address, int length, long position) throws IOException {
    lock.lock();
    try {
      return requireSuccess(
          Syscall.PREAD64.invoke(getDescriptor(), address, length, position, 0), path);
    } finally {
      lock.unlock();
    }
  }

  private int getDescriptor() throws ClosedChannelException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    return descriptor;
  }
}
