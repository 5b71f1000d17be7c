package hometree.cli.output;

import hometree.store.DirectorySync;
import hometree.store.FileTimes;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Set;
import java.util.UUID;

/** A local file that appears under its name only once it is complete and durable. */
public final class OutputFile implements Closeable {
  private static final String ALL_PERMISSIONS = "rwxrwxrwx";

  private final Path target;
  private final Path temporary;
  private final FileChannel channel;
  private final Thread cleanupHook;

  /** Creates a temporary file beside {@code target}, with {@code permissions} less the umask. */
  public OutputFile(Path target, int permissions) throws IOException {
    this.target = target;
    temporary = target.resolveSibling(".hometree-" + UUID.randomUUID() + ".part");
    channel =
        FileChannel.open(
            temporary,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            toAttributes(target, permissions));
    cleanupHook = new Thread(temporary.toFile()::delete);
    Runtime.getRuntime().addShutdownHook(cleanupHook);
  }

  /**
   * Creates {@code directory} for its owner alone, unless it exists. The permissions of the
   * original do not replicate, and may be all that protects its files. Missing ancestors get the
   * default.
   */
  public static void createPrivateDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null) {
      Files.createDirectories(parent);
    }
    Files.createDirectories(directory, toAttributes(directory, 0700));
  }

  /** Makes the names in {@code directory} durable. Some network file systems refuse that. */
  public static void syncDirectory(Path directory, Terminal terminal) {
    try {
      DirectorySync.syncDirectory(directory);
    } catch (IOException e) {
      terminal.printError(
          "warning: cannot sync %s (%s): unmount its drive before unplugging it"
              .formatted(directory, e.getMessage()));
    }
  }

  public OutputStream getOutput() {
    return Channels.newOutputStream(channel);
  }

  public void setModified(Instant modified) throws IOException {
    Files.setLastModifiedTime(temporary, FileTimes.toStorableTime(modified));
  }

  /** Syncs the bytes and renames the file. The caller then syncs its directory. */
  public void publishFile(boolean overwrites) throws IOException {
    publishAs(target, overwrites);
  }

  /** As {@link #publishFile}, at a sibling of the target. Returns false if {@code path} exists. */
  public boolean tryPublishAs(Path path) throws IOException {
    try {
      publishAs(path, false);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  /** Sets {@code permissions} whatever the umask, on a file system that stores them. */
  public void setPermissions(int permissions) throws IOException {
    for (FileAttribute<?> attribute : toAttributes(temporary, permissions)) {
      try {
        Files.setAttribute(temporary, attribute.name(), attribute.value());
      } catch (FileSystemException e) {
        // FAT and exFAT give every file the permissions of the mount.
      }
    }
  }

  private void publishAs(Path path, boolean overwrites) throws IOException {
    if (channel.isOpen()) {
      channel.force(true);
      channel.close();
    }
    if (overwrites) {
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } else {
      // Its test and its rename are two steps, and two names may differ only in case.
      synchronized (OutputFile.class) {
        Files.move(temporary, path);
      }
    }
  }

  /** Deletes the file unless it was published. */
  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporary);
    Runtime.getRuntime().removeShutdownHook(cleanupHook);
  }

  private static FileAttribute<?>[] toAttributes(Path path, int permissions) {
    if (!path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      return new FileAttribute<?>[0];
    }
    StringBuilder text = new StringBuilder(ALL_PERMISSIONS);
    for (int index = 0; index < text.length(); index++) {
      if ((permissions & (0400 >> index)) == 0) {
        text.setCharAt(index, '-');
      }
    }
    return new FileAttribute<?>[] {
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text.toString()))
    };
  }
}
