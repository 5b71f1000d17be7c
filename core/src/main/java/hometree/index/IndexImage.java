package hometree.index;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot of an index, so that a start can map it instead of rebuilding it.
 *
 * <p>Columns are append-only, so a snapshot is a prefix of each, and a later image of the same
 * table only adds bytes. The manifest has the checksum of every block of each prefix, so
 * correctness depends on no order of writes. Link arrays change in place, and are stored in a
 * {@link LinkLog}.
 */
public final class IndexImage {
  /**
   * Must grow with each change to the bytes of an image, derived columns included: {@code
   * ImageFormatTest} fails otherwise.
   */
  private static final int FORMAT_VERSION = 6;

  /** The runtime's Unicode tables also define columns. */
  static final String FORMAT = FORMAT_VERSION + " on Java " + Runtime.version().feature();

  private IndexImage() {}

  /**
   * Replaces the image with {@code snapshot}, whose table {@code store} must have allocated. Calls
   * must not overlap. They may run on any thread, while the table grows.
   *
   * @param shouldSync is asked before each write, and may throw to abandon the work
   */
  public static void writeImage(
      ImageStore store, ReplicaSnapshot snapshot, BooleanSupplier shouldSync) {
    ReadEpochs.startEpoch();
    ImageWriter image = new ImageWriter(store, snapshot.getTable(), shouldSync);
    snapshot.writeTo(image);
    SnapshotValues.writeValues(image, snapshot);
    image.commit();
  }

  /**
   * Returns the stored index, or null if there is none, and deletes the pages that it does not use.
   *
   * @throws hometree.model.HometreeException if it is unreadable, damaged or of another format
   */
  public static @Nullable IndexWriter readImage(ImageStore store) {
    byte[] manifest = store.readManifest();
    if (manifest == null) {
      return null;
    }
    ReadEpochs.startEpoch();
    ImageReader image = new ImageReader(store, manifest);
    IndexWriter index = new IndexWriter(store);
    index.readFrom(image);
    SnapshotValues.readValues(image, index);
    index.hasUnverifiedPages = !image.verifyPages();
    store.retainPages(image.getPageIds());
    return index;
  }
}
