package hometree.scan.diff;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.commit.EditBatch;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Directory;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import hometree.scan.status.ScanReport;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.volume.VolumeGuard;
import hometree.scan.watch.DirtyPaths;
import hometree.scan.watch.VolumeWatcher;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all passes over one volume share.
 *
 * @param unlistedDirectories those whose new change stamp is recorded, but not yet their entries
 */
public record ScanContext(
    Replica replica,
    ScanEnvironment environment,
    Id volume,
    VolumeFileSystem fileSystem,
    VolumeGuard guard,
    BaselineTable baselines,
    IdentityLookup identities,
    WallClockHistory clockHistory,
    AssumedSaves assumedSaves,
    EditBatch batch,
    DirtyPaths dirtyPaths,
    Set<Id> unlistedDirectories,
    UnscannedCopies unscannedCopies,
    HashedFileSweep hashedFileSweep,
    VolumeWatcher watcher,
    ScanReport report) {

  public ReplicaSnapshot getSnapshot() {
    return replica.getSnapshot();
  }

  public boolean isPortable() {
    return guard.isPortable();
  }

  /** Returns whether the volume's record names this device as its host. */
  public boolean isHostedHere() {
    Volume record = getSnapshot().getHousehold().volumes().get(volume);
    return record != null && record.host().equals(replica.getDeviceId());
  }

  /** Returns the path of {@code id} if it is on this volume, else null. */
  public @Nullable VolumePath findPath(Id id) {
    return Records.findPath(getSnapshot(), volume, id);
  }

  /** Returns the status at {@code path}, or null if nothing is there or it cannot be read. */
  public @Nullable FileStatus tryReadStatus(VolumePath path) {
    return fileSystem.tryReadStatus(path);
  }

  /** Returns the directory {@code id} if the disk has it where its record says, else null. */
  public @Nullable Directory openDirectory(Id id) {
    if (id.equals(volume)) {
      FileStatus root = guard.checkVolume();
      Baseline baseline = baselines.find(id);
      boolean isCopy = baseline == null || baseline.identity() != root.identity();
      return new Directory(null, VolumePath.ROOT, root, isCopy, id);
    }
    Revision winner = Records.findLiveWinner(getSnapshot(), id);
    VolumePath path = findPath(id);
    Baseline baseline = baselines.find(id);
    if (winner == null || winner.body().type() != RecordType.DIRECTORY) {
      return null;
    }
    FileStatus status = path == null ? null : tryReadStatus(path);
    return path == null
            || status == null
            || baseline == null
            || baseline.identity() != status.identity()
            || (!status.hasUniqueIdentity()
                && (isOnUnavailableDisk(path) || guard.getMounts().isRemounted(path, status)))
        ? null
        : new Directory(null, path, status, false, id);
  }

  private boolean isOnUnavailableDisk(VolumePath path) {
    return guard.getMounts().getUnavailableMountPoints().stream()
        .filter(mountPoint -> !Records.isDeleted(getSnapshot(), mountPoint))
        .map(this::findPath)
        .filter(Objects::nonNull)
        .anyMatch(prefix -> Collections.indexOfSubList(path.getNames(), prefix.getNames()) == 0);
  }

  /**
   * Returns whether the records below {@code directory} include Devices/HOST/VOLUME of this very
   * volume: version 0.1.0 made such records from a mount of the tree, and they are no drive's.
   */
  public boolean mirrorsHousehold(Id directory) {
    Household household = getSnapshot().getHousehold();
    Volume record = household.volumes().get(volume);
    if (record == null) {
      return false;
    }
    List<FileName> names =
        Stream.of("Devices", household.getDeviceName(record.host()), record.name())
            .map(FileName::of)
            .toList();
    return new PathResolver(getSnapshot(), volume).resolvePrefix(directory, names).nameCount()
        == names.size();
  }

  /**
   * Queues the other hard links of {@code file}: a write is notified only under the name it used.
   */
  public void recheckHardLinks(Id file) {
    Baseline baseline = baselines.find(file);
    if (baseline != null) {
      recheckLinksOnAllVolumes(baseline.identity(), file);
    }
  }

  /** As {@link #recheckHardLinks(long, Id)}, for every volume of this device. */
  void recheckLinksOnAllVolumes(long identity, Id file) {
    recheckHardLinks(identity, file);
    identities.recheckOtherVolumes(volume, identity);
  }

  /** Queues this volume's outdated links to the inode {@code identity}, except {@code file}. */
  public void recheckHardLinks(long identity, Id file) {
    for (Id link : baselines.findByIdentity(identity)) {
      VolumePath path = link.equals(file) ? null : findPath(link);
      Revision winner = path == null ? null : Records.findLiveWinner(getSnapshot(), link);
      FileStatus status = path == null || winner == null ? null : tryReadStatus(path);
      if (path == null || winner == null || status == null || status.isDirectory()) {
        continue;
      }
      if (status.size() != winner.body().size()
          || status.modifiedMillis() != winner.body().modifiedMillis()) {
        dirtyPaths.onFileWritten(path);
      } else if (mayHaveOutdatedHash(winner, status)) {
        dirtyPaths.onEntryChanged(path);
      }
    }
  }

  /** Queues {@code file} if its mount is in {@code mountPoints} and its record may be outdated. */
  void recheckLinkedFile(Id file, Set<VolumePath> mountPoints) {
    Baseline baseline = baselines.find(file);
    VolumePath path = baseline == null ? null : findPath(file);
    Revision winner = path == null ? null : Records.findLiveWinner(getSnapshot(), file);
    if (baseline == null
        || path == null
        || winner == null
        || winner.body().type() != RecordType.FILE
        || !mountPoints.contains(guard.getMounts().findMountPoint(path))) {
      return;
    }
    FileStatus status = tryReadStatus(path);
    if (status != null
        && (status.identity() == baseline.identity() || !status.hasUniqueIdentity())
        && (status.size() != winner.body().size()
            || status.modifiedMillis() != winner.body().modifiedMillis()
            || mayHaveOutdatedHash(winner, status))) {
      dirtyPaths.onEntryChanged(path);
    }
  }

  /** A write that keeps the size and mtime shows only in the ctime. */
  private boolean mayHaveOutdatedHash(Revision file, FileStatus status) {
    ReplicaSnapshot snapshot = getSnapshot();
    Id id = file.key().subject();
    Baseline baseline = baselines.find(id);
    return baseline != null
        && status.hasChangeTime()
        && baseline.changeStamp() != status.changeStamp()
        && (Digests.findDigest(snapshot, id, file.contentVersion()) != null
            || Fingerprint.findCurrent(snapshot, Records.findRow(snapshot, id)) != null);
  }

  public void reportUnreadable(VolumePath path, IOException failure) {
    unscannedCopies.queuePath(path);
    report.addProblem(
        path,
        "cannot read it: %s; its entries stay listed until it is readable again"
            .formatted(ScanStoppedException.describeFailure(failure)));
  }

  public void reportUnmounted(VolumePath path) {
    report.addProblem(
        path,
        "its drive is not mounted; mount it, or run `hometree volume accept NAME` to drop"
            + " its entries");
  }
}
