package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.Matches.Evidence;
import hometree.scan.ignore.IncludedPaths;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Exclusions;
import hometree.tree.identity.PinnedDirectories;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rules out the matches between entries that a person's edits have told apart. */
final class MatchVetoes {
  private MatchVetoes() {}

  /** Returns whether {@code source}, a member of {@code component}, must not match. */
  static boolean isVetoed(
      MatchContext context,
      Component component,
      Source source,
      Candidate candidate,
      Evidence evidence) {
    // An excluded entry passes its annotations only to itself, when it is shared under a new ID.
    if (Exclusions.hasMark(context.snapshot(), source.id())
        && !isAtPathOf(context, source, candidate)) {
      return true;
    }
    boolean hasCoexisted = source.hasCoexistedWith(candidate);
    // A pinned directory without recorded files has no sample.
    boolean isMove =
        evidence.compareTo(Evidence.CONTENT) <= 0
            || (evidence == Evidence.NAME
                && PinnedDirectories.hasMarker(context.snapshot(), source.id()));
    if (!component.isAnnotated() && (hasCoexisted || !isMove)) {
      // Only a history is left, which follows a move but does not pass to a copy or a namesake.
      return true;
    }
    if ((hasCoexisted || !component.isAnnotated())
        && removesValueOf(context, component, candidate)) {
      return true;
    }
    return isByLikeness(evidence) && isHiddenBeside(context, component, source, candidate);
  }

  /** Returns whether a copy of the source has {@code evidence} too. */
  static boolean isByLikeness(Evidence evidence) {
    return evidence != Evidence.INODE && evidence != Evidence.PATH;
  }

  /**
   * Returns whether a copy that was detached from {@code source} left when {@code candidate} came.
   * {@code candidate} is in the component of {@code source}. A copy that was detached from {@code
   * candidate} itself is another file.
   */
  static boolean isMoveOfDetachedCopy(MatchContext context, Source source, Candidate candidate) {
    ReplicaSnapshot snapshot = context.snapshot();
    long creationMillis = candidate.history().getCreationMillis();
    List<Revision> rejections = Component.of(snapshot, source.id()).listRejectedEdges();
    List<Id> detachedFromCandidate =
        rejections.stream()
            .filter(rejection -> rejection.key().subject().equals(candidate.getId()))
            .map(rejection -> rejection.body().parent())
            .toList();
    return rejections.stream()
        .filter(rejection -> !detachedFromCandidate.contains(rejection.body().parent()))
        .filter(rejection -> isOutlivedByDetachedCopy(context, source, candidate, rejection))
        .map(rejection -> snapshot.findWinner(RecordKey.ofEntity(rejection.body().parent())))
        .filter(Objects::nonNull)
        .anyMatch(copy ->
            copy.body().deleted()
                && creationMillis >= copy.timestamp() - EntryHistory.MOVE_WINDOW_MILLIS
                && creationMillis <= copy.timestamp() + EntryHistory.MOVE_WINDOW_MILLIS);
  }

  /**
   * Returns whether {@code candidate} likelier stems from a copy that was detached from {@code
   * source}.
   */
  static boolean yieldsToDetachedCopy(
      MatchContext context, Component component, Source source, Candidate candidate) {
    return component.listRejectedEdges().stream()
        .anyMatch(rejection -> isOutlivedByDetachedCopy(context, source, candidate, rejection));
  }

  /** Returns whether a removal in {@code component} would win against a value of the candidate. */
  private static boolean removesValueOf(
      MatchContext context, Component component, Candidate candidate) {
    return removesValueOf(context, component, Component.of(context.snapshot(), candidate.getId()));
  }

  /** Returns whether a removal in {@code component} would win against a value in {@code other}. */
  static boolean removesValueOf(MatchContext context, Component component, Component other) {
    return component.readAnnotations().values().stream()
        .filter(annotation -> annotation.winner().body().deleted())
        .anyMatch(removal -> {
          int row = other.findValueRow(removal.key().field());
          return row != NONE
              && removal.winner().compareTo(context.snapshot().getTable().readWinner(row)) > 0;
        });
  }

  /**
   * Returns whether {@code source} is a directory that was hidden while its copy stayed visible.
   */
  private static boolean isHiddenBeside(
      MatchContext context, Component component, Source source, Candidate candidate) {
    int row = source.type() == RecordType.DIRECTORY ? component.findValueRow(Fields.HIDDEN) : NONE;
    if (row == NONE) {
      return false;
    }
    Revision flag = context.snapshot().getTable().readWinner(row);
    // A flag that is later than the deletion was written on a device that had not seen the move.
    long lastSeenMillis =
        flag.timestamp() > source.deletionMillis() ? Long.MIN_VALUE : flag.timestamp();
    long earliestMoveMillis =
        Math.max(lastSeenMillis, source.deletionMillis() - DirectoryMatcher.MAX_SCAN_DELAY_MILLIS);
    return flag.body().equals(Body.ofText("true"))
        && candidate.history().getCreationMillis() < earliestMoveMillis;
  }

  /**
   * Returns whether {@code rejection} separates {@code source} from an entry with the same content
   * that existed later, and so is the likelier origin of {@code candidate}.
   */
  private static boolean isOutlivedByDetachedCopy(
      MatchContext context, Source source, Candidate candidate, Revision rejection) {
    Id copy = rejection.body().parent();
    Anchor anchor = Anchor.findLatest(context.snapshot(), copy);
    int row = context.snapshot().findRow(context.snapshot().getTable().findRecord(copy));
    if (anchor == null || row == NONE || anchor.getSize() != source.size()) {
      return false;
    }
    String digest = context.findDigest(copy, anchor.getContentVersion());
    Long deletionMillis = context.roles().findDeletionMillis(context.snapshot(), row);
    // The other two timestamps may be in the future too, so this one is not limited to the clock.
    long sourceMillis =
        Objects.requireNonNullElse(
            context.roles().findDeletionMillis(context.snapshot(), source.row()),
            source.deletionMillis());
    return (digest == null || source.digest() == null || digest.equals(source.digest()))
        && (deletionMillis == null || deletionMillis > sourceMillis)
        && (sourceMillis <= rejection.timestamp()
            // While the copy exists, only source is known to have left its path.
            || (deletionMillis != null
                && (hasCloserPath(context, anchor, source, candidate)
                    || isWrittenAfterDeletion(
                        context, source, candidate, EntryHistory.MOVE_WINDOW_MILLIS))));
  }

  /** Returns whether only {@code copy} had the name and the directory name of {@code candidate}. */
  private static boolean hasCloserPath(
      MatchContext context, Anchor copy, Source source, Candidate candidate) {
    Anchor target = Anchor.describeEntry(context.snapshot(), candidate.getId());
    VolumePath path = target == null ? null : Source.parsePath(target.getPath());
    return path != null
        && hasSameLastNames(path, Source.parsePath(copy.getPath()))
        && !hasSameLastNames(path, source.path());
  }

  private static boolean hasSameLastNames(VolumePath path, @Nullable VolumePath other) {
    return other != null
        && path.getName().equals(other.getName())
        && path.getParent().getName().equals(other.getParent().getName());
  }

  /**
   * A move writes its target before it deletes its source, however late the target is scanned. If
   * the deletion arrived late, its timestamp is trusted up to {@code maxSkewMillis}.
   */
  static boolean isWrittenAfterDeletion(
      MatchContext context, Source source, Candidate candidate, long maxSkewMillis) {
    long latestDeletionMillis =
        Math.min(
            context.arrivals().recordArrival(context, source),
            source.deletionMillis() + maxSkewMillis);
    long creationMillis = candidate.history().getCreationMillis();
    // A drive's former host may have recorded the candidate. Its clock may have jumped before the
    // skew was measured, so the corrected time must be close.
    long leadMillis = latestDeletionMillis - candidate.localRecordMillis();
    if (creationMillis <= latestDeletionMillis
        || (leadMillis >= 0 && leadMillis <= EntryHistory.MOVE_WINDOW_MILLIS)) {
      return false;
    }
    FileStatus status = context.disks().readStatus(candidate.getId());
    return (status != null && status.hasChangeTime())
        ? status.changedMillis() > latestDeletionMillis
        : creationMillis > latestDeletionMillis + EntryHistory.MOVE_WINDOW_MILLIS;
  }

  private static boolean isAtPathOf(MatchContext context, Source source, Candidate candidate) {
    Anchor anchor = Anchor.describeEntry(context.snapshot(), candidate.getId());
    Household household = context.snapshot().getHousehold();
    Volume volume = household.volumes().get(source.volume());
    // The disk may have become another volume, as after a reinstallation.
    boolean hasVolumeEnded =
        volume == null
            || !household.isActive(volume.host())
            || household.retiredVolumes().contains(source.volume());
    if (anchor == null || !(hasVolumeEnded || anchor.getVolume().equals(source.volume()))) {
      return false;
    }
    VolumePath path = Source.parsePath(anchor.getPath());
    return path != null
        && (path.equals(source.path())
            || IncludedPaths.hasMovedTo(
                context.snapshot(), source.volume(), source.path(), source.deletionMillis(), path));
  }
}
