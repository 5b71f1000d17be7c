package hometree.platform.linux;

import hometree.platform.disk.Syscall;
import hometree.runtime.SystemTaskRunner;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Makes the bytes of a file durable, and its pages clean, before it is read. A power loss can zero
 * unsynced bytes and keep the ctime, and a write through a shared mapping updates the ctime only if
 * its page is clean. One instance serves one ext4 or XFS file system. Thread-safe.
 *
 * <p>There, {@code fdatasync} flushes the disk's cache even for a clean file, which takes far
 * longer than reading a small one. So a run of opens starts one {@code syncfs} in the background,
 * after which the files that were written before it need no flush.
 */
final class ReadDurability {
  static final int FLUSHES_PER_SYNC = 256;

  /** A write sets the ctime when it starts, and lasts this long, plus the time for its bytes. */
  private static final long WRITE_MILLIS = 1000;

  private static final long MIN_BYTES_PER_MILLISECOND = 1000;
  private static final int F_DUPFD_CLOEXEC = 1030;

  /** SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE and SYNC_FILE_RANGE_WAIT_AFTER. */
  private static final int WRITE_AND_WAIT = 7;

  private record SyncStart(long wallMillis, long monotonicNanos) {}

  private final Executor executor;
  private final LongSupplier wallClockMillis;
  private SyncStart lastSync = new SyncStart(Long.MIN_VALUE, System.nanoTime());
  private int flushCount;

  ReadDurability() {
    this(SystemTaskRunner.BLOCKING_EXECUTOR, System::currentTimeMillis);
  }

  ReadDurability(Executor executor, LongSupplier wallClockMillis) {
    this.executor = executor;
    this.wallClockMillis = wallClockMillis;
  }

  /** Ignores a failure: a read-only file system has no sync, and cached pages stay readable. */
  static void flushFile(int descriptor) {
    Syscall.FDATASYNC.invoke(descriptor, 0, 0, 0, 0);
  }

  /** Syncs the open file with this ctime and size, and returns whether that took a flush. */
  boolean syncFile(int descriptor, long changedMillis, long size) {
    if (changedMillis + WRITE_MILLIS + size / MIN_BYTES_PER_MILLISECOND < getSyncedMillis()
        && Syscall.SYNC_FILE_RANGE.invoke(descriptor, 0, 0, WRITE_AND_WAIT, 0) == 0) {
      return false;
    }
    flushFile(descriptor);
    if (countFlush()) {
      long duplicate = Syscall.FCNTL.invoke(descriptor, F_DUPFD_CLOEXEC, 0, 0, 0);
      executor.execute(() -> syncFileSystem(duplicate));
    }
    return true;
  }

  /**
   * Returns when the last sync started, by the clock of that time or of now, if that is earlier.
   */
  private synchronized long getSyncedMillis() {
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - lastSync.monotonicNanos()).toMillis();
    return Math.min(lastSync.wallMillis(), wallClockMillis.getAsLong() - elapsedMillis);
  }

  /** Returns whether a sync is due. */
  private synchronized boolean countFlush() {
    return ++flushCount == FLUSHES_PER_SYNC;
  }

  private void syncFileSystem(long descriptor) {
    SyncStart start = new SyncStart(wallClockMillis.getAsLong(), System.nanoTime());
    boolean isSynced = Syscall.SYNCFS.invoke(descriptor, 0, 0, 0, 0) == 0;
    Syscall.closeDescriptor(descriptor);
    synchronized (this) {
      lastSync = isSynced ? start : lastSync;
      flushCount = 0;
    }
  }
}
