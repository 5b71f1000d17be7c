package hometree.scan;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.MetadataFiles;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A real directory with the faults that a test switches on. */
public class FaultyFileSystem implements VolumeFileSystem {
  public interface Hook {
    void run(VolumePath path) throws IOException;
  }

  /** Shared by all volumes of a device, and kept across its restarts. */
  public static final class Faults {
    volatile Hook beforeListing = _ -> {};
    volatile Hook beforeWatching = _ -> {};
    volatile Hook afterListing = _ -> {};
    public volatile Hook beforeOpening = _ -> {};
    public volatile Hook beforeReadingStatus = _ -> {};
    volatile Hook beforeReading = _ -> {};
    volatile Hook beforeWritingMarker = _ -> {};
    volatile UnaryOperator<FileStatus> statusFilter = status -> status;
    volatile boolean isReadOnly;
    volatile long fileSystemId;

    /** Runs before and after each write in the marker's directory. */
    volatile Hook aroundWriting = _ -> {};

    /** Overrides the kinds of the mounts at these paths. */
    volatile Map<String, VolumeMount.Kind> mountKinds = Map.of();

    /** Mounts that are listed in addition to the real ones. */
    volatile Map<VolumePath, VolumeMount> additionalMounts = Map.of();

    final AtomicInteger mountListingCount = new AtomicInteger();

    /** Whether each volume is an overlay without accessible layers. */
    volatile boolean isOverlay;

    /** Whether each file has a handle that names a lower layer. */
    volatile boolean hasLowerLayerHandles;

    /** Off by default, so that only explicit rescans find changes. */
    public volatile boolean isWatched;

    /** Whether a directory counts as watched, for a test that sends the notifications itself. */
    volatile boolean reportsWatched;

    /** Notifications that reach the listener only when the scanner flushes them. */
    final Queue<Consumer<ChangeListener>> queuedNotifications = new ConcurrentLinkedQueue<>();

    volatile @Nullable ChangeListener listener;
  }

  private final VolumeFileSystem disk;
  private final Faults faults;

  FaultyFileSystem(VolumeFileSystem disk, Faults faults) {
    this.disk = disk;
    this.faults = faults;
  }

  @Override
  public long readFileSystemId(VolumePath path) {
    return faults.fileSystemId;
  }

  @Override
  public void holdRoot() {
    disk.holdRoot();
  }

  @Override
  public void releaseRoot() {
    disk.releaseRoot();
  }

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    faults.beforeReadingStatus.run(path);
    FileStatus status = disk.readStatus(path);
    return status == null ? null : faults.statusFilter.apply(status);
  }

  @Override
  public @Nullable FileStatus readChildStatus(
      VolumePath path, Predicate<FileStatus> isExpectedParent) throws IOException {
    faults.beforeReadingStatus.run(path);
    FileStatus status =
        disk.readChildStatus(
            path, parent -> isExpectedParent.test(faults.statusFilter.apply(parent)));
    return status == null ? null : faults.statusFilter.apply(status);
  }

  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    faults.beforeListing.run(directory);
    disk.listDirectory(
        directory, (name, status) -> visitor.accept(name, faults.statusFilter.apply(status)));
    faults.afterListing.run(directory);
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    faults.beforeOpening.run(path);
    return wrapFile(disk.openFile(path), path);
  }

  @Override
  public boolean isInOverlay(VolumePath directory) {
    return faults.isOverlay;
  }

  @Override
  public boolean mayHaveLowerLayerOrigin(VolumePath path) throws IOException {
    return faults.hasLowerLayerHandles || disk.mayHaveLowerLayerOrigin(path);
  }

  @Override
  public OpenDirectory openDirectory(VolumePath path) throws IOException {
    OpenDirectory directory = disk.openDirectory(path);
    return new OpenDirectory() {
      @Override
      public @Nullable FileStatus readStatus(FileName name) throws IOException {
        FileStatus status = directory.readStatus(name);
        return status == null ? null : faults.statusFilter.apply(status);
      }

      @Override
      public OpenFile openFile(FileName name) throws IOException {
        faults.beforeOpening.run(path.resolve(name));
        return wrapFile(directory.openFile(name), path.resolve(name));
      }

      @Override
      public void close() {
        directory.close();
      }
    };
  }

  private OpenFile wrapFile(OpenFile file, VolumePath path) {
    return new OpenFile() {
      @Override
      public FileStatus readStatus() throws IOException {
        return faults.statusFilter.apply(file.readStatus());
      }

      @Override
      public int read(ByteBuffer target, long position) throws IOException {
        faults.beforeReading.run(path);
        return file.read(target, position);
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }

  @Override
  public Map<VolumePath, VolumeMount> listMounts() {
    faults.mountListingCount.incrementAndGet();
    Map<VolumePath, VolumeMount> mounts = new LinkedHashMap<>(disk.listMounts());
    mounts.replaceAll((path, mount) ->
        new VolumeMount(mount.id(), faults.mountKinds.getOrDefault(path.toString(), mount.kind())));
    mounts.putAll(faults.additionalMounts);
    return mounts;
  }

  @Override
  public @Nullable List<VolumeMount.Branch> listPoolBranches(VolumePath path) throws IOException {
    return disk.listPoolBranches(path);
  }

  @Override
  public @Nullable FileStatus readBranchStatus(VolumePath path) throws IOException {
    return disk.readBranchStatus(path);
  }

  @Override
  public long readDriverBirthTime(VolumePath path) throws IOException {
    return disk.readDriverBirthTime(path);
  }

  @Override
  public List<Path> listAlternativeRoots() {
    return disk.listAlternativeRoots();
  }

  @Override
  public byte @Nullable [] readMarker() throws IOException {
    return disk.readMarker();
  }

  @Override
  public List<VolumeFileSystem> openOnBranches(VolumePath directory) throws IOException {
    return disk.openOnBranches(directory).stream()
        .<VolumeFileSystem>map(branch -> new FaultyFileSystem(branch, faults))
        .toList();
  }

  @Override
  public boolean isMarkerOnSameDisk(FileStatus rootStatus) throws IOException {
    return disk.isMarkerOnSameDisk(rootStatus);
  }

  @Override
  public boolean isMarkerFromOtherDisk(FileStatus rootStatus) throws IOException {
    return disk.isMarkerFromOtherDisk(rootStatus);
  }

  @Override
  public boolean isMarkerDirectoryCreatedAfter(long epochMillis) throws IOException {
    return disk.isMarkerDirectoryCreatedAfter(epochMillis);
  }

  @Override
  public List<byte[]> readEnclosingMarkers(VolumePath directory) throws IOException {
    return disk.readEnclosingMarkers(directory);
  }

  @Override
  public Map<VolumePath, byte[]> readFilesAboveRoot(String name, int maxBytes) throws IOException {
    return disk.readFilesAboveRoot(name, maxBytes);
  }

  @Override
  public boolean isMarkerRestored() throws IOException {
    return disk.isMarkerRestored();
  }

  @Override
  public List<String> listMarkerTags() throws IOException {
    return disk.listMarkerTags();
  }

  @Override
  public void writeMarkerTag(String name) throws IOException {
    if (!faults.isReadOnly) {
      disk.writeMarkerTag(name);
    }
  }

  @Override
  public MetadataFiles getMetadataFiles() {
    MetadataFiles files = disk.getMetadataFiles();
    return new MetadataFiles() {
      @Override
      public List<String> listFiles() throws IOException {
        return files.listFiles();
      }

      @Override
      public InputStream openFile(String name) throws IOException {
        return files.openFile(name);
      }

      @Override
      public void replaceFile(String name, MarkerDirectories.ContentWriter writer)
          throws IOException {
        runWrite(_ -> files.replaceFile(name, writer));
      }

      @Override
      public void appendToFile(String name, byte[] content, boolean isDurable) throws IOException {
        runWrite(_ -> files.appendToFile(name, content, isDurable));
      }

      @Override
      public void deleteFile(String name) throws IOException {
        runWrite(_ -> files.deleteFile(name));
      }
    };
  }

  private void runWrite(Hook write) throws IOException {
    if (faults.isReadOnly) {
      throw new FileSystemException(MARKER_DIRECTORY, null, "read-only file system");
    }
    faults.aroundWriting.run(VolumePath.ROOT);
    write.run(VolumePath.ROOT);
    faults.aroundWriting.run(VolumePath.ROOT);
  }

  @Override
  public boolean canReplaceMarker() {
    return !faults.isReadOnly && disk.canReplaceMarker();
  }

  @Override
  public void createMarkerDirectory() throws IOException {
    if (!faults.isReadOnly) {
      disk.createMarkerDirectory();
    }
  }

  @Override
  public void writeMarker(byte[] content) throws IOException {
    runWrite(root -> {
      faults.beforeWritingMarker.run(root);
      disk.writeMarker(content);
    });
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    faults.listener = listener;
    if (faults.isWatched) {
      return disk.startWatcher(listener);
    }
    return new Watcher() {
      @Override
      public boolean watchDirectory(VolumePath directory) {
        try {
          faults.beforeWatching.run(directory);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return faults.reportsWatched;
      }

      @Override
      public synchronized void flushNotifications() {
        while (!faults.queuedNotifications.isEmpty()) {
          faults.queuedNotifications.remove().accept(listener);
        }
      }

      @Override
      public void close() {}
    };
  }
}
