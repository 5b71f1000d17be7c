package hometree.platform.windows;

import hometree.model.RecordType;
import hometree.platform.disk.InodeAttributes;
import hometree.scan.disk.FileStatus;

/**
 * What Windows reports about an entry. Times count ticks of 100 ns since 1601.
 *
 * @param flags the {@code FILE_ATTRIBUTE} bits
 * @param reparseTag 0 unless the entry is a reparse point
 */
record WindowsAttributes(
    int flags,
    int reparseTag,
    long size,
    long createdTicks,
    long modifiedTicks,
    long changedTicks,
    long fileId,
    int volumeSerial,
    boolean isNtfs) {
  static final int REPARSE_POINT = 0x400;

  private static final int DIRECTORY = 0x10;
  private static final int OFFLINE = 0x1000;

  /** RECALL_ON_OPEN exists only in listings. On a handle, its bit means extended attributes. */
  private static final int RECALL_ON_DATA_ACCESS = 0x400000;

  /** Set in the tags of symbolic links, junctions and mount points, but not of cloud files. */
  private static final int NAME_SURROGATE = 0x20000000;

  private static final long UNIX_EPOCH_TICKS = 116_444_736_000_000_000L;
  private static final long TICKS_PER_MILLISECOND = 10_000;

  FileStatus toStatus() {
    // An NTFS file ID includes a reuse counter, so it needs only the volume to be unique. Its
    // creation time would not survive a rename to a recently deleted name ("tunneling").
    return toStatus(isNtfs ? Integer.toUnsignedLong(volumeSerial) + 1 : createdTicks);
  }

  private FileStatus toStatus(long birth) {
    RecordType type = (flags & DIRECTORY) != 0 ? RecordType.DIRECTORY : RecordType.FILE;
    return new InodeAttributes(
            (reparseTag & NAME_SURROGATE) != 0 ? RecordType.SYMLINK : type,
            size,
            toUnixMillis(modifiedTicks),
            modifiedTicks,
            toUnixMillis(changedTicks),
            changedTicks,
            birth,
            fileId,
            volumeSerial,
            isNtfs,
            type == RecordType.FILE && (flags & (OFFLINE | RECALL_ON_DATA_ACCESS)) != 0)
        .toStatus();
  }

  /** Samba calls its file system NTFS, and its file IDs are inode numbers, which are reused. */
  FileStatus toRemoteStatus() {
    return toStatus(isNtfs ? 0 : createdTicks);
  }

  private static long toUnixMillis(long ticks) {
    return Math.floorDiv(ticks - UNIX_EPOCH_TICKS, TICKS_PER_MILLISECOND);
  }
}
