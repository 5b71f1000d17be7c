package hometree.scan.disk;

import hometree.model.RecordType;

/**
 * What a file system reports about a file, directory or symbolic link.
 *
 * @param identity a nonzero value that survives renames and that a later file does not reuse, such
 *     as a hash of inode number and birth time; only hard links share it
 * @param changeStamp a value that changes with every write to a file, and with every change to a
 *     directory's names, such as a hash of inode number, ctime, mtime and size
 * @param mountId differs from that of the parent directory exactly at a mount point
 * @param changedMillis the ctime, which a rename sets too; {@link #NO_CHANGE_TIME} on FAT
 * @param hasUniqueIdentity false where other entries may have {@code identity} too, because the
 *     file system lacks birth times or stable inode numbers
 * @param hasTransientIdentity whether {@code identity} holds only within one mount
 * @param placeholder whether opening the file may make a cloud service download it
 * @param generation for a directory without a unique identity, a hash that differs among the users
 *     of one inode number; 0 if unknown
 * @param permissions the nine POSIX bits of a file, or {@link #UNKNOWN_PERMISSIONS}
 * @param hidesChmod whether the permissions have changed without {@code changeStamp}
 */
public record FileStatus(
    RecordType type,
    long size,
    long modifiedMillis,
    long identity,
    long changeStamp,
    long mountId,
    long changedMillis,
    boolean hasUniqueIdentity,
    boolean hasTransientIdentity,
    boolean placeholder,
    int generation,
    int permissions,
    boolean hidesChmod) {
  public static final int ALL_PERMISSIONS = 0777;
  public static final int UNKNOWN_PERMISSIONS = -1;

  /** FAT stores mtimes in steps of 2 s. */
  public static final long FAT_MTIME_STEP_MILLIS = 2000;

  public static final long NO_CHANGE_TIME = Long.MIN_VALUE;

  /** A status without permissions. */
  public FileStatus(
      RecordType type,
      long size,
      long modifiedMillis,
      long identity,
      long changeStamp,
      long mountId,
      long changedMillis,
      boolean hasUniqueIdentity,
      boolean hasTransientIdentity,
      boolean placeholder,
      int generation) {
    this(
        type,
        size,
        modifiedMillis,
        identity,
        changeStamp,
        mountId,
        changedMillis,
        hasUniqueIdentity,
        hasTransientIdentity,
        placeholder,
        generation,
        UNKNOWN_PERMISSIONS,
        /* hidesChmod= */ false);
  }

  /** Takes the identity for transient if it is ambiguous and there is no ctime. */
  public FileStatus(
      RecordType type,
      long size,
      long modifiedMillis,
      long identity,
      long changeStamp,
      long mountId,
      long changedMillis,
      boolean hasUniqueIdentity,
      boolean placeholder) {
    this(
        type,
        size,
        modifiedMillis,
        identity,
        changeStamp,
        mountId,
        changedMillis,
        hasUniqueIdentity,
        !hasUniqueIdentity && changedMillis == NO_CHANGE_TIME,
        placeholder,
        0);
  }

  /** Returns the status of an entry on a single file system with reliable change stamps. */
  public static FileStatus of(
      RecordType type, long size, long modifiedMillis, long identity, long changeStamp) {
    return new FileStatus(
        type, size, modifiedMillis, identity, changeStamp, 0, modifiedMillis, true, false);
  }

  /**
   * Returns whether the change stamp survives remounting and shows a write that keeps the mtime.
   */
  public boolean hasChangeTime() {
    return changedMillis != NO_CHANGE_TIME;
  }

  public FileStatus withGeneration(int newGeneration) {
    return new FileStatus(
        type,
        size,
        modifiedMillis,
        identity,
        changeStamp,
        mountId,
        changedMillis,
        hasUniqueIdentity,
        hasTransientIdentity,
        placeholder,
        newGeneration,
        permissions,
        hidesChmod);
  }

  public FileStatus withPermissions(int newPermissions, boolean isChmodHidden) {
    return new FileStatus(
        type,
        size,
        modifiedMillis,
        identity,
        changeStamp,
        mountId,
        changedMillis,
        hasUniqueIdentity,
        hasTransientIdentity,
        placeholder,
        generation,
        newPermissions,
        isChmodHidden);
  }

  public boolean isDirectory() {
    return type == RecordType.DIRECTORY;
  }

  /** Returns whether {@code other} describes the same file with the same bytes. */
  public boolean isUnchangedIn(FileStatus other) {
    return identity == other.identity
        && changeStamp == other.changeStamp
        && size == other.size
        && modifiedMillis == other.modifiedMillis;
  }
}
