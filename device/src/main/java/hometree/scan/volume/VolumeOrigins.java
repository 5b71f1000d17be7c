package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumeMount.Branch;
import hometree.scan.disk.VolumePath;
import hometree.tree.copies.InodeEvidence;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Records which volumes may share a disk whose inode numbers cannot show that. */
public final class VolumeOrigins {
  private VolumeOrigins() {}

  /**
   * Records what encloses {@code directory}, whose file with {@code status} has no unique identity.
   * It must precede the fingerprints of that directory's files.
   *
   * @param findMounted returns another volume's file system if its root has its marker now
   */
  public static void recordMarkers(
      Replica replica,
      Id volume,
      VolumeFileSystem fileSystem,
      VolumePath directory,
      FileStatus status,
      Function<Id, @Nullable VolumeFileSystem> findMounted)
      throws IOException {
    Set<String> origins = listMarkedVolumes(fileSystem, directory);
    if (status.hasChangeTime()) {
      recordDiskSerial(replica, volume, fileSystem);
      Id disk =
          origins.contains(volume.toString())
              ? identifyDisk(replica, volume, fileSystem, findMounted)
              : null;
      if (disk == null) {
        recordEvidence(replica, volume, InodeEvidence.INEXACT);
      } else {
        recordEvidence(replica, volume, InodeEvidence.INEXACT_WHOLE_DISK, disk);
      }
    } else if (origins.isEmpty()) {
      origins.add(Id.NONE.toString());
    }
    addOrigins(replica, volume, origins);
  }

  /** Records {@link Fields#DISK_SERIAL} of {@code fileSystem}, which must hold {@code volume}. */
  public static void tryRecordDiskSerial(Replica replica, Id volume, VolumeFileSystem fileSystem) {
    try {
      recordDiskSerial(replica, volume, fileSystem);
    } catch (IOException | HometreeException e) {
      // A volume stays readable on a full state disk.
      LoggerFactory.getLogger(VolumeOrigins.class)
          .debug("cannot record the disk serial of volume {}: {}", volume, e.toString());
    }
  }

  private static void recordDiskSerial(Replica replica, Id volume, VolumeFileSystem fileSystem)
      throws IOException {
    long serial = findBlockDevice(fileSystem).isEmpty() ? 0 : fileSystem.readDiskSerial();
    if (serial != InodeEvidence.findDiskSerial(replica.getSnapshot(), volume)) {
      RecordKey key = new RecordKey(volume, Fields.DISK_SERIAL);
      replica.write(
          transaction -> transaction.putResolved(key, Body.ofText(Long.toHexString(serial))));
    }
  }

  /** Returns the result for {@link InodeEvidence#findDisk}, or null if nothing proves one. */
  private static @Nullable Id identifyDisk(
      Replica replica,
      Id volume,
      VolumeFileSystem fileSystem,
      Function<Id, @Nullable VolumeFileSystem> findMounted) {
    String blockDevice = findBlockDevice(fileSystem);
    if (blockDevice.isEmpty() && !fileSystem.isWholeDisk()) {
      return null;
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    boolean isRecorded = InodeEvidence.findObserver(snapshot, volume) != null;
    Set<Id> disks = new HashSet<>();
    if (isRecorded) {
      disks.add(InodeEvidence.findDisk(snapshot, volume));
    }
    Set<Id> others = new TreeSet<>(VolumeRetirement.listRestorableVolumes(snapshot).keySet());
    others.addAll(VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).keySet());
    others.removeIf(
        other -> !replica.getDeviceId().equals(InodeEvidence.findObserver(snapshot, other)));
    for (Id other : others) {
      VolumeFileSystem mounted = findMounted.apply(other);
      if (mounted == null && !isRecorded) {
        return null; // The absent disk may be this one, after the deletion of a marker.
      }
      if (mounted != null
          && !blockDevice.isEmpty()
          && blockDevice.equals(findBlockDevice(mounted))) {
        disks.add(InodeEvidence.findDisk(snapshot, other));
      }
    }
    return disks.size() > 1 ? null : disks.stream().findAny().orElse(volume);
  }

  /** Returns the block device that holds all of {@code fileSystem}, or an empty string. */
  private static String findBlockDevice(VolumeFileSystem fileSystem) {
    Map<VolumePath, VolumeMount> mounts = fileSystem.listMounts();
    VolumeMount root = mounts.get(VolumePath.ROOT);
    return root != null && mounts.size() == 1 && root.kind() == VolumeMount.Kind.LOCAL
        ? root.blockDevice()
        : "";
  }

  /** Returns whether {@code volume} has had a file without a ctime that no marker enclosed. */
  static boolean isUnmarked(ReplicaSnapshot snapshot, Id volume) {
    return listOrigins(snapshot, volume).contains(Id.NONE.toString());
  }

  static List<String> listOrigins(ReplicaSnapshot snapshot, Id volume) {
    Revision property = snapshot.findWinner(new RecordKey(volume, Fields.ORIGIN));
    return property == null ? List.of() : List.of(property.body().decodeText().split(" ", -1));
  }

  /**
   * Connects {@code volume} with this device's volumes on the {@code branches} of its pool. A file
   * changes its branch, and so its inode, without a notification from the pool.
   */
  static void recordBranchVolumes(Replica replica, Id volume, List<Branch> branches) {
    AttachmentRecords attachments = new AttachmentRecords(replica);
    Set<String> origins = new TreeSet<>();
    for (Id other :
        VolumeRegistrar.listActiveVolumes(replica.getSnapshot().getHousehold()).keySet()) {
      Attachment attachment = other.equals(volume) ? null : attachments.findAttachment(other);
      if (attachment != null
          && branches.stream().anyMatch(branch -> overlapsBranch(attachment.root(), branch))) {
        origins.add(other.toString());
      }
    }
    if (!origins.isEmpty()) {
      recordEvidence(replica, volume, InodeEvidence.INEXACT);
      addOrigins(replica, volume, origins);
    }
  }

  /** Returns the IDs in the markers that enclose {@code directory}. */
  static Set<String> listMarkedVolumes(VolumeFileSystem fileSystem, VolumePath directory)
      throws IOException {
    Set<String> volumes = new TreeSet<>();
    for (byte[] content : fileSystem.readEnclosingMarkers(directory)) {
      Marker marker = Marker.parseContent(content);
      if (marker != null) {
        volumes.add(marker.volume().toString());
      }
    }
    return volumes;
  }

  /** {@link InodeEvidence#INEXACT} is final, since it counts the fewest copies. */
  static void recordEvidence(Replica replica, Id volume, InodeEvidence evidence) {
    recordEvidence(replica, volume, evidence, Id.NONE);
  }

  private static void recordEvidence(Replica replica, Id volume, InodeEvidence evidence, Id disk) {
    InodeEvidence recorded = InodeEvidence.findRecorded(replica.getSnapshot(), volume);
    if (recorded != evidence && recorded != InodeEvidence.INEXACT) {
      RecordKey key = new RecordKey(volume, Fields.INODE_EVIDENCE);
      Body body = Body.of(RecordType.PROPERTY, disk, Body.ofText(evidence.name()).data());
      replica.write(transaction -> transaction.putResolved(key, body));
    }
  }

  public static boolean overlapsBranch(Path root, Branch branch) {
    String rootPrefix = root.getParent() == null ? "/" : root + "/";
    String branchPrefix = branch.path() + "/";
    return rootPrefix.startsWith(branchPrefix) || branchPrefix.startsWith(rootPrefix);
  }

  static void addOrigins(Replica replica, Id volume, Set<String> origins) {
    origins.remove(volume.toString());
    RecordKey key = new RecordKey(volume, Fields.ORIGIN);
    List<String> recorded = listOrigins(replica.getSnapshot(), volume);
    if (!recorded.containsAll(origins)) {
      origins.addAll(recorded);
      replica.write(transaction -> transaction.put(key, Body.ofText(String.join(" ", origins))));
    }
  }
}
