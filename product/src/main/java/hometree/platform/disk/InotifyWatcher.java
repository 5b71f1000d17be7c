package hometree.platform.disk;

import static hometree.platform.disk.Syscall.O_CLOEXEC;
import static hometree.platform.disk.Syscall.closeDescriptor;
import static hometree.platform.disk.Syscall.requireSuccess;

import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeFileSystem.ChangeListener;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Reports changes through inotify. Unlike the JDK's watcher, it adds a watch without a hand-off.
 */
final class InotifyWatcher implements VolumeFileSystem.Watcher {
  private static final int IN_MODIFY = 0x2;
  private static final int IN_ATTRIB = 0x4;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_CREATE = 0x100;
  private static final int IN_DELETE = 0x200;
  private static final int EVENTS =
      IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_MOVED_FROM | IN_MOVED_TO | IN_CREATE | IN_DELETE;
  private static final int IN_NONBLOCK = 0x800;
  private static final int IN_UNMOUNT = 0x2000;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_IGNORED = 0x8000;
  private static final int IN_ONLYDIR = 0x1000000;
  private static final int IN_EXCL_UNLINK = 0x4000000;
  private static final int IN_ISDIR = 0x40000000;
  private static final short POLLIN = 1;
  private static final int POLL_BYTES = 16;
  private static final int EVENT_MASK = 4;
  private static final int EVENT_NAME_LENGTH = 12;
  private static final int EVENT_NAME = 16;
  private static final int BUFFER_BYTES = 4096;

  /**
   * Ends a flush although events keep arriving; the kernel's default queue of 16,384 is smaller.
   */
  private static final int MAX_READS_PER_FLUSH = 2048;

  private final byte[] root;
  private final ChangeListener listener;
  private final int inotify;
  private final long closeSignal;
  private final WatchTable<Integer> watches = new WatchTable<>();

  /** Shared by the threads that add watches, and exclusive for reading events and closing. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean isClosed;

  InotifyWatcher(byte[] root, ChangeListener listener) throws IOException {
    this.root = root;
    this.listener = listener;
    inotify =
        requireSuccess(
            Syscall.INOTIFY_INIT1.invoke(O_CLOEXEC | IN_NONBLOCK, 0, 0, 0, 0), VolumePath.ROOT);
    closeSignal = Syscall.EVENTFD2.invoke(0, O_CLOEXEC, 0, 0, 0);
    if (closeSignal < 0) {
      closeDescriptor(inotify);
      requireSuccess(closeSignal, VolumePath.ROOT);
    }
    Thread.ofPlatform().name("scan-watcher").daemon().start(this::forwardEvents);
  }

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
        long length = Syscall.READ.invoke(inotify, events.address(), BUFFER_BYTES, 0, 0);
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
      for (int watch : watches.removeExpired()) {
        Syscall.INOTIFY_RM_WATCH.invoke(inotify, watch, 0, 0, 0);
        // Each removal queues an event, and a large tree would overflow the queue.
        flushNotifications();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try (NativeBuffer increment = NativeBuffer.allocate(Long.BYTES)) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      watches.removeAll();
      increment.bytes().putLong(1);
      Syscall.WRITE.invoke(closeSignal, increment.address(), Long.BYTES, 0, 0);
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Without a spare permit it runs alone, because it may remove the watch that it has added. */
  private boolean addWatch(long pathAddress, VolumePath directory) {
    boolean hasPermit = WatchBudget.PERMITS.tryAcquire();
    boolean isPermitUsed = false;
    Lock held = hasPermit ? lock.readLock() : lock.writeLock();
    held.lock();
    try {
      if (isClosed) {
        return false;
      }
      long watch =
          Syscall.INOTIFY_ADD_WATCH.invoke(
              inotify, pathAddress, EVENTS | IN_ONLYDIR | IN_EXCL_UNLINK, 0, 0);
      if (watch < 0) {
        return Syscall.isAbsence(watch);
      }
      if (!hasPermit && watches.findDirectory((int) watch) == null) {
        Syscall.INOTIFY_RM_WATCH.invoke(inotify, watch, 0, 0, 0);
        return false;
      }
      isPermitUsed = watches.putWatch((int) watch, directory);
      return true;
    } finally {
      held.unlock();
      if (hasPermit && !isPermitUsed) {
        WatchBudget.PERMITS.release();
      }
    }
  }

  private void forwardEvents() {
    try (NativeBuffer polled = NativeBuffer.allocate(POLL_BYTES)) {
      polled.bytes().putInt(0, inotify).putShort(4, POLLIN);
      polled.bytes().putInt(8, (int) closeSignal).putShort(12, POLLIN);
      while (Syscall.PPOLL.invoke(polled.address(), 2, 0, 0, 0) > 0
          && polled.bytes().getShort(POLL_BYTES - Short.BYTES) == 0) {
        flushNotifications();
      }
    } finally {
      close();
      closeDescriptor(inotify);
      closeDescriptor(closeSignal);
    }
  }

  private void forwardEvents(NativeBuffer events, long length) {
    ByteBuffer bytes = events.bytes();
    int offset = 0;
    while (offset < length) {
      int watch = bytes.getInt(offset);
      int mask = bytes.getInt(offset + EVENT_MASK);
      int nameLength = bytes.getInt(offset + EVENT_NAME_LENGTH);
      VolumePath directory = watches.findDirectory(watch);
      if ((mask & IN_Q_OVERFLOW) != 0) {
        listener.onVolumeOverflow();
      } else if (directory != null && nameLength > 0) {
        forwardEntryEvent(mask, directory.resolve(events.readName(offset + EVENT_NAME)));
      } else if (directory != null && (mask & IN_UNMOUNT) != 0) {
        listener.onEntryChanged(directory);
      } else if (directory != null && (mask & IN_IGNORED) != 0) {
        watches.removeWatch(watch);
      }
      offset += EVENT_NAME + nameLength;
    }
  }

  private void forwardEntryEvent(int mask, VolumePath path) {
    if ((mask & IN_MOVED_FROM) != 0) {
      if ((mask & IN_ISDIR) != 0) {
        watches.expireSubtree(path);
      }
      listener.onEntryMovedAway(path);
    } else if ((mask & IN_CLOSE_WRITE) != 0) {
      listener.onFileClosed(path);
    } else if ((mask & (IN_MODIFY | IN_ATTRIB)) == 0) {
      listener.onEntryChanged(path);
    } else if ((mask & IN_ISDIR) == 0) {
      listener.onFileWritten(path);
    }
  }
}
