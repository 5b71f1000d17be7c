package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Sha256;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hashes each content version once for all who ask at about the same time. A request joins the
 * running work, or continues where a cancelled one has stopped. Thread-safe.
 */
final class SharedHashing {
  /** Each request adds this much even if it is cancelled, so that short ones reach the end. */
  static final long MIN_BYTES_PER_REQUEST = 16 << 20;

  /** The disk can decay after a part has been hashed, so old progress proves too little. */
  private static final Duration MAX_INTERRUPTION = Duration.ofMinutes(1);

  private static final long CANCELLATION_POLL_MILLIS = 50;

  private static final class Progress {
    final ReentrantLock lock = new ReentrantLock();
    final MessageDigest digest = Sha256.createDigest();
    volatile long position;
    volatile long minEnd;
    volatile Deadline expiry = Deadline.after(MAX_INTERRUPTION);
    byte @Nullable [] result;

    boolean isExpired() {
      return !lock.isLocked() && expiry.hasPassed();
    }
  }

  /** Guarded by this. */
  private final Map<Id, Progress> progressByVersion = new HashMap<>();

  /** Returns the SHA-256 of {@code key}, of which {@code reader} reads what is not yet hashed. */
  byte[] computeDigest(ContentKey key, ChunkReader reader, BooleanSupplier isCancelled) {
    Progress progress = addRequest(key);
    acquireLock(progress, isCancelled);
    try {
      while (progress.position < key.size()) {
        if (progress.position >= progress.minEnd && isCancelled.getAsBoolean()) {
          throw createCancellation();
        }
        progress.position = reader.updateDigest(progress.digest, progress.position);
      }
      if (progress.result == null) {
        progress.result = progress.digest.digest();
        removeProgress(key, progress);
      }
      return progress.result;
    } finally {
      if (progress.result == null && reader.mayHideWrites()) {
        // Only the reader that has read the first part can tell that it is unchanged.
        progress.digest.reset();
        progress.position = 0;
        progress.minEnd = 0;
      }
      progress.expiry = Deadline.after(MAX_INTERRUPTION);
      progress.lock.unlock();
    }
  }

  synchronized long countRemainingBytes(ContentKey key) {
    Progress progress = progressByVersion.get(key.version());
    return key.size() - (progress == null || progress.isExpired() ? 0 : progress.position);
  }

  private synchronized Progress addRequest(ContentKey key) {
    progressByVersion.values().removeIf(Progress::isExpired);
    Progress progress = progressByVersion.computeIfAbsent(key.version(), _ -> new Progress());
    progress.minEnd = Math.max(progress.minEnd, progress.position) + MIN_BYTES_PER_REQUEST;
    return progress;
  }

  private synchronized void removeProgress(ContentKey key, Progress progress) {
    progressByVersion.remove(key.version(), progress);
  }

  private static void acquireLock(Progress progress, BooleanSupplier isCancelled) {
    try {
      while (!progress.lock.tryLock(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (isCancelled.getAsBoolean()) {
          throw createCancellation();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createCancellation();
    }
  }

  static HometreeException createCancellation() {
    return new HometreeException(ErrorCode.OWNER_UNREACHABLE, "its hashing was cancelled");
  }
}
