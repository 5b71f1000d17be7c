package hometree.scan.volume;

import static hometree.scan.status.ScanStoppedException.describeFailure;
import static hometree.scan.status.ScanStoppedException.ofUnavailable;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeStatus.State;
import hometree.scan.volume.RecordedFiles.Comparison;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the disk at a volume's path is that volume, current, and this device's. */
public final class VolumeGuard {
  public static final String REMOVAL_MESSAGE =
      "the household no longer has this volume; restore it or add it again";

  public static final String RECOVERY_MESSAGE =
      "this device is catching up with its peers; the scan starts afterwards";

  public static final String UNWRITABLE_MESSAGE_PREFIX = "cannot write to the drive";
  private static final int MAX_SAMPLED_ENTRIES = 1000;

  private final VolumeMounts mounts;

  private final Replica replica;
  private final Attachment attachment;
  private final VolumeFileSystem fileSystem;
  private final BooleanSupplier isRecovering;
  private final Supplier<@Nullable Baseline> rootBaseline;
  private final DriveBundles bundles;
  private final ForeignScans foreignScans;
  private final VolumeWriter writer;
  private final WriterGate gate;

  /** What last showed the disk to be an old copy, so that a poll need not compare every entry. */
  private RecordedFiles.@Nullable Mismatch mismatch;

  /** The root was accepted, and may have none of the recorded entries until it is scanned. */
  private boolean isAcceptancePending;

  public VolumeGuard(
      Replica replica,
      Attachment attachment,
      VolumeFileSystem fileSystem,
      BooleanSupplier isRecovering,
      DriveBundles bundles,
      Supplier<@Nullable Baseline> rootBaseline) {
    this.rootBaseline = rootBaseline;
    this.replica = replica;
    this.attachment = attachment;
    this.fileSystem = fileSystem;
    this.isRecovering = isRecovering;
    this.bundles = bundles;
    mounts = new VolumeMounts(replica, attachment.volume(), fileSystem);
    foreignScans = new ForeignScans(replica, attachment.volume());
    writer =
        new VolumeWriter(
            replica, attachment, fileSystem, bundles, foreignScans, mounts.getUnconfirmedDisks());
    gate = new WriterGate(replica, attachment, writer, () -> updateBundle(false));
  }

  /**
   * Returns whether the records have entries in {@code directory} and the disk has none of them at
   * {@code path}, which is what an empty mount point or another drive looks like.
   */
  public static boolean lacksAllKnownEntries(
      ReplicaSnapshot snapshot, Id directory, VolumeFileSystem fileSystem, VolumePath path)
      throws IOException {
    IntList rows = Records.listChildRows(snapshot, directory);
    for (int i = 0; i < Math.min(rows.size(), MAX_SAMPLED_ENTRIES); i++) {
      FileName name = new FileName(snapshot.getTable().readData(rows.getInt(i)));
      if (name.isValid() && fileSystem.readStatus(path.resolve(name)) != null) {
        return false;
      }
    }
    return !rows.isEmpty();
  }

  public VolumeMounts getMounts() {
    return mounts;
  }

  public VolumeWriter getWriter() {
    return writer;
  }

  public void requireRecovered() {
    if (isRecovering.getAsBoolean()) {
      throw new ScanStoppedException(State.WAITING, RECOVERY_MESSAGE);
    }
  }

  /**
   * Returns the status of the root, after making this device the volume's host if it was not.
   *
   * @throws ScanStoppedException if the volume must not be scanned
   */
  public FileStatus checkVolume() {
    // Also while recovering: a bundle may hold what a rolled-back replica waits for.
    if (isPortable()) {
      bundles.importBundles(attachment.root());
    }
    requireRecovered();
    // The snapshot is read first: a position reaches the marker before it reaches any replica.
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Volume volume = getVolume(snapshot);
    FileStatus root;
    try {
      root = readRoot();
      checkPools(volume, root, false);
      gate.requireCurrentReplica(volume, root, checkMarker(snapshot, volume, root));
      // The peer that ended a wait may have started a recovery.
      requireRecovered();
    } catch (ScanStoppedException e) {
      allowClaims();
      mounts.clearRecognisedDisks();
      throw e;
    }
    mounts.markRecognised(attachment.volume(), VolumePath.ROOT, root);
    gate.requireHost(root);
    return root;
  }

  /** Records which disk the inodes below {@code root}, a result of {@link #checkVolume}, are on. */
  public void recordDiskSerial(FileStatus root) {
    if (root.hasUniqueIdentity()) {
      VolumeOrigins.tryRecordDiskSerial(replica, attachment.volume(), fileSystem);
    }
  }

  /** Keeps a portable volume's bundle current. Call it after {@link #checkVolume} has succeeded. */
  public void updateBundle(boolean isUrgent) {
    if (isPortable()) {
      bundles.updateBundle(attachment.root(), isUrgent);
    }
  }

  public boolean isPortable() {
    Volume volume = replica.getSnapshot().getHousehold().volumes().get(attachment.volume());
    return volume != null && volume.portable();
  }

  /** Lets this device take the volume from its host again, since the disk may have moved. */
  public void allowClaims() {
    gate.allowClaims();
  }

  /** Makes the disk at the path the current copy of the volume, whatever its marker says. */
  public void acceptDisk() {
    requireRecovered();
    FileStatus root = readRoot();
    checkPools(getVolume(replica.getSnapshot()), root, true);
    if (ManagedFlag.isManaged(replica.getSnapshot(), attachment.volume())) {
      try {
        ManagedFlag.writeFileIfEmpty(fileSystem);
      } catch (IOException e) {
        throw createReadFailure(e);
      }
    }
    gate.acceptDisk(root, readMarker());
    mounts.markRecognised(attachment.volume(), VolumePath.ROOT, root);
    isAcceptancePending = true;
  }

  /** Reports a full pass that has committed the property of every mount point that it saw. */
  public void recordFullPass() {
    writer.setMountPointsRecorded(getMounts().getUnavailableMountPoints().isEmpty());
  }

  /** See {@link ForeignScans#pollArrivals}. */
  public boolean pollForeignScans() {
    return foreignScans.pollArrivals(isRecovering);
  }

  /** Returns whether a restore may have undone a restriction of the options. */
  public boolean hasLostRestriction() throws IOException {
    return gate.hasLostRestriction(Marker.readFrom(fileSystem));
  }

  private Volume getVolume(ReplicaSnapshot snapshot) {
    Volume volume = snapshot.getHousehold().volumes().get(attachment.volume());
    if (volume == null || snapshot.getHousehold().retiredVolumes().contains(attachment.volume())) {
      throw ofUnavailable(REMOVAL_MESSAGE);
    }
    return volume;
  }

  private void checkPools(Volume volume, FileStatus root, boolean acceptsLoss) {
    try {
      String branch =
          mounts.findLostBranch(root, acceptsLoss, volume.host().equals(replica.getDeviceId()));
      if (branch != null) {
        throw ofUnavailable(
            ("the pool lacks its disk %s; mount it, or run `hometree volume accept \"%s\"` if its"
                    + " files are really gone")
                .formatted(branch, volume.name()));
      }
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  /** Returns the marker, or null if the disk is recognised without one. */
  private @Nullable Marker checkMarker(ReplicaSnapshot snapshot, Volume volume, FileStatus root) {
    ScanPosition latest = ScanPosition.findLatest(snapshot, attachment.volume());
    Marker marker = readMarker();
    String remedy = "run `hometree volume accept \"" + volume.name() + "\"`";
    if (marker != null && marker.volume().equals(attachment.volume())) {
      isAcceptancePending = false;
      Volume rootOwner =
          root.identity() == marker.position().rootIdentity()
                  || root.identity() == latest.rootIdentity()
              ? null
              : findVolumeWithRoot(snapshot, root);
      if (rootOwner != null) {
        throw ofUnavailable(
            "%s holds volume \"%s\" with a copy of this volume's marker; mount this volume's drive"
                .formatted(attachment.root(), rootOwner.name()));
      }
      requireSingleTag(snapshot, root, remedy);
      boolean isOutdated = marker.position().compareTo(latest) < 0;
      if (isOutdated && !isCurrentDisk(snapshot, volume, latest, root)) {
        throw new ScanStoppedException(
            State.OLD_COPY,
            ("%s is an old copy of the volume, which device \"%s\" has scanned more recently;"
                    + " attach the current disk, or %s to drop what this copy lacks")
                .formatted(
                    attachment.root(),
                    snapshot.getHousehold().getDeviceName(volume.host()),
                    remedy));
      }
      boolean isForked =
          !isOutdated && marker.hasConcurrentScan(snapshot, root, mounts.hasIndirectStorage());
      if (isForked
          && !(fileSystem.canReplaceMarker()
              && hasAllRecordedEntries(snapshot, Comparison.SIZE_AND_MTIME))) {
        throw new ScanStoppedException(
            State.OLD_COPY,
            ("%s lacks changes that another device found on a copy of the volume; %s on the device"
                    + " with the right copy, which drops what that copy lacks")
                .formatted(attachment.root(), remedy));
      }
      if (!writer.isKnownMarker(marker) || !mounts.isRecognised(VolumePath.ROOT, root)) {
        updateConfirmation(marker, root);
      }
      return isOutdated || isForked
          ? writer.replaceRestoredMarker(marker, isOutdated ? latest : marker.position())
          : marker;
    }
    if (!isRecognisedWithoutMarker(snapshot, latest, root, marker)) {
      throw ofUnavailable(
          "%s does not hold this volume; mount its drive, or %s if the files are really gone"
              .formatted(attachment.root(), remedy));
    }
    return null;
  }

  /** A program may copy the marker before the files, or without some of them. */
  private void updateConfirmation(Marker marker, FileStatus root) {
    Baseline scanned = rootBaseline.get();
    boolean isScannedRoot =
        scanned != null && scanned.identity() == root.identity() && root.hasUniqueIdentity();
    boolean isCopied = isCopied(marker, root);
    if (marker.isUnconfirmed() || (isCopied && !isScannedRoot)) {
      mounts.getUnconfirmedDisks().addDisk(attachment.volume());
    } else if (!isCopied && !marker.writer().equals(replica.getDeviceId())) {
      mounts.getUnconfirmedDisks().removeDisk(attachment.volume());
    }
  }

  private boolean isCopied(Marker marker, FileStatus root) {
    try {
      return marker.isCopied(fileSystem, root);
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  /**
   * Returns whether a copy of another volume has replaced this one's marker with {@code foreign},
   * on a root without an identity. Each of the tag, the serial number, the mount and the sample may
   * fit another disk, and the copy may have removed the tag or the files, so two of them must
   * agree.
   */
  private boolean isOverwrittenDisk(ReplicaSnapshot snapshot, FileStatus root, Marker foreign)
      throws IOException {
    List<String> tags = fileSystem.listMarkerTags();
    String ownTag = attachment.volume().toString();
    if (mounts.hasOtherSerial(root)
        || (!tags.equals(List.of(ownTag)) && !isCopied(foreign, root))) {
      return false;
    }
    boolean isMounted = mounts.isRecognised(VolumePath.ROOT, root);
    boolean hasSerial = mounts.hasRecordedSerial(root);
    long signCount =
        Stream.of(tags.contains(ownTag), hasSerial, isMounted).filter(sign -> sign).count();
    boolean isRecognised =
        signCount > 1
            || (signCount == 1
                && RecordedFiles.matchesDisk(
                    snapshot, attachment.volume(), fileSystem, VolumePath.ROOT)
                && isStillMounted(root));
    if (isRecognised && !isMounted && !hasSerial) {
      // An old copy has the tag and the sample too, and its scan position was lost with the marker.
      if (!hasAllRecordedEntries(snapshot, Comparison.SIZE_AND_MTIME)) {
        return false;
      }
      mounts.getUnconfirmedDisks().addDisk(attachment.volume());
    }
    return isRecognised;
  }

  /** Without a root identity, a disk with the tags of two volumes may be either of them. */
  private void requireSingleTag(ReplicaSnapshot snapshot, FileStatus root, String remedy) {
    if (root.hasUniqueIdentity() || mounts.isRecognised(VolumePath.ROOT, root)) {
      return;
    }
    List<String> tags;
    try {
      tags = fileSystem.listMarkerTags();
    } catch (IOException e) {
      throw createReadFailure(e);
    }
    for (Map.Entry<Id, Volume> other :
        VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).entrySet()) {
      if (!other.getKey().equals(attachment.volume()) && tags.contains(other.getKey().toString())) {
        throw ofUnavailable(
            ("%s may hold volume \"%s\" with a copy of this volume's marker; mount this volume's"
                    + " drive, or %s if this is that drive")
                .formatted(attachment.root(), other.getValue().name(), remedy));
      }
    }
  }

  /** Returns whether a backup was restored over the current root, and has deleted nothing. */
  private boolean isCurrentDisk(
      ReplicaSnapshot snapshot, Volume volume, ScanPosition latest, FileStatus root) {
    return volume.host().equals(replica.getDeviceId())
        && isRecordedRoot(latest, root)
        && fileSystem.canReplaceMarker()
        && isMarkerRestored()
        && hasAllRecordedEntries(snapshot, Comparison.TYPE);
  }

  private boolean hasAllRecordedEntries(ReplicaSnapshot snapshot, Comparison comparison) {
    if (mismatch != null && mismatch.isUnresolved(snapshot, fileSystem, comparison)) {
      return false;
    }
    mismatch = RecordedFiles.findMismatch(snapshot, attachment.volume(), fileSystem, comparison);
    return mismatch == null;
  }

  private boolean isRootIdentityReliable(FileStatus root) {
    try {
      return mounts.isIdentityReliable(VolumePath.ROOT, root);
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  private boolean isMarkerRestored() {
    try {
      return fileSystem.isMarkerRestored();
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  private static @Nullable Volume findVolumeWithRoot(ReplicaSnapshot snapshot, FileStatus root) {
    return VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).entrySet().stream()
        .filter(volume -> isRecordedRoot(ScanPosition.findLatest(snapshot, volume.getKey()), root))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  private static boolean isRecordedRoot(ScanPosition position, FileStatus root) {
    return position.rootIdentity() == root.identity() && root.hasUniqueIdentity();
  }

  private boolean isRecognisedWithoutMarker(
      ReplicaSnapshot snapshot,
      ScanPosition latest,
      FileStatus root,
      @Nullable Marker foreignMarker) {
    boolean isSameRoot = isRecordedRoot(latest, root) && isRootIdentityReliable(root);
    // Disks that were formatted in the same second have one root identity.
    if (isSameRoot && foreignMarker != null && isOtherLocalVolume(snapshot, foreignMarker, root)) {
      return false;
    }
    try {
      if (latest.generation() > 0 && foreignMarker != null && !root.hasUniqueIdentity()) {
        return isOverwrittenDisk(snapshot, root, foreignMarker);
      }
      if (latest.generation() > 0 ? !isSameRoot : isSameRoot) {
        return isSameRoot;
      }
      if (isSameRoot || mounts.isRecognised(VolumePath.ROOT, root)) {
        boolean lacksEntries =
            lacksAllKnownEntries(snapshot, attachment.volume(), fileSystem, VolumePath.ROOT);
        isAcceptancePending &= lacksEntries;
        return !lacksEntries || isAcceptancePending;
      }
      if ((foreignMarker != null && isOtherLocalVolume(snapshot, foreignMarker, root))
          || !RecordedFiles.matchesDisk(snapshot, attachment.volume(), fileSystem, VolumePath.ROOT)
          || !(RecordedFiles.hasFiles(snapshot, attachment.volume())
              || matchesRecordsWithoutFiles(snapshot, latest, root))
          || !isStillMounted(root)) {
        return false;
      }
      mounts.getUnconfirmedDisks().addDisk(attachment.volume());
      return true;
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  /** A probe holds no root, so its sample may be from a disk that has replaced {@code root}. */
  private boolean isStillMounted(FileStatus root) {
    FileStatus current = readRoot();
    return current.identity() == root.identity() && current.mountId() == root.mountId();
  }

  /**
   * Every disk has half of an empty sample, so this one must have nothing else either, unless the
   * process ended before the first scan.
   */
  private boolean matchesRecordsWithoutFiles(
      ReplicaSnapshot snapshot, ScanPosition latest, FileStatus root) throws IOException {
    return (root.identity() == latest.rootIdentity()
            || (!root.hasUniqueIdentity() && !fileSystem.canReplaceMarker()))
        && !(rootBaseline.get() != null
            && RecordedFiles.hasUnrecordedEntry(snapshot, attachment.volume(), fileSystem));
  }

  /**
   * Returns whether {@code marker} was written to this very root, for a volume that can be here.
   */
  private boolean isOtherLocalVolume(ReplicaSnapshot snapshot, Marker marker, FileStatus root) {
    Volume other = VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).get(marker.volume());
    return other != null
        && (other.portable() || other.host().equals(replica.getDeviceId()))
        && marker.position().rootIdentity() == root.identity()
        // All FAT roots have one identity, so a read-only backup has that of its source's marker.
        && (root.hasUniqueIdentity() || fileSystem.canReplaceMarker());
  }

  private FileStatus readRoot() {
    try {
      FileStatus root = fileSystem.readStatus(VolumePath.ROOT);
      if (root == null || !root.isDirectory()) {
        throw ofUnavailable(attachment.root() + " is missing; plug in or mount its drive");
      }
      return root;
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  private @Nullable Marker readMarker() {
    try {
      return Marker.readFrom(fileSystem);
    } catch (IOException e) {
      throw createReadFailure(e);
    }
  }

  private ScanStoppedException createReadFailure(IOException failure) {
    return new ScanStoppedException(
        "cannot read %s: %s; check the drive and its permissions"
            .formatted(attachment.root(), describeFailure(failure)),
        failure);
  }
}
