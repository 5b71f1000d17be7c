package hometree.platform.fuse;

import com.sun.security.auth.module.UnixSystem;
import hometree.mount.MountSource;
import java.nio.ByteBuffer;
import java.time.Instant;

/** Fills a {@code struct stat} of x86-64 or AArch64 Linux, in a buffer of native byte order. */
final class StatWriter {
  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  private static final int INO_OFFSET = 8;
  private static final int MODE_OFFSET = IS_ARM ? 16 : 24;
  private static final int NLINK_OFFSET = IS_ARM ? 20 : 16;
  private static final int UID_OFFSET = MODE_OFFSET + (IS_ARM ? 8 : 4);
  private static final int GID_OFFSET = UID_OFFSET + 4;
  private static final int SIZE_OFFSET = 48;
  private static final int BLOCKS_OFFSET = 64;
  private static final int ATIME_OFFSET = 72;
  private static final int CTIME_OFFSET = 104;
  private static final int TIMESPEC_BYTES = 16;

  static final int STAT_BYTES = IS_ARM ? 128 : 144;

  private static final int S_IFDIR = 0040000;
  private static final int S_IFREG = 0100000;
  private static final int BLOCK_BYTES = 512;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private static final UnixSystem USER = new UnixSystem();

  private StatWriter() {}

  /** The inode number is a hash of {@code inodeKey}. */
  static void writeStat(MountSource.Entry entry, String inodeKey, ByteBuffer stat) {
    stat.putLong(INO_OFFSET, computeInodeNumber(inodeKey));
    // The index has no modes. With these, a copy is writable and a private file stays private.
    stat.putInt(MODE_OFFSET, entry.directory() ? S_IFDIR | 0700 : S_IFREG | 0600);
    // For a directory, 1 tells programs that the number of subdirectories is unknown.
    stat.putInt(NLINK_OFFSET, 1);
    stat.putInt(UID_OFFSET, (int) USER.getUid());
    stat.putInt(GID_OFFSET, (int) USER.getGid());
    stat.putLong(SIZE_OFFSET, entry.size());
    // Without a block count, "tar --sparse" would archive the file as zeros.
    stat.putLong(BLOCKS_OFFSET, Math.ceilDiv(entry.size(), BLOCK_BYTES));
    Instant modified = entry.modified();
    for (int offset = ATIME_OFFSET; offset <= CTIME_OFFSET; offset += TIMESPEC_BYTES) {
      stat.putLong(offset, modified.getEpochSecond());
      stat.putLong(offset + Long.BYTES, modified.getNano());
    }
  }

  /** Describes "." or "..", which the C library would skip if their inode number were 0. */
  static void writeDotStat(ByteBuffer stat) {
    stat.putLong(INO_OFFSET, 1);
    stat.putInt(MODE_OFFSET, S_IFDIR);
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
