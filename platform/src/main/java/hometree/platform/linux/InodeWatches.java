package hometree.platform.linux;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Corrects the ctimes of recently opened files, so that they change exactly when the bytes do.
 * Thread-safe.
 *
 * <p>Linux sets the ctime when a write starts, so the rest of a write that was in progress at the
 * open changes no timestamp. It also sets it for {@code chmod}, {@code link} and {@code rename},
 * which change no byte. An inotify watch on the inode reports the end of every write, through any
 * link. When a watch is evicted the real ctime applies again, which at worst reports one change too
 * many.
 */
final class InodeWatches {
  /** One for all volumes, because a user has only 128 inotify instances. */
  static final InodeWatches PROCESS = new InodeWatches();

  private static final int MAX_WATCH_COUNT = 1024;
  private static final int IN_MODIFY = 0x2;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_MOVE_SELF = 0x800;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_IGNORED = 0x8000;
  private static final int IN_NONBLOCK = 0x800;

  /** The event of a watched file has no name. */
  private static final int EVENT_BYTES = 16;

  private static final int BUFFER_BYTES = 64 * EVENT_BYTES;

  /** Lets the kernel coalesce the writes to a busy file. Its queue holds 16,384 events. */
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(5);

  /** Identifies an inode while its file system is mounted. */
  record InodeKey(long device, long inode) {}

  /** The attributes that change the ctime without a write. */
  record Metadata(int mode, long userAndGroup, int linkCount) {}

  /** The result of one {@code statx} call. */
  record Sample(long changedNanos, long modifiedNanos, long size, Metadata metadata) {}

  /** The events of one inode. Guarded by the enclosing instance. */
  private static final class Watch {
    final InodeKey key;

    /** False on network and FUSE file systems, where other hosts write without a notification. */
    final boolean reportsAllWrites;

    long writeCount;
    long closeCount;
    boolean hasMetadataChange;
    volatile boolean hasModeChange;

    /** The last ctime after which no process was found to have the file open for writing. */
    long writerlessChangedNanos;

    @Nullable Origin origin;

    Watch(InodeKey key, boolean reportsAllWrites) {
      this.key = key;
      this.reportsAllWrites = reportsAllWrites;
    }

    /** Returns the corrected ctime, or null if {@code sample} shows a write since the origin. */
    @Nullable Long findChangeTime(Sample sample) {
      if (origin == null
          || sample.modifiedNanos() != origin.sample().modifiedNanos()
          || sample.size() != origin.sample().size()) {
        return null;
      }
      long newWriteCount = writeCount - origin.writeCount();
      if (sample.changedNanos() == origin.sample().changedNanos()) {
        return sample.changedNanos() + newWriteCount;
      }
      // A write through a mapping is notified only as a close.
      boolean hadWriter = newWriteCount > 0 || closeCount > origin.closeCount();
      return reportsAllWrites
              && (hasMetadataChange || sample.changedNanos() == writerlessChangedNanos)
              && !hadWriter
          ? origin.sample().changedNanos()
          : null;
    }
  }

  /** The state at the open, with the event counts from just before {@code sample} was taken. */
  private record Origin(Sample sample, long writeCount, long closeCount) {}

  /** Takes a sample of an open file. */
  @FunctionalInterface
  interface Sampler {
    Sample takeSample() throws IOException;
  }

  private final long inotify =
      Syscall.INOTIFY_INIT1.invoke(Syscall.O_CLOEXEC | IN_NONBLOCK, 0, 0, 0, 0);
  private final Map<InodeKey, Watch> watchesByInode = new ConcurrentHashMap<>();

  /** Least recently opened first. */
  private final SequencedMap<Integer, Watch> watchesByDescriptor = new LinkedHashMap<>();

  /** For each running {@link #addWatch}, the watch descriptors that have ended meanwhile. */
  private final Set<Set<Integer>> removalsDuringAdditions =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private InodeWatches() {
    try {
      // Without a reader, the writes to other watched files would overflow the kernel's queue.
      new PolledDescriptor(Syscall.requireSuccess(inotify, VolumePath.ROOT))
          .startPolling(this::drainQueue, () -> {});
    } catch (IOException e) {
      LoggerFactory.getLogger(InodeWatches.class).debug("cannot poll inotify: {}", e.toString());
    }
  }

  private void drainQueue() {
    synchronized (this) {
      readEvents();
    }
    LockSupport.parkNanos(DRAIN_INTERVAL.toNanos());
  }

  /** Watches the file that is open as {@code descriptor}, unless the kernel has no watch left. */
  void watchFile(int descriptor, InodeKey key, boolean reportsAllWrites, Sampler sampler)
      throws IOException {
    Watch watch = addWatch(descriptor, key, reportsAllWrites);
    if (watch == null) {
      return;
    }
    long writeCount;
    long closeCount;
    synchronized (this) {
      writeCount = watch.writeCount;
      closeCount = watch.closeCount;
    }
    // Outside the lock, because one slow disk must not delay the others.
    Sample sample = sampler.takeSample();
    synchronized (this) {
      readEvents();
      if (watch.findChangeTime(sample) == null) {
        watch.origin = new Origin(sample, writeCount, closeCount);
        watch.hasMetadataChange = false;
        watch.hasModeChange = false;
      }
    }
  }

  /** Returns whether {@link #correctChangeTime} applies to {@code key}. Takes no lock. */
  boolean isWatched(InodeKey key) {
    return watchesByInode.containsKey(key);
  }

  /** Returns whether {@link #correctChangeTime} has seen another mode of {@code key}. */
  boolean hasModeChange(InodeKey key) {
    Watch watch = watchesByInode.get(key);
    return watch != null && watch.hasModeChange;
  }

  /**
   * Returns the value that replaces the ctime of {@code sample}.
   *
   * @param hasNoWriter whether no process has the file open or mapped for writing now. Only that
   *     tells a {@code chmod} to the same mode from a mapped write whose mtime was restored
   */
  long correctChangeTime(InodeKey key, Sample sample, BooleanSupplier hasNoWriter) {
    // Outside the lock, because it opens the file. A writer that has left is seen as a close.
    boolean isWriterless = needsWriterTest(key, sample) && hasNoWriter.getAsBoolean();
    return computeChangeTime(key, sample, isWriterless);
  }

  private synchronized boolean needsWriterTest(InodeKey key, Sample sample) {
    Watch watch = watchesByInode.get(key);
    return watch != null
        && watch.reportsAllWrites
        && watch.origin != null
        && watch.origin.sample().modifiedNanos() == sample.modifiedNanos()
        && watch.origin.sample().metadata().equals(sample.metadata())
        && watch.findChangeTime(sample) == null;
  }

  private synchronized long computeChangeTime(InodeKey key, Sample sample, boolean isWriterless) {
    readEvents();
    Watch watch = watchesByInode.get(key);
    if (watch == null || watch.origin == null) {
      return sample.changedNanos();
    }
    if (isWriterless) {
      watch.writerlessChangedNanos = sample.changedNanos();
    }
    watch.hasMetadataChange |= !sample.metadata().equals(watch.origin.sample().metadata());
    watch.hasModeChange |= sample.metadata().mode() != watch.origin.sample().metadata().mode();
    return Objects.requireNonNullElse(watch.findChangeTime(sample), sample.changedNanos());
  }

  private @Nullable Watch addWatch(int descriptor, InodeKey key, boolean reportsAllWrites) {
    while (true) {
      Set<Integer> removedDescriptors = new HashSet<>();
      synchronized (this) {
        removalsDuringAdditions.add(removedDescriptors);
      }
      // Outside the lock, because the kernel may ask the file's server for the permissions.
      long watchDescriptor = addKernelWatch(descriptor);
      synchronized (this) {
        readEvents();
        removalsDuringAdditions.remove(removedDescriptors);
        if (watchDescriptor < 0) {
          return null;
        }
        if (!removedDescriptors.contains((int) watchDescriptor)) {
          return registerWatch((int) watchDescriptor, key, reportsAllWrites);
        }
      }
    }
  }

  private long addKernelWatch(int descriptor) {
    byte[] path = ("/proc/self/fd/" + descriptor).getBytes(US_ASCII);
    try (NativeBuffer buffer = NativeBuffer.allocate(path.length + 1)) {
      buffer.bytes().put(path);
      return Syscall.INOTIFY_ADD_WATCH.invoke(
          inotify, buffer.address(), IN_MODIFY | IN_CLOSE_WRITE | IN_MOVE_SELF, 0, 0);
    }
  }

  private Watch registerWatch(int watchDescriptor, InodeKey key, boolean reportsAllWrites) {
    Watch watch =
        watchesByDescriptor.getOrDefault(watchDescriptor, new Watch(key, reportsAllWrites));
    watchesByDescriptor.putLast(watchDescriptor, watch);
    watchesByInode.put(watch.key, watch);
    if (watchesByDescriptor.size() > MAX_WATCH_COUNT) {
      int eldest = watchesByDescriptor.sequencedKeySet().getFirst();
      Syscall.INOTIFY_RM_WATCH.invoke(inotify, eldest, 0, 0, 0);
      removeWatch(eldest);
    }
    return watch;
  }

  private void removeWatch(int watchDescriptor) {
    Watch watch = watchesByDescriptor.remove(watchDescriptor);
    if (watch != null) {
      watchesByInode.remove(watch.key, watch);
    }
  }

  private void readEvents() {
    try (NativeBuffer buffer = NativeBuffer.allocate(BUFFER_BYTES)) {
      ByteBuffer events = buffer.bytes();
      long length;
      do {
        length = Syscall.READ.invoke(inotify, buffer.address(), BUFFER_BYTES, 0, 0);
        for (int offset = 0; offset < length; offset += EVENT_BYTES) {
          applyEvent(events.getInt(offset), events.getInt(offset + Integer.BYTES));
        }
      } while (length == BUFFER_BYTES);
    }
  }

  private void applyEvent(int watchDescriptor, int mask) {
    Watch watch = watchesByDescriptor.get(watchDescriptor);
    if ((mask & IN_Q_OVERFLOW) != 0) {
      watchesByDescriptor.values().forEach(each -> each.writeCount++);
    } else if ((mask & IN_IGNORED) != 0) {
      removeWatch(watchDescriptor);
    } else if (watch != null) {
      watch.writeCount += (mask & IN_MODIFY) != 0 ? 1 : 0;
      watch.closeCount += (mask & IN_CLOSE_WRITE) != 0 ? 1 : 0;
      watch.hasMetadataChange |= (mask & IN_MOVE_SELF) != 0;
    }
  }
}
