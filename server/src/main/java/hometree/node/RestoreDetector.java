package hometree.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.platform.Platform;
import hometree.replica.RollbackStatus;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a state directory is a copy. Its file {@link #FILE_NAME} holds its own inode
 * identity, which no copy keeps. Each start and stop creates the file anew, so a restore that
 * overwrites it in place is detected too. Thread-safe.
 */
final class RestoreDetector implements AutoCloseable {
  static final String FILE_NAME = "inode";

  private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);

  private final Path file;
  private final VolumeFileSystem fileSystem;
  private final RollbackStatus status;
  private boolean isRenewed;

  /** Marks {@code status} as suspected if {@code home} is a copy. */
  RestoreDetector(Path home, RollbackStatus status) {
    file = home.resolve(FILE_NAME);
    fileSystem = Platform.detectPlatform().openVolume(home);
    this.status = status;
    String copy = describeCopy();
    if (copy != null) {
      status.markSuspected(copy.hashCode());
    }
  }

  /**
   * Makes later starts take the directory for the original, unless a rollback is still suspected.
   * Call it periodically, because it fails on a full disk.
   */
  synchronized void renewFile() {
    if (isRenewed || status.isSuspected()) {
      return;
    }
    try {
      // A rename is avoided: on NTFS it can change the birth time.
      Files.deleteIfExists(file);
      Files.createFile(file);
      Platform.detectPlatform().restrictToOwner(file);
      Files.writeString(file, readIdentity());
      isRenewed = true;
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", file, e.toString());
    }
  }

  @Override
  public synchronized void close() {
    isRenewed = false;
    renewFile();
  }

  /**
   * Returns the recorded and the present identity if they differ, and otherwise null. Version 0.2.0
   * wrote no file, and a power loss can leave it empty or filled with zeros.
   */
  private @Nullable String describeCopy() {
    try {
      String recorded = Files.readString(file, ISO_8859_1).trim();
      String present = readIdentity();
      return recorded.isEmpty() || recorded.equals(present) ? null : recorded + " " + present;
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", file, e.toString());
      return e.toString();
    }
  }

  /** Returns an empty string where the identity may change at a remount. */
  private String readIdentity() throws IOException {
    FileStatus inode = fileSystem.readStatus(VolumePath.parse(FILE_NAME));
    VolumeMount mount = fileSystem.listMounts().get(VolumePath.ROOT);
    return inode != null
            && inode.hasUniqueIdentity()
            && (mount == null || mount.kind() == VolumeMount.Kind.LOCAL)
        ? Long.toHexString(inode.identity())
        : "";
  }
}
