package hometree.api.desktop;

import hometree.content.ContentHandle;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The read-only copies of other devices' files that programs have opened. Each is alone in a
 * directory whose name starts with the copy's mtime, which shows whether a program has changed it.
 */
final class OpenedCopies {
  static final Duration RETENTION = Duration.ofDays(1);

  /** A copy must not take the space that the store needs. */
  private static final long MIN_FREE_BYTES = 256L << 20;

  private final Path root;
  private final InstantSource clock;

  OpenedCopies(Path root, InstantSource clock) {
    this.root = root;
    this.clock = clock;
  }

  /** Writes {@code content} to a new read-only file with the valid file name {@code name}. */
  Path createCopy(ContentHandle content, String name) throws IOException {
    deleteExpiredCopies();
    Files.createDirectories(root);
    if (Files.getFileStore(root).getUsableSpace() - MIN_FREE_BYTES < content.getSize()) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a copy of \"%s\" (%d bytes) does not fit in %s: free some space"
              .formatted(name, content.getSize(), root));
    }
    // FAT stores even seconds.
    long seconds = clock.instant().getEpochSecond() & ~1;
    Path directory = Files.createTempDirectory(root, seconds + "-");
    Path copy = directory.resolve(name);
    try (OutputStream output = Files.newOutputStream(copy)) {
      content.transferTo(0, content.getSize(), output);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(copy);
      Files.delete(directory);
      throw e;
    }
    Files.setLastModifiedTime(copy, FileTime.from(seconds, TimeUnit.SECONDS));
    if (!copy.toFile().setReadOnly()) {
      throw new IOException("cannot make " + copy + " read-only");
    }
    return copy;
  }

  /** Keeps whatever a program has changed or saved beside a copy, and a copy that is locked. */
  void deleteExpiredCopies() {
    for (File directory : listFiles(root.toFile())) {
      if (directory.getName().matches("\\d{1,12}-\\d+")) {
        long millis = Long.parseLong(directory.getName().replaceFirst("-.*", "")) * 1000;
        if (millis < clock.millis() - RETENTION.toMillis()) {
          deleteUnchangedCopy(directory, millis);
        }
      }
    }
  }

  private static void deleteUnchangedCopy(File directory, long modifiedMillis) {
    for (File file : listFiles(directory)) {
      if (file.lastModified() == modifiedMillis) {
        var _ = file.setWritable(true) && file.delete();
      }
    }
    var _ = directory.delete();
  }

  private static File[] listFiles(File directory) {
    return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
  }
}
