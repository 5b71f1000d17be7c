package hometree.scan.read;

import hometree.model.Id;
import hometree.scan.baseline.Baseline;
import hometree.scan.status.ScanProgress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verified reads of the files on this device's volumes. Thread-safe.
 *
 * <p>Failures are {@link hometree.model.HometreeException}s with these codes:
 *
 * <ul>
 *   <li>{@code REVISION_CHANGED}: the disk does not hold the requested content version. After
 *       {@link #open} has failed so, what it holds is visible in the replica, unless that refuses
 *       writes, and the caller can look the file up again. The first read of a file that was
 *       renamed or copied may also end this way, because its ctime no longer proves that the bytes
 *       are the same.
 *   <li>{@code NOT_FOUND}: the file is deleted, or not on a volume attached here.
 *   <li>{@code NOT_A_FILE}: the record is a directory or a symbolic link.
 *   <li>{@code OWNER_UNREACHABLE}: the volume or the file is unavailable or unreadable, or the disk
 *       has timed out.
 * </ul>
 */
public interface LocalFiles {
  /** One content version of one file, open for reading. Thread-safe. */
  interface Reader extends AutoCloseable {
    long getSize();

    /** Returns the nine POSIX permission bits that the file had when it was opened. */
    int getPermissions();

    /** Returns whether the bytes can change although every check of this reader succeeds. */
    default boolean mayHideWrites() {
      return false;
    }

    /**
     * Fills {@code target} from {@code position}, or up to the end of the file, and verifies before
     * and after that the file is unchanged. After a failure the bytes in {@code target} are
     * invalid.
     *
     * @return the byte count, which is 0 at or beyond the end of the file
     */
    int read(ByteBuffer target, long position);

    /** Says that the bytes before {@code endPosition} will not be read again soon. */
    default void releaseCachedPages(long endPosition) {}

    @Override
    void close();
  }

  /**
   * Where the bytes of a file are.
   *
   * @param inodeIdentity equal for hard links and snapshots; 0 without stable inodes
   * @param isOnNetworkMount also true in a pool that does not name the branch of the file, or that
   *     has a branch in its own volume
   * @param isPlaceholder whether opening the file may make a cloud service download it
   * @param driverBirthTime the value for {@code Fields.BIRTH_TIME}, or 0
   */
  record Storage(
      long inodeIdentity, boolean isOnNetworkMount, boolean isPlaceholder, long driverBirthTime) {
    public Storage(long inodeIdentity, boolean isOnNetworkMount, boolean isPlaceholder) {
      this(inodeIdentity, isOnNetworkMount, isPlaceholder, 0);
    }
  }

  /** Examines a batch of files without opening them. Not thread-safe. */
  @FunctionalInterface
  interface StorageProbe {
    Storage readStorage(Id file);

    /**
     * Returns whether {@code volume} has a pool or an overlay, whose files are stored elsewhere.
     */
    default boolean hasUnionMount(Id volume) {
      return false;
    }

    /** Returns whether the files of {@code volume} have a {@link Storage#driverBirthTime}. */
    default boolean hasDriverBirthTimes(Id volume) {
      return false;
    }

    /** Records which disk holds {@code volume} now, if its fingerprints cannot tell. */
    default void recordDisk(Id volume) {}
  }

  /** A file whose size and mtime match its record, while nothing proves that its bytes do. */
  record UnverifiedFile(Id id, Id volume, Baseline baseline) {}

  StorageProbe createStorageProbe();

  /** Returns whether {@code volume} is attached here, present and not blocked. Does no I/O. */
  boolean isAvailable(Id volume);

  /** Returns whether to try a read of {@code volume}; a part of a blocked disk may still answer. */
  default boolean isAvailableOrBlocked(Id volume) {
    return isAvailable(volume);
  }

  /**
   * Returns a directory on the same file system as {@code file}: the nearest mount point above it
   * in its volume, or the volume's root. Returns null if it is on no attached volume. Does no I/O.
   */
  @Nullable Path findMountDirectory(Id file);

  /** Runs {@code test}, which reads the disk of {@code file}. Returns false if that blocks. */
  default boolean testOnDisk(Id file, BooleanSupplier test) {
    return test.getAsBoolean();
  }

  /**
   * Runs {@code tasks}, at once or in turn, as tasks of the disk of {@code file}, so that their
   * calls on that disk need no change of threads. Returns false if the disk blocks; they may still
   * run then.
   */
  default boolean runOnDisk(Id file, List<Runnable> tasks) {
    tasks.forEach(Runnable::run);
    return true;
  }

  /** Returns the full scans that are running. Does no I/O. */
  List<ScanProgress> listRunningScans();

  /**
   * Opens {@code file} without following any symbolic link. Success proves that the disk holds
   * {@code contentVersion} now, so opening and closing revalidates a cached copy, unless {@link
   * Reader#mayHideWrites}.
   */
  Reader open(Id file, Id contentVersion);

  /** Returns the state of {@code file} if it is unverified, or null. Does no I/O. */
  @Nullable UnverifiedFile findUnverified(Id file);

  /**
   * Opens exactly the state {@code file}, whose bytes may not be those of {@code contentVersion}.
   */
  Reader openUnverified(UnverifiedFile file, Id contentVersion);

  /**
   * Records that {@code files} have the digests of their content versions. A file stays unverified
   * if its state has changed, or its scanner has stopped.
   */
  void confirmVersions(List<UnverifiedFile> files);

  /**
   * Gives those of {@code files} that are still unverified a new content version, as opening them
   * would, but in one commit per volume. A file stays unverified if its scanner has stopped.
   */
  void renewVersions(List<UnverifiedFile> files);

  /**
   * Gives {@code file} a new content version, because its bytes differ from {@code contentVersion}.
   */
  void rejectVersion(Id file, Id contentVersion);
}
