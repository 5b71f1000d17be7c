package hometree.scan.diff;

import static hometree.scan.baseline.Baseline.MOUNT_POINT;
import static hometree.scan.baseline.Baseline.NEEDS_CAPTURE_DATE;
import static hometree.scan.baseline.Baseline.UNVERIFIED;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.commit.EditBatch.Content;
import hometree.scan.disk.FileStatus;
import hometree.scan.media.CaptureDatePass;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.RecordedPermissions;
import hometree.scan.record.Records;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings one record and its baseline up to date with the entry that it has been matched to. */
public final class EntryRecorder {
  private static final int READ_BITS = 0444;
  private static final int READ_AND_EXECUTE_BITS = 0555;

  private final ScanContext context;
  private final Findings findings;
  private final boolean acceptsDisk;
  private final boolean isFullPass;

  /** With {@code acceptsDisk}, a directory that looks unmounted is scanned like any other. */
  EntryRecorder(ScanContext context, Findings findings, boolean acceptsDisk, boolean isFullPass) {
    this.context = context;
    this.findings = findings;
    this.acceptsDisk = acceptsDisk;
    this.isFullPass = isFullPass;
  }

  /** Returns whether {@code winner} is live and has the directory and name of {@code entry}. */
  static boolean isAt(Revision winner, DiskEntry entry) {
    Body body = winner.body();
    return !body.deleted()
        && Objects.equals(body.parent(), entry.directory().findId())
        && Arrays.equals(body.data(), entry.name().bytes());
  }

  /**
   * Gives a new content version to each of {@code files} that is not proven to have its old one.
   */
  public static void renewUnverifiedContent(ScanContext context, List<Id> files) {
    context.batch().commit();
    files.forEach(file -> addRenewalIfUnverified(context, file));
    context.batch().commit();
  }

  private static void addRenewalIfUnverified(ScanContext context, Id file) {
    Revision winner = Records.findLiveWinner(context.getSnapshot(), file);
    Baseline baseline = context.baselines().find(file);
    if (winner == null
        || baseline == null
        || !baseline.isBoundTo(winner.id())
        || !baseline.hasFlag(UNVERIFIED)
        || isAbsent(context, file)) {
      return;
    }
    Body old = winner.body();
    Body renewed =
        new Body(
            old.type(),
            false,
            old.parent(),
            old.data(),
            old.size(),
            readModifiedMillis(context, file, old, baseline),
            old.takenSeconds(),
            Id.NONE);
    boolean mayHoldDate = CaptureDatePass.mayHoldDate(old.decodeText(), old.size());
    Baseline verified =
        baseline.withoutFlag(UNVERIFIED).withFlag(mayHoldDate ? NEEDS_CAPTURE_DATE : 0);
    context.batch().reviseRecord(file, renewed, verified);
  }

  /** A new content version of an absent file would have no bytes, and outdate its backup. */
  private static boolean isAbsent(ScanContext context, Id file) {
    Records.Location location = Records.findLocation(context.getSnapshot(), file);
    try {
      return location != null && context.fileSystem().readStatus(location.path()) == null;
    } catch (IOException e) {
      return false; // A file that cannot be examined may have been written.
    }
  }

  /** Marks those of {@code files} as verified that still have the baseline they were hashed at. */
  public static void confirmVersions(ScanContext context, List<UnverifiedFile> files) {
    context.batch().commit();
    for (UnverifiedFile file : files) {
      if (file.baseline().equals(context.baselines().find(file.id()))) {
        context.batch().putBaseline(file.id(), file.baseline().withoutFlag(UNVERIFIED));
      }
    }
    context.batch().commit();
  }

  /** Makes the next check of {@code file} replace {@code contentVersion}, if it still has that. */
  public static void rejectVersion(ScanContext context, Id file, Id contentVersion) {
    context.batch().commit();
    Revision winner = Records.findLiveWinner(context.getSnapshot(), file);
    if (winner != null && winner.contentVersion().equals(contentVersion)) {
      context.baselines().markWritten(file);
    }
  }

  /** The recorded mtime may be that of other bytes, if the difference passed for rounding. */
  private static long readModifiedMillis(
      ScanContext context, Id file, Body recorded, Baseline baseline) {
    Records.Location location = Records.findLocation(context.getSnapshot(), file);
    try {
      FileStatus status =
          location == null ? null : context.fileSystem().readStatus(location.path());
      return status == null || status.identity() != baseline.identity()
          ? recorded.modifiedMillis()
          : status.modifiedMillis();
    } catch (IOException e) {
      // The read that asked for the renewal reports the failure.
      return recorded.modifiedMillis();
    }
  }

  /** Returns whether a file system with a step of 1 s or 2 s can store the one as the other. */
  private static boolean isRoundedFrom(long recordedMillis, long observedMillis) {
    long stepMillis =
        observedMillis % FileStatus.FAT_MTIME_STEP_MILLIS == 0
            ? FileStatus.FAT_MTIME_STEP_MILLIS
            : 1000;
    return observedMillis % stepMillis == 0
        && Math.abs(observedMillis - recordedMillis) < stepMillis;
  }

  /**
   * Queues the unchanged {@code file} if its date is still unread, as after a read during a move of
   * its directory. A full pass ends by queueing all such files.
   */
  void retryCaptureDate(Id file) {
    if (!isFullPass) {
      context.baselines().requeueCaptureDate(file);
    }
  }

  void recordNewEntry(DiskEntry entry) {
    FileStatus status = entry.status();
    if (status.isDirectory()) {
      recordNewDirectory(entry);
    } else {
      context.batch().createEntry(entry, Baseline.of(status, getCaptureDateFlag(entry)), null);
      if (!isFullPass) {
        context.recheckLinksOnAllVolumes(status.identity(), Id.NONE);
        // Such an identity changes with a write, so it does not lead to the other links.
        if (!status.hasUniqueIdentity()) {
          context.hashedFileSweep().requestSweep(context.guard().getMounts(), entry.directory());
        }
      }
    }
  }

  /**
   * Records {@code entry} as a new directory, and {@code previous}, which had its name, as its
   * child. The listing of {@code entry} then moves that record to the path of its inode.
   */
  void recordNewParent(DiskEntry entry, Revision previous) {
    Id id = previous.key().subject();
    context
        .batch()
        .updateEntry(
            id,
            new DiskEntry(recordNewDirectory(entry), entry.name(), entry.status()),
            new Content(previous.body().modifiedMillis(), Body.NO_DATE, Id.NONE),
            Objects.requireNonNull(context.baselines().find(id)));
    context.batch().commit();
  }

  private Directory recordNewDirectory(DiskEntry entry) {
    FileStatus status = entry.status();
    Directory directory = new Directory(entry.directory(), entry.getPath(), status, false, null);
    context.batch().createEntry(entry, createDirectoryBaseline(entry), directory);
    if (entry.isMountPoint()) {
      context.guard().getMounts().markRecognised(Id.NONE, entry.getPath(), status);
    }
    findings.listings.push(new Findings.Listing(directory, true));
    return directory;
  }

  /** Records that {@code entry} is the record of {@code winner}, which may be elsewhere or gone. */
  void recordEntry(DiskEntry entry, Revision winner, boolean recursive) {
    Baseline baseline = context.baselines().find(winner.key().subject());
    if (entry.status().isDirectory()) {
      recordDirectory(entry, winner, baseline, recursive);
    } else {
      recordFile(entry, winner, baseline);
    }
  }

  private void recordDirectory(
      DiskEntry entry, Revision winner, @Nullable Baseline baseline, boolean recursive) {
    Id id = winner.key().subject();
    FileStatus status = entry.status();
    boolean isCopy =
        baseline == null
            || baseline.identity() != status.identity()
            || !baseline.compareGeneration(status).orElse(true);
    if (!MountPoints.checkDirectory(context, entry, id, acceptsDisk)) {
      return;
    }
    Baseline observed = createDirectoryBaseline(entry);
    if (!isAt(winner, entry)) {
      // A directory's mtime is not followed: it would double the revisions of most changes.
      Content content = new Content(winner.body().modifiedMillis(), Body.NO_DATE, Id.NONE);
      context.batch().updateEntry(id, entry, content, observed);
    } else if (!recursive && !isCopy) {
      return;
    } else if (!observed.bindTo(winner.id()).equals(baseline)) {
      context.batch().putBaseline(id, observed.bindTo(winner.id()));
    }
    MountPoints.updateProperty(context, id, entry.isMountPoint());
    if (baseline != null && baseline.changeStamp() != status.changeStamp()) {
      context.unlistedDirectories().add(id);
    }
    Directory directory = new Directory(entry.directory(), entry.getPath(), status, isCopy, id);
    findings.listings.push(new Findings.Listing(directory, true));
  }

  private void recordFile(DiskEntry entry, Revision winner, @Nullable Baseline baseline) {
    Id id = winner.key().subject();
    FileStatus status = entry.status();
    Body body = winner.body();
    if (hasNewBytes(entry, winner, baseline)
        || isSavedByRename(entry, winner, baseline)
        || isComparedFileReplaced(entry, id, baseline)) {
      context.recheckHardLinks(id);
      int dateFlag = getCaptureDateFlag(entry);
      // The old capture date stays until the second pass, so that an edited photo does not jump.
      boolean keepsDate =
          !body.deleted()
              || (body.size() == status.size() && body.modifiedMillis() == status.modifiedMillis());
      long taken = dateFlag != 0 && keepsDate ? body.takenSeconds() : Body.NO_DATE;
      Content content = new Content(status.modifiedMillis(), taken, Id.NONE);
      context.batch().updateEntry(id, entry, content, Baseline.of(status, dateFlag));
      return;
    }
    Baseline observed = Baseline.of(status, computeCarriedFlags(entry, winner, baseline));
    if (isAt(winner, entry)) {
      context.batch().putBaseline(id, observed.bindTo(winner.id()));
    } else {
      context.recheckHardLinks(id);
      Content content =
          new Content(body.modifiedMillis(), body.takenSeconds(), winner.contentVersion());
      context.batch().updateEntry(id, entry, content, observed);
    }
    if (status.hidesChmod() || (!isAt(winner, entry) && mayHaveRestrictedCopy(id, status))) {
      recordPermissions(winner, status);
    }
  }

  /** Records the permissions of a file that keeps the content version of {@code winner}. */
  void recordPermissions(Revision winner, FileStatus status) {
    Id id = winner.key().subject();
    Id version = winner.contentVersion();
    if (status.permissions()
        != RecordedPermissions.findPermissions(
            context.getSnapshot(), id, version, FileStatus.UNKNOWN_PERMISSIONS)) {
      context
          .batch()
          .putResolved(
              RecordedPermissions.createKey(id),
              RecordedPermissions.encodeBody(version, status.permissions()));
    }
  }

  /**
   * A rename explains a new ctime, and so hides a {@code chmod}. That matters if a backup may hold
   * the file, which then has a digest, and if it is now private or executable, or was recorded so.
   */
  private boolean mayHaveRestrictedCopy(Id id, FileStatus status) {
    return status.permissions() != FileStatus.UNKNOWN_PERMISSIONS
        && (((status.permissions() & READ_AND_EXECUTE_BITS) != READ_BITS && hasDigest(id))
            || context.getSnapshot().findWinner(RecordedPermissions.createKey(id)) != null);
  }

  private boolean hasDigest(Id id) {
    return Stream.of(Fields.FINGERPRINT, Fields.SHA256)
        .anyMatch(field -> context.getSnapshot().findWinner(new RecordKey(id, field)) != null);
  }

  /** Returns whether another inode has taken the name in a directory that is still the same. */
  private static boolean isSavedByRename(
      DiskEntry entry, Revision winner, @Nullable Baseline baseline) {
    return baseline != null
        && baseline.isBoundTo(winner.id())
        && baseline.identity() != entry.status().identity()
        && entry.status().hasUniqueIdentity()
        && !entry.directory().isCopy();
  }

  /** A tag editor may keep the size and mtime, so the new inode must be compared again. */
  private boolean isComparedFileReplaced(DiskEntry entry, Id id, @Nullable Baseline baseline) {
    return baseline != null && baseline.identity() != entry.status().identity() && hasDigest(id);
  }

  private static boolean hasNewBytes(
      DiskEntry entry, Revision winner, @Nullable Baseline baseline) {
    FileStatus status = entry.status();
    Body body = winner.body();
    if (body.deleted()
        || body.size() != status.size()
        || (baseline != null && baseline.hasFlag(Baseline.WRITTEN))) {
      return true;
    }
    if (body.modifiedMillis() != status.modifiedMillis()) {
      // FAT rounds an mtime in a remount or a copy. A file watched throughout has had neither.
      boolean hasChangedWhileWatched =
          baseline != null
              && baseline.hasFlag(Baseline.WATCHED)
              && baseline.isBoundTo(winner.id())
              && baseline.changeStamp() != status.changeStamp()
              && isAt(winner, entry);
      boolean isRounded =
          !hasChangedWhileWatched
              && !status.hasChangeTime()
              && isRoundedFrom(body.modifiedMillis(), status.modifiedMillis());
      return !isRounded;
    }
    // Only the ctime differs, and neither a rename nor a copy explains it.
    return baseline != null
        && status.hasChangeTime()
        && baseline.identity() == status.identity()
        && baseline.changeStamp() != status.changeStamp()
        && baseline.isBoundTo(winner.id())
        && isAt(winner, entry);
  }

  private static int computeCarriedFlags(
      DiskEntry entry, Revision winner, @Nullable Baseline baseline) {
    // FAT can keep the stamp over a rename, and a write that was notified under the new name.
    boolean isVerified =
        baseline != null
            && entry.status().hasChangeTime()
            && baseline.matches(winner.id(), entry.status())
            && !baseline.hasFlag(UNVERIFIED);
    boolean needsDate =
        winner.body().takenSeconds() == Body.NO_DATE
            || !isAt(winner, entry)
            || baseline == null
            || baseline.hasFlag(NEEDS_CAPTURE_DATE);
    return (isVerified ? 0 : UNVERIFIED) | (needsDate ? getCaptureDateFlag(entry) : 0);
  }

  private static int getCaptureDateFlag(DiskEntry entry) {
    FileStatus status = entry.status();
    boolean mayHaveDate =
        status.type() == RecordType.FILE
            && status.size() > 0
            && !status.placeholder()
            && CaptureDatePass.mayHoldDate(entry.name().toString(), status.size());
    return mayHaveDate ? NEEDS_CAPTURE_DATE : 0;
  }

  private static Baseline createDirectoryBaseline(DiskEntry entry) {
    return Baseline.of(entry.status(), entry.isMountPoint() ? MOUNT_POINT : 0);
  }
}
