package hometree.scan.disk;

import hometree.scan.disk.MarkerDirectories.ContentWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The regular files beside a volume's marker. No method follows a link or creates their directory.
 */
public interface MetadataFiles {
  /** Has no file, and refuses every write. */
  MetadataFiles READ_ONLY = new MetadataFiles() {};

  default List<String> listFiles() throws IOException {
    return List.of();
  }

  /** Opens {@code name}, or throws {@link NoSuchFileException}. */
  default InputStream openFile(String name) throws IOException {
    throw new NoSuchFileException(name);
  }

  /** Creates or replaces {@code name} atomically and durably. */
  default void replaceFile(String name, ContentWriter writer) throws IOException {
    throw new AccessDeniedException(name);
  }

  /**
   * Appends {@code content} to the existing file {@code name}; with {@code isDurable}, calls fsync.
   */
  default void appendToFile(String name, byte[] content, boolean isDurable) throws IOException {
    throw new AccessDeniedException(name);
  }

  default void deleteFile(String name) throws IOException {
    throw new AccessDeniedException(name);
  }

  /** Returns the free space of the disk. */
  default long readUsableBytes() throws IOException {
    return 0;
  }
}
