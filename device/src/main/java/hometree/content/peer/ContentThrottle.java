package hometree.content.peer;

import hometree.content.ContentPeers;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A token bucket for all content that this device sends and requests. It applies only while a
 * replication backlog crosses the device's slow link. Both directions count, because content in the
 * opposite direction delays the backlog's requests and acknowledgements. Thread-safe.
 */
public final class ContentThrottle {
  /** Runs about every {@link IdleTimeout#POLL_INTERVAL} during a wait, and throws to end it. */
  interface WaitCheck {
    void checkWait() throws IOException;
  }

  static final int METADATA_BYTES_PER_CONTENT_BYTE = 16;

  /** Added to the share, so that reads continue whatever the backlog does. */
  static final long MIN_BYTES_PER_SECOND = 64 << 10;

  private static final int RETRIES_PER_CHECK = 10;
  private static final Duration RETRY_INTERVAL =
      IdleTimeout.POLL_INTERVAL.dividedBy(RETRIES_PER_CHECK);

  private final ContentPeers peers;
  private final LongSupplier nanoClock;

  // Cumulative. A transfer may start once everything reserved before it has been granted.
  private long reservedBytes;
  private double grantedBytes;

  private long sampledMetadataBytes;
  private long sampledNanos;

  public ContentThrottle(ContentPeers peers, LongSupplier nanoClock) {
    this.peers = peers;
    this.nanoClock = nanoClock;
    sampledNanos = nanoClock.getAsLong();
  }

  /** Returns whether {@code byteCount} bytes may travel now, and if so counts them. */
  synchronized boolean tryAcquire(int byteCount) {
    if (!isGranted(reservedBytes)) {
      return false;
    }
    reserveBytes(byteCount);
    return true;
  }

  /** Waits, in arrival order, until {@code byteCount} bytes may travel. */
  void acquire(int byteCount, WaitCheck check) throws IOException {
    if (tryAcquire(byteCount)) {
      return;
    }
    long precedingBytes = reserveBytes(byteCount);
    for (int retryCount = 1; !isGranted(precedingBytes); retryCount++) {
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      if (retryCount % RETRIES_PER_CHECK == 0) {
        check.checkWait();
      }
    }
  }

  /** As {@link #acquire}, for a caller that another thread ends by closing its stream. */
  public void acquireBytes(int byteCount) throws IOException {
    acquire(byteCount, () -> {});
  }

  private synchronized long reserveBytes(int byteCount) {
    reservedBytes += byteCount;
    return reservedBytes - byteCount;
  }

  private synchronized boolean isGranted(long precedingBytes) {
    long nowNanos = nanoClock.getAsLong();
    long metadataBytes = peers.getMetadataBytes();
    double earnedBytes =
        (double) (metadataBytes - sampledMetadataBytes) / METADATA_BYTES_PER_CONTENT_BYTE
            + (nowNanos - sampledNanos) / 1e9 * MIN_BYTES_PER_SECOND;
    sampledMetadataBytes = metadataBytes;
    sampledNanos = nowNanos;
    // Unused credit is not saved, because spending it would be a burst.
    grantedBytes =
        peers.isBacklogOnSlowLink()
            ? Math.min(grantedBytes + earnedBytes, (double) reservedBytes)
            : (double) reservedBytes;
    return grantedBytes >= (double) precedingBytes;
  }
}
