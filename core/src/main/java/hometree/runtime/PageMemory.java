package hometree.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The virtual memory operations that pages need from the operating system. Thread-safe. */
public interface PageMemory {
  /** Cannot remap, so a page stays in anonymous memory until the next start maps its file. */
  PageMemory PORTABLE = new PageMemory() {};

  /** The addresses that mirror one file. They are freed once it and its buffers are unreachable. */
  interface Region {
    /** Returns zero bytes of anonymous memory for the range from {@code offset}. */
    default ByteBuffer allocateRange(int offset, int byteCount) {
      return allocateBuffer(byteCount);
    }

    /** Maps the first {@code byteCount} bytes of {@code file}. Writes are not stored. */
    default ByteBuffer mapPrefix(Path file, int byteCount) throws IOException {
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        return channel.map(FileChannel.MapMode.PRIVATE, 0, byteCount);
      }
    }

    /**
     * Replaces a range by one mapping of that range of {@code file}, which holds the same bytes.
     * Concurrent readers are unaffected.
     */
    default void remapRange(Path file, int offset, int byteCount) throws IOException {}

    /** Declares that a mapped range is about to be read in order. */
    default void prefetchRange(int offset, int byteCount) {}
  }

  /**
   * Returns {@code byteCount} zero bytes of anonymous memory, which are freed once unreachable.
   * Unlike {@link ByteBuffer#allocateDirect}, this is not limited to the size of the heap.
   */
  @SuppressWarnings({"restricted", "MustBeClosedChecker"}) // Closed once the buffer is unreachable.
  static ByteBuffer allocateBuffer(int byteCount) {
    Arena arena = Arena.ofShared();
    return arena
        .allocate(byteCount, Long.BYTES)
        .reinterpret(Arena.ofAuto(), _ -> arena.close())
        .asByteBuffer();
  }

  /**
   * Reserves {@code byteCount} addresses, which take no memory yet.
   *
   * @param readsAhead whether a page fault may read more than {@link Region#prefetchRange} asks for
   */
  default Region reserveRegion(int byteCount, boolean readsAhead) {
    return new Region() {};
  }

  /** Removes {@code mapping}, which is unmodified, from the resident set until it is next read. */
  default void releaseMapping(ByteBuffer mapping) {}
}
