package hometree.scan.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import hometree.store.DirectorySync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Writes hometree's directories and files on a volume, whose hosts may have different user IDs. */
public final class MarkerDirectories {
  /** Writes the content of a file. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  private MarkerDirectories() {}

  /**
   * Creates {@code directory} with its parent's group, permissions and owner, as far as permitted.
   */
  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectory(directory);
    try {
      PosixFileAttributes parent =
          Files.readAttributes(requireNonNull(directory.getParent()), PosixFileAttributes.class);
      PosixFileAttributeView view =
          Files.getFileAttributeView(directory, PosixFileAttributeView.class, NOFOLLOW_LINKS);
      Set<PosixFilePermission> permissions =
          EnumSet.copyOf(PosixFilePermissions.fromString("rwx------"));
      permissions.addAll(parent.permissions());
      if (!permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
        view.setGroup(parent.group());
      }
      view.setPermissions(permissions);
      view.setOwner(parent.owner());
    } catch (IOException | UnsupportedOperationException e) {
      logAttributeFailure(directory, e);
    }
  }

  /**
   * Replaces {@code file} atomically and durably through {@code temporary}. Whatever the umask, it
   * is readable for every user who can enter its directory.
   */
  public static void replaceFile(Path file, Path temporary, ContentWriter writer)
      throws IOException {
    Files.deleteIfExists(temporary);
    try {
      try (FileChannel channel =
          FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        makeReadable(temporary);
        writer.writeTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.syncDirectory(requireNonNull(file.getParent()));
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static void makeReadable(Path file) {
    try {
      Files.setAttribute(
          file, "posix:permissions", PosixFilePermissions.fromString("rw-r--r--"), NOFOLLOW_LINKS);
    } catch (IOException | UnsupportedOperationException e) {
      logAttributeFailure(file, e);
    }
  }

  private static void logAttributeFailure(Path path, Exception failure) {
    LoggerFactory.getLogger(MarkerDirectories.class)
        .debug("cannot set the owner or permissions of {}: {}", path, failure.toString());
  }
}
