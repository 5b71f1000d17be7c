package hometree.platform.fuse;

import com.sun.security.auth.module.UnixSystem;
import hometree.mount.MountSource;
import org.cryptomator.jfuse.api.Stat;

/** Fills a {@code struct stat}. */
final class StatWriter {
  private static final int BLOCK_BYTES = 512;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private static final UnixSystem USER = new UnixSystem();

  private StatWriter() {}

  static void writeStat(MountSource.Entry entry, Stat stat) {
    // Writable modes, so that copies are writable; the mount itself is read-only.
    stat.setMode(entry.directory() ? Stat.S_IFDIR | 0755 : Stat.S_IFREG | 0644);
    // For a directory, 1 tells programs that the number of subdirectories is unknown.
    stat.setNLink((short) 1);
    stat.setUid((int) USER.getUid());
    stat.setGid((int) USER.getGid());
    stat.setSize(entry.size());
    stat.mTime().set(entry.modified());
    stat.cTime().set(entry.modified());
    stat.aTime().set(entry.modified());
    NativeFields.setInodeNumber(stat, computeInodeNumber(entry.id()));
    // Without a block count, "tar --sparse" would archive the file as zeros.
    NativeFields.setBlockCount(stat, Math.ceilDiv(entry.size(), BLOCK_BYTES));
  }

  /** Describes "." or "..", which the C library would skip if their inode number were 0. */
  static void writeDotStat(Stat stat) {
    stat.setMode(Stat.S_IFDIR);
    NativeFields.setInodeNumber(stat, 1);
  }

  /** Returns 63 bits of FNV-1a: equal on every device and after a rename or a new mount. */
  private static long computeInodeNumber(String id) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < id.length(); index++) {
      hash = (hash ^ id.charAt(index)) * FNV_PRIME;
    }
    return hash & Long.MAX_VALUE;
  }
}
