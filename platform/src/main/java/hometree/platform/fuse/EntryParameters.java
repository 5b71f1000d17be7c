package hometree.platform.fuse;

import hometree.mount.MountSource.Entry;
import hometree.mount.NodeTable;
import hometree.mount.PathLookups;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A {@code struct fuse_entry_param}: a node ID, its {@code struct stat} and their timeouts. */
final class EntryParameters {
  /** With the age of a prefetched lookup, attributes are at most 0.1 s old. */
  static final double TIMEOUT_SECONDS =
      Duration.ofMillis(100).minus(PathLookups.MAX_PREFETCH_AGE).toMillis() / 1000.0;

  private static final int STAT_OFFSET = 16;
  private static final int TIMEOUTS_OFFSET = STAT_OFFSET + StatWriter.STAT_BYTES;
  private static final int STRUCTURE_BYTES = TIMEOUTS_OFFSET + 2 * Double.BYTES;

  private final long address;
  private final ByteBuffer structure;
  private final ByteBuffer stat;

  EntryParameters(Arena arena) {
    address = arena.allocate(STRUCTURE_BYTES, Long.BYTES).address();
    structure = Libfuse.wrapMemory(address, STRUCTURE_BYTES);
    stat = Libfuse.wrapMemory(getStatAddress(), StatWriter.STAT_BYTES);
    setTimeout(TIMEOUT_SECONDS);
  }

  void setTimeout(double seconds) {
    structure
        .putDouble(TIMEOUTS_OFFSET, seconds)
        .putDouble(TIMEOUTS_OFFSET + Double.BYTES, seconds);
  }

  long getAddress() {
    return address;
  }

  long getStatAddress() {
    return address + STAT_OFFSET;
  }

  void writeNode(NodeTable.Node node, Entry entry) {
    structure.putLong(0, node.getId());
    // cp, du and find take two directories with one inode number for a hard link or a cycle.
    boolean mayBeLinked = entry.directory() && !node.getPath().startsWith("/Devices/");
    StatWriter.writeStat(entry, mayBeLinked ? node.getPath() : entry.id(), stat);
  }

  void writeDotEntry() {
    structure.putLong(0, 0);
    StatWriter.writeDotStat(stat);
  }
}
