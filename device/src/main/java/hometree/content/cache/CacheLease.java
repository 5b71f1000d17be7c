package hometree.content.cache;

import java.io.IOException;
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

  /** A write that has timed out holds the file's lock, so this lease no longer uses the file. */
  private boolean hasTimedOut;

  private boolean isPinning;
  private boolean closed;

  CacheLease(ContentCache cache, CacheEntry entry, ChunkFile file) {
    this.cache = cache;
    this.entry = entry;
    this.file = file;
  }

  public ContentKey getKey() {
    return entry.key;
  }

  public boolean isComplete() {
    return !hasTimedOut && file.isComplete();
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
  public @Nullable ChunkRun read(long position, long end) {
    if (hasTimedOut) {
      return null;
    }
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
    runWrite(() -> writeRun(run));
  }

  /** Only a pin waits for a disk that blocks. */
  private void runWrite(Runnable write) {
    if (isPinning) {
      write.run();
    } else if (!hasTimedOut
        && cache.disk.tryCall(() -> {
          write.run();
          return true;
        })
            == null) {
      hasTimedOut = true;
      writeFailed = true;
    }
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
    runWrite(() -> writePermissions(permissions));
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

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      cache.disk.closeResource(() -> cache.releaseEntry(entry, file));
    }
  }
}
