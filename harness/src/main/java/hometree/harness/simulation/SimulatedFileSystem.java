package hometree.harness.simulation;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem.ChangeListener;
import hometree.scan.disk.VolumePath;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One volume as programs change it. Like ext4, it reuses a free inode number at once. */
final class SimulatedFileSystem {
  /** The size of the files of a {@link #createLookalike}, which no other file has. */
  static final int LOOKALIKE_FILE_SIZE = 40;

  final boolean isWatchable;
  final boolean hasBirthTimes;
  final List<SimulatedWatcher> watchers = new ArrayList<>();
  int device;
  boolean isPortable;

  /** Whether hometree cannot write its marker. */
  boolean isReadOnly;

  /** The disk that is mounted in place of this one. */
  @Nullable SimulatedFileSystem substitute;

  byte @Nullable [] marker;
  final Map<String, byte[]> metadataFiles = new TreeMap<>();

  private final World world;
  private final SimulatedInode root;
  private final NavigableSet<Long> freeNumbers = new TreeSet<>();
  private long nextNumber = 2;
  private int lastGeneration;

  SimulatedFileSystem(World world, int device, RandomGenerator random) {
    this.world = world;
    this.device = device;
    isWatchable = random.nextInt(6) > 0;
    hasBirthTimes = random.nextInt(world.hasGenerations ? 2 : 6) > 0;
    root = allocateInode(true);
  }

  /** Returns a new disk with the names of this one, and other files. */
  SimulatedFileSystem createLookalike() {
    SimulatedFileSystem lookalike = new SimulatedFileSystem(world, device, world.random);
    lookalike.createLookalikeChildren(root, VolumePath.ROOT);
    return lookalike;
  }

  /** Ends the watches as inotify does, with one last event for each. */
  void unmount() {
    watchers.forEach(SimulatedWatcher::removeWatches);
  }

  private void createLookalikeChildren(SimulatedInode original, VolumePath directory) {
    original.children.forEach((name, child) -> {
      VolumePath path = directory.resolve(FileName.of(name));
      if (child.isDirectory) {
        createDirectory(path);
        createLookalikeChildren(child, path);
      } else {
        writeFile(path, "x".repeat(LOOKALIKE_FILE_SIZE).getBytes(StandardCharsets.UTF_8));
      }
    });
  }

  @Nullable SimulatedInode findInode(VolumePath path) {
    if (path.isRoot()) {
      return root;
    }
    SimulatedInode parent = findInode(path.getParent());
    return parent == null ? null : parent.children.get(path.getName().toString());
  }

  void createDirectory(VolumePath path) {
    linkInode(path, allocateInode(true));
  }

  long writeFile(VolumePath path, byte[] bytes) {
    if (findInode(path) == null) {
      linkInode(path, allocateInode(false));
    }
    SimulatedInode file = getInode(path);
    file.bytes = bytes;
    file.markModified(getNowNanos());
    notifyWatchers(path, ChangeListener::onFileWritten);
    notifyWatchers(path, ChangeListener::onFileClosed);
    return file.getModifiedMillis();
  }

  void setModifiedMillis(VolumePath path, long modifiedMillis) {
    getInode(path).modifiedNanos = modifiedMillis * 1_000_000;
    getInode(path).changedNanos = getNowNanos();
    notifyWatchers(path, ChangeListener::onFileWritten);
  }

  void renameEntry(VolumePath source, VolumePath target) {
    SimulatedInode inode = getInode(source);
    // The extra link keeps the number allocated between the two names.
    inode.linkCount++;
    unlinkInode(source, ChangeListener::onEntryMovedAway);
    linkInode(target, inode);
    inode.linkCount--;
  }

  void createHardLink(VolumePath source, VolumePath target) {
    linkInode(target, getInode(source));
  }

  void deleteEntry(VolumePath path) {
    if (!getInode(path).children.isEmpty()) {
      throw new IllegalArgumentException("directory " + path + " is not empty");
    }
    unlinkInode(path, ChangeListener::onEntryDeleted);
  }

  private SimulatedInode getInode(VolumePath path) {
    return Objects.requireNonNull(findInode(path), path::toString);
  }

  private SimulatedInode allocateInode(boolean isDirectory) {
    return new SimulatedInode(
        freeNumbers.isEmpty() ? nextNumber++ : freeNumbers.removeFirst(),
        getNowNanos(),
        hasBirthTimes,
        isDirectory,
        isDirectory && !hasBirthTimes && world.hasGenerations ? ++lastGeneration : 0);
  }

  private void linkInode(VolumePath path, SimulatedInode inode) {
    SimulatedInode parent = getInode(path.getParent());
    SimulatedInode replaced = parent.children.put(path.getName().toString(), inode);
    parent.markModified(getNowNanos());
    changeLinkCount(inode, 1);
    if (replaced != null) {
      changeLinkCount(replaced, -1);
    }
    notifyWatchers(path, ChangeListener::onEntryChanged);
  }

  private void unlinkInode(VolumePath path, BiConsumer<ChangeListener, VolumePath> notification) {
    changeLinkCount(getInode(path), -1);
    SimulatedInode parent = getInode(path.getParent());
    parent.children.remove(path.getName().toString());
    parent.markModified(getNowNanos());
    notifyWatchers(path, notification);
  }

  private void changeLinkCount(SimulatedInode inode, int delta) {
    inode.linkCount += delta;
    inode.changedNanos = getNowNanos();
    if (inode.linkCount == 0) {
      freeNumbers.add(inode.number);
    }
  }

  private void notifyWatchers(
      VolumePath path, BiConsumer<ChangeListener, VolumePath> notification) {
    watchers.removeIf(SimulatedWatcher::isClosed);
    watchers.forEach(
        watcher -> watcher.addEvent(getInode(path.getParent()), path.getName(), notification));
  }

  private long getNowNanos() {
    return world.getWallClockMillis(world.machines.get(device)) * 1_000_000
        + world.random.nextInt(1_000_000);
  }
}
