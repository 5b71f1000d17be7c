package hometree.scan.volume;

import static hometree.model.ErrorCode.ALREADY_EXISTS;
import static hometree.model.ErrorCode.INVALID_REQUEST;
import static hometree.model.ErrorCode.REPLICA_BEHIND;
import static java.util.Objects.requireNonNull;

import hometree.codec.BodyCodec;
import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExcludedDirectory;
import hometree.scan.status.IgnoreOptions;
import hometree.tree.column.Names;
import hometree.tree.copies.InodeEvidence;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a directory being added is a volume that the household knows, and records it. */
public final class VolumeRegistrar {
  /** Every member keeps all volumes on its heap, removed ones included. */
  public static final int MAX_VOLUMES = 10_000;

  static final int MAX_NAME_BYTES = 255;

  /** Messages name this file, because its directory may also hold bundles. */
  public static final String MARKER_FILE = VolumeFileSystem.MARKER_DIRECTORY + "/volume";

  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final Household household;
  private final VolumeFileSystem fileSystem;
  private final FileStatus root;
  private final Volume requested;
  private final boolean isManaged;

  public VolumeRegistrar(
      Replica replica,
      VolumeFileSystem fileSystem,
      FileStatus root,
      String name,
      boolean portable,
      boolean isManaged) {
    this.isManaged = isManaged;
    this.replica = replica;
    this.snapshot = replica.getSnapshot();
    this.household = snapshot.getHousehold();
    this.fileSystem = fileSystem;
    this.root = root;
    this.requested = new Volume(validateName(name), replica.getDeviceId(), portable);
  }

  /** Returns the volumes that are not retired. */
  public static Map<Id, Volume> listActiveVolumes(Household household) {
    Map<Id, Volume> volumes = new TreeMap<>(household.volumes());
    volumes.keySet().removeAll(household.retiredVolumes());
    return volumes;
  }

  static boolean isSameName(String first, String second) {
    return Names.foldText(first.strip()).equals(Names.foldText(second.strip()));
  }

  /**
   * Returns the volume to adopt, or null for a new one. A marked directory under another name is a
   * new volume if it is a copy, such as a backup, of a fixed disk that an active device has.
   *
   * @param isNameChosen false if no person has chosen the name, so that an equal one shows no
   *     intent to replace another device's disk with a copy
   */
  public @Nullable Id findKnownVolume(boolean isNameChosen) throws IOException {
    Map<Id, Volume> volumes = listActiveVolumes(household);
    Marker marker = Marker.readFrom(fileSystem);
    // A backup program may have replaced this directory's marker with that of its source.
    for (Map.Entry<Id, Volume> volume : volumes.entrySet()) {
      if (isSameName(volume.getValue().name(), requested.name())
          && isOwnRoot(volume.getKey(), volume.getValue())) {
        return volume.getKey();
      }
    }
    if (marker != null) {
      requireSynced(marker);
      Volume marked = volumes.get(marker.volume());
      boolean isRequested =
          marked != null
              && isSameName(marked.name(), requested.name())
              && (isNameChosen
                  || !marker.isCopied(fileSystem, root)
                  || (!marked.portable() && hasOrHadThisDevicesName(marked.host())));
      if (marked != null
          && (isTransferable(marked, isRequested) || isOwnRoot(marker.volume(), marked))) {
        requireCurrentOrSameName(marker, marked);
        requireOriginalOrSameName(marked, isRequested);
        return marker.volume();
      }
    }
    for (Map.Entry<Id, Volume> volume : volumes.entrySet()) {
      ScanPosition position = ScanPosition.findLatest(snapshot, volume.getKey());
      if (position.generation() == 0
          && ((isSameRoot(position)
                  && isTransferable(
                      volume.getValue(), isSameName(volume.getValue().name(), requested.name())))
              || isOwnRoot(volume.getKey(), volume.getValue())
              || isSameUnmarkedDisk(volume.getKey(), volume.getValue()))) {
        return volume.getKey();
      }
    }
    return null;
  }

  /** Attaches {@code volume}. Its scanner becomes the host once it has checked the marker. */
  public Attachment adoptVolume(
      Id volume, Path path, IgnoreOptions options, List<ExcludedDirectory> excluded)
      throws IOException {
    Volume known = requireNonNull(household.volumes().get(volume));
    boolean wasManaged = ManagedFlag.isManaged(snapshot, volume);
    if (isManaged && !wasManaged) {
      throw new HometreeException(
          ALREADY_EXISTS,
          "%s is the ordinary volume \"%s\", in which hometree never writes; choose an empty directory"
              .formatted(path, known.name()));
    }
    // A portable volume that keeps its name keeps its path, and may be refused under any other.
    if (!known.portable() || !isSameName(known.name(), requested.name())) {
      requireFreeName(volume);
    }
    Volume renamed =
        new Volume(requested.name(), known.host(), known.portable() || requested.portable());
    if (isManaged && !ManagedFlag.hasFile(fileSystem)) {
      ManagedFlag.restoreFile(fileSystem);
    }
    Attachment attachment =
        new Attachment(volume, path, wasManaged ? IgnoreOptions.INCLUDE_ALL : options);
    return replica.write(transaction -> {
      if (!renamed.equals(known)) {
        transaction.put(RecordKey.ofEntity(volume), BodyCodec.encodeVolume(renamed));
      }
      ExcludedDirectory.addAll(transaction, volume, excluded);
      if (!wasManaged) {
        SharedClasses.updateLimit(transaction, volume, options::uniteWith, /* hasDisk= */ true);
      }
      return new AttachmentRecords(replica).writeAttachment(transaction, attachment);
    });
  }

  /** {@code isMounted} tests whether a volume's root on this device has its marker now. */
  public Attachment createVolume(
      Path path, IgnoreOptions options, List<ExcludedDirectory> excluded, Predicate<Id> isMounted)
      throws IOException {
    requireFreeName(Id.NONE);
    if (household.volumes().size() >= MAX_VOLUMES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a household has at most %d volumes, removed ones included: move the files into an existing volume"
              .formatted(MAX_VOLUMES));
    }
    if (isManaged) {
      ManagedFlag.writeFile(fileSystem, path);
    } else {
      ManagedFlag.deleteFile(fileSystem);
    }
    Body origin = findOrigin();
    boolean mayHaveOtherDriver =
        origin != null
            && fileSystem.isMarkerOnSameDisk(root)
            && !hasCopiedReleasedMarker(isMounted);
    DeviceId device = replica.getDeviceId();
    Attachment attachment =
        replica.write(transaction -> {
          Id volume = transaction.create(BodyCodec.encodeVolume(requested));
          transaction.put(
              ScanPosition.createKey(volume, device),
              new ScanPosition(0, root.identity()).encodeBody(/* areMountPointsRecorded= */ true));
          if (isManaged) {
            transaction.put(new RecordKey(volume, Fields.MANAGED), Body.ofText(""));
          }
          ExcludedDirectory.addAll(transaction, volume, excluded);
          if (origin != null) {
            transaction.put(new RecordKey(volume, Fields.ORIGIN), origin);
          }
          if (mayHaveOtherDriver) {
            transaction.put(
                new RecordKey(volume, Fields.INODE_EVIDENCE),
                Body.ofText(InodeEvidence.INEXACT.name()));
          }
          return new AttachmentRecords(replica)
              .writeAttachment(transaction, new Attachment(volume, path, options));
        });
    Marker marker = new Marker(attachment.volume(), new ScanPosition(1, root.identity()), device);
    if (marker.tryWriteTo(fileSystem) && !root.hasUniqueIdentity()) {
      recordPosition(marker);
    }
    return attachment;
  }

  /** Makes the guard require {@code marker}, which alone tells this root from one of its kind. */
  private void recordPosition(Marker marker) {
    RecordKey key = ScanPosition.createKey(marker.volume(), marker.writer());
    Body position = marker.position().encodeBody(/* areMountPointsRecorded= */ true);
    try {
      replica.write(transaction -> transaction.put(key, position));
    } catch (HometreeException reportedByTheFirstScan) {
      // The volume exists, and its scanner records a position once the store accepts writes.
    }
  }

  /** Returns whether the request may take {@code volume} from its host. */
  private boolean isTransferable(Volume volume, boolean isRequestedByName) {
    return volume.portable()
        || isRequestedByName
        || household.retiredDevices().contains(volume.host());
  }

  /** On another device an equal root proves nothing: a cloned disk or a snapshot has one too. */
  private boolean isOwnRoot(Id id, Volume volume) {
    return hasOrHadThisDevicesName(volume.host())
        && isSameRoot(ScanPosition.findLatest(snapshot, id));
  }

  /**
   * Returns the value of {@link Fields#ORIGIN} for a new volume, or null if the disk is unmarked or
   * its marker is evidently a copy.
   */
  private @Nullable Body findOrigin() throws IOException {
    Marker marker = Marker.readFrom(fileSystem);
    if (marker == null || hasCopiedInodeNumber(marker)) {
      return null;
    }
    Revision inherited = snapshot.findWinner(new RecordKey(marker.volume(), Fields.ORIGIN));
    return inherited != null ? inherited.body() : Body.ofText(marker.volume().toString());
  }

  private boolean isSameRoot(ScanPosition position) {
    return root.hasUniqueIdentity() && position.rootIdentity() == root.identity();
  }

  /** A read-only disk is recognised by its name and by its files. */
  private boolean isSameUnmarkedDisk(Id id, Volume volume) throws IOException {
    boolean mayBeHere = volume.portable() || hasOrHadThisDevicesName(volume.host());
    return mayBeHere
        && isSameName(volume.name(), requested.name())
        && RecordedFiles.matchesDisk(snapshot, id, fileSystem, VolumePath.ROOT);
  }

  /** A join renames an earlier member with the same name to NAME-old or NAME-old-NUMBER. */
  private boolean hasOrHadThisDevicesName(DeviceId device) {
    String ownName = household.getDeviceName(requested.host());
    String name = household.getDeviceName(device);
    return isSameName(name, ownName)
        || isSameName(name.replaceFirst("-old(-[0-9]+)?$", ""), ownName);
  }

  /** Under the volume's own name an old copy is attached, so that it can be accepted. */
  private void requireCurrentOrSameName(Marker marker, Volume volume) {
    if (!isSameName(volume.name(), requested.name())
        && marker.position().compareTo(ScanPosition.findLatest(snapshot, marker.volume())) < 0) {
      throw new HometreeException(
          ALREADY_EXISTS,
          ("the directory is an old copy of volume \"%s\"; delete its file %s to add it as a new"
                  + " volume, or add it under that name and run `hometree volume accept`")
              .formatted(volume.name(), MARKER_FILE));
    }
  }

  /**
   * A backup would otherwise rename a portable volume, and make its drive an old copy. Only the
   * name shows the intent: a block-level clone equals the drive.
   */
  private void requireOriginalOrSameName(Volume volume, boolean isRequestedByName) {
    if (volume.portable() && !isRequestedByName) {
      throw new HometreeException(
          ALREADY_EXISTS,
          ("the directory holds portable volume \"%s\" or a copy of it; add it under that name, or"
                  + " delete the file %s from a copy to add that as a new volume")
              .formatted(volume.name(), MARKER_FILE));
    }
  }

  /**
   * A marker of 0.2.0 has no inode number. It is a copy if its volume is mounted elsewhere, has
   * been scanned since, or was last scanned before the marker's directory existed.
   */
  private boolean hasCopiedReleasedMarker(Predicate<Id> isMounted) throws IOException {
    Marker marker = Marker.readFrom(fileSystem);
    if (marker == null || !marker.generations().isEmpty() || !root.hasUniqueIdentity()) {
      return false;
    }
    Revision scan = snapshot.findWinner(ScanPosition.createKey(marker.volume(), marker.writer()));
    return isMounted.test(marker.volume())
        || marker.position().compareTo(ScanPosition.findLatest(snapshot, marker.volume())) < 0
        || (scan != null
            && marker.position().equals(ScanPosition.decodeBody(scan.body()))
            && fileSystem.isMarkerDirectoryCreatedAfter(scan.timestamp()));
  }

  private boolean hasCopiedInodeNumber(Marker marker) throws IOException {
    return !VolumeOrigins.listMarkedVolumes(fileSystem, VolumePath.ROOT)
        .contains(marker.volume().toString());
  }

  /** An unknown volume in this device's own marker is lost only if a peer lacks it too. */
  private void requireSynced(Marker marker) {
    if (snapshot.covers(marker.volume()) || !household.isActive(marker.writer())) {
      return;
    }
    if (!marker.writer().equals(replica.getDeviceId())) {
      throw new HometreeException(
          REPLICA_BEHIND,
          ("device \"%s\" added this disk, and this device has not synced with it since; connect"
                  + " them first, or delete the disk's file %s to add it as a new volume")
              .formatted(household.getDeviceName(marker.writer()), MARKER_FILE));
    }
    if (household.getActiveMembers().size() > 1 && !replica.getRollbackStatus().isKnown()) {
      throw new HometreeException(
          REPLICA_BEHIND,
          ("this device has lost its records of this disk; sync with another device or import a"
                  + " bundle exported with --all, or delete the disk's file %s to add it as a new volume")
              .formatted(MARKER_FILE));
    }
  }

  private void requireFreeName(Id self) {
    boolean isVolumeName =
        listActiveVolumes(household).entrySet().stream()
            .filter(other -> !other.getKey().equals(self))
            .map(Map.Entry::getValue)
            .anyMatch(other ->
                isSameName(other.name(), requested.name())
                    && (other.host().equals(requested.host())
                        || (other.portable() && requested.portable())));
    boolean isDeviceName =
        requested.portable()
            && household.getActiveMembers().stream()
                .anyMatch(member -> isSameName(member.name(), requested.name()));
    if (isVolumeName || isDeviceName) {
      throw new HometreeException(
          ALREADY_EXISTS,
          "another %s is named \"%s\"; choose a different name"
              .formatted(isVolumeName ? "volume" : "device", requested.name()));
    }
  }

  private static String validateName(String text) {
    String name = text.strip();
    if (!FileName.of(name).isValid()
        || name.chars().anyMatch(Character::isISOControl)
        || !StandardCharsets.UTF_8.newEncoder().canEncode(name)
        || FileName.of(name).bytes().length > MAX_NAME_BYTES) {
      throw new HometreeException(
          INVALID_REQUEST,
          "a volume name has 1 to %d bytes, no \"/\" or control character, and is not \".\" or \"..\""
              .formatted(MAX_NAME_BYTES));
    }
    return name;
  }
}
