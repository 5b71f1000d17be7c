package hometree.store;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every entry in two stores, and replaces a damaged one from the other. A write succeeds only
 * if both take it. See {@code journal/mirrored-store.md}.
 *
 * <p>A failed write is invisible to reads, and the next successful write undoes it. After a restart
 * before that, it is either wholly present or absent.
 */
public final class MirroredKeyValueStore implements KeyValueStore {
  private static final Logger LOG = LoggerFactory.getLogger(MirroredKeyValueStore.class);

  private final List<StoreCopy> copies;

  /** Guards every field. Reads use only the volatile ones, and do not wait for writes. */
  private final Lock writeLock = new ReentrantLock(true);

  private final Map<StoreCopy, KeyValueStore> openStores = new HashMap<>();

  /** The stores that hold every successful write; never empty. */
  private volatile List<KeyValueStore> currentStores = List.of();

  private volatile UndoOverlay undoOverlay = UndoOverlay.EMPTY;
  private long version;
  private boolean needsRepair = true;
  private boolean isClosed;

  private MirroredKeyValueStore(List<StoreCopy> copies) {
    this.copies = copies;
  }

  /**
   * Opens both copies and makes them equal to the newer one. If the disk refuses that, the store is
   * readable, and each write tries again.
   *
   * @throws HometreeException with {@code DAMAGED_DATA} if neither copy is intact
   */
  public static KeyValueStore open(StoreCopy primary, StoreCopy mirror) {
    MirroredKeyValueStore store = new MirroredKeyValueStore(List.of(primary, mirror));
    try {
      store.copies.forEach(copy -> store.openStores.computeIfAbsent(copy, StoreCopy::openIfIntact));
      store.selectCurrentStores();
      store.tryRepairCopies();
      return store;
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Mutation undo = undoOverlay.findMutation(key);
    if (undo != null) {
      return undo.value();
    }
    for (KeyValueStore store = currentStores.getFirst(); ; ) {
      try {
        return store.get(key);
      } catch (HometreeException e) {
        store = selectFallback(store, e);
      }
    }
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
    undoOverlay.scanThrough(
        prefix, startKey, stored -> scanCopies(prefix, startKey, stored), visitor);
  }

  private void scanCopies(byte[] prefix, byte[] startKey, Visitor visitor) {
    var cursor =
        new Visitor() {
          byte[] nextKey = startKey;
          boolean isVisiting;

          @Override
          public boolean visit(byte[] key, byte[] value) {
            nextKey = Arrays.copyOf(key, key.length + 1);
            isVisiting = true;
            boolean continuesScan = visitor.visit(key, value);
            isVisiting = false;
            return continuesScan;
          }
        };
    for (KeyValueStore store = currentStores.getFirst(); ; ) {
      try {
        store.scan(prefix, cursor.nextKey, cursor);
        return;
      } catch (HometreeException e) {
        if (cursor.isVisiting) {
          throw e;
        }
        store = selectFallback(store, e);
      }
    }
  }

  @Override
  public void write(List<Mutation> mutations, boolean sync) {
    writeLock.lock();
    try {
      writeCopies(mutations, sync);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.DAMAGED_DATA) {
        throw e;
      }
      // A compaction has met damage in one copy, which the second attempt replaces first.
      writeCopies(mutations, sync);
    } finally {
      writeLock.unlock();
    }
  }

  private void writeCopies(List<Mutation> mutations, boolean sync) {
    repairCopies();
    List<Mutation> versioned = new ArrayList<>(undoOverlay.getMutations());
    versioned.addAll(mutations);
    versioned.add(StoreCopier.encodeVersion(++version));
    try {
      currentStores.forEach(store -> store.write(versioned, sync));
      undoOverlay = UndoOverlay.EMPTY;
    } catch (HometreeException e) {
      needsRepair = true;
      // The last store has either refused the write or not received it.
      undoOverlay = undoOverlay.addWrite(mutations, currentStores.getLast()::get);
      throw e;
    }
  }

  @Override
  public void reclaimSpace() {
    runOnEachStore(KeyValueStore::reclaimSpace);
  }

  @Override
  public void verifyChecksums(Runnable yieldIfDue) {
    runOnEachStore(store -> store.verifyChecksums(yieldIfDue));
  }

  @Override
  public boolean hasUnverifiedFiles() {
    return currentStores.stream().anyMatch(KeyValueStore::hasUnverifiedFiles);
  }

  private void runOnEachStore(Consumer<KeyValueStore> action) {
    for (KeyValueStore store : currentStores) {
      try {
        action.accept(store);
      } catch (HometreeException e) {
        selectFallback(store, e);
      }
    }
  }

  @Override
  public void close() {
    writeLock.lock();
    try {
      isClosed = true;
      openStores.values().forEach(KeyValueStore::close);
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Replaces {@code failed} if it is damaged, and returns the other store. Rethrows {@code failure}
   * if it is no damage or if no other store is current.
   */
  private KeyValueStore selectFallback(KeyValueStore failed, HometreeException failure) {
    writeLock.lock();
    try {
      if (!currentStores.contains(failed)) {
        return currentStores.getFirst();
      }
      discardStore(failed, failure);
      KeyValueStore fallback = currentStores.getFirst();
      tryRepairCopies();
      return fallback;
    } finally {
      writeLock.unlock();
    }
  }

  private void discardStore(KeyValueStore failed, HometreeException failure) {
    needsRepair = true;
    List<KeyValueStore> remaining =
        currentStores.stream().filter(store -> !store.equals(failed)).toList();
    if (failure.getCode() != ErrorCode.DAMAGED_DATA || remaining.isEmpty()) {
      throw failure;
    }
    LOG.error("{}", failure.getMessage());
    currentStores = remaining;
    openStores.values().remove(failed);
    failed.close();
  }

  private void tryRepairCopies() {
    try {
      repairCopies();
    } catch (HometreeException e) {
      LOG.warn("writes are refused until both copies of the store take them: {}", e.getMessage());
    }
  }

  private void repairCopies() {
    if (!needsRepair || isClosed) {
      return;
    }
    for (KeyValueStore store : listOpenStores()) {
      try {
        // This settles the outcome of a failed write, and throws while the disk is full.
        store.write(List.of(), false);
      } catch (HometreeException e) {
        discardStore(store, e);
      }
    }
    selectCurrentStores();
    KeyValueStore source = currentStores.getFirst();
    for (StoreCopy copy : copies) {
      KeyValueStore store = openStores.get(copy);
      if (store == null) {
        openStores.put(
            copy, copy.replaceStore(target -> StoreCopier.copyDifferences(source, target)));
      } else if (!currentStores.contains(store)) {
        StoreCopier.copyDifferences(source, store);
      }
    }
    currentStores = listOpenStores();
    needsRepair = false;
  }

  private void selectCurrentStores() {
    List<KeyValueStore> stores = listOpenStores();
    long newestVersion =
        stores.stream()
            .mapToLong(StoreCopier::readVersion)
            .max()
            .orElse(StoreCopier.INCOMPLETE_VERSION);
    if (newestVersion == StoreCopier.INCOMPLETE_VERSION) {
      throw new HometreeException(ErrorCode.DAMAGED_DATA, "no copy of the store is intact");
    }
    version = Math.max(version, newestVersion);
    currentStores =
        stores.stream().filter(store -> StoreCopier.readVersion(store) == newestVersion).toList();
  }

  private List<KeyValueStore> listOpenStores() {
    return copies.stream().map(openStores::get).filter(Objects::nonNull).toList();
  }
}
