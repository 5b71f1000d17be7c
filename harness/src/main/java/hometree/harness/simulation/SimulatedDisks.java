package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.harness.identity.Disks;
import hometree.model.Id;
import hometree.replica.Bundle;
import hometree.scan.disk.VolumePath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The file systems of all machines, and the interleaving of programs with the scanners. */
final class SimulatedDisks implements Disks {
  /** The bytes that reads have returned, by content version and position. */
  final Map<Map.Entry<Id, Long>, Long> servedWords = new HashMap<>();

  final List<Bundle> segments = new ArrayList<>();

  final DiskBlocker blocker;

  private final World world;
  private final Map<String, SimulatedFileSystem> fileSystems = new HashMap<>();
  private final Queue<Runnable> pendingSteps = new ArrayDeque<>();

  SimulatedDisks(World world) {
    this.world = world;
    blocker = new DiskBlocker(world);
  }

  void createFileSystem(int device, String volume, RandomGenerator random) {
    fileSystems.put(volume, new SimulatedFileSystem(world, device, random));
  }

  /** Returns the file system of the volume whose name {@code path} starts with. */
  SimulatedFileSystem getFileSystem(String path) {
    return Objects.requireNonNull(fileSystems.get(path.split("/", 2)[0]), path);
  }

  /** Runs {@code steps} at once, or with delays in which a scanner starts to react. */
  void runSteps(List<Runnable> steps) {
    pendingSteps.addAll(steps);
    long maxDelayMicros = List.of(1L, MILLISECOND, 60 * MILLISECOND).get(world.random.nextInt(3));
    while (!pendingSteps.isEmpty()) {
      pendingSteps.remove().run();
      world.events.runUntil(pendingSteps::isEmpty, world.random.nextLong(maxDelayMicros));
    }
  }

  /** Runs a random number of the pending steps, between two system calls of a scanner. */
  void interleaveSteps() {
    while (!pendingSteps.isEmpty() && world.random.nextInt(8) == 0) {
      world.counters.increment("steps between a scanner's system calls");
      pendingSteps.remove().run();
    }
  }

  @Override
  public void createDirectory(String path) {
    getFileSystem(path).createDirectory(parsePath(path));
  }

  @Override
  public long writeFile(String path, byte[] bytes) {
    // Files of equal size and mtime that swap names would be indistinguishable.
    world.skipTime(MILLISECOND);
    return getFileSystem(path).writeFile(parsePath(path), bytes);
  }

  @Override
  public void setModifiedMillis(String path, long modifiedMillis) {
    getFileSystem(path).setModifiedMillis(parsePath(path), modifiedMillis);
  }

  @Override
  public void renameEntry(String source, String target) {
    getFileSystem(source).renameEntry(parsePath(source), parsePath(target));
  }

  @Override
  public void createHardLink(String source, String target) {
    getFileSystem(source).createHardLink(parsePath(source), parsePath(target));
  }

  @Override
  public void deleteEntry(String path) {
    getFileSystem(path).deleteEntry(parsePath(path));
  }

  private static VolumePath parsePath(String path) {
    return VolumePath.parse(path.substring(path.indexOf('/')));
  }
}
