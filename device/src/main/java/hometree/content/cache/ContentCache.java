package hometree.content.cache;

import hometree.content.cache.CacheEntry.State;
import hometree.model.Id;
import hometree.runtime.ResourceBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A least-recently-used cache of content versions, bounded in bytes and in entries. Pinned entries
 * are outside both bounds. Thread-safe; queries take no lock.
 */
public final class ContentCache {
  /** The cache stops growing while its disk has less free space, which the store needs more. */
  public static final long DISK_RESERVE_BYTES = 256L << 20;

  /** An entry takes about 250 bytes, so this many take 3% of the heap: 32,768 on a phone. */
  public static final int MAX_ENTRY_COUNT =
      Math.clamp(ResourceBudget.PROCESS.getHeapBytes() / 8192, 1024, 500_000);

  private static final Logger LOG = LoggerFactory.getLogger(ContentCache.class);

  final CacheDisk disk = new CacheDisk();
  private final CacheDirectory directory;
  private final Map<Id, CacheEntry> entriesByVersion = new ConcurrentHashMap<>();
  private final SequencedSet<CacheEntry> evictionOrder = new LinkedHashSet<>();
  private final SequencedSet<CacheEntry> unsyncedEntries = new LinkedHashSet<>();
  private Runnable syncListener = () -> {};
  private volatile Predicate<Id> isFileExcluded = _ -> false;
  private volatile long capacityBytes;
  private volatile long evictableBytes;
  private long reservedBytes;

  /** Loads the entries in {@code directoryPath}. If that fails, the cache starts empty. */
  public ContentCache(Path directoryPath, long capacityBytes) {
    this.directory = new CacheDirectory(directoryPath);
    for (CacheEntry entry : directory.loadEntries()) {
      if (entriesByVersion.putIfAbsent(entry.key.version(), entry) == null) {
        addToEvictionOrder(entry);
        requestSync(entry);
      } else {
        directory.deleteFile(entry);
      }
    }
    setCapacityBytes(capacityBytes);
  }

  public synchronized void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
    evictUntilFree(0, 0);
  }

  /** Runs {@code listener} now, and whenever {@link #syncNextEntry} gets new work. */
  public synchronized void setSyncListener(Runnable listener) {
    syncListener = listener;
    listener.run();
  }

  /**
   * Syncs one complete entry, which a start then need not verify. Returns false if none was left.
   */
  public boolean syncNextEntry() {
    CacheEntry entry;
    synchronized (this) {
      if (unsyncedEntries.isEmpty()) {
        return false;
      }
      entry = unsyncedEntries.removeFirst();
    }
    try {
      if (entry.mayBeTorn) {
        verifyEntry(entry);
      }
      directory.syncFile(entry);
      markSynced(entry);
    } catch (IOException e) {
      // It may have been evicted or pinned meanwhile. Otherwise the next start verifies it.
      LOG.debug("cannot sync {} in the cache: {}", entry.key, e.toString());
    }
    return true;
  }

  /** Makes the release of a lease delete the entry if {@code isExcluded} accepts its file. */
  public void setExclusionTest(Predicate<Id> isExcluded) {
    isFileExcluded = isExcluded;
  }

  /** Deletes every version of each excluded file, pinned or not; a leased one at its release. */
  public void removeExcludedEntries() {
    for (CacheEntry entry : entriesByVersion.values()) {
      if (isFileExcluded.test(entry.key.file())) {
        removeUnlessLeased(entry);
      }
    }
  }

  private synchronized void removeUnlessLeased(CacheEntry entry) {
    if (entry.leaseCount == 0 && entry.equals(entriesByVersion.get(entry.key.version()))) {
      removeEntry(entry);
    }
  }

  /** Returns the bytes that count toward the capacity. */
  public long getUsedBytes() {
    return evictableBytes;
  }

  /** Returns how many more bytes the disk can take, whatever the capacity. */
  public long getFreeDiskBytes() {
    return Math.max(0, directory.getUsableBytes() - DISK_RESERVE_BYTES);
  }

  /** Returns how many more bytes pins can take by evicting all entries but {@code keptKeys}. */
  public synchronized long getPinnableBytes(Collection<ContentKey> keptKeys) {
    long keptBytes =
        keptKeys.stream()
            .map(key -> entriesByVersion.get(key.version()))
            .mapToLong(entry -> entry == null ? 0 : entry.getEvictableBytes())
            .sum();
    return Math.max(
        0, directory.getUsableBytes() - DISK_RESERVE_BYTES + evictableBytes - keptBytes);
  }

  /** Returns the key of {@code version} if all of its bytes are cached, or else null. */
  public @Nullable ContentKey findComplete(Id version) {
    CacheEntry entry = entriesByVersion.get(version);
    return entry != null && entry.complete ? entry.key : null;
  }

  public boolean isComplete(ContentKey key) {
    return key.equals(findComplete(key.version()));
  }

  /** Returns whether {@code key} is complete, durable and exempt from eviction. */
  public boolean isPinned(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    return entry != null && entry.state == State.PINNED && entry.key.equals(key);
  }

  /** Returns a pinned version of {@code file}, or null, in time proportional to the entry count. */
  public @Nullable ContentKey findPinned(Id file) {
    for (CacheEntry entry : entriesByVersion.values()) {
      if (entry.state == State.PINNED && entry.key.file().equals(file)) {
        return entry.key;
      }
    }
    return null;
  }

  public long getStoredBytes(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    return entry == null ? 0 : entry.storedBytes;
  }

  /** Returns the entries that are exempt from eviction, complete or not. */
  public List<ContentKey> listUnevictable() {
    return entriesByVersion.values().stream()
        .filter(entry -> !entry.state.isEvictable())
        .map(entry -> entry.key)
        .toList();
  }

  /** Marks the pinned entries as incomplete whose files another program has deleted or cut. */
  public void detectLostPins() {
    for (CacheEntry entry : entriesByVersion.values()) {
      if (entry.state == State.PINNED && !directory.hasFullLength(entry)) {
        CacheLease lease = acquireLease(entry.key); // Opening counts the chunks again.
        if (lease != null) {
          lease.close();
        }
      }
    }
  }

  /** Returns whether {@code path} is on the cache's disk, and so present whenever the cache is. */
  public boolean isOnSameDisk(Path path) {
    return directory.isOnSameDisk(path);
  }

  /** Opens the entry of {@code key}, creating it if needed. Returns null if the disk refuses. */
  @SuppressWarnings("NullAway") // It ignores the nullness of type arguments.
  public @Nullable CacheLease acquireLease(ContentKey key) {
    return disk.tryCall(() -> openLease(key));
  }

  private synchronized @Nullable CacheLease openLease(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    if (entry != null && !entry.key.equals(key)) {
      if (entry.leaseCount > 0) {
        return null;
      }
      removeEntry(entry);
      entry = null;
    }
    if (entry == null) {
      evictUntilFree(CacheEntry.OVERHEAD_BYTES, 1);
      entry = new CacheEntry(key, State.PARTIAL);
      entriesByVersion.put(key.version(), entry);
      addToEvictionOrder(entry);
    }
    try {
      ChunkFile file = entry.openFile == null ? directory.openFile(entry) : entry.openFile;
      entry.openFile = file;
      entry.leaseCount++;
      updateProgress(entry, file);
      return new CacheLease(this, entry, file);
    } catch (IOException e) {
      LOG.warn("cannot open {} in the cache: {}", key, e.toString());
      if (entry.storedBytes == 0) {
        removeEntry(entry);
      }
      return null;
    }
  }

  /** Opens the entry of {@code key} if all of its bytes are cached, or else returns null. */
  @SuppressWarnings("NullAway") // It ignores the nullness of type arguments.
  public @Nullable CacheLease acquireCompleteLease(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    if (entry == null || !isComplete(key)) {
      return null;
    }
    CacheLease lease = disk.tryCall(() -> openCompleteLease(key));
    ChunkFile file = lease == null ? tryOpenReadOnly(entry) : null;
    return file == null ? lease : CacheLease.createReadOnly(this, entry, file);
  }

  /** Opens a complete {@code entry} without a write or a lock, or else returns null. */
  @Nullable ChunkFile tryOpenReadOnly(CacheEntry entry) {
    return entry.complete ? disk.tryRead(() -> directory.openReadOnly(entry)) : null;
  }

  /** Returns the age of the oldest call that the cache's disk has not answered, or zero. */
  public Duration getDiskDelay() {
    return disk.getLongestDelay();
  }

  private synchronized @Nullable CacheLease openCompleteLease(ContentKey key) {
    CacheLease lease = isComplete(key) ? openLease(key) : null;
    if (lease != null && !lease.isComplete()) {
      lease.releaseEntry(); // The file was truncated or deleted behind this cache.
      return null;
    }
    return lease;
  }

  /** Makes the entry of {@code key} an ordinary, evictable one. */
  public synchronized void unpin(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    if (entry != null && !entry.state.isEvictable()) {
      changeStateOrLog(entry, entry.state == State.PINNED ? State.COMPLETE : State.PARTIAL);
      requestSync(entry);
      evictUntilFree(0, 0);
    }
  }

  /** Exempts the entry of {@code key} from eviction if all of its bytes are cached. */
  public synchronized void startPinIfComplete(ContentKey key) {
    CacheEntry entry = entriesByVersion.get(key.version());
    if (entry != null && isComplete(key) && entry.state.isEvictable()) {
      changeStateOrLog(entry, State.PINNING);
    }
  }

  synchronized void startPin(CacheEntry entry) throws IOException {
    if (entry.state.isEvictable()) {
      changeState(entry, State.PINNING);
    }
  }

  void commitPin(CacheEntry entry) throws IOException {
    directory.syncNames(); // After a power loss the entry exists, at least as PINNING.
    synchronized (this) {
      if (!entry.complete) {
        throw new IOException("the cache holds " + entry.storedBytes + " bytes of " + entry.key);
      }
      changeState(entry, State.PINNED);
    }
  }

  /** Frees {@code byteCount} bytes of the disk for a pin, if the evictable entries hold enough. */
  public synchronized boolean tryFreeDiskBytes(long byteCount) {
    long deficitBytes = DISK_RESERVE_BYTES + byteCount - directory.getUsableBytes();
    return deficitBytes <= 0
        || (deficitBytes <= evictableBytes
            && evictDownTo(evictableBytes - deficitBytes, MAX_ENTRY_COUNT));
  }

  /** Makes room for a write, which {@link #finishWrite} must follow if the result is true. */
  synchronized boolean reserveBytes(CacheEntry entry, int byteCount) {
    if (entry.state.isEvictable() ? getFreeDiskBytes() < byteCount : !tryFreeDiskBytes(byteCount)) {
      return false;
    }
    if (entry.state.isEvictable()) {
      // One file that cannot fit must not displace everything else.
      boolean fits = entry.key.size() + CacheEntry.OVERHEAD_BYTES <= capacityBytes;
      if ((!fits && entry.storedBytes + byteCount > capacityBytes / 8)
          || !evictUntilFree(byteCount, 0)) {
        return false;
      }
    }
    reservedBytes += byteCount;
    return true;
  }

  synchronized void finishWrite(CacheEntry entry, ChunkFile file, int byteCount) {
    reservedBytes -= byteCount;
    updateProgress(entry, file);
  }

  /** Records what {@code file} holds, and marks its entry as the most recently used. */
  synchronized void updateProgress(CacheEntry entry, ChunkFile file) {
    removeFromEvictionOrder(entry);
    entry.storedBytes = file.getStoredBytes();
    entry.complete = file.isComplete();
    addToEvictionOrder(entry);
    changeStateOrLog(entry, entry.state.withCompleteness(entry.complete));
    requestSync(entry);
  }

  synchronized void releaseEntry(CacheEntry entry, ChunkFile file) {
    if (--entry.leaseCount > 0) {
      return;
    }
    entry.openFile = null;
    try {
      file.close();
      directory.recordUse(entry);
    } catch (IOException e) {
      LOG.warn("cannot close {} in the cache: {}", entry.key, e.toString());
    }
    if ((entry.state == State.PARTIAL && entry.storedBytes == 0 && !entry.complete)
        || isFileExcluded.test(entry.key.file())) {
      removeEntry(entry);
    }
    evictUntilFree(0, 0);
  }

  private void requestSync(CacheEntry entry) {
    if (entry.state == State.PARTIAL && entry.complete && unsyncedEntries.add(entry)) {
      syncListener.run();
    }
  }

  private void verifyEntry(CacheEntry entry) throws IOException {
    try (CacheLease lease = openCompleteLease(entry.key)) {
      if (lease == null) {
        throw new IOException("the cache file is incomplete or cannot be opened");
      }
      lease.verifyChunks();
      entry.mayBeTorn = false;
    }
  }

  /** An entry that is queued again may have been written since its sync. */
  private synchronized void markSynced(CacheEntry entry) throws IOException {
    if (entry.state == State.PARTIAL
        && entry.complete
        && evictionOrder.contains(entry)
        && !unsyncedEntries.contains(entry)) {
      changeState(entry, State.COMPLETE);
    }
  }

  private boolean evictUntilFree(long byteCount, int entryCount) {
    return evictDownTo(capacityBytes - reservedBytes - byteCount, MAX_ENTRY_COUNT - entryCount);
  }

  private boolean evictDownTo(long maxBytes, int maxEntryCount) {
    Iterator<CacheEntry> candidates = evictionOrder.iterator();
    while (evictableBytes > maxBytes || evictionOrder.size() > maxEntryCount) {
      if (!candidates.hasNext()) {
        return false;
      }
      CacheEntry entry = candidates.next();
      if (entry.leaseCount == 0) {
        removeEntry(entry);
        candidates = evictionOrder.iterator();
      }
    }
    return true;
  }

  private void removeEntry(CacheEntry entry) {
    entriesByVersion.remove(entry.key.version());
    unsyncedEntries.remove(entry);
    removeFromEvictionOrder(entry);
    directory.deleteFile(entry);
  }

  private void changeStateOrLog(CacheEntry entry, State newState) {
    try {
      changeState(entry, newState);
    } catch (IOException e) {
      LOG.warn("cannot mark {} as {}: {}", entry.key, newState, e.toString());
    }
  }

  private void changeState(CacheEntry entry, State newState) throws IOException {
    if (entry.state != newState) {
      directory.renameFile(entry, newState);
      removeFromEvictionOrder(entry);
      entry.state = newState;
      entry.verifiedPosition = 0;
      addToEvictionOrder(entry);
    }
  }

  private synchronized void addToEvictionOrder(CacheEntry entry) {
    if (entry.state.isEvictable()) {
      evictionOrder.addLast(entry);
      evictableBytes += entry.getEvictableBytes();
    }
  }

  private synchronized void removeFromEvictionOrder(CacheEntry entry) {
    if (evictionOrder.remove(entry)) {
      evictableBytes -= entry.getEvictableBytes();
    }
  }
}
