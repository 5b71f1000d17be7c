package hometree.scan.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/**
 * An open directory in which entries are created, renamed and deleted. No method follows a link,
 * and each changes only this directory, whatever replaces it or its ancestors. A method throws
 * {@link java.nio.file.InvalidPathException} if this system cannot store its {@code name}.
 * Thread-safe.
 *
 * <p>On Windows, no program can rename or delete the directory until it is closed.
 */
public interface DirectoryHandle extends AutoCloseable {
  /** Opens the root of a volume, which may be reached through symbolic links. */
  @FunctionalInterface
  interface Opener {
    DirectoryHandle openDirectory(Path directory) throws IOException;
  }

  /** What an atomic rename does with an entry that has the target's name. */
  enum RenameMode {
    /** It stays, and the rename throws {@link java.nio.file.FileAlreadyExistsException}. */
    NO_REPLACE,
    /** It gets the source's name. */
    EXCHANGE
  }

  /** Receives the names of a listing. */
  @FunctionalInterface
  interface NameVisitor {
    void visitName(FileName name) throws IOException;
  }

  /**
   * Opens the subdirectory {@code name}.
   *
   * @throws java.nio.file.NoSuchFileException if there is no such entry
   * @throws java.nio.file.NotDirectoryException if it is a file or a symbolic link
   */
  DirectoryHandle openChild(FileName name) throws IOException;

  FileChannel openFile(FileName name, OpenOption... options) throws IOException;

  BasicFileAttributes readOwnAttributes() throws IOException;

  BasicFileAttributes readAttributes(FileName name) throws IOException;

  void visitNames(NameVisitor visitor) throws IOException;

  void createDirectory(FileName name) throws IOException;

  void setModifiedTime(FileName name, FileTime time) throws IOException;

  /** Renames atomically, replacing a file. {@code target} must be below the same root. */
  void renameEntry(FileName name, DirectoryHandle target, FileName targetName) throws IOException;

  /** As {@link #renameEntry}, or returns false if the file system lacks {@code mode}. */
  default boolean tryRenameEntry(
      FileName name, DirectoryHandle target, FileName targetName, RenameMode mode)
      throws IOException {
    return false;
  }

  /** Creates a hard link. {@code target} must be below the same root. */
  void linkFile(FileName name, DirectoryHandle target, FileName targetName) throws IOException;

  /** Deletes a file, a link or an empty directory. */
  void deleteEntry(FileName name) throws IOException;

  /** Makes the content of the file {@code name} durable. */
  default void syncFile(FileName name) throws IOException {
    try (FileChannel channel = openFile(name)) {
      channel.force(true);
    }
  }

  /** Makes the creation, renaming and deletion of entries durable. */
  void syncEntries() throws IOException;

  /** Keeps other users from entering, if the file system has POSIX permissions. */
  void denyOtherUsers();

  @Override
  void close();
}
