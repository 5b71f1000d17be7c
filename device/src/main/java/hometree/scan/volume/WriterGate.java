package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.model.VersionVector;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import hometree.scan.disk.FileStatus;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeStatus.State;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces a single writer per volume: a device records it only if its replica holds every earlier
 * record of it. For the scanner's thread, except where stated. See {@code
 * journal/single-writer.md}.
 */
final class WriterGate {
  /** Two devices that see the same disk would otherwise take it from each other forever. */
  private static final int MAX_CLAIMS = 2;

  private final Replica replica;
  private final RollbackStatus status;
  private final Attachment attachment;
  private final VolumeWriter writer;
  private final Runnable updateBundle;
  private int claimCount;
  private @Nullable Marker awaitedMarker;

  /** Afterwards, an unknown change in this device's name is that of a running clone. */
  private boolean hasBeenCurrent;

  WriterGate(Replica replica, Attachment attachment, VolumeWriter writer, Runnable updateBundle) {
    this.replica = replica;
    status = replica.getRollbackStatus();
    this.attachment = attachment;
    this.writer = writer;
    this.updateBundle = updateBundle;
  }

  /**
   * Throws {@link ScanStoppedException} if the replica may lack records of {@code volume}.
   *
   * @param marker null if the disk at {@code root} is recognised without one
   */
  void requireCurrentReplica(Volume volume, FileStatus root, @Nullable Marker marker) {
    writer.observeMarker(marker);
    String importFailure = isBehind(marker) ? writer.importCommits() : null;
    boolean isBehind = isBehind(marker);
    // A drive's marker names a change before the store has it.
    if (marker != null && isOwn(marker) && !volume.portable()) {
      status.reportMarker(
          attachment.volume(),
          isBehind && !marker.lastChange().isNone()
              ? VersionVector.of(List.of(marker.lastChange()))
              : VersionVector.EMPTY);
    }
    if (hasLostRestriction(marker)) {
      throw startWait(
          "this device was restored, may have lost a `volume edit` that excluded files, and waits for a peer; to scan now, repeat any such edit and",
          volume);
    }
    if (status.delaysScans() && !isAccepted()) {
      throw startWait(
          "this device was restored, and waits for a peer%s; to scan now,"
              .formatted(status.hasPendingLoss() ? describeAwaitedMembers() : ""),
          volume);
    }
    if (marker != null && isBehind) {
      if (!isOwn(marker) && !marker.equals(awaitedMarker)) {
        // Another device may have sent the change to a member since this one last synced with it.
        awaitedMarker = marker;
        status.forgetCaughtUpPeers();
      }
      // This device's own import may have failed for lack of space.
      if (!areChangesLost(marker) || (importFailure != null && isOwn(marker))) {
        throw startWait(
            describeMissingChanges(marker)
                + (canGiveUp(marker) ? describeAwaitedMembers() : "")
                + (importFailure == null ? "" : " (" + importFailure + ")")
                + "; to scan without them,",
            volume);
      }
      writer.requireWritableDrive(root);
      writer.claimVolume(root, false);
    }
    hasBeenCurrent = true;
  }

  /** Makes this device the host of the disk at {@code root}, and requires that it can commit. */
  void requireHost(FileStatus root) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Volume volume =
        Objects.requireNonNull(snapshot.getHousehold().volumes().get(attachment.volume()));
    if (!volume.host().equals(replica.getDeviceId())) {
      boolean isContested = !hasLosingClaim(snapshot);
      if (isContested && claimCount >= MAX_CLAIMS) {
        throw ScanStoppedException.ofUnavailable(
            "device \"%s\" also has this disk attached and scans it; detach it from one of them"
                .formatted(snapshot.getHousehold().getDeviceName(volume.host())));
      }
      try {
        writer.claimVolume(root, false);
      } catch (HometreeException e) {
        // On a full disk the claim does not count, and the saved changes are exported without it.
        updateBundle.run();
        throw e;
      }
      claimCount += isContested ? 1 : 0;
    }
    writer.requireWritableDrive(root);
  }

  /** A claim that won without having seen this device's may be a former host's, and late. */
  private boolean hasLosingClaim(ReplicaSnapshot snapshot) {
    return Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(attachment.volume())))
        .leaves()
        .stream()
        .anyMatch(claim -> snapshot.getAuthor(claim.id()).equals(replica.getDeviceId()));
  }

  void allowClaims() {
    claimCount = 0;
  }

  /** Ends every wait, and makes this device the host of the disk at {@code root}. */
  void acceptDisk(FileStatus root, @Nullable Marker marker) {
    writer.observeMarker(marker);
    writer.importCommits();
    writer.claimVolume(root, true);
    status.markVolumeAccepted(attachment.volume());
  }

  private boolean isAccepted() {
    return status.isVolumeAccepted(attachment.volume());
  }

  /** Returns whether a restore may have undone a restriction of the options. Thread-safe. */
  boolean hasLostRestriction(@Nullable Marker marker) {
    // The marker is no evidence if it is read-only, was restored too, or is another host's.
    return attachment.options().includesAnyClass()
        && ((!isAccepted() && status.isSuspected())
            || (marker != null
                && marker.volume().equals(attachment.volume())
                && isOwn(marker)
                && !replica.getSnapshot().covers(marker.restriction())));
  }

  /** Returns whether neither the writer of {@code marker} nor any member can supply its changes. */
  private boolean areChangesLost(Marker marker) {
    if (!canGiveUp(marker)) {
      return false;
    }
    if (isOwn(marker)
        && (status.isWaived(marker.lastChange())
            || (mayBeUncommitted(marker) && !status.isRestoreOpen()))) {
      return true;
    }
    status.requestCatchUp();
    return status.hasCaughtUpWithAll();
  }

  /** Returns false if the writer of {@code marker} is an active member or a running clone. */
  private boolean canGiveUp(Marker marker) {
    return isOwn(marker)
        ? !hasBeenCurrent
        : mayBeUncommitted(marker)
            || !replica.getSnapshot().getHousehold().isActive(marker.writer());
  }

  /** Earlier versions wrote the marker before a commit, which may then have failed. */
  private static boolean mayBeUncommitted(Marker marker) {
    return marker.lastChange().isNone();
  }

  private String describeAwaitedMembers() {
    String names = status.describeAwaitedMembers();
    return names.isEmpty() ? "" : ", at most until it has synced with " + names;
  }

  private String describeMissingChanges(Marker marker) {
    return isOwn(marker)
        ? "this device has lost its latest records of the volume, and waits for a peer that has them"
        : "this device lacks the latest records that device \"%s\" made of the volume, and waits for a peer that has them"
            .formatted(replica.getSnapshot().getHousehold().getDeviceName(marker.writer()));
  }

  private boolean isBehind(@Nullable Marker marker) {
    return marker != null
        && !marker.isCoveredBy(replica.getSnapshot())
        && !writer.isAheadOfMarker();
  }

  private boolean isOwn(Marker marker) {
    return marker.writer().equals(replica.getDeviceId());
  }

  /** A waiting drive still carries this device's bundle, since the reply to it may end the wait. */
  private ScanStoppedException startWait(String reason, Volume volume) {
    updateBundle.run();
    return new ScanStoppedException(
        State.WAITING, "%s run `hometree volume accept \"%s\"`".formatted(reason, volume.name()));
  }
}
