package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeFileSystem.ChangeListener;
import hometree.scan.disk.VolumePath;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Behaves like inotify: a watch stays on its inode and reports the path with which it was last
 * added, events arrive late, and the queue can overflow.
 */
final class SimulatedWatcher implements VolumeFileSystem.Watcher {
  private record Event(
      SimulatedInode directory,
      FileName name,
      BiConsumer<ChangeListener, VolumePath> notification) {}

  private static final int EVENTS_PER_OVERFLOW = 300;

  private final Function<VolumePath, @Nullable SimulatedInode> findInode;
  private final SimulatedProcess process;
  private final ChangeListener listener;
  private final RandomGenerator random;
  private final Map<SimulatedInode, VolumePath> watches = new HashMap<>();
  private final Queue<Event> events = new ArrayDeque<>();
  private final Queue<VolumePath> unmountedDirectories = new ArrayDeque<>();
  private boolean hasOverflowed;
  private boolean isClosed;

  SimulatedWatcher(
      Function<VolumePath, @Nullable SimulatedInode> findInode,
      SimulatedProcess process,
      ChangeListener listener,
      RandomGenerator random) {
    this.findInode = findInode;
    this.process = process;
    this.listener = listener;
    this.random = random;
  }

  boolean isClosed() {
    return isClosed || !process.isAlive();
  }

  void addEvent(
      SimulatedInode directory,
      FileName name,
      BiConsumer<ChangeListener, VolumePath> notification) {
    if (watches.containsKey(directory)) {
      hasOverflowed |= random.nextInt(EVENTS_PER_OVERFLOW) == 0;
      if (!hasOverflowed) {
        events.add(new Event(directory, name, notification));
      }
      process.schedule(random.nextLong(2 * MILLISECOND), this::flushNotifications);
    }
  }

  void removeWatches() {
    watches.values().stream()
        .sorted(Comparator.comparing(VolumePath::toString))
        .forEach(unmountedDirectories::add);
    events.clear();
    watches.clear();
    process.schedule(random.nextLong(2 * MILLISECOND), this::flushNotifications);
  }

  @Override
  public boolean watchDirectory(VolumePath directory) {
    SimulatedInode inode = findInode.apply(directory);
    if (inode != null && !isClosed) {
      watches.put(inode, directory);
    }
    return !isClosed;
  }

  @Override
  public void flushNotifications() {
    while (!unmountedDirectories.isEmpty()) {
      listener.onEntryChanged(unmountedDirectories.remove());
    }
    while (!events.isEmpty()) {
      Event event = events.remove();
      event
          .notification()
          .accept(
              listener,
              Objects.requireNonNull(watches.get(event.directory())).resolve(event.name()));
    }
    if (hasOverflowed) {
      hasOverflowed = false;
      listener.onVolumeOverflow();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    hasOverflowed = false;
    events.clear();
    unmountedDirectories.clear();
  }
}
