package hometree.harness.identity;

/** The system calls of a person's programs. A path starts with the name of its volume. */
public interface Disks {
  void createDirectory(String path);

  /** Creates the file, or truncates and overwrites it, and returns its mtime in milliseconds. */
  long writeFile(String path, byte[] bytes);

  void setModifiedMillis(String path, long modifiedMillis);

  /** Renames within one volume, replacing a file at {@code target}. */
  void renameEntry(String source, String target);

  void createHardLink(String source, String target);

  /** Deletes a file or an empty directory. */
  void deleteEntry(String path);
}
