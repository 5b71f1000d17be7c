package hometree.platform.disk;

import hometree.model.RecordType;
import hometree.scan.disk.FileStatus;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * What an operating system reports about an inode. Times in nanoseconds wrap around and are only
 * compared for equality.
 *
 * @param birthNanos 0 if the file system does not record it
 * @param hasStableInode false where inode numbers and ctimes are invented at each mount, as on FAT
 */
public record InodeAttributes(
    RecordType type,
    long size,
    long modifiedMillis,
    long modifiedNanos,
    long changedMillis,
    long changedNanos,
    long birthNanos,
    long inode,
    long mountId,
    boolean hasStableInode,
    boolean placeholder) {

  /** Returns the type that {@code st_mode} encodes, or null for a FIFO, socket or device. */
  public static @Nullable RecordType decodeType(int mode) {
    return switch (mode & 0xf000) {
      case 0x8000 -> RecordType.FILE;
      case 0x4000 -> RecordType.DIRECTORY;
      case 0xa000 -> RecordType.SYMLINK;
      default -> null;
    };
  }

  public FileStatus toStatus() {
    boolean isDirectory = type == RecordType.DIRECTORY;
    long content = combine(size, modifiedNanos);
    long identity = combine(hasStableInode ? inode : 0, birthNanos);
    if (!isDirectory && (birthNanos == 0 || !hasStableInode)) {
      // An inode number alone is reused and a birth time alone is shared. A rename keeps these two.
      identity = combine(identity, content);
    }
    return new FileStatus(
        type,
        isDirectory ? 0 : size,
        modifiedMillis,
        identity | 1,
        combine(combine(inode, changedNanos), content),
        mountId,
        hasStableInode ? changedMillis : FileStatus.NO_CHANGE_TIME,
        hasStableInode && birthNanos != 0,
        // A FUSE driver without a ctime invents inode numbers too, and this identity includes them.
        hasStableInode && birthNanos == 0 && changedMillis == FileStatus.NO_CHANGE_TIME,
        placeholder,
        /* generation= */ 0);
  }

  private static long combine(long first, long second) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(first + 1) + second);
  }
}
