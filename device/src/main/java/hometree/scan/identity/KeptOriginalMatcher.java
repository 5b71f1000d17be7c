package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;
import static hometree.scan.identity.EntryHistory.MOVE_WINDOW_MILLIS;
import static hometree.scan.identity.EntryHistory.SAVE_WINDOW_MILLIS;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the file that was written at a member's path when the member was renamed to a similar name
 * in or below its directory, or into a mirror of that directory. A save that keeps the original and
 * a rotation leave the same disk, so both files share the annotations.
 */
final class KeptOriginalMatcher {
  /** A rename away from {@code path}, which is in the directory or volume {@code parentRow}. */
  private record Rename(
      Id revision,
      int parentRow,
      VolumePath path,
      long timestampMillis,
      boolean isWithinDirectory) {}

  /** The coarsest step of the kernel clock that sets ctimes. */
  private static final long MAX_CLOCK_TICK_MILLIS = 10;

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final ChildIndex children;
  private final FormerPositions formerPositions;
  private final PathRefusals refusals;

  KeptOriginalMatcher(MatchContext context, ChangeTracker tracker, PathRefusals refusals) {
    this.refusals = refusals;
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.children = new ChildIndex(snapshot);
    this.formerPositions = new FormerPositions(snapshot, tracker);
  }

  /**
   * Returns whether {@code source} is an older original that the running save of {@code path} has
   * deleted. The new file revives its ID, so that repeated saves do not fill the component.
   */
  static boolean isDroppedBySave(MatchContext context, Source source, VolumePath path) {
    ReplicaSnapshot snapshot = context.snapshot();
    if (source.type() != RecordType.FILE
        || !isWithinSave(source.getWinnerMillis(), context.nowMillis())
        || Edges.findAliasTarget(snapshot, source.id()) != null) {
      return false;
    }
    return Component.of(snapshot, source.id())
        .streamMemberRows()
        .mapToObj(row -> context.findCandidate(row, RecordType.FILE))
        .filter(Objects::nonNull)
        .filter(member -> member.volume().equals(source.volume()))
        .anyMatch(member -> {
          Rename rename = findRename(snapshot, member.history());
          return rename != null
              && rename.path().equals(path)
              && isWithinSave(rename.timestampMillis(), context.nowMillis())
              && isWithinSave(
                  readChangedMillis(context, member.getId()).orElse(rename.timestampMillis()),
                  context.nowMillis());
        });
  }

  void matchMember(int row, Matches matches) {
    RecordTable table = snapshot.getTable();
    EntryHistory history = EntryHistory.readFrom(table, row);
    Rename rename = findRename(snapshot, history);
    if (rename == null) {
      return;
    }
    FileName name = rename.path().getName();
    tracker.addFormerPath(snapshot, table.getRecord(row), rename.path());
    Id id = table.getRecordId(table.getRecord(row));
    Candidate successor =
        context.findCandidate(
            children.findDescendant(rename.parentRow(), List.of(name)), RecordType.FILE);
    if (successor != null
        && !Component.of(snapshot, id).containsMember(successor.getId())
        && isAnnotatedBefore(id, rename)
        && !isAnnotatedElsewhere(successor, rename)
        && !isSwapped(successor, history)
        && !hasSwappedLink(successor, history)
        && isWrittenAtRename(successor, history, rename)
        && !hasSwappedPredecessor(successor, history, rename)
        && !refusals.hasRefusal(rename.revision(), successor)) {
      if (hasOppositeRename(successor, history, rename)) {
        refusals.addRefusal(rename.revision(), successor);
        return;
      }
      Body body = history.listLiveRevisions().getFirst().body();
      Source original =
          new Source(
              id,
              row,
              RecordType.FILE,
              successor.volume(),
              rename.path(),
              body.size(),
              body.modifiedMillis(),
              AttachedDisks.UNKNOWN_IDENTITY,
              null,
              false,
              history,
              Math.min(rename.timestampMillis(), context.nowMillis()),
              rename.timestampMillis(),
              /* isSkewConfirmed= */ false);
      matches.addMatch(original, successor, Matches.Evidence.PATH);
    }
  }

  /** Returns the latest rename in {@code history} if a save may have made it, else null. */
  private static @Nullable Rename findRename(ReplicaSnapshot snapshot, EntryHistory history) {
    List<Revision> revisions = history.listLiveRevisions();
    for (int index = 1; index < revisions.size(); index++) {
      Revision renamed = revisions.get(index - 1);
      Body former = revisions.get(index).body();
      if (!former.parent().equals(renamed.body().parent())
          || !Arrays.equals(former.data(), renamed.body().data())) {
        // The scanner has decided those with a backup name, and kept the ID at the path.
        return containsStem(renamed.body().decodeText(), former.decodeText())
                && !BackupNames.isBackupName(former.data())
                && history.findBackupRename() == null
            ? describeRename(snapshot, renamed, former)
            : null;
      }
    }
    return null;
  }

  /**
   * Returns whether only a suffix or an ancestor above the parent differs, as in a backup
   * directory.
   */
  private static boolean isInMirror(ReplicaSnapshot snapshot, Body body, VolumePath formerPath) {
    Revision parent = snapshot.findWinner(RecordKey.ofEntity(body.parent()));
    return parent != null
        && body.decodeText().startsWith(formerPath.getName().toString())
        && Arrays.equals(parent.body().data(), formerPath.getParent().getName().bytes());
  }

  /**
   * Returns null unless {@code renamed} is in, below or in a mirror of the directory of {@code
   * former}.
   */
  private static @Nullable Rename describeRename(
      ReplicaSnapshot snapshot, Revision renamed, Body former) {
    Anchor anchor = Anchor.describeEntry(snapshot, renamed.key().subject());
    VolumePath path = anchor == null ? null : Source.parsePath(anchor.getPath());
    FileName name = new FileName(former.data());
    int parentRow = snapshot.findRow(RecordKey.ofEntity(former.parent()));
    int row = snapshot.findRow(renamed.key());
    while (path != null && !path.isRoot() && name.isValid() && parentRow != NONE) {
      path = path.getParent();
      row = snapshot.findRow(snapshot.getTable().getParentRecord(row));
      if (row == parentRow) {
        return new Rename(renamed.id(), parentRow, path.resolve(name), renamed.timestamp(), true);
      }
    }
    Anchor parent = Anchor.describeEntry(snapshot, former.parent());
    VolumePath directory = parent == null ? null : Source.parsePath(parent.getPath());
    return directory != null
            && name.isValid()
            && isInMirror(snapshot, renamed.body(), directory.resolve(name))
        ? new Rename(renamed.id(), parentRow, directory.resolve(name), renamed.timestamp(), false)
        : null;
  }

  /** Returns whether {@code name} has {@code formerName}, less its extension, as a whole word. */
  private static boolean containsStem(String name, String formerName) {
    int dotIndex = formerName.lastIndexOf('.');
    String stem = dotIndex > 0 ? formerName.substring(0, dotIndex) : formerName;
    // The last assertion keeps "IMG_12" from matching "IMG_123".
    return Pattern.compile("(?<![\\p{L}\\d])" + Pattern.quote(stem) + "(?!\\p{L})(?!(?<=\\d)\\d)")
        .matcher(name)
        .find();
  }

  /** An annotation of the original under its new name is not meant for the new file. */
  private boolean isAnnotatedBefore(Id id, Rename rename) {
    RecordState anchors = snapshot.findState(new RecordKey(id, Fields.ANCHOR));
    return anchors == null
        || Stream.concat(anchors.leaves().stream(), anchors.history().stream())
            .anyMatch(anchor ->
                anchor.timestamp() < rename.timestampMillis()
                    || rename.path().equals(Source.parsePath(anchor.body().data())));
  }

  /** A file that had annotations at another path before {@code rename} is no temporary file. */
  private boolean isAnnotatedElsewhere(Candidate successor, Rename rename) {
    RecordState anchors = snapshot.findState(new RecordKey(successor.getId(), Fields.ANCHOR));
    return anchors != null
        && Stream.concat(anchors.leaves().stream(), anchors.history().stream())
            .anyMatch(anchor ->
                anchor.timestamp() < rename.timestampMillis()
                    && !rename.path().equals(Source.parsePath(anchor.body().data())));
  }

  private static boolean isSwapped(Candidate successor, EntryHistory original) {
    return successor.history().listLiveRevisions().stream()
        .map(Revision::body)
        .anyMatch(original::isAtCurrentPosition);
  }

  /** The file that was swapped with the original may have left the path again. */
  private boolean hasSwappedPredecessor(Candidate successor, EntryHistory original, Rename rename) {
    return formerPositions.hasPredecessorSince(successor, rename.timestampMillis(), 0)
        && formerPositions.hasChildFrom(
            successor.getWinner().body().parent(), original.revisions().getFirst().body());
  }

  /** The file that was swapped with {@code original} may have left the directory too. */
  private boolean hasOppositeRename(Candidate successor, EntryHistory original, Rename rename) {
    Revision winner = original.revisions().getFirst();
    Component component = Component.of(snapshot, winner.key().subject());
    return tracker
        .streamRenamesFrom(snapshot, winner.body().parent(), winner.body().data())
        .anyMatch(other ->
            successor.history().isAtCurrentPosition(other.body())
                && isWithinSave(other.timestamp(), rename.timestampMillis())
                && !component.containsMember(other.key().subject()));
  }

  /** The ID of a swapped file may have passed to a new hard link of it. */
  private boolean hasSwappedLink(Candidate successor, EntryHistory original) {
    return context
        .disks()
        .listEntries(successor.volume(), context.disks().findIdentity(successor.getId()))
        .stream()
        .filter(link -> !link.equals(successor.getId()))
        .map(link ->
            context.findCandidate(snapshot.findRow(RecordKey.ofEntity(link)), RecordType.FILE))
        .filter(Objects::nonNull)
        .anyMatch(link -> isSwapped(link, original));
  }

  /** One scan may record a rename and a creation that were days apart, which the ctime reveals. */
  private boolean isWrittenAtRename(Candidate successor, EntryHistory original, Rename rename) {
    Revision winner = original.revisions().getFirst();
    Revision creation = successor.history().revisions().getLast();
    long startMillis = rename.timestampMillis() - MOVE_WINDOW_MILLIS;
    long endMillis = rename.timestampMillis() + MOVE_WINDOW_MILLIS;
    if (successor.history().isRecordedNoLaterThan(original)
        || successor.history().getCreationMillis() < startMillis
        || !successor.history().hasArrivedBetween(startMillis, endMillis)
        || (winner.body().deleted() && winner.timestamp() > endMillis)) {
      return false;
    }
    OptionalLong renamedMillis =
        winner.body().deleted()
            ? OptionalLong.empty()
            : readChangedMillis(context, winner.key().subject());
    if (renamedMillis.isEmpty()) {
      return rename.isWithinDirectory()
          && isWithinSave(rename.timestampMillis(), creation.timestamp());
    }
    if (renamedMillis.getAsLong() > rename.timestampMillis() + SAVE_WINDOW_MILLIS) {
      // A later change, such as a recursive chmod, has overwritten the time of the rename.
      return false;
    }
    long modifiedMillis = creation.body().modifiedMillis();
    OptionalLong changedMillis = readChangedMillis(context, successor.getId());
    // rsync keeps the mtime of its source, and sets both ctimes with one rename. An import that
    // follows a move takes longer.
    if (modifiedMillis > winner.body().modifiedMillis()
        && isInMirror(snapshot, winner.body(), rename.path())
        && changedMillis.isPresent()
        && Math.abs(changedMillis.getAsLong() - renamedMillis.getAsLong())
            <= MAX_CLOCK_TICK_MILLIS) {
      return true;
    }
    if (modifiedMillis < renamedMillis.getAsLong() - MOVE_WINDOW_MILLIS
        && !Source.isSameTime(modifiedMillis, winner.body().modifiedMillis())) {
      // A save writes a new mtime or preserves the original's, so this is another, older file.
      return false;
    }
    // The ctime dates a save that preserves the mtime, or whose temporary file took long to write.
    return rename.isWithinDirectory()
        && LongStream.concat(LongStream.of(modifiedMillis), changedMillis.stream())
            .anyMatch(writtenMillis -> isWithinSave(renamedMillis.getAsLong(), writtenMillis));
  }

  private static OptionalLong readChangedMillis(MatchContext context, Id file) {
    FileStatus status = context.disks().readStatus(file);
    return status != null && status.hasChangeTime()
        ? OptionalLong.of(status.changedMillis())
        : OptionalLong.empty();
  }

  private static boolean isWithinSave(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= SAVE_WINDOW_MILLIS;
  }
}
