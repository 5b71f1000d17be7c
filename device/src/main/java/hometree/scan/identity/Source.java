package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Anchor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What was last known of a deleted or retired entry.
 *
 * @param row the entry's current row
 * @param identity its inode identity, or {@link AttachedDisks#UNKNOWN_IDENTITY}
 * @param digest its SHA-256 in hexadecimal, or null if none was recorded
 * @param isDigestCurrent false if {@code digest} is that of an earlier content version with the
 *     same size, as after a rename; it then rules nothing out
 * @param deletionMillis never after this device's clock, with which candidates are stamped
 * @param localDeletionMillis the time of the deletion, corrected by the measured clock skew
 * @param isSkewConfirmed whether the deletion arrived at {@code localDeletionMillis}, so that its
 *     author's clock has not jumped before the measurement
 */
record Source(
    Id id,
    int row,
    RecordType type,
    Id volume,
    VolumePath path,
    long size,
    long modifiedMillis,
    long identity,
    @Nullable String digest,
    boolean isDigestCurrent,
    EntryHistory history,
    long deletionMillis,
    long localDeletionMillis,
    boolean isSkewConfirmed) {

  /** Returns the entry {@code record} as a source, or null if it is live or undescribed. */
  static @Nullable Source findSource(MatchContext context, int record) {
    ReplicaSnapshot snapshot = context.snapshot();
    RecordTable table = snapshot.getTable();
    int row = snapshot.findRow(record);
    Long deletionMillis = row == NONE ? null : context.roles().findDeletionMillis(snapshot, row);
    if (deletionMillis == null) {
      return null;
    }
    Id id = table.getRecordId(record);
    Anchor anchor = Anchor.findLatest(snapshot, id);
    VolumePath path = anchor == null ? null : parsePath(anchor.getPath());
    if (anchor == null || path == null) {
      return null;
    }
    EntryHistory history = context.readCorrectedHistory(row);
    // An anchor that was written offline may be older than the owner's last observation.
    Revision last = EntryHistory.findLastObservation(table, row);
    if (last != null
        && history.listLiveRevisions().isEmpty()
        && isHashedAfter(snapshot, anchor, last)) {
      // A restored device deletes the revision that it had at the backup.
      last = null;
    }
    if (last != null && new FileName(last.body().data()).isValid()) {
      VolumePath directory =
          table.isCompactTombstone(row)
              ? findLastDirectory(snapshot, id, anchor.getVolume(), path)
              : path.getParent();
      path = directory.resolve(new FileName(last.body().data()));
    }
    long identity = context.disks().findIdentity(id);
    String digest =
        context.findDigest(id, last == null ? anchor.getContentVersion() : last.contentVersion());
    return new Source(
        id,
        row,
        table.getType(row),
        anchor.getVolume(),
        path,
        last == null ? anchor.getSize() : last.body().size(),
        last == null ? anchor.getModifiedMillis() : last.body().modifiedMillis(),
        identity != AttachedDisks.UNKNOWN_IDENTITY
            ? identity
            : InodeRecords.findIdentity(snapshot, id),
        digest != null ? digest : findEarlierDigest(context, history),
        digest != null,
        history,
        snapshot.isLive(row)
            ? Math.min(deletionMillis, context.nowMillis())
            : limitDeletionMillis(context, history.revisions().getFirst()),
        snapshot.isLive(row)
            ? deletionMillis
            : computeLocalDeletionMillis(context, history.revisions().getFirst()),
        !snapshot.isLive(row) && isSkewConfirmed(context, history.revisions().getFirst()));
  }

  /**
   * Returns the directory of the last observation if the entry was at {@code anchorPath} before.
   * Otherwise the anchor is the newer of the two, as on a restored device.
   */
  private static VolumePath findLastDirectory(
      ReplicaSnapshot snapshot, Id id, Id volume, VolumePath anchorPath) {
    List<FileName> names = ObservedPaths.listLastNames(snapshot, volume, id);
    if (names.isEmpty()
        || names.equals(anchorPath.getNames())
        || !names.stream().allMatch(FileName::isValid)
        || !ObservedPaths.hadPath(snapshot, volume, id, anchorPath)) {
      return anchorPath.getParent();
    }
    return VolumePath.ofSuffix(names, 0).getParent();
  }

  private static boolean isSkewConfirmed(MatchContext context, Revision deletion) {
    return context.hasClockSkew(deletion)
        && Math.abs(
                Objects.requireNonNullElse(
                        context.arrivals().findArrival(deletion.id()), context.nowMillis())
                    - context.computeLocalMillis(deletion))
            <= EntryHistory.MOVE_WINDOW_MILLIS;
  }

  /** A deletion precedes its arrival, however far its author's clock is ahead. */
  private static long limitDeletionMillis(MatchContext context, Revision deletion) {
    Long arrivalMillis =
        context.isClockAhead(deletion) ? context.arrivals().findArrival(deletion.id()) : null;
    long latestMillis = Math.min(deletion.timestamp(), context.nowMillis());
    return arrivalMillis == null ? latestMillis : Math.min(arrivalMillis, latestMillis);
  }

  /** A correction into the future shows that a clock has jumped since {@code deletion}. */
  private static long computeLocalDeletionMillis(MatchContext context, Revision deletion) {
    long correctedMillis = context.computeLocalMillis(deletion);
    return correctedMillis > context.nowMillis() + EntryHistory.SAVE_WINDOW_MILLIS
        ? Math.min(deletion.timestamp(), context.nowMillis())
        : correctedMillis;
  }

  /** Returns whether two mtimes are equal, or a copy to FAT or over SMB rounds one to the other. */
  static boolean isSameTime(long firstMillis, long secondMillis) {
    return firstMillis == secondMillis
        || ((firstMillis % 1000 == 0 || secondMillis % 1000 == 0)
            && Math.abs(firstMillis - secondMillis) < FileStatus.FAT_MTIME_STEP_MILLIS);
  }

  boolean hasModifiedMillis(long millis) {
    return isSameTime(modifiedMillis, millis);
  }

  /**
   * Returns whether {@code candidate} existed beside this entry for longer than a move takes. A
   * clock may have jumped before its skew was measured, so the earlier of the two times of the
   * deletion counts only for a candidate that is close to it, and only unless {@link
   * #isSkewConfirmed}.
   */
  boolean hasCoexistedWith(Candidate candidate) {
    long windowMillis = EntryHistory.MOVE_WINDOW_MILLIS;
    EntryHistory other = candidate.history();
    // A timestamp in the future is not the time of the deletion.
    long laterMillis =
        getWinnerMillis() > deletionMillis
            ? Math.min(deletionMillis, localDeletionMillis)
            : Math.max(deletionMillis, localDeletionMillis);
    return isPrecededBy(candidate)
        || (!other.mayHaveAppearedSince(laterMillis - windowMillis)
            && (isSkewConfirmed
                || !other.hasAppearedBetween(
                    deletionMillis - windowMillis, deletionMillis + windowMillis))
            && Math.abs(candidate.localRecordMillis() - localDeletionMillis) > windowMillis);
  }

  /** Returns whether {@code other} appeared when this entry left, or later, and outlived it. */
  boolean mayHaveMovedTo(Source other) {
    if (other.history.listLiveRevisions().isEmpty()) {
      // A bare tombstone does not tell when the entry appeared.
      return !other.volume.equals(volume) || other.deletionMillis > deletionMillis;
    }
    return (!other.volume.equals(volume) || other.deletionMillis > deletionMillis)
        && !hasCoexistedWith(
            new Candidate(
                other.row,
                other.volume,
                other.history,
                other.history.revisions().getLast().timestamp()));
  }

  /** Returns whether {@code candidate} was in the volume, as it is now, when this entry came. */
  boolean isPrecededBy(Candidate candidate) {
    return candidate.volume().equals(volume)
        && candidate.history().isRecordedNoLaterThan(history)
        && !candidate.history().hasReappeared();
  }

  /**
   * Returns the timestamp of the deletion, which a clock that was set back leaves in the future.
   */
  long getWinnerMillis() {
    return history.revisions().getFirst().timestamp();
  }

  /**
   * Returns whether the owner hashed another version, that of {@code anchor}, after {@code last}.
   */
  private static boolean isHashedAfter(ReplicaSnapshot snapshot, Anchor anchor, Revision last) {
    Revision digest = snapshot.findWinner(new RecordKey(last.key().subject(), Fields.SHA256));
    return digest != null
        && digest.timestamp() > last.timestamp()
        && digest.body().contentVersion().equals(anchor.getContentVersion())
        && !last.contentVersion().equals(anchor.getContentVersion());
  }

  /**
   * Returns the last digest if revisions of one size have pushed its version out of the history.
   */
  private static @Nullable String findUnretainedDigest(MatchContext context, EntryHistory history) {
    Revision winner = history.revisions().getFirst();
    Revision digest =
        context.snapshot().findWinner(new RecordKey(winner.key().subject(), Fields.SHA256));
    return digest != null
            && !winner.body().isCompactTombstone()
            && !history.isCreationRetained()
            && history.revisions().stream()
                .allMatch(revision ->
                    revision.body().size() == winner.body().size()
                        && !revision.id().equals(digest.body().contentVersion()))
        ? context.findDigest(winner.key().subject(), digest.body().contentVersion())
        : null;
  }

  private static @Nullable String findEarlierDigest(MatchContext context, EntryHistory history) {
    List<Revision> revisions = history.listLiveRevisions();
    return revisions.stream()
        // The correction of an assumed save returns to a version older than that of the other file.
        .dropWhile(revision -> !revision.id().equals(revisions.getFirst().contentVersion()))
        .filter(revision -> revision.body().size() == revisions.getFirst().body().size())
        .map(revision -> context.findDigest(revision.key().subject(), revision.contentVersion()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> findUnretainedDigest(context, history));
  }

  static @Nullable VolumePath parsePath(byte[] bytes) {
    VolumePath path = VolumePath.ROOT;
    int start = 0;
    for (int end = 0; end <= bytes.length; end++) {
      if (end == bytes.length || bytes[end] == '/') {
        FileName name = new FileName(Arrays.copyOfRange(bytes, start, end));
        if (!name.isValid()) {
          return null;
        }
        path = path.resolve(name);
        start = end + 1;
      }
    }
    return path;
  }
}
