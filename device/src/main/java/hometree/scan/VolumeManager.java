package hometree.scan;

import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeFileSystemProvider;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.DriveBundles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Attaches volumes to this device and keeps their records current. Thread-safe. Failures are {@link
 * hometree.model.HometreeException}s. A parameter {@code volume} is a name, DEVICE/NAME, an ID or a
 * root path.
 */
public interface VolumeManager extends AutoCloseable {
  /**
   * Starts scanning the volumes that are attached to the device of {@code replica}.
   *
   * @param stateDirectory never scanned, even inside a volume
   * @param isRecovering while it is true, nothing is scanned or written
   * @param bundles called for each portable volume, before it is scanned and while it is attached
   * @param diskOpener opens a volume that no {@link VolumeFileSystemProvider} accepts, without I/O
   */
  static VolumeManager open(
      Replica replica,
      ScanEnvironment environment,
      Path stateDirectory,
      BooleanSupplier isRecovering,
      DriveBundles bundles,
      Function<Path, VolumeFileSystem> diskOpener) {
    return new AttachedVolumes(
        replica,
        environment,
        stateDirectory,
        isRecovering,
        bundles,
        root -> VolumeFileSystemProvider.findVolume(root).orElseGet(() -> diskOpener.apply(root)));
  }

  /**
   * Attaches the directory at {@code path} and starts scanning it in the background. A directory
   * that the household already knows as a volume is adopted, with its file IDs.
   *
   * @param name null for that of the directory; a copy then takes no volume from another device
   * @param excludedPaths directories below {@code path} that no scan will have shared
   */
  VolumeStatus addVolume(
      Path path,
      @Nullable String name,
      boolean portable,
      IgnoreOptions options,
      List<VolumePath> excludedPaths);

  default VolumeStatus addVolume(Path path, String name, boolean portable, IgnoreOptions options) {
    return addVolume(path, name, portable, options, List.of());
  }

  /** Adds a volume with all of the default ignore rules, or with none. */
  default VolumeStatus addVolume(Path path, String name, boolean portable, boolean defaultIgnores) {
    return addVolume(path, name, portable, new IgnoreOptions(!defaultIgnores, !defaultIgnores));
  }

  /**
   * Adds a volume in which hometree may write, and which ignores no class of files. The directory
   * must be empty, unless it has been a managed volume before.
   */
  VolumeStatus addManagedVolume(Path path, String name, boolean portable);

  /**
   * Returns the root of {@code volume}, or null unless it is managed, hosted by this device,
   * attached and current. Does no I/O.
   */
  @Nullable Path findManagedRoot(Id volume);

  /**
   * As {@link #findManagedRoot}, but also if the drive or the store refuses the scanner's writes.
   */
  @Nullable Path findReadableManagedRoot(Id volume);

  /** Has the scanner of {@code volume}, if there is one, check its disk now and resume. */
  void checkDisk(Id volume);

  /** Examines {@code paths} of {@code volume} now, and returns once the result is visible. */
  void recordPaths(Id volume, List<VolumePath> paths);

  /** Returns whether {@code volume} would leave out a file or directory at {@code path}. */
  boolean isIgnored(Id volume, VolumePath path, boolean isDirectory);

  /** Returns whether {@code directory}, at {@code path}, is the mount point of an absent disk. */
  boolean isUnmounted(Id volume, Id directory, VolumePath path);

  /**
   * Returns a {@link hometree.scan.ignore.DisplacedFileFilter} for the files below {@code newRoot}.
   */
  Predicate<VolumePath> createDisplacedFileFilter(Id volume, VolumePath newRoot);

  /** During a recovery, imports the bundles at {@code path}, which need not be attached. */
  void recoverFromDrive(Path path);

  /** Changes what {@code volume} leaves out, and starts scanning it in the background. */
  VolumeStatus updateOptions(String volume, UnaryOperator<IgnoreOptions> update);

  /** Returns why the changes of {@code volume} on this device are not being recorded, or null. */
  @Nullable String findRecordingProblem(Id volume);

  /** Returns the attached volumes in name order. Does no I/O. */
  List<VolumeStatus> listVolumes();

  /** As {@link #listVolumes}, in no order, and without waiting for a scanner's tables. */
  List<VolumeActivity> listActivities();

  /** Returns one line for each volume that blocks, or that a restore has detached. Does no I/O. */
  List<String> listWarnings();

  /** Returns whether any crawl or capture-date pass is due or running. Does no I/O. */
  boolean isScanning();

  /**
   * Rescans every attached volume and returns once the result, capture dates included, is visible.
   * Volumes that cannot be scanned are skipped, and their status says why.
   */
  List<VolumeStatus> rescanAll();

  /** As {@link #rescanAll}, for one volume. */
  VolumeStatus rescanVolume(String volume);

  /**
   * Rescans {@code volume} and takes its disk as it is, even if it is an old copy, lacks its marker
   * or lacks a nested mount. Files that are not on the disk leave the tree.
   */
  VolumeStatus acceptVolume(String volume);

  /**
   * Retires {@code volume}, which removes its files from every device's tree, and detaches it. The
   * disk is not touched. It may be another device's volume, so a name must be unique in the
   * household.
   */
  void removeVolume(String volume);

  /** Undoes {@link #removeVolume}, on any device. */
  void restoreVolume(String volume);

  /** Returns the removed volumes that can be restored. */
  Map<Id, Volume> listRestorableVolumes();

  /** Returns the ID of the one volume in the household that {@code volume} names. */
  Id resolveVolume(String volume);

  LocalFiles getLocalFiles();

  /** Returns whether a recent change may still lead to an edge, an anchor or a digest. */
  boolean isMatching();

  /** Sets what queues the hashing of a local file, by which annotations follow its content. */
  void setDigestRequester(Consumer<Id> requester);

  /** Stops all scanning. The next start resumes it. */
  @Override
  void close();
}
