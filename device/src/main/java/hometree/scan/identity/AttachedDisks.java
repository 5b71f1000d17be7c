package hometree.scan.identity;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What the scanners of this device know beyond the records. Thread-safe. */
public interface AttachedDisks {
  long UNKNOWN_IDENTITY = 0;

  Set<Id> getVolumes();

  /** Returns whether a scan may still find the target of a move. */
  boolean isScanning();

  /** Returns whether notifications report every change in {@code volume}. */
  boolean isFullyWatched(Id volume);

  /**
   * Returns the inode identity with which {@code entry}, deleted or not, was last seen, or {@link
   * #UNKNOWN_IDENTITY} if there is none or other inodes may have it too.
   */
  long findIdentity(Id entry);

  /** Returns whether {@link #findIdentity} stems from another revision than {@code winner}. */
  default boolean isIdentityOutdated(Revision winner) {
    return false;
  }

  /**
   * Returns the entries, deleted ones included, that were last seen with {@code identity}, except
   * those that are known to be on another disk than {@code volume}.
   */
  List<Id> listEntries(Id volume, long identity);

  /** Visits the identity of each entry of every attached volume. */
  void forEachIdentity(LongConsumer action);

  /**
   * As {@link #listEntries}, for a file of the volume with {@code baselines}. Omits the volumes in
   * which {@code identity} may be a coincidence, given the file system of {@code status}.
   */
  default List<Id> listLinks(BaselineTable baselines, long identity, FileStatus status) {
    return baselines.findByIdentity(identity);
  }

  /** Returns what the disk has at the path of {@code entry}; null if it is absent or unreadable. */
  @Nullable FileStatus readStatus(Id entry);

  /** Returns whether reading {@code file} would make a cloud service download it. */
  default boolean isPlaceholder(Id file) {
    FileStatus status = readStatus(file);
    return status != null && status.placeholder();
  }

  /** Asks for the SHA-256 of {@code file} to be recorded, and returns at once. */
  void requestDigest(Id file);
}
