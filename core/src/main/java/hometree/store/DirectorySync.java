package hometree.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes the creation, renaming or deletion of a directory's entries durable. */
public final class DirectorySync {
  private DirectorySync() {}

  /** Does nothing on a platform without POSIX semantics, where a directory cannot be opened. */
  public static void syncDirectory(Path directory) throws IOException {
    if (hasPosixSemantics(directory)) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  /** Makes the content of {@code file} durable. Without POSIX semantics that needs write access. */
  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, hasPosixSemantics(file) ? READ : WRITE)) {
      channel.force(true);
    }
  }

  private static boolean hasPosixSemantics(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
