package hometree.harness.identity;

/** What can stay equal while an entry changes, and so lets a scanner recognise it. */
enum Evidence {
  /** The inode number and birth time, which the owner still remembers. */
  INODE,
  /** The bytes of a file. They count only once its owner has had time to hash them. */
  DIGEST,
  /** The name, size and mtime of a file, or those of the files in a directory. */
  METADATA,
  /** The volume and path, which have not been vacant for long. */
  PATH,
  /** The name, which has not been vacant for long, and the inode of the parent directory. */
  DIRECTORY_ENTRY
}
