package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.InodeRecords;
import hometree.scan.record.KnownEntries.Duplicate;
import hometree.scan.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Separates two records that concurrent scans gave one name, but that describe different files. The
 * <i>outdated</i> one, which the disk contradicts, moves to where the other scan found its file.
 * See {@code journal/single-writer.md}.
 */
final class MovedDuplicateRepair {
  private record SizeAndTime(long size, long modifiedMillis) {
    static SizeAndTime of(Revision revision) {
      return new SizeAndTime(revision.body().size(), revision.body().modifiedMillis());
    }
  }

  private final ScanContext context;
  private final ReplicaSnapshot snapshot;
  private final Set<Id> destinations = new TreeSet<>();
  private final Set<Long> rivalStreams = new HashSet<>();

  /** The batch must hold no edit of the records that are repaired. */
  MovedDuplicateRepair(ScanContext context) {
    this.context = context;
    snapshot = context.getSnapshot();
  }

  /** Returns the directories into which it has moved records. */
  Set<Id> repairDuplicates(List<Duplicate> duplicates) {
    Map<Id, Revision> unexplained = new HashMap<>();
    for (Duplicate duplicate : duplicates) {
      Revision kept = Objects.requireNonNull(Records.findWinner(snapshot, duplicate.kept()));
      Revision dropped = Objects.requireNonNull(Records.findWinner(snapshot, duplicate.dropped()));
      if (kept.body().type() != RecordType.FILE
          || SizeAndTime.of(kept).equals(SizeAndTime.of(dropped))) {
        continue;
      }
      for (List<Revision> pair : List.of(List.of(kept, dropped), List.of(dropped, kept))) {
        Revision outdated = pair.getFirst();
        if (!OutdatedWinnerRepair.matchesDisk(context, outdated)) {
          rivalStreams.add(pair.getLast().key().subject().stream());
          findRename(outdated, pair.getLast())
              .ifPresentOrElse(
                  rename -> moveRecord(outdated, rename),
                  () -> unexplained.put(outdated.id(), outdated));
        }
      }
    }
    if (!unexplained.isEmpty()) {
      moveToOtherRecords(List.copyOf(unexplained.values()));
    }
    return destinations;
  }

  /** Returns the losing leaf by which the scan that created {@code rival} had vacated the name. */
  private Optional<Revision> findRename(Revision outdated, Revision rival) {
    return readState(outdated).conflicts().stream()
        .filter(leaf ->
            !leaf.body().deleted()
                && isMove(outdated.body(), leaf.body())
                && snapshot.getAuthor(leaf.id()).equals(snapshot.getAuthor(rival.id())))
        .filter(_ -> OutdatedWinnerRepair.matchesDisk(context, rival))
        .findFirst();
  }

  /** Moves each of {@code outdated} to the other scan's record of its file. Reads every row. */
  private void moveToOtherRecords(List<Revision> outdated) {
    RecordTable table = snapshot.getTable();
    Map<SizeAndTime, List<Revision>> candidates = new HashMap<>();
    outdated.forEach(revision -> candidates.put(SizeAndTime.of(revision), new ArrayList<>()));
    long earliestMillis =
        outdated.stream().mapToLong(file -> file.body().modifiedMillis()).min().orElseThrow();
    List<Revision> laterFiles = new ArrayList<>();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (snapshot.isLive(row) && table.getType(row) == RecordType.FILE) {
        if (table.getModifiedMillis(row) >= earliestMillis
            && rivalStreams.contains(Records.getId(table, row).stream())) {
          laterFiles.add(table.readWinner(row));
        }
        List<Revision> equal =
            candidates.get(new SizeAndTime(table.getSize(row), table.getModifiedMillis(row)));
        if (equal != null) {
          equal.add(table.readWinner(row));
        }
      }
    }
    // A file that was also edited has only its inode left.
    Map<Long, List<Revision>> laterFilesByIdentity =
        laterFiles.stream().collect(Collectors.groupingBy(this::readUniqueIdentity));
    laterFilesByIdentity.remove(AttachedDisks.UNKNOWN_IDENTITY);
    for (Revision revision : outdated) {
      List<Revision> matches =
          laterFilesByIdentity
              .getOrDefault(
                  findRecordedIdentity(revision),
                  Objects.requireNonNull(candidates.get(SizeAndTime.of(revision))))
              .stream()
              .filter(other -> isMove(revision.body(), other.body()) && isSameFile(revision, other))
              .toList();
      // Hard links and equal files of one name leave the outcome to the name.
      if (matches.size() == 1) {
        Body position = matches.getFirst().body();
        Body body = Records.carryBody(revision, position.parent(), revision.body().takenSeconds());
        writePosition(
            revision,
            new Body(
                body.type(),
                false,
                body.parent(),
                position.data(),
                body.size(),
                body.modifiedMillis(),
                body.takenSeconds(),
                body.contentVersion()));
      }
    }
  }

  /** The inode decides if it is known, else whether {@code other} has had the same name. */
  private boolean isSameFile(Revision outdated, Revision other) {
    Id id = outdated.key().subject();
    VolumePath path = context.findPath(other.key().subject());
    FileStatus status = path == null ? null : context.tryReadStatus(path);
    if (status == null
        || !OutdatedWinnerRepair.matchesDisk(context, other)
        || other.key().subject().stream() == id.stream()) {
      return false;
    }
    long identity = findRecordedIdentity(outdated);
    if (status.hasUniqueIdentity() && identity != AttachedDisks.UNKNOWN_IDENTITY) {
      return status.identity() == identity;
    }
    RecordState state = readState(other);
    return Stream.concat(state.leaves().stream(), state.history().stream())
        .filter(revision -> !revision.id().equals(other.id()))
        .anyMatch(revision ->
            Arrays.equals(revision.body().data(), outdated.body().data())
                && SizeAndTime.of(revision).equals(SizeAndTime.of(outdated)));
  }

  private long findRecordedIdentity(Revision file) {
    Id id = file.key().subject();
    Baseline baseline = context.baselines().find(id);
    return baseline != null
        ? baseline.identity()
        : InodeRecords.decodeIdentity(snapshot.findWinner(new RecordKey(id, Fields.INODE)));
  }

  private long readUniqueIdentity(Revision file) {
    VolumePath path = context.findPath(file.key().subject());
    FileStatus status = path == null ? null : context.tryReadStatus(path);
    return status != null && status.hasUniqueIdentity()
        ? status.identity()
        : AttachedDisks.UNKNOWN_IDENTITY;
  }

  /** The ID stays with the name if the old file has become its backup. */
  private static boolean isMove(Body from, Body to) {
    return !from.parent().equals(to.parent())
        || !(Arrays.equals(from.data(), to.data())
            || BackupNames.isBackupOf(to.data(), from.data()));
  }

  private void moveRecord(Revision outdated, Revision rename) {
    writePosition(
        outdated, Records.carryBody(rename, rename.body().parent(), rename.body().takenSeconds()));
  }

  /** The directory of {@code body} may have been compared already, so it is queued again. */
  private void writePosition(Revision outdated, Body body) {
    VolumePath directory = context.findPath(body.parent());
    if (directory != null) {
      context.batch().putResolved(outdated.key(), body);
      context.batch().commit();
      destinations.add(body.parent());
      context.dirtyPaths().onEntryChanged(directory.resolve(new FileName(body.data())));
    }
  }

  private RecordState readState(Revision revision) {
    return Objects.requireNonNull(snapshot.findState(revision.key()));
  }
}
