package hometree.scan;

import hometree.scan.disk.MarkerDirectories.ContentWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/**
 * Exchanges changes with the bundles that a portable volume carries. The methods are thread-safe,
 * block, report the failures that they do not declare, and return at once when there is nothing to
 * do.
 */
public interface DriveBundles {
  /** Spares flash memory: a 40 MB bundle is rewritten at most every 7 minutes. */
  long AVERAGE_WRITE_BYTES_PER_SECOND = 100_000;

  /** Ignores every drive. */
  DriveBundles NONE =
      new DriveBundles() {
        @Override
        public void importBundles(Path root) {}

        @Override
        public void updateBundle(Path root, boolean isUrgent) {}
      };

  /** Applies the bundles under {@code root} that have changed since the previous call. */
  void importBundles(Path root);

  /**
   * Replaces this device's bundle under {@code root} if it is outdated. The caller has just checked
   * that the volume is there.
   *
   * @param isUrgent whether to disregard the limit on the write rate
   */
  void updateBundle(Path root, boolean isUrgent);

  /** Opens the file in which the hosts of the volume at {@code root} share its inode identities. */
  default InputStream openInodeFile(Path root) throws IOException {
    return InputStream.nullInputStream();
  }

  /** Replaces the file of {@link #openInodeFile} atomically. */
  default void replaceInodeFile(Path root, ContentWriter writer) throws IOException {}
}
