package hometree.scan.volume;

import hometree.model.VersionVector;
import hometree.store.log.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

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

  /**
   * Returns the changes that every member has confirmed, or that this device's bundle under {@code
   * root} holds.
   */
  default VersionVector computeCarriedVector(Path root) throws IOException {
    return VersionVector.EMPTY;
  }

  /**
   * Writes a bundle of the replica's changes after {@code base}, with the {@code prepared} batches.
   */
  default void exportSegment(VersionVector base, List<Batch> prepared, OutputStream output)
      throws IOException {}

  /**
   * Imports the result of {@link #exportSegment}, and returns its prepared batches.
   *
   * @throws hometree.model.HometreeException if the bundle is refused
   */
  default List<Batch> importSegment(InputStream input) throws IOException {
    return List.of();
  }
}
