package hometree.scan.volume;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumeMount.Branch;
import hometree.scan.disk.VolumePath;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the mounts in one volume and the branches of its pools, on the scanner's thread. */
public final class VolumeMounts {
  private record MountedDirectory(long identity, long mountId) {}

  private final Replica replica;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private final Map<VolumePath, MountedDirectory> recognisedDisks = new HashMap<>();
  private final FileSystemIds fileSystemIds;
  private final UnconfirmedDisks unconfirmedDisks;
  private final Set<Id> unavailableMountPoints = new HashSet<>();
  private volatile Map<VolumePath, VolumeMount> mounts = Map.of();
  private volatile @Nullable Long rootMountId;

  VolumeMounts(Replica replica, Id volume, VolumeFileSystem fileSystem) {
    this.replica = replica;
    this.volume = volume;
    this.fileSystem = fileSystem;
    fileSystemIds = new FileSystemIds(replica.getStore(), volume, fileSystem);
    unconfirmedDisks = new UnconfirmedDisks(replica.getStore(), volume);
  }

  public UnconfirmedDisks getUnconfirmedDisks() {
    return unconfirmedDisks;
  }

  /** Returns what removes the recorded branches of {@code volume} from {@code store}. */
  public static List<Mutation> listDeletions(KeyValueStore store, Id volume) {
    List<Mutation> deletions = new ArrayList<>();
    store.scan(startKey(volume).toByteArray(), (key, _) -> deletions.add(new Mutation(key, null)));
    return deletions;
  }

  /**
   * Returns whether files can change without passing through the mount that the scanner reads.
   * Thread-safe.
   */
  public boolean hasIndirectStorage() {
    VolumeMount root = mounts.get(VolumePath.ROOT);
    return root == null
        || root.kind() != VolumeMount.Kind.LOCAL
        || mounts.values().stream()
            .anyMatch(mount ->
                mount.kind() == VolumeMount.Kind.POOL || mount.kind() == VolumeMount.Kind.FOREIGN);
  }

  /** Returns where something was mounted or unmounted since the previous call. */
  public List<VolumePath> pollChanges() {
    if (rootMountId == null) {
      return List.of();
    }
    Map<VolumePath, VolumeMount> previous = mounts;
    mounts = fileSystem.listMounts();
    List<VolumePath> changedPaths =
        Stream.concat(previous.keySet().stream(), mounts.keySet().stream())
            .distinct()
            .filter(path -> !Objects.equals(previous.get(path), mounts.get(path)))
            .toList();
    changedPaths.forEach(recognisedDisks::remove);
    return changedPaths;
  }

  public VolumePath findMountPoint(VolumePath path) {
    VolumePath mountPoint = path;
    while (!mountPoint.isRoot() && !mounts.containsKey(mountPoint)) {
      mountPoint = mountPoint.getParent();
    }
    return mountPoint;
  }

  public boolean isInPool(VolumePath path) {
    VolumeMount mount = mounts.get(findMountPoint(path));
    return mount != null && mount.kind() == VolumeMount.Kind.POOL;
  }

  /**
   * Returns whether a pool may omit entries of {@code directory} without a sign. It reports a lost
   * or damaged branch as absent names, so only the branches themselves can tell.
   */
  public boolean hasUnverifiableBranches(VolumePath directory) throws IOException {
    VolumeMount mount = mounts.get(findMountPoint(directory));
    if (mount == null || !mount.mayBePool()) {
      return false;
    }
    List<Branch> branches = isInPool(directory) ? fileSystem.listPoolBranches(directory) : null;
    return branches == null
        || branches.stream().anyMatch(branch -> branch.identity() == Branch.UNKNOWN_IDENTITY);
  }

  /** Returns whether the directory at {@code path} is on another mount than the recognised one. */
  public boolean isRemounted(VolumePath path, FileStatus status) {
    VolumePath mountPoint = findMountPoint(path);
    MountedDirectory recognised = mountPoint.isRoot() ? null : recognisedDisks.get(mountPoint);
    return recognised != null && recognised.mountId() != status.mountId();
  }

  /** Returns whether the disk at {@code path} has stayed mounted since {@link #markRecognised}. */
  public boolean isRecognised(VolumePath path, FileStatus status) {
    return new MountedDirectory(status.identity(), status.mountId())
        .equals(recognisedDisks.get(path));
  }

  /**
   * Returns whether the identity in {@code status} belongs to the disk that was at {@code path}.
   */
  public boolean isIdentityReliable(VolumePath path, FileStatus status) throws IOException {
    return isRecognised(path, status)
        || (status.hasUniqueIdentity() && !fileSystemIds.hasOtherId(path));
  }

  /** Returns whether {@code root} is on the FAT disk that was last recognised at the root. */
  boolean hasRecordedSerial(FileStatus root) throws IOException {
    return fileSystemIds.hasRecordedSerial(root);
  }

  /** Returns whether {@code root} is on another FAT disk than was last recognised at the root. */
  boolean hasOtherSerial(FileStatus root) throws IOException {
    return fileSystemIds.hasOtherSerial(root);
  }

  /** Notes that the disk at {@code path} holds the entries of {@code directory}. */
  public void markRecognised(Id directory, VolumePath path, FileStatus status) {
    if ((status.hasUniqueIdentity() || (path.isRoot() && !status.hasChangeTime()))
        && !isRecognised(path, status)) {
      fileSystemIds.recordId(path, status);
    }
    recognisedDisks.put(path, new MountedDirectory(status.identity(), status.mountId()));
    unavailableMountPoints.remove(directory);
  }

  /** Notes that the disk of {@code mountPoint} is not at {@code path}. */
  public void markUnavailable(Id mountPoint, VolumePath path) {
    recognisedDisks.remove(path);
    unavailableMountPoints.add(mountPoint);
  }

  public Set<Id> getUnavailableMountPoints() {
    return Collections.unmodifiableSet(unavailableMountPoints);
  }

  /** Call it when disks may have been exchanged unobserved: the kernel reuses mount IDs. */
  public void clearRecognisedDisks() {
    recognisedDisks.clear();
  }

  /**
   * Returns the path of a branch that held files of a pool and is now absent, or null. The pool
   * itself shows no sign of that: the files just look deleted.
   *
   * @param acceptsLoss whether to forget the absent branches instead
   * @param isHost whether this device is the volume's host, which records the present branches
   */
  @Nullable String findLostBranch(FileStatus root, boolean acceptsLoss, boolean isHost)
      throws IOException {
    if (rootMountId == null || rootMountId != root.mountId()) {
      mounts = fileSystem.listMounts();
      rootMountId = root.mountId();
    }
    for (Map.Entry<VolumePath, VolumeMount> mount : mounts.entrySet()) {
      List<Branch> branches =
          mount.getValue().kind() == VolumeMount.Kind.POOL
              ? fileSystem.listPoolBranches(mount.getKey())
              : null;
      if (branches == null) {
        continue;
      }
      PoolBranches recorded = new PoolBranches(replica, volume, mount.getKey());
      String lost = acceptsLoss ? null : recorded.findLostBranch(branches);
      if (lost != null) {
        return lost;
      }
      if (isHost || acceptsLoss) {
        recorded.recordBranches(branches);
        VolumeOrigins.recordBranchVolumes(replica, volume, branches);
      }
    }
    return null;
  }

  static ByteWriter startKey(Id volume) {
    return LocalKey.VOLUME_MOUNTS.startKey().writeId(volume);
  }

  /** Returns whether the root had {@code mountId} when it was last examined. Thread-safe. */
  public boolean isRootOnMount(long mountId) {
    return Long.valueOf(mountId).equals(rootMountId);
  }
}
