package hometree.content.cache;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Access to one cache entry, which is not evicted until the lease is closed. A disk failure appears
 * as a miss or a skipped write. Not thread-safe.
 */
public final class CacheLease implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CacheLease.class);

  private final ContentCache cache;
  private final CacheEntry entry;
  private final ChunkFile file;
  private volatile boolean writeFailed;

  /** Whether {@link #file} is the shared one, which counts among the entry's leases. */
  private final boolean isCounted;

  /** A call that has timed out holds the shared file's lock, so this lease no longer uses it. */
  private boolean hasTimedOut;

  /** Replaces the shared file of a complete entry after a timeout. */
  private @Nullable ChunkFile readOnlyFile;

  private boolean isPinning;
  private boolean closed;

  CacheLease(ContentCache cache, CacheEntry entry, ChunkFile file) {
    this(cache, entry, file, true);
  }

  private CacheLease(ContentCache cache, CacheEntry entry, ChunkFile file, boolean isCounted) {
    this.cache = cache;
    this.entry = entry;
    this.file = file;
    this.isCounted = isCounted;
  }

  /** Returns a lease that only reads, and owns {@code file}. */
  static CacheLease createReadOnly(ContentCache cache, CacheEntry entry, ChunkFile file) {
    CacheLease lease = new CacheLease(cache, entry, file, false);
    lease.hasTimedOut = true;
    lease.readOnlyFile = file;
    return lease;
  }

  public ContentKey getKey() {
    return entry.key;
  }

  public boolean isComplete() {
    return file.isComplete();
  }

  /** Returns whether a write was skipped for lack of space or failed. Later writes are skipped. */
  public boolean hasWriteFailed() {
    return writeFailed;
  }

  /** Returns the position of the first cached chunk from {@code position}, or the file's size. */
  public long findCached(long position) {
    return hasTimedOut ? entry.key.size() : file.findPresent(position);
  }

  /** Returns verified chunks from the aligned {@code position} toward {@code end}, or null. */
  @SuppressWarnings("NullAway") // It ignores the nullness of type arguments.
  public @Nullable ChunkRun read(long position, long end) {
    if (file.findPresent(position) != position) {
      return null;
    }
    AtomicReference<@Nullable ChunkRun> run = new AtomicReference<>();
    if (tryOnSharedFile(() -> run.set(readSharedFile(position, end)))) {
      return run.get();
    }
    ChunkFile fallback = readOnlyFile != null ? readOnlyFile : cache.tryOpenReadOnly(entry);
    readOnlyFile = fallback;
    return fallback == null ? null : cache.disk.tryRead(() -> fallback.read(position, end));
  }

  private @Nullable ChunkRun readSharedFile(long position, long end) {
    try {
      ChunkRun run = file.read(position, end);
      if (run == null && entry.complete) {
        LOG.warn("discarded damaged chunks of {} at position {}", entry.key, position);
        cache.updateProgress(entry, file);
      }
      return run;
    } catch (IOException e) {
      LOG.warn("cannot read {} from the cache: {}", entry.key, e.toString());
      return null;
    }
  }

  public void write(ChunkRun run) {
    tryOnSharedFile(() -> writeRun(run));
  }

  /** Returns whether {@code call} has ended. Only a pin waits for a disk that blocks. */
  private boolean tryOnSharedFile(Runnable call) {
    if (isPinning) {
      call.run();
      return true;
    }
    if (!hasTimedOut) {
      hasTimedOut =
          cache.disk.tryCall(() -> {
            call.run();
            return true;
          })
              == null;
    }
    if (hasTimedOut) {
      writeFailed = true;
    }
    return !hasTimedOut;
  }

  private void writeRun(ChunkRun run) {
    if (writeFailed || !cache.reserveBytes(entry, run.data().length)) {
      writeFailed = true;
      return;
    }
    try {
      file.write(run);
    } catch (IOException e) {
      writeFailed = true;
      LOG.warn("cannot write {} to the cache: {}", entry.key, e.toString());
    } finally {
      entry.digest = null;
      cache.finishWrite(entry, file, run.data().length);
    }
  }

  /** Returns the result of {@code hasher}, which a complete entry retains until its next write. */
  public byte[] computeDigestIfAbsent(Supplier<byte[]> hasher) {
    byte[] retained = entry.digest;
    if (retained != null && isComplete()) {
      return retained;
    }
    byte[] digest = hasher.get();
    entry.digest = isComplete() ? digest : null;
    return digest;
  }

  public int getPermissions() {
    return file.getPermissions();
  }

  public void setPermissions(int permissions) {
    tryOnSharedFile(() -> writePermissions(permissions));
  }

  private void writePermissions(int permissions) {
    try {
      file.setPermissions(permissions);
    } catch (IOException e) {
      LOG.warn("cannot write the permissions of {} to the cache: {}", entry.key, e.toString());
    }
  }

  void verifyChunks() throws IOException {
    file.verifyChunks();
    cache.updateProgress(entry, file);
  }

  /** Exempts the entry from eviction and from the capacity, also after a restart. */
  public void startPin() throws IOException {
    cache.startPin(entry);
    isPinning = true;
  }

  /** Returns the position from which an interrupted pin continues to verify and fetch chunks. */
  public long getVerifiedPosition() {
    return Math.min(entry.verifiedPosition, file.findFirstAbsent());
  }

  public void setVerifiedPosition(long position) {
    entry.verifiedPosition = position;
  }

  /** Makes the entry durable. The caller has read, and so verified, every chunk. */
  public void commitPin() throws IOException {
    file.sync();
    cache.commitPin(entry);
  }

  /** Replaces {@link #close} for a caller that holds the cache's lock. */
  void releaseEntry() {
    cache.releaseEntry(entry, file);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      if (readOnlyFile != null) {
        cache.disk.closeResource(readOnlyFile);
      }
      if (isCounted) {
        cache.disk.closeResource(this::releaseEntry);
      }
    }
  }
}
