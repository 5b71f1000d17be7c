package hometree.replica;

import hometree.index.ImageStore;
import hometree.index.IndexImage;
import hometree.index.IndexWriter;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.store.log.CheckpointStore;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the {@link IndexImage} is written and whether a start may use it. The store stays
 * the only authority: an image is used only if the store is intact and holds every change in it.
 * Without an {@link ImageStore} nothing is stored. Thread-safe.
 */
final class ImageKeeper {
  /**
   * The index that an image and the log's tail yield, and the batches that were read for it beyond
   * the checkpoints.
   */
  record Restored(IndexWriter index, long batchCount) {}

  /** The snapshot that was last loaded or written, or whose write last failed. */
  private record Position(
      WeakReference<RecordTable> table,
      long changeCount,
      int derivedRowCount,
      long derivedStateRowCount,
      long evaluatedRowCount) {
    static Position of(ReplicaSnapshot snapshot) {
      RecordTable table = snapshot.getTable();
      return new Position(
          new WeakReference<>(table),
          snapshot.getChangeCount(),
          table.getDerivedRowCount(),
          table.getDerivedStates().sumSelectedRows(snapshot.getRowCount()),
          table.evaluatedRowCount.get());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ImageKeeper.class);

  /** Evaluating a rule for this many rows takes a start up to 0.1 s. */
  private static final long MIN_EVALUATED_ROWS = 1 << 20;

  /** Rules are evaluated one after another, and one image should have many of them. */
  private static final long MIN_VALUES_INTERVAL_MILLIS = 5000;

  /** A stop leaves out the values that are not up to date within this time. */
  private static final long CLOSING_VALUES_TIMEOUT_MILLIS = 3000;

  volatile Replica.@Nullable ValueSource valueSource;

  private final Environment environment;
  private volatile long nextValuesAtMillis = Long.MIN_VALUE;
  private volatile long valuesDeadlineMillis = Long.MAX_VALUE;

  private final @Nullable ImageStore store;
  private final CheckpointStore checkpoints;
  private final IndexLoader loader;

  /** Fewer changes are replayed faster than their image is worth writing. */
  private final int minChangeCount;

  private volatile @Nullable Position position;
  private volatile boolean isClosing;
  private volatile boolean isClosed;

  ImageKeeper(Environment environment, CheckpointStore checkpoints, IndexLoader loader) {
    store = environment.pageAllocator() instanceof ImageStore images ? images : null;
    this.environment = environment;
    this.checkpoints = checkpoints;
    this.loader = loader;
    minChangeCount = environment.limits().commitChanges();
  }

  /**
   * Returns the index of the whole store, or deletes an unusable image and returns null. Unless
   * {@code scansStore}, it reads only what the image lacks, and the caller must run {@link
   * IndexLoader#scanStore} later.
   */
  @Nullable Restored restoreIndex(boolean scansStore) {
    if (store == null) {
      return null;
    }
    try {
      IndexWriter index = IndexImage.readImage(store);
      if (index != null) {
        return replayLog(index, scansStore);
      }
    } catch (RuntimeException | InternalError e) {
      // The error is SIGBUS: a mapped page is unreadable.
      LOG.info("rebuilding the index, because its image is unusable: {}", e.getMessage());
    }
    store.deleteManifest();
    store.retainPages(Set.of());
    return null;
  }

  /** Returns whether an image of {@code snapshot} would shorten the next start enough. */
  boolean isWriteDue(ReplicaSnapshot snapshot) {
    if (store == null || isClosed || snapshot.getChangeCount() < minChangeCount) {
      return false;
    }
    Position stored = position;
    return stored == null
        || !stored.table.refersTo(snapshot.getTable())
        || snapshot.getChangeCount() - stored.changeCount >= minChangeCount
        || snapshot.getTable().getDerivedRowCount() - stored.derivedRowCount >= 2L * minChangeCount
        || snapshot.getTable().getDerivedStates().sumPublishedRows() - stored.derivedStateRowCount
            >= 2L * minChangeCount
        || (snapshot.getTable().evaluatedRowCount.get() - stored.evaluatedRowCount
                >= MIN_EVALUATED_ROWS
            && (isClosing || environment.getMonotonicMillis() >= nextValuesAtMillis))
        || checkpoints.getCommitted().stream()
            .anyMatch(item -> item.getLastManifest().vector().countChanges() > stored.changeCount);
  }

  /** Returns {@code snapshot} or a later one, whose values its table has if there is a source. */
  synchronized ReplicaSnapshot storeValues(ReplicaSnapshot snapshot, Runnable checkCancelled) {
    Replica.ValueSource source = valueSource;
    return source == null || isClosed
        ? snapshot
        : source.storeValues(() -> {
          checkCancelled.run();
          return environment.getMonotonicMillis() > valuesDeadlineMillis;
        });
  }

  /**
   * Replaces the image with {@code snapshot}, which must be no older, or with a later one. A
   * failure is only logged.
   *
   * @param checkCancelled runs between pages, and may throw to abandon the work
   */
  synchronized void writeImage(ReplicaSnapshot snapshot, Runnable checkCancelled) {
    if (store == null || isClosed || snapshot.getChangeCount() < minChangeCount) {
      return;
    }
    Position written = Position.of(snapshot);
    try {
      ReplicaSnapshot newest = storeValues(snapshot, checkCancelled);
      written = Position.of(newest);
      // Syncing page by page leaves no large write-back for a commit's fsync to wait behind.
      IndexImage.writeImage(
          store,
          newest,
          () -> {
            checkCancelled.run();
            return !isClosing;
          });
    } catch (HometreeException e) {
      LOG.warn("cannot store the index, so the next start may take longer: {}", e.getMessage());
    }
    position = written;
    nextValuesAtMillis = environment.getMonotonicMillis() + MIN_VALUES_INTERVAL_MILLIS;
  }

  /** Writes a last image if one is due, without waiting for the disk. */
  void close(Supplier<ReplicaSnapshot> snapshots) {
    valuesDeadlineMillis = environment.getMonotonicMillis() + CLOSING_VALUES_TIMEOUT_MILLIS;
    isClosing = true;
    synchronized (this) {
      ReplicaSnapshot snapshot = snapshots.get();
      if (snapshot.getTable().isDamaged()) {
        deleteImage();
      } else if (isWriteDue(snapshot) || hasMoved(snapshot)) {
        writeImage(snapshot, () -> {});
      }
      isClosed = true;
    }
  }

  /** Replaying even one batch loads and interprets the decoder, which a start otherwise defers. */
  private boolean hasMoved(ReplicaSnapshot snapshot) {
    Position stored = position;
    return stored != null && snapshot.getChangeCount() > stored.changeCount;
  }

  /** Makes the next start rebuild the index. */
  synchronized void discardImage() {
    isClosed = true;
    deleteImage();
  }

  /** Makes a start rebuild the index until the next image is written. Never waits for a write. */
  void deleteImage() {
    if (store != null) {
      store.deleteManifest();
    }
  }

  private Restored replayLog(IndexWriter index, boolean scansStore) {
    ReplicaSnapshot image = index.createSnapshot();
    // A store that is older than the image lacks one of its last changes.
    boolean isScanNeeded = scansStore || !loader.hasLastChanges(image.getVector());
    long batchCount = loader.loadIntact(index);
    if (isScanNeeded) {
      batchCount = loader.scanStore(index.createSnapshot(), () -> {});
    }
    index.createSnapshot().getHousehold();
    image.getTable().getVerifier().requireIntact();
    position = Position.of(image);
    return new Restored(index, batchCount);
  }
}
