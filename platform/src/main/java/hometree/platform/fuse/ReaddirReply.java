package hometree.platform.fuse;

import hometree.mount.DirectoryHandle;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Collects the reply to one readdirplus request, in native memory that all its entries reuse. */
final class ReaddirReply {
  private final Libfuse library;
  private final long request;
  private final MemorySegment memory;
  private final MemorySegment name;
  private final EntryParameters parameters;
  private long length;

  ReaddirReply(Libfuse library, long request, long capacityBytes, Arena arena) {
    this.library = library;
    this.request = request;
    memory = arena.allocate(capacityBytes, Long.BYTES);
    name = arena.allocate(DirectoryHandle.MAX_NAME_BYTES + 1L);
    parameters = new EntryParameters(arena);
  }

  /** Returns the structure that {@link #addEntry} sends. */
  EntryParameters getParameters() {
    return parameters;
  }

  /** Returns false, and adds nothing, if the reply is full. */
  boolean addEntry(String entryName, long nextOffset) {
    name.setString(0, entryName);
    long freeBytes = memory.byteSize() - length;
    long entryBytes =
        library.callFunction(
            "fuse_add_direntry_plus",
            request,
            memory.address() + length,
            freeBytes,
            name.address(),
            parameters.getAddress(),
            nextOffset);
    if (entryBytes > freeBytes) {
      return false;
    }
    length += entryBytes;
    return true;
  }

  void sendReply() {
    library.callFunction("fuse_reply_buf", request, memory.address(), length);
  }
}
