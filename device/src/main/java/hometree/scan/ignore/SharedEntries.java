package hometree.scan.ignore;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;

/** What the tree already lists of one volume. Thread-safe. */
public interface SharedEntries {
  /** Returns whether no entry is listed, as before the volume's first scan. */
  boolean isEmpty();

  /**
   * Returns whether the tree lists the directory at {@code path} with the disk's entries, there or
   * at the path that it had before a rename.
   */
  boolean listsDirectory(VolumePath path, FileStatus status);

  /**
   * Returns whether the tree lists the file at {@code path}, there or at the path that it had
   * before a move. Another hard link of it does not count.
   */
  boolean listsFile(VolumePath path);

  /** Returns whether the tree has a directory at {@code path}, or with the same inode. */
  boolean hasRecord(VolumePath path, FileStatus status);
}
