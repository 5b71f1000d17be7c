package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumeMount.Branch;
import hometree.scan.disk.VolumePath;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the mounts in one volume and the branches of its pools, on the scanner's thread. */
public final class VolumeMounts {
  private final KeyValueStore store;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private volatile Map<VolumePath, VolumeMount> mounts = Map.of();
  private @Nullable Long rootMountId;

  VolumeMounts(KeyValueStore store, Id volume, VolumeFileSystem fileSystem) {
    this.store = store;
    this.volume = volume;
    this.fileSystem = fileSystem;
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
    return Stream.concat(previous.keySet().stream(), mounts.keySet().stream())
        .distinct()
        .filter(path -> !Objects.equals(previous.get(path), mounts.get(path)))
        .toList();
  }

  /**
   * Returns the path of a branch that held files of a pool and is now absent, or null. The pool
   * itself shows no sign of that: the files just look deleted.
   *
   * @param acceptsLoss whether to forget the absent branches instead
   */
  @Nullable String findLostBranch(FileStatus root, boolean acceptsLoss) throws IOException {
    if (rootMountId == null || rootMountId != root.mountId()) {
      mounts = fileSystem.listMounts();
      rootMountId = root.mountId();
    }
    for (Map.Entry<VolumePath, VolumeMount> mount : mounts.entrySet()) {
      List<Branch> branches =
          mount.getValue().kind() == VolumeMount.Kind.POOL
              ? fileSystem.listPoolBranches(mount.getKey())
              : null;
      String lost =
          branches == null ? null : compareBranches(mount.getKey(), branches, acceptsLoss);
      if (lost != null) {
        return lost;
      }
    }
    return null;
  }

  private @Nullable String compareBranches(
      VolumePath pool, List<Branch> branches, boolean acceptsLoss) {
    byte[] key = startKey(volume).writeString(pool.toString()).toByteArray();
    List<Branch> recorded = decodeBranches(store.get(key));
    // The roots of two disks can have one identity, so each branch accounts for only one.
    List<Branch> unclaimed = new ArrayList<>(branches);
    List<Branch> displaced = new ArrayList<>(recorded);
    unclaimed.removeAll(recorded);
    displaced.removeAll(branches);
    List<Long> identities = new ArrayList<>(unclaimed.stream().map(Branch::identity).toList());
    for (Branch branch : displaced) {
      if (!identities.remove(Long.valueOf(branch.identity())) && !acceptsLoss) {
        return branch.path();
      }
    }
    // An empty branch may be the mount point of a disk that is about to be mounted.
    List<Branch> occupied = branches.stream().filter(branch -> !branch.isEmpty()).toList();
    if (!occupied.equals(recorded)) {
      store.putDurably(key, encodeBranches(occupied));
    }
    return null;
  }

  private static byte[] encodeBranches(List<Branch> branches) {
    return new ByteWriter()
        .writeList(
            branches,
            (writer, branch) -> writer.writeString(branch.path()).writeLong(branch.identity()))
        .toByteArray();
  }

  private static List<Branch> decodeBranches(byte @Nullable [] value) {
    return value == null
        ? List.of()
        : new ByteReader(value)
            .readList(reader -> new Branch(reader.readString(), reader.readLong(), false));
  }

  private static ByteWriter startKey(Id volume) {
    return KeySpace.SCAN.startKey().writeByte('u').writeId(volume);
  }
}
