package hometree.platform.linux;

import hometree.platform.disk.NativePaths;
import hometree.platform.disk.Syscall;
import hometree.runtime.PageMemory;
import hometree.runtime.ProcessCleaner;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Implements {@link PageMemory} with {@code mmap(2)}, whose {@code MAP_FIXED} is atomic. */
final class LinuxPageMemory implements PageMemory {
  private static final int PROT_NONE = 0;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE = 2;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final int MAP_POPULATE = 0x8000;
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_DONTNEED = 4;
  private static final int AT_FDCWD = -100;

  /** Each slice of {@code buffer} keeps it reachable. */
  private record MappedRegion(ByteBuffer buffer, long address, boolean readsAhead)
      implements Region {
    @Override
    public ByteBuffer allocateRange(int offset, int byteCount) {
      mapAnonymous(address + offset, byteCount, PROT_READ_WRITE, MAP_FIXED | MAP_POPULATE);
      return buffer.slice(offset, byteCount);
    }

    @Override
    public ByteBuffer mapPrefix(Path file, int byteCount) throws IOException {
      remapRange(file, 0, byteCount);
      return buffer.slice(0, byteCount);
    }

    @Override
    public void remapRange(Path file, int offset, int byteCount) throws IOException {
      long descriptor = openFile(file);
      try {
        int flags = MAP_PRIVATE | MAP_FIXED;
        requireSuccess(
            Syscall.MMAP.invoke(
                address + offset, byteCount, PROT_READ_WRITE, flags, descriptor, offset));
        if (!readsAhead) {
          Syscall.MADVISE.invoke(address + offset, byteCount, MADV_RANDOM, 0, 0);
        }
      } finally {
        Syscall.closeDescriptor(descriptor);
        Reference.reachabilityFence(buffer);
      }
    }

    @Override
    public void prefetchRange(int offset, int byteCount) {
      if (!readsAhead) {
        Syscall.MADVISE.invoke(address + offset, byteCount, MADV_WILLNEED, 0, 0);
      }
    }
  }

  @Override
  @SuppressWarnings("restricted") // The launcher enables native access.
  public Region reserveRegion(int byteCount, boolean readsAhead) {
    long address = mapAnonymous(0, byteCount, PROT_NONE, 0);
    ByteBuffer buffer = MemorySegment.ofAddress(address).reinterpret(byteCount).asByteBuffer();
    ProcessCleaner.INSTANCE.register(
        buffer, () -> Syscall.MUNMAP.invoke(address, byteCount, 0, 0, 0));
    return new MappedRegion(buffer, address, readsAhead);
  }

  private static long mapAnonymous(long address, int byteCount, int protection, int flags) {
    long result =
        Syscall.MMAP.invoke(
            address, byteCount, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1);
    if (result < 0) {
      throw new OutOfMemoryError("cannot map " + byteCount + " bytes: system error " + -result);
    }
    return result;
  }

  @Override
  public void releaseMapping(ByteBuffer mapping) {
    try {
      Syscall.MADVISE.invoke(getAddress(mapping), mapping.capacity(), MADV_DONTNEED, 0, 0);
    } finally {
      Reference.reachabilityFence(mapping);
    }
  }

  private static long getAddress(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address() - buffer.position();
  }

  static long openFile(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      byte[] name = NativePaths.getBytes(file.toAbsolutePath());
      MemorySegment path = arena.allocate(name.length + 1L).copyFrom(MemorySegment.ofArray(name));
      return requireSuccess(
          Syscall.OPENAT.invoke(AT_FDCWD, path.address(), Syscall.O_CLOEXEC, 0, 0));
    }
  }

  private static long requireSuccess(long result) throws IOException {
    if (result < 0) {
      throw new IOException("system error " + -result);
    }
    return result;
  }
}
