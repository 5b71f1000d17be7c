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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a state directory is a copy. Its file {@link #FILE_NAME} holds its own inode
 * identity, which no copy keeps. Each start and stop creates the file anew, so a restore that
 * overwrites it in place is detected too. Thread-safe.
 */
final class RestoreDetector implements AutoCloseable {
  static final String FILE_NAME = "inode";

  /** Equals no identity. */
  private static final String ROLLBACK_TEXT = "rolled back";

  private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);

  private final Path file;
  private final VolumeFileSystem fileSystem;
  private final RollbackStatus status;
  private boolean isRenewed;
  private boolean isSuspicionSaved;

  /** Marks {@code status} as suspected if {@code home} is a copy. */
  RestoreDetector(Path home, RollbackStatus status) {
    file = home.resolve(FILE_NAME);
    fileSystem = Platform.detectPlatform().openVolume(home);
    this.status = status;
    if (isCopy()) {
      status.markSuspected();
      isSuspicionSaved = true;
    }
  }

  /**
   * Makes later starts take the directory for the original, unless a rollback is still suspected.
   * Call it periodically, because it fails on a full disk.
   */
  synchronized void renewFile() {
    boolean isSuspected = status.isSuspected();
    if (isSuspected ? isSuspicionSaved : isRenewed) {
      return;
    }
    try {
      if (isSuspected) {
        // The marker or the client that has shown the rollback may be absent at the next start.
        Files.writeString(file, ROLLBACK_TEXT);
        isSuspicionSaved = true;
        isRenewed = false;
        return;
      }
      isSuspicionSaved = false;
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

  /** Version 0.2.0 wrote no file, and a power loss can leave it empty or filled with zeros. */
  private boolean isCopy() {
    try {
      String recorded = Files.readString(file, ISO_8859_1).trim();
      return !recorded.isEmpty() && !recorded.equals(readIdentity());
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", file, e.toString());
      return true;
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
