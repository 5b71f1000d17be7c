package hometree.scan.ignore;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;

/** What the tree already lists of one volume. Thread-safe. */
public interface SharedEntries {
  /** Returns whether no entry is listed, as before the volume's first scan. */
  boolean isEmpty();

  /** Returns whether the tree lists a directory at {@code path} that has the disk's entries. */
  boolean listsDirectory(VolumePath path);

  /** Returns whether the tree has a directory at {@code path}, or with the same inode. */
  boolean hasRecord(VolumePath path, FileStatus status);
}
