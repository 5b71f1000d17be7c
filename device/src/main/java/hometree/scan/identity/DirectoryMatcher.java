package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.DirectorySample.SampledFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the directories that hold most of the sample of a deleted one. */
final class DirectoryMatcher {
  /** Time for a periodic scan to find the target of a move. */
  static final long MAX_SCAN_DELAY_MILLIS = Duration.ofDays(1).toMillis();

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final ChildIndex children;

  DirectoryMatcher(MatchContext context, ChangeTracker tracker) {
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.children = new ChildIndex(snapshot);
  }

  void matchDirectory(Source source, Matches matches) {
    RecordState samples = snapshot.findState(new RecordKey(source.id(), Fields.SAMPLE));
    if (samples != null) {
      long arrivalMillis = context.arrivals().recordArrival(context, source);
      samples.leaves().forEach(sample -> matchSample(source, sample, arrivalMillis, matches));
    } else {
      matchName(source, matches);
    }
  }

  /**
   * Returns whether each file of {@code sample} was renamed out of {@code source}, or out of a
   * directory that has replaced {@code source} and has no files left. That one stores no sample.
   */
  boolean isEmptied(Source source, Revision sample) {
    List<SampledFile> files = DirectorySample.decodeSample(sample).files();
    return !files.isEmpty()
        && (files.stream().allMatch(file -> isRenamedAway(source.id(), file))
            || hasEmptyReplacement(source, files));
  }

  private boolean hasEmptyReplacement(Source source, List<SampledFile> files) {
    return Component.of(snapshot, source.id())
        .streamMemberRows()
        .mapToObj(row -> context.findCandidate(row, RecordType.DIRECTORY))
        .filter(Objects::nonNull)
        .anyMatch(member ->
            hadPositionOf(source, member.row())
                && DirectorySample.listStored(snapshot, member.getId()).isEmpty()
                && DirectorySample.sampleDirectory(snapshot, member.getId()).files().isEmpty()
                && files.stream().allMatch(file -> isRenamedAway(member.getId(), file)));
  }

  private boolean isRenamedAway(Id directory, SampledFile file) {
    RecordTable table = snapshot.getTable();
    List<FileName> nestedNames = file.names().stream().skip(1).map(FileName::new).toList();
    return file.names().stream()
        .limit(1)
        .flatMap(name -> tracker.streamRenamesFrom(snapshot, directory, name))
        .mapToInt(rename -> snapshot.findRow(rename.key()))
        .filter(row ->
            snapshot.isLive(row) && table.getParentRecord(row) != table.findRecord(directory))
        .map(row -> children.findDescendant(row, nestedNames))
        .anyMatch(row ->
            row != NONE
                && table.getSize(row) == file.size()
                && table.getModifiedMillis(row) == file.modifiedMillis());
  }

  /**
   * Matches a directory that left before any of its files was recorded, and whose annotations would
   * otherwise be missing, to the only directory of its name that has its mtime, or else that
   * appeared at that time and before the deletion.
   */
  private void matchName(Source source, Matches matches) {
    if (Component.of(snapshot, source.id())
        .streamMemberRows()
        .anyMatch(row -> context.roles().findDeletionMillis(snapshot, row) == null)) {
      return;
    }
    FileName name = source.path().getName();
    List<Candidate> candidates =
        tracker.findCandidateRecords(snapshot, SourceIndex.computeKey(name)).stream()
            .mapToObj(
                record -> context.findCandidate(snapshot.findRow(record), RecordType.DIRECTORY))
            .filter(Objects::nonNull)
            .filter(candidate -> candidate.getName().equals(name))
            .filter(candidate -> !candidate.history().isRecordedNoLaterThan(source.history()))
            .toList();
    List<Candidate> selected =
        candidates.stream()
            .filter(candidate ->
                candidate.getWinner().body().modifiedMillis() == source.modifiedMillis())
            .toList();
    if (selected.isEmpty()) {
      selected =
          candidates.stream()
              .filter(candidate ->
                  hasAppearedNear(candidate, source.deletionMillis())
                      || hasAppearedNear(candidate, source.localDeletionMillis()))
              .toList();
      if (!selected.stream().allMatch(candidate -> isCreatedBeforeDeletion(source, candidate))) {
        return;
      }
    }
    if (selected.size() == 1) {
      matches.addMatch(source, selected.getFirst(), Matches.Evidence.NAME);
    }
  }

  /**
   * A move creates its target before it deletes its source. If the target was scanned late, the
   * mtime at which it was first seen dates it.
   */
  private boolean isCreatedBeforeDeletion(Source source, Candidate candidate) {
    long deletionMillis =
        Math.min(source.localDeletionMillis(), context.arrivals().recordArrival(context, source));
    return LongStream.of(
            candidate.localRecordMillis(), candidate.getWinner().body().modifiedMillis())
        .anyMatch(millis ->
            millis <= deletionMillis && millis >= deletionMillis - EntryHistory.MOVE_WINDOW_MILLIS);
  }

  private static boolean hasAppearedNear(Candidate candidate, long millis) {
    return candidate
        .history()
        .hasAppearedBetween(
            millis - EntryHistory.MOVE_WINDOW_MILLIS, millis + EntryHistory.MOVE_WINDOW_MILLIS);
  }

  private void matchSample(
      Source source, Revision sample, long deletionArrivalMillis, Matches matches) {
    List<SampledFile> files = DirectorySample.decodeSample(sample).files();
    // A move fills its target before it empties its source.
    long latestArrivalMillis =
        sample.body().deleted()
            ? Math.min(
                    source.getWinnerMillis(),
                    DirectorySample.getEmptiedMillis(sample) + EntryHistory.SAVE_WINDOW_MILLIS)
                - context.getSkewMillis(sample)
            : Long.MAX_VALUE;
    RoaringBitmap visitedRows = new RoaringBitmap();
    for (SampledFile file : files) {
      for (int record : tracker.findCandidateRecords(snapshot, file.size())) {
        int row = file.findDirectoryRow(snapshot, snapshot.findRow(record));
        Candidate candidate =
            row != NONE && visitedRows.checkedAdd(row)
                ? context.findCandidate(row, RecordType.DIRECTORY)
                : null;
        if (candidate != null
            && isCopyOf(source, files, candidate, latestArrivalMillis, deletionArrivalMillis)
            && !hasSourceOfOwnName(source, candidate)
            && !isSubdirectoryOfOtherMember(source, files, candidate)
            && !isSubdirectoryOfMatch(
                source, files, candidate, latestArrivalMillis, deletionArrivalMillis)) {
          // People move files out of a directory long after the directory itself was moved.
          long filledMillis = computeFilledMillis(candidate, files);
          boolean isLaterSelection =
              !candidate.getName().equals(source.path().getName())
                  && (filledMillis > deletionArrivalMillis + MAX_SCAN_DELAY_MILLIS
                      || hasMemberEmptiedBefore(source, filledMillis));
          if (!isLaterSelection || !hasExistedBesideSuccessor(source, candidate)) {
            matches.addMatch(
                source,
                candidate,
                isLaterSelection ? Matches.Evidence.LATER_CONTENT : Matches.Evidence.CONTENT);
          }
        }
      }
    }
  }

  /**
   * Returns whether a member that outlived {@code source} was deleted after {@code candidate}
   * appeared. Its sample is the current one, and decides whether it has moved there.
   */
  private boolean hasExistedBesideSuccessor(Source source, Candidate candidate) {
    return Component.of(snapshot, source.id()).listMembers().stream()
        .filter(member -> !DirectorySample.listStored(snapshot, member).isEmpty())
        .map(member -> Source.findSource(context, snapshot.getTable().findRecord(member)))
        .filter(Objects::nonNull)
        .anyMatch(member ->
            member.localDeletionMillis() > source.localDeletionMillis()
                && member.localDeletionMillis() >= candidate.localRecordMillis());
  }

  /**
   * Returns whether the member in {@code row} was deleted before {@code source}, and had no
   * subdirectory {@code name}. A sample that is not full names every subdirectory that has a file.
   */
  private boolean isPredecessorWithout(
      Source source, int row, DirectorySample sample, FileName name) {
    return !snapshot.isLive(row)
        && context.computeLocalMillis(snapshot.getTable().readWinner(row))
            < source.localDeletionMillis()
        && !sample.isFull()
        && sample.files().stream().noneMatch(file -> listNames(file).indexOf(name) == 0);
  }

  /** Returns whether the files had left the target of the move by {@code filledMillis}. */
  private boolean hasMemberEmptiedBefore(Source source, long filledMillis) {
    return Component.of(snapshot, source.id()).listLiveMembers().stream()
        .filter(member -> !member.equals(source.id()))
        .map(member -> snapshot.findWinner(new RecordKey(member, Fields.SAMPLE)))
        .filter(Objects::nonNull)
        .anyMatch(sample ->
            sample.body().deleted()
                && DirectorySample.getEmptiedMillis(sample) > source.deletionMillis()
                && DirectorySample.getEmptiedMillis(sample) < filledMillis);
  }

  /** Returns when {@code candidate} first had one of {@code files}, or an earlier time. */
  private long computeFilledMillis(Candidate candidate, List<SampledFile> files) {
    long firstFileMillis =
        files.stream()
            .mapToInt(file -> children.findDescendant(candidate.row(), listNames(file)))
            .filter(row -> row != NONE)
            .mapToLong(row -> context.readCorrectedHistory(row).getCreationMillis())
            .min()
            .orElse(Long.MIN_VALUE);
    return Math.max(candidate.history().getCreationMillis(), firstFileMillis);
  }

  /**
   * Returns whether {@code files} were sorted into a subdirectory of another member, and {@code
   * candidate} is that subdirectory or its copy. Either the member still has them at the end of the
   * candidate's path, or an ancestor of the candidate has the member's sample.
   */
  private boolean isSubdirectoryOfOtherMember(
      Source source, List<SampledFile> files, Candidate candidate) {
    if (candidate.getName().equals(source.path().getName())) {
      return false;
    }
    RecordTable table = snapshot.getTable();
    // A copy that kept the mtimes of the subdirectory kept those of its ancestor.
    boolean hasTimes =
        containsMostFiles(candidate.row(), List.of(), files, /* requiresTimes= */ true);
    for (Id member : Component.of(snapshot, source.id()).listMembers()) {
      int memberRow = snapshot.findRow(RecordKey.ofEntity(member));
      if (memberRow == NONE || member.equals(source.id())) {
        continue;
      }
      DirectorySample memberSample = DirectorySample.readStored(snapshot, member);
      List<SampledFile> memberFiles =
          mayHaveOtherPaths(memberSample, files) ? memberSample.files() : List.of();
      List<FileName> names = new ArrayList<>();
      for (int row = candidate.row();
          row != NONE
              && table.getType(row) == RecordType.DIRECTORY
              && names.size() < VolumePath.MAX_DEPTH;
          row = snapshot.findRow(table.getParentRecord(row))) {
        names.addFirst(new FileName(table.readData(row)));
        if (containsMostFiles(memberRow, names, files, /* requiresTimes= */ false)
            || (row != candidate.row()
                && !isPredecessorWithout(source, memberRow, memberSample, names.get(1))
                && containsMostFiles(row, List.of(), memberFiles, hasTimes))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether an ancestor of {@code candidate} matches too, and becomes a member in this
   * round. The files of {@code candidate} are then copies within the moved directory.
   */
  private boolean isSubdirectoryOfMatch(
      Source source,
      List<SampledFile> files,
      Candidate candidate,
      long latestArrivalMillis,
      long deletionArrivalMillis) {
    if (candidate.getName().equals(source.path().getName())) {
      return false;
    }
    boolean isFull = new DirectorySample(files).isFull();
    Candidate child = candidate;
    for (int depth = 0; depth < VolumePath.MAX_DEPTH; depth++) {
      int parentRow = snapshot.findRow(snapshot.getTable().getParentRecord(child.row()));
      Candidate ancestor = context.findCandidate(parentRow, RecordType.DIRECTORY);
      if (ancestor == null) {
        break;
      }
      FileName name = child.getName();
      // A sample that is not full names every subdirectory that has a file.
      if ((isFull || files.stream().anyMatch(file -> listNames(file).indexOf(name) == 0))
          && !source.hasCoexistedWith(ancestor)
          && isCopyOf(source, files, ancestor, latestArrivalMillis, deletionArrivalMillis)) {
        return true;
      }
      child = ancestor;
    }
    return false;
  }

  /** A member whose {@code sample} has only paths of {@code files} has not sorted them. */
  private static boolean mayHaveOtherPaths(DirectorySample sample, List<SampledFile> files) {
    List<List<FileName>> paths = files.stream().map(DirectoryMatcher::listNames).toList();
    return sample.isFull()
        || !sample.files().stream().map(DirectoryMatcher::listNames).allMatch(paths::contains);
  }

  private static List<FileName> listNames(SampledFile file) {
    return file.names().stream().map(FileName::new).toList();
  }

  /**
   * Looks for {@code files}, by path and size, below the path {@code names} of {@code
   * directoryRow}.
   */
  private boolean containsMostFiles(
      int directoryRow, List<FileName> names, List<SampledFile> files, boolean requiresTimes) {
    long presentCount =
        files.stream()
            .filter(file -> {
              List<FileName> path =
                  Stream.concat(names.stream(), file.names().stream().map(FileName::new)).toList();
              int row = children.findDescendant(directoryRow, path);
              return row != NONE
                  && snapshot.getTable().getSize(row) == file.size()
                  && (!requiresTimes
                      || Source.isSameTime(
                          snapshot.getTable().getModifiedMillis(row), file.modifiedMillis()));
            })
            .count();
    return presentCount * 2 > files.size();
  }

  /** Directories with equal files that move together stay apart, each with its own name. */
  private boolean hasSourceOfOwnName(Source source, Candidate candidate) {
    return !candidate.getName().equals(source.path().getName())
        && tracker.findSourceRecords(SourceIndex.computeKey(candidate.getName())).stream()
            .mapToObj(record -> Source.findSource(context, record))
            .filter(Objects::nonNull)
            .filter(other ->
                other.type() == RecordType.DIRECTORY
                    && other.path().getName().equals(candidate.getName()))
            .filter(other ->
                other.volume().equals(source.volume()) && !other.hasCoexistedWith(candidate))
            .filter(other -> !source.mayHaveMovedTo(other) && !other.mayHaveMovedTo(source))
            .anyMatch(other ->
                isCopyOf(
                    other,
                    DirectorySample.readStored(snapshot, other.id()).files(),
                    candidate,
                    Long.MAX_VALUE,
                    other.deletionMillis()));
  }

  /**
   * Returns whether a later member has had the path of {@code source}. The directory was not
   * renamed then, and that member has the current sample, unless it was deleted before it got one.
   */
  private boolean isReplacedAtPath(Source source) {
    Anchor anchor = Anchor.findLatest(snapshot, source.id());
    long sourceMillis =
        Objects.requireNonNull(context.roles().findDeletionMillis(snapshot, source.row()));
    // A volume that is removed and added again gets a new ID, but an equal record.
    Map<Id, Volume> volumes = snapshot.getHousehold().volumes();
    return anchor != null
        && Component.of(snapshot, source.id())
            .streamMemberRows()
            .anyMatch(row -> {
              Long deletionMillis = context.roles().findDeletionMillis(snapshot, row);
              Id member = snapshot.getTable().getRecordId(snapshot.getTable().getRecord(row));
              Anchor other = Anchor.findLatest(snapshot, member);
              return row != source.row()
                  && (deletionMillis == null
                      || ((deletionMillis > sourceMillis || isRetiredBefore(source, row))
                          && !DirectorySample.listStored(snapshot, member).isEmpty()))
                  && (hadPositionOf(source, row)
                      || (other != null
                          && Arrays.equals(other.getPath(), anchor.getPath())
                          && Objects.equals(
                              volumes.get(other.getVolume()), volumes.get(source.volume()))));
            });
  }

  /** A directory has no hard links, so one whose inode has reappeared was not moved by copying. */
  private boolean isFoundByInode(Source source) {
    return context.disks().listEntries(source.volume(), source.identity()).stream()
        .map(id ->
            context.findCandidate(snapshot.findRow(RecordKey.ofEntity(id)), RecordType.DIRECTORY))
        .filter(Objects::nonNull)
        .anyMatch(candidate -> !source.hasCoexistedWith(candidate));
  }

  /** A member in a volume that is still in use outlived a retired one, whatever the clocks say. */
  private boolean isRetiredBefore(Source source, int row) {
    Set<Id> retiredVolumes = context.roles().retirementMillis().keySet();
    return retiredVolumes.contains(source.volume())
        && !retiredVolumes.contains(
            VolumeRoles.findVolume(snapshot, snapshot.getTable().getRecord(row)));
  }

  private boolean hadPositionOf(Source source, int row) {
    return EntryHistory.readFrom(snapshot.getTable(), row).listLiveRevisions().stream()
        .map(Revision::body)
        .anyMatch(source.history()::isAtCurrentPosition);
  }

  /**
   * Under another name, no file may have reached {@code candidate} after {@code
   * latestArrivalMillis}, from a directory that still exists, or before it reached {@code source}.
   */
  private boolean isCopyOf(
      Source source,
      List<SampledFile> files,
      Candidate candidate,
      long latestArrivalMillis,
      long deletionArrivalMillis) {
    boolean hasSameName = candidate.getName().equals(source.path().getName());
    if (hasSameName
        && !source.hasCoexistedWith(candidate)
        && hadMostFiles(source, candidate, files)) {
      return true;
    }
    int presentCount = 0;
    int sameTimeCount = 0;
    int recentCount = 0;
    boolean hasForeignFile = false;
    for (SampledFile file : files) {
      int row = children.findDescendant(candidate.row(), listNames(file));
      if (row != NONE && snapshot.getTable().getSize(row) == file.size()) {
        presentCount++;
        hasForeignFile |=
            context.computeLocalMillis(snapshot.getTable().readWinner(row)) > latestArrivalMillis
                || isMovedFromLiveDirectory(candidate, new FileName(file.names().getFirst()))
                || wasLackingAfter(source, file, snapshot.getTable().readWinner(row));
        long millis = snapshot.getTable().getModifiedMillis(row);
        recentCount +=
            isFirstWrittenBetween(
                    row,
                    source.deletionMillis() - EntryHistory.MOVE_WINDOW_MILLIS,
                    deletionArrivalMillis + EntryHistory.SAVE_WINDOW_MILLIS)
                ? 1
                : 0;
        // Under another name only a copy matches, and copying never adds a fraction of a second.
        boolean mayMatch = hasSameName || millis == file.modifiedMillis() || millis % 1000 == 0;
        sameTimeCount += mayMatch && Source.isSameTime(millis, file.modifiedMillis()) ? 1 : 0;
      }
    }
    boolean hasSameTimes = sameTimeCount * 2 > files.size();
    if (presentCount * 2 <= files.size() || source.hasCoexistedWith(candidate)) {
      return hasSameName && hasSameTimes;
    }
    if (SampledDigest.isRefuted(context, children, source, candidate.row())) {
      return false;
    }
    if (hasSameName) {
      return hasSameTimes
          || recentCount * 2 > files.size()
          || areSizesDecisive(files, presentCount, candidate);
    }
    if (hasForeignFile || isReplacedAtPath(source) || isFoundByInode(source)) {
      return false;
    }
    int candidateCount =
        DirectorySample.sampleDirectory(snapshot, candidate.getId()).files().size();
    if (!hasSameTimes) {
      // A few names and sizes can coincide. A copy that loses the mtimes gets those of the
      // move, which precede the deletion.
      return presentCount > 1
          && sameTimeCount == 0
          && recentCount == files.size()
          && presentCount == candidateCount;
    }
    // One subdirectory may have been moved on its own.
    return (presentCount * 2 > candidateCount
            && (files.size() > 1 || files.getFirst().names().size() == 1))
        || hasEarlierSample(source, candidate, candidateCount);
  }

  /**
   * Returns whether {@code candidate} had most of {@code files}, with their sizes and mtimes, at or
   * after the deletion of {@code source}. They may have been saved before that deletion arrived.
   */
  private boolean hadMostFiles(Source source, Candidate candidate, List<SampledFile> files) {
    long presentCount =
        files.stream()
            .filter(file -> {
              int row = children.findDescendant(candidate.row(), listNames(file));
              return row != NONE
                  && EntryHistory.readWithRows(snapshot.getTable(), row)
                      .streamLiveRevisionsSince(source.localDeletionMillis())
                      .map(Revision::body)
                      .anyMatch(body ->
                          body.size() == file.size()
                              && body.modifiedMillis() == file.modifiedMillis());
            })
            .count();
    return presentCount * 2 > files.size();
  }

  /**
   * Scanners and recorders number their files and give all of them one size. Such files identify a
   * directory only if it is known to have few others.
   */
  private boolean areSizesDecisive(List<SampledFile> files, int presentCount, Candidate candidate) {
    if (files.stream().anyMatch(file -> file.size() != files.getFirst().size())) {
      return true;
    }
    DirectorySample sample = DirectorySample.sampleDirectory(snapshot, candidate.getId());
    return !sample.isFull() && presentCount * 2 >= sample.files().size();
  }

  /**
   * Returns whether an earlier sample of {@code source} is wholly in {@code candidate}, and more
   * than half of {@code candidateCount}. A slow move shrinks the sample to the files that left
   * last.
   */
  private boolean hasEarlierSample(Source source, Candidate candidate, int candidateCount) {
    RecordTable table = snapshot.getTable();
    return Stream.ofNullable(snapshot.findState(new RecordKey(source.id(), Fields.SAMPLE)))
        .flatMap(samples -> samples.history().stream())
        .map(sample -> DirectorySample.decodeSample(sample).files())
        .filter(files -> files.size() > 1 && files.size() * 2 > candidateCount)
        .anyMatch(files ->
            files.stream()
                .allMatch(file -> {
                  int row = children.findDescendant(candidate.row(), listNames(file));
                  return row != NONE
                      && table.getSize(row) == file.size()
                      && Source.isSameTime(table.getModifiedMillis(row), file.modifiedMillis());
                }));
  }

  /**
   * Returns whether the process that recorded {@code copy} later saw that {@code source} did not
   * have {@code file} yet. A directory without files has an anchor and no sample.
   */
  private boolean wasLackingAfter(Source source, SampledFile file, Revision copy) {
    List<Revision> samples = listRevisions(source, Fields.SAMPLE);
    Stream<Revision> anchorBeforeSamples =
        listRevisions(source, Fields.ANCHOR).stream()
            .limit(1)
            .filter(anchor -> samples.stream().allMatch(sample -> isAfter(sample, anchor)));
    Stream<Revision> samplesBeforeFile =
        samples.stream()
            .takeWhile(revision -> {
              DirectorySample sample = DirectorySample.decodeSample(revision);
              return !sample.isFull()
                  && sample.files().stream()
                      .noneMatch(
                          other -> listNames(other).indexOf(listNames(file).getFirst()) == 0);
            });
    return Stream.concat(anchorBeforeSamples, samplesBeforeFile)
        .anyMatch(witness -> isAfter(witness, copy));
  }

  /** Returns the retained revisions of a property of {@code source}, oldest first. */
  private List<Revision> listRevisions(Source source, String field) {
    return Stream.ofNullable(snapshot.findState(new RecordKey(source.id(), field)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .sorted()
        .toList();
  }

  /** One transaction has one timestamp, and a salvage repeats old revisions late in a stream. */
  private static boolean isAfter(Revision revision, Revision other) {
    return EntryHistory.isLaterInStream(revision, other)
        && revision.timestamp() > other.timestamp();
  }

  /** Returns whether the child {@code name} of {@code directory} has a live previous parent. */
  private boolean isMovedFromLiveDirectory(Candidate directory, FileName name) {
    int row = children.findDescendant(directory.row(), List.of(name));
    return EntryHistory.readFrom(snapshot.getTable(), row).revisions().stream()
        // An entry that has come back from another volume may revive its ID.
        .takeWhile(revision -> !revision.body().deleted())
        .map(revision -> revision.body().parent())
        .filter(parent -> !parent.equals(directory.getId()))
        .limit(1)
        .map(parent -> snapshot.findRow(RecordKey.ofEntity(parent)))
        .anyMatch(parentRow -> parentRow != NONE && snapshot.isLive(parentRow));
  }

  /** Returns false for a file that existed before {@code startMillis} and was then overwritten. */
  private boolean isFirstWrittenBetween(int row, long startMillis, long endMillis) {
    long earliestMillis =
        EntryHistory.readFrom(snapshot.getTable(), row).listLiveRevisions().stream()
            .mapToLong(revision -> revision.body().modifiedMillis())
            .min()
            .orElseThrow();
    return earliestMillis >= startMillis && earliestMillis <= endMillis;
  }
}
