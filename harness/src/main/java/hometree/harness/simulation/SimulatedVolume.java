package hometree.harness.simulation;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.MetadataFiles;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The scanner's access to a {@link SimulatedFileSystem}.
 *
 * @param disks may run a program's next system call before any of the scanner's
 */
record SimulatedVolume(
    String name,
    SimulatedFileSystem fileSystem,
    SimulatedDisks disks,
    SimulatedProcess process,
    RandomGenerator random)
    implements VolumeFileSystem {

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) {
    SimulatedInode inode = findInode(path);
    return inode == null ? null : inode.toStatus();
  }

  /**
   * Reads the names, then the status of each, so it can miss an entry that is renamed meanwhile.
   */
  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    SimulatedInode inode = getInode(directory, true);
    List<String> names = new ArrayList<>(inode.children.keySet());
    Collections.shuffle(names, random);
    for (String name : names) {
      disks.interleaveSteps();
      SimulatedInode child = inode.children.get(name);
      if (child != null) {
        visitor.accept(FileName.of(name), child.toStatus());
      }
    }
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    return new OpenInode(getInode(path, false), disks);
  }

  @Override
  public byte @Nullable [] readMarker() {
    SimulatedFileSystem mounted = findMountedDisk();
    return mounted == null ? null : mounted.marker;
  }

  @Override
  public boolean canReplaceMarker() {
    SimulatedFileSystem mounted = findMountedDisk();
    return mounted != null && !mounted.isReadOnly;
  }

  @Override
  public void writeMarker(byte[] content) throws IOException {
    runWrite(disk -> disk.marker = content);
  }

  @Override
  public MetadataFiles getMetadataFiles() {
    return new SimulatedMetadataFiles(this);
  }

  /** Fails if the disk is pulled meanwhile, whether or not {@code write} has taken effect. */
  void runWrite(Consumer<SimulatedFileSystem> write) throws IOException {
    SimulatedFileSystem disk = requireMountedDisk();
    requireStillWritable(disk);
    write.accept(disk);
    requireStillWritable(disk);
  }

  SimulatedFileSystem requireMountedDisk() throws IOException {
    SimulatedFileSystem mounted = findMountedDisk();
    if (mounted == null) {
      throw new NoSuchFileException("the simulated disk is unplugged");
    }
    return mounted;
  }

  private void requireStillWritable(SimulatedFileSystem disk) throws IOException {
    disks.interleaveSteps();
    if (disk.isReadOnly || !disk.equals(findMountedDisk())) {
      throw new IOException("the simulated disk is read-only or was pulled");
    }
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    if (!fileSystem.isWatchable) {
      throw new IOException("the simulated file system has no notifications");
    }
    SimulatedWatcher watcher =
        new SimulatedWatcher(this::findMountedInode, process, listener, random);
    fileSystem.watchers.add(watcher);
    return watcher;
  }

  private @Nullable SimulatedInode findInode(VolumePath path) {
    disks.blocker.enterCall(process, name);
    disks.interleaveSteps();
    return findMountedInode(path);
  }

  private @Nullable SimulatedInode findMountedInode(VolumePath path) {
    SimulatedFileSystem mounted = findMountedDisk();
    return mounted == null ? null : mounted.findInode(path);
  }

  private @Nullable SimulatedFileSystem findMountedDisk() {
    return fileSystem.device == process.machine.index
        ? Objects.requireNonNullElse(fileSystem.substitute, fileSystem)
        : null;
  }

  private SimulatedInode getInode(VolumePath path, boolean isDirectory) throws NoSuchFileException {
    SimulatedInode inode = findInode(path);
    if (inode == null || inode.isDirectory != isDirectory) {
      throw new NoSuchFileException(path.toString());
    }
    return inode;
  }

  private record OpenInode(SimulatedInode inode, SimulatedDisks disks) implements OpenFile {
    @Override
    public FileStatus readStatus() {
      disks.interleaveSteps();
      return inode.toStatus();
    }

    @Override
    public int read(ByteBuffer target, long position) {
      disks.interleaveSteps();
      if (position >= inode.bytes.length) {
        return -1;
      }
      int byteCount = Math.min(target.remaining(), inode.bytes.length - (int) position);
      target.put(inode.bytes, (int) position, byteCount);
      return byteCount;
    }

    @Override
    public void close() {}
  }
}
