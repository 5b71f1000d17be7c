package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;
import static hometree.scan.identity.EntryHistory.MOVE_WINDOW_MILLIS;
import static hometree.scan.identity.EntryHistory.SAVE_WINDOW_MILLIS;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the entry that has replaced a source at its path, whatever its content. */
final class PathMatcher {
  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final ChildIndex children;
  private final FormerPositions formerPositions;
  private final PathRefusals refusals;

  PathMatcher(MatchContext context, ChangeTracker tracker, PathRefusals refusals) {
    this.refusals = refusals;
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.children = new ChildIndex(snapshot);
    this.formerPositions = new FormerPositions(snapshot, tracker);
  }

  /**
   * Returns the replacement at the path that {@code source} had before it or an ancestor was
   * renamed to a backup name, or else at its last path. Returns null if its content has moved
   * elsewhere.
   */
  @Nullable Candidate findReplacement(Source source) {
    Candidate replacement = null;
    RecordTable table = snapshot.getTable();
    long vacatedMillis = source.getWinnerMillis();
    List<FileName> observedNames =
        ObservedPaths.listLastNames(snapshot, source.volume(), source.id());
    boolean isPathObserved = observedNames.equals(source.path().getNames());
    int row = source.row();
    for (int index = source.path().getNames().size() - 1;
        replacement == null && index >= 0 && row != NONE;
        index--) {
      EntryHistory.BackupRename rename = context.readCorrectedHistory(row).findBackupRename();
      if (rename != null
          && !isAnnotatedAsBackup(source, source.path().getNames().get(index), rename)) {
        List<FileName> names = new ArrayList<>(source.path().getNames());
        names.set(index, rename.originalName());
        replacement = findReplacementAt(source, names, rename.timestampMillis());
        if (replacement != null) {
          vacatedMillis = rename.timestampMillis();
        }
      }
      Revision last =
          isPathObserved && table.isCompactTombstone(row)
              ? EntryHistory.findLastObservation(table, row)
              : null;
      row =
          last == null
              ? snapshot.findRow(table.getParentRecord(row))
              : snapshot.findRow(RecordKey.ofEntity(last.body().parent()));
    }
    // A bare tombstone retains no rename, but a late anchor has the name before it.
    Anchor anchor = Anchor.findStored(snapshot, source.id());
    if (replacement == null
        && anchor != null
        && source.history().listLiveRevisions().isEmpty()
        && BackupNames.isBackupOf(source.path().getName().bytes(), anchor.getName())) {
      VolumePath original = source.path().getParent().resolve(new FileName(anchor.getName()));
      replacement = findReplacementAt(source, original.getNames(), source.getWinnerMillis());
    }
    if (replacement == null) {
      replacement = findReplacementAt(source, source.path().getNames(), source.getWinnerMillis());
    }
    // A restored device deletes a directory under the name that it had at the backup.
    if (replacement == null && !observedNames.isEmpty() && !isPathObserved) {
      replacement = findReplacementAt(source, observedNames, source.getWinnerMillis());
    }
    if (replacement == null) {
      replacement = findRenamedReplacement(source);
    }
    if (replacement == null && isPathTakenMuchLater(source)) {
      // The mtime of a still later file at the path could date it to the deletion.
      refusals.addRefusalOfAll(source);
    }
    if (replacement == null
        // Once a compaction has left only a bare tombstone, the entry may have had any last path.
        || EntryHistory.findLastObservation(table, source.row()) == null
        || Component.of(snapshot, source.id()).containsMember(replacement.getId())
        || refusals.hasRefusal(source, replacement)
        || Component.of(snapshot, source.id()).hasRejectedEdge()) {
      return null;
    }
    // If the deletion's timestamp was raised, those of earlier renames may be in the future too.
    boolean isRaisedDeletion =
        vacatedMillis == source.getWinnerMillis()
            && vacatedMillis != table.readWinner(source.row()).timestamp();
    if (hadSuccessorAtPath(source, replacement)
        || formerPositions.hasPredecessorSince(
            replacement, vacatedMillis, isRaisedDeletion ? source.row() : 0)) {
      refusals.addRefusal(source, replacement);
      return null;
    }
    // The sample of an emptied directory may match where its files went, long before.
    boolean isInReplacedTree =
        source.type() == RecordType.DIRECTORY && !hasSameParent(source, replacement);
    return isInReplacedTree
            || hasSampledName(source, replacement.row())
            || isKeptAsBackup(source, replacement)
            || !hasReappeared(source)
        ? replacement
        : null;
  }

  /**
   * Returns the file that was created at the position of {@code source} as its save, and renamed
   * before the first annotation of {@code source} arrived. Only then is the tombstone bare.
   */
  private @Nullable Candidate findRenamedReplacement(Source source) {
    RecordTable table = snapshot.getTable();
    Revision deletion = source.history().revisions().getFirst();
    Revision last =
        deletion.body().isCompactTombstone()
            ? EntryHistory.findLastObservation(table, source.row())
            : null;
    if (last == null) {
      return null;
    }
    EntryHistory vacated = new EntryHistory(List.of(last));
    return tracker
        .streamRenamesFrom(snapshot, last.body().parent(), last.body().data())
        .map(rename -> context.findCandidate(snapshot.findRow(rename.key()), RecordType.FILE))
        .filter(Objects::nonNull)
        .filter(candidate -> {
          EntryHistory history = EntryHistory.readWithRows(table, candidate.row());
          Revision creation = history.revisions().getLast();
          return history.isCreationRetained()
              && vacated.isAtCurrentPosition(creation.body())
              && EntryHistory.isLaterInStream(creation, deletion)
              && Math.abs(creation.timestamp() - deletion.timestamp()) <= SAVE_WINDOW_MILLIS;
        })
        .min(Comparator.comparing(Candidate::getId))
        .orElse(null);
  }

  private boolean isPathTakenMuchLater(Source source) {
    int volumeRow = snapshot.findRow(RecordKey.ofEntity(source.volume()));
    Candidate holder =
        context.findCandidate(
            children.findDescendant(volumeRow, source.path().getNames()), RecordType.FILE);
    return holder != null
        && holder.history().getCreationMillis() > source.getWinnerMillis() + MOVE_WINDOW_MILLIS;
  }

  /** Annotations that were first written under {@code backupName} are not for the former name. */
  private boolean isAnnotatedAsBackup(
      Source source, FileName backupName, EntryHistory.BackupRename rename) {
    RecordState anchors = snapshot.findState(new RecordKey(source.id(), Fields.ANCHOR));
    return anchors != null
        && Stream.concat(anchors.leaves().stream(), anchors.history().stream())
            .allMatch(anchor -> {
              VolumePath path = Source.parsePath(anchor.body().data());
              return anchor.timestamp() >= rename.timestampMillis()
                  && path != null
                  && path.getNames().contains(backupName);
            })
        // Another deleted member may have passed on older annotations.
        && Component.of(snapshot, source.id())
            .streamMemberRows()
            .allMatch(row ->
                row == source.row() || context.roles().findDeletionMillis(snapshot, row) == null);
  }

  /**
   * Returns whether the inode is beside {@code replacement} as its backup, and so has not moved.
   */
  private boolean isKeptAsBackup(Source source, Candidate replacement) {
    return context.disks().listEntries(source.volume(), source.identity()).stream()
        .map(id -> context.findCandidate(snapshot.findRow(RecordKey.ofEntity(id)), RecordType.FILE))
        .filter(Objects::nonNull)
        .map(backup -> backup.getWinner().body())
        .anyMatch(body ->
            body.parent().equals(replacement.getWinner().body().parent())
                && BackupNames.isBackupOf(body.data(), replacement.getName().bytes()));
  }

  /** Returns whether another member took the path first, and has since been renamed. */
  private boolean hadSuccessorAtPath(Source source, Candidate replacement) {
    RecordTable table = snapshot.getTable();
    Revision deletion = source.history().revisions().getFirst();
    return Component.of(snapshot, source.id())
        .streamMemberRows()
        .filter(row -> !BackupNames.isBackupOf(table.readData(row), replacement.getName().bytes()))
        .filter(row ->
            snapshot.isLive(row)
                || ((table.readWinner(row).timestamp() > deletion.timestamp()
                        || EntryHistory.isLaterInStream(table.readWinner(row), deletion))
                    && !table.readWinner(row).body().isCompactTombstone()
                    && !replacement.history().isAtCurrentPosition(table.readWinner(row).body())))
        .mapToObj(row -> EntryHistory.readFrom(table, row))
        .flatMap(history -> history.streamLiveRevisionsAfter(deletion))
        .anyMatch(revision -> replacement.history().isAtCurrentPosition(revision.body()));
  }

  /** A temporary file is younger than the file that it replaces, and was created for that. */
  private boolean isOlderRenamedFile(Source source, Candidate candidate, long vacatedMillis) {
    EntryHistory history = candidate.history();
    return source.type() == RecordType.FILE
        && !history.listLiveRevisions().stream()
            .map(Revision::body)
            .allMatch(history::isAtCurrentPosition)
        && (history.isRecordedNoLaterThan(source.history())
            || EntryHistory.readWithRecentRows(snapshot.getTable(), candidate.row())
                    .getCreationMillis()
                < vacatedMillis - MOVE_WINDOW_MILLIS);
  }

  /** A renamed file looks new if its ID, and so its history, has passed to a new hard link. */
  private boolean isLinkOfOlderFile(Source source, Candidate candidate) {
    long identity = context.disks().findIdentity(candidate.getId());
    return identity != source.identity()
        && context.disks().listEntries(candidate.volume(), identity).stream()
            .filter(link -> !link.equals(candidate.getId()))
            .map(link ->
                context.findCandidate(snapshot.findRow(RecordKey.ofEntity(link)), RecordType.FILE))
            .filter(Objects::nonNull)
            .anyMatch(link ->
                link.history().revisions().getLast().timestamp() + MOVE_WINDOW_MILLIS
                    < candidate.history().getCreationMillis());
  }

  private static boolean hasSameParent(Source source, Candidate candidate) {
    return source.history().listLiveRevisions().stream()
        .limit(1)
        .allMatch(
            revision -> revision.body().parent().equals(candidate.getWinner().body().parent()));
  }

  private @Nullable Candidate findReplacementAt(
      Source source, List<FileName> names, long vacatedMillis) {
    int volumeRow = snapshot.findRow(RecordKey.ofEntity(source.volume()));
    // A bare tombstone has no parent, so its path may be the anchor's, which no rename updates.
    int row =
        source.history().revisions().getFirst().body().isCompactTombstone()
            ? children.findDescendantAcrossRenames(volumeRow, names)
            : children.findDescendant(volumeRow, names);
    Candidate candidate = context.findCandidate(row, source.type());
    // After the clock was set back, the timestamp of a deletion does not tell when it happened.
    // Another host's timestamp is not compared with this clock.
    if (candidate == null
        || (context.isOwnRevision(source.history().revisions().getFirst())
            && vacatedMillis > context.nowMillis() + MOVE_WINDOW_MILLIS)
        || source.isPrecededBy(candidate)
        || isOlderRenamedFile(source, candidate, vacatedMillis)
        || isLinkOfOlderFile(source, candidate)) {
      return null;
    }
    // A directory that replaces another is created and filled before it is renamed.
    boolean isSave = source.type() == RecordType.FILE && hasSameParent(source, candidate);
    long startMillis = vacatedMillis - (isSave ? SAVE_WINDOW_MILLIS : MOVE_WINDOW_MILLIS);
    boolean mayBeUnchanged =
        source.digest() == null
            && source.size() > 0
            && source.size() == candidate.getWinner().body().size();
    // A scanner that is stopped or gets no notifications misses earlier versions of the candidate,
    // but a file that it finds later is likelier unrelated than saved twice.
    boolean mayLackVersions =
        source.type() == RecordType.DIRECTORY
            && (candidate.getId().stream() != source.history().revisions().getFirst().id().stream()
                || !context.disks().isFullyWatched(source.volume()));
    long endMillis =
        vacatedMillis
            + ((mayBeUnchanged || mayLackVersions || isKeptAsBackup(source, candidate))
                ? MOVE_WINDOW_MILLIS
                : SAVE_WINDOW_MILLIS);
    return candidate.history().hasArrivedBetween(startMillis, endMillis)
            || (candidate.history().hasAppearedSince(vacatedMillis - MOVE_WINDOW_MILLIS)
                && (hasSampledName(source, row)
                    || hadSampledFile(source, row)
                    || isCopyOfEmptiedDirectory(source, candidate))
                && !SampledDigest.isRefuted(context, children, source, row))
        ? candidate
        : null;
  }

  /** Returns whether the directory in {@code row} has a file of the sample, if there is any. */
  private boolean hasSampledName(Source source, int row) {
    List<DirectorySample.SampledFile> files =
        DirectorySample.readStored(snapshot, source.id()).files();
    return source.type() == RecordType.DIRECTORY
        && (files.isEmpty()
            || files.stream()
                .anyMatch(file -> {
                  int fileRow =
                      children.findDescendant(
                          row, file.names().stream().map(FileName::new).toList());
                  RecordTable table = snapshot.getTable();
                  return fileRow != NONE
                      && isSampledFile(
                          source, file, table.getSize(fileRow), table.getModifiedMillis(fileRow));
                }));
  }

  /** Returns whether a sampled file has been renamed out of the directory in {@code row}. */
  private boolean hadSampledFile(Source source, int row) {
    return DirectorySample.readStored(snapshot, source.id()).files().stream()
        .filter(file -> !file.names().isEmpty())
        .anyMatch(file -> {
          List<FileName> names = file.names().stream().map(FileName::new).toList();
          int parentRow = children.findDescendant(row, names.subList(0, names.size() - 1));
          return parentRow != NONE
              && tracker
                  .streamRenamesFrom(
                      snapshot,
                      snapshot.getTable().getRecordId(snapshot.getTable().getRecord(parentRow)),
                      file.names().getLast())
                  .map(Revision::body)
                  .anyMatch(body ->
                      body.size() == file.size()
                          && Source.isSameTime(body.modifiedMillis(), file.modifiedMillis()));
        });
  }

  /**
   * Returns whether a file with the path of {@code file} shows that the directory {@code source} is
   * back. Cameras and scanners reuse names, and once the directory has moved, a size is too little.
   */
  boolean isSampledFile(
      Source source, DirectorySample.SampledFile file, long size, long modifiedMillis) {
    return size == file.size()
        && (Source.isSameTime(modifiedMillis, file.modifiedMillis()) || !hasReappeared(source));
  }

  /** The sample of an emptied directory retains files that its copy cannot have. */
  private boolean isCopyOfEmptiedDirectory(Source source, Candidate candidate) {
    Revision sample = snapshot.findWinner(new RecordKey(source.id(), Fields.SAMPLE));
    return sample != null
        && sample.body().deleted()
        && candidate.history().getCreationMillis() <= source.getWinnerMillis() + SAVE_WINDOW_MILLIS
        && DirectorySample.sampleDirectory(snapshot, candidate.getId()).files().isEmpty();
  }

  boolean hasReappeared(Source source) {
    return Component.of(snapshot, source.id())
        .streamMemberRows()
        .anyMatch(row -> row != source.row() && isSuccessor(source, row));
  }

  /** Unlike the timestamps of two devices, digests can be compared whatever the clock skew. */
  private boolean isCopyOfOtherVersion(Source source, Candidate member) {
    String digest = context.findDigest(member.getId(), member.getWinner().contentVersion());
    return source.isDigestCurrent()
        && digest != null
        && !digest.equals(source.digest())
        && !member.volume().equals(source.volume())
        && member.history().isCreationRetained()
        && !member.history().hasReappeared();
  }

  /** Files that share annotations are copied together when their directory is replaced. */
  private boolean isOtherFile(Source source, Candidate member) {
    return source.type() == RecordType.FILE
        && snapshot.isLive(member.row())
        && member.volume().equals(source.volume())
        && !hasSameParent(source, member)
        && !member.getName().equals(source.path().getName())
        && member.getWinner().body().size() != source.size()
        && member.history().isCreationRetained()
        && !member.history().hasReappeared();
  }

  /** A volume that is added again or replaced gives new records to its old files. */
  private boolean wasOnRetiredVolume(Candidate member) {
    Anchor anchor = Anchor.findLatest(snapshot, member.getId());
    return anchor != null
        && Component.of(snapshot, member.getId()).listMembers().stream()
            .filter(other -> !other.equals(member.getId()))
            .map(other -> Anchor.findLatest(snapshot, other))
            .filter(Objects::nonNull)
            .anyMatch(other ->
                context.roles().retirementMillis().containsKey(other.getVolume())
                    && Arrays.equals(other.getPath(), anchor.getPath()));
  }

  /** Returns whether the member in {@code row} is where {@code source} moved, and no backup. */
  private boolean isSuccessor(Source source, int row) {
    RecordTable table = snapshot.getTable();
    boolean hasSameInode =
        source.identity() != AttachedDisks.UNKNOWN_IDENTITY
            && source.identity()
                == context.disks().findIdentity(table.getRecordId(table.getRecord(row)));
    long startMillis =
        source.deletionMillis() - (hasSameInode ? MOVE_WINDOW_MILLIS : SAVE_WINDOW_MILLIS);
    Candidate member = Candidate.readFrom(context, row);
    // Within a volume, a short-lived member is a temporary copy. A moved inode keeps its ID there,
    // so another entry with it is a hard link.
    // One with the same name was in a copy of the directory, which lives longer. Without
    // notifications, a deletion is recorded late.
    long maxLifetimeMillis =
        (member.getName().equals(source.path().getName())
                || !context.disks().isFullyWatched(source.volume()))
            ? MOVE_WINDOW_MILLIS
            : SAVE_WINDOW_MILLIS;
    if (!snapshot.isLive(row)
        && member.volume().equals(source.volume())
        && (member.getWinner().timestamp() <= source.getWinnerMillis() + maxLifetimeMillis
            // Two hosts of a drive may have recorded the deletions.
            || Math.abs(
                    context.computeLocalMillis(member.getWinner()) - source.localDeletionMillis())
                <= maxLifetimeMillis)) {
      return false;
    }
    // On a device whose clock is ahead, only its measured skew tells the target of a move from an
    // old copy.
    boolean isClockAhead =
        !context.roles().hostedVolumes().contains(member.volume())
            && member.history().revisions().getLast().timestamp()
                > context.nowMillis() + SAVE_WINDOW_MILLIS
            && (member.localRecordMillis() < startMillis
                || member.localRecordMillis() > context.nowMillis() + SAVE_WINDOW_MILLIS);
    if (!hasSameInode
        && (isClockAhead
            || isOtherFile(source, member)
            || isCopyOfOtherVersion(source, member)
            || wasOnRetiredVolume(member))) {
      return false;
    }
    return !(hasSameInode && member.volume().equals(source.volume()))
        && !BackupNames.isBackupName(table.readData(row))
        && !source.isPrecededBy(member)
        && ((snapshot.isLive(row)
                || (member.volume().equals(source.volume())
                    && !member.history().isCreationRetained()
                    && !member.getWinner().body().isCompactTombstone()))
            ? member.history().mayHaveAppearedSince(startMillis)
            // A later time is that of a predecessor on a device whose clock is ahead.
            : member
                .history()
                .hasAppearedBetween(startMillis, source.deletionMillis() + MOVE_WINDOW_MILLIS));
  }
}
