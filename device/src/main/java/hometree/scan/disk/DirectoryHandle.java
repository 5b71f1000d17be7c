package hometree.scan.disk;

import java.io.IOException;
import java.nio.file.Path;

/**
 * An open directory in which entries are created, renamed and deleted. Where the system has
 * directory descriptors, its paths stay in that directory whatever replaces it or its ancestors.
 * Thread-safe.
 */
public interface DirectoryHandle extends AutoCloseable {
  /** Opens the root of a volume, which may be reached through symbolic links. */
  @FunctionalInterface
  interface Opener {
    DirectoryHandle openDirectory(Path directory) throws IOException;
  }

  /** Returns a path of this directory that is valid until {@link #close}. */
  Path getPath();

  /**
   * Returns the path of the entry {@code name}. The caller must not follow a link there.
   *
   * @throws java.nio.file.InvalidPathException if this system cannot store {@code name}
   */
  Path resolve(FileName name);

  /** Returns the name of {@code entry}, which a listing of {@link #getPath} has returned. */
  FileName getName(Path entry);

  /**
   * Opens the subdirectory {@code name}.
   *
   * @throws java.nio.file.NoSuchFileException if there is no such entry
   * @throws java.nio.file.NotDirectoryException if it is a file or a symbolic link
   */
  DirectoryHandle openChild(FileName name) throws IOException;

  @Override
  void close();
}
