package hometree.platform.linux;

import static hometree.platform.disk.Syscall.requireSuccess;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import hometree.platform.disk.WatchTable;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeFileSystem.ChangeListener;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Forwards the events of an inotify or fanotify queue, which use the same event bits.
 *
 * @param <K> the key by which an event names its directory
 */
public abstract sealed class QueueWatcher<K> implements VolumeFileSystem.Watcher
    permits InotifyWatcher, FanotifyWatcher {
  private static final int IN_MODIFY = 0x2;
  private static final int IN_ATTRIB = 0x4;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_CREATE = 0x100;
  private static final int IN_DELETE = 0x200;
  static final int EVENTS =
      IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_MOVED_FROM | IN_MOVED_TO | IN_CREATE | IN_DELETE;
  static final int IN_Q_OVERFLOW = 0x4000;
  static final int IN_ISDIR = 0x40000000;
  private static final int BUFFER_BYTES = 4096;

  /**
   * Ends a flush although events keep arriving; the kernel's default queue of 16,384 is smaller.
   */
  private static final int MAX_READS_PER_FLUSH = 2048;

  private final byte[] root;
  final ChangeListener listener;
  final int queue;
  private final PolledDescriptor polledQueue;
  final WatchTable<K> watches;

  /** Shared by the threads that add watches, and exclusive for reading events and closing. */
  final ReadWriteLock lock = new ReentrantReadWriteLock();

  boolean isClosed;

  /** Takes ownership of the descriptor in {@code initResult}, or throws the error in it. */
  QueueWatcher(long initResult, Semaphore permits, byte[] root, ChangeListener listener)
      throws IOException {
    this.root = root;
    this.listener = listener;
    watches = new WatchTable<>(permits);
    queue = requireSuccess(initResult, VolumePath.ROOT);
    polledQueue = new PolledDescriptor(queue);
    polledQueue.startPolling(this::flushNotifications, this::close);
  }

  /** As {@link #watchDirectory}, given the address of the directory's absolute path. */
  abstract boolean addWatch(long pathAddress, VolumePath directory);

  /** Releases the kernel's resources for a {@code watch} that has left {@link #watches}. */
  abstract void removeWatch(K watch);

  /** Passes the first {@code length} bytes of {@code events} to {@link #listener}. */
  abstract void forwardEvents(NativeBuffer events, long length);

  @Override
  public boolean watchDirectory(VolumePath directory) {
    byte[] path = directory.appendTo(root);
    try (NativeBuffer buffer = NativeBuffer.allocate(path.length + 1)) {
      buffer.bytes().put(path);
      return addWatch(buffer.address(), directory);
    }
  }

  @Override
  public void flushNotifications() {
    lock.writeLock().lock();
    try (NativeBuffer events = NativeBuffer.allocate(BUFFER_BYTES)) {
      for (int i = 0; i < MAX_READS_PER_FLUSH && !isClosed; i++) {
        long length = Syscall.READ.invoke(queue, events.address(), BUFFER_BYTES, 0, 0);
        if (length <= 0) {
          break;
        }
        forwardEvents(events, length);
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Override
  public void expireWatches() {
    watches.expireSubtree(VolumePath.ROOT);
  }

  @Override
  public void releaseExpiredWatches() {
    lock.writeLock().lock();
    try {
      for (K watch : watches.removeExpired()) {
        removeWatch(watch);
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (isClosed) {
        return;
      }
      isClosed = true;
      watches.removeAll();
      polledQueue.close();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Reports each bit of {@code mask}, because fanotify merges the events of one {@code path}. */
  final void forwardEntryEvent(int mask, VolumePath path) {
    if ((mask & IN_MOVED_FROM) != 0) {
      if ((mask & IN_ISDIR) != 0) {
        watches.expireSubtree(path);
      }
      listener.onEntryMovedAway(path);
    }
    if ((mask & IN_DELETE) != 0) {
      listener.onEntryDeleted(path);
    } else if ((mask & (IN_CREATE | IN_MOVED_TO)) != 0) {
      listener.onEntryChanged(path);
    }
    if ((mask & (IN_MODIFY | IN_ATTRIB)) != 0 && (mask & IN_ISDIR) == 0) {
      listener.onFileWritten(path);
    }
    if ((mask & IN_CLOSE_WRITE) != 0) {
      listener.onFileClosed(path);
    }
  }
}
