package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.commit.EditBatch;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.UnreadableEntriesException;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.ignore.IgnoreRules.DirectoryMatcher;
import hometree.scan.record.Directory;
import hometree.scan.record.Records;
import hometree.scan.volume.AbsenceEvidence;
import hometree.scan.volume.UnconfirmedDisks;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import hometree.tree.identity.Exclusions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the records that a pass found missing and that have not turned up elsewhere. A deletion
 * needs positive evidence: the name is absent, and afterwards its directory is still the recorded
 * one. An unplugged drive cannot give that. {@link AbsenceEvidence} covers pools and copies.
 */
final class MissingEntries {
  /** Ends the pass although a program keeps renaming a directory. */
  private static final int MAX_FOLLOWED_RENAMES = 16;

  private record ListingKey(VolumePath path, long identity, long changeStamp, long missingCount) {}

  private final Map<Id, Integer> renameCounts = new HashMap<>();
  private final ScanContext context;
  private final IgnoreRules rules;
  private final boolean acceptsDisk;

  private final Consumer<Id> onMovedAway;

  private @Nullable ListingKey listingKey;
  private Map<Long, FileName> listedSubdirectories = Map.of();

  /** Passes to {@code onMovedAway}, and does not delete, a record that was notified as moved. */
  MissingEntries(
      ScanContext context, IgnoreRules rules, boolean acceptsDisk, Consumer<Id> onMovedAway) {
    this.onMovedAway = onMovedAway;
    this.context = context;
    this.rules = rules;
    this.acceptsDisk = acceptsDisk;
  }

  /** Deletes {@code id} and its descendants, these first. The batch must hold no move. */
  static void deleteSubtree(ScanContext context, Id id) {
    deleteSubtreeExcept(context, id, _ -> false, _ -> false);
  }

  /**
   * Keeps the directories that {@code isRetained} accepts, with their descendants and ancestors,
   * and returns whether there is one.
   */
  private static boolean deleteSubtreeExcept(
      ScanContext context, Id id, Predicate<Id> isRetained, Predicate<Id> isExcluded) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    IntList rows = IntArrayList.of(Records.findRow(snapshot, id));
    IntSet retainedRecords = new IntOpenHashSet();
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.getInt(i);
      if (table.getType(row) == RecordType.DIRECTORY
          && isRetained.test(Records.getId(table, row))) {
        retainedRecords.add(table.getRecord(row));
      } else {
        snapshot.forEachChild(table.getRecord(row), rows::add);
      }
    }
    for (int i = rows.size() - 1; i >= 0; i--) {
      int row = rows.getInt(i);
      if (retainedRecords.contains(table.getRecord(row))) {
        retainedRecords.add(table.getParentRecord(row));
      } else if (snapshot.isLive(row) && !context.batch().isPending(Records.getId(table, row))) {
        context.recheckHardLinks(Records.getId(table, row));
        writeLastSeen(context, snapshot, row);
        Id entry = Records.getId(table, row);
        updateExclusionMark(context, snapshot, entry, isExcluded.test(entry));
        context
            .batch()
            .deleteRecord(Records.getId(table, row), Records.createDeletion(snapshot, row));
        context.batch().commitIfDue();
      }
    }
    return !retainedRecords.isEmpty();
  }

  /** Precedes the deletion of {@code id}, so that no replica sees an exclusion as a deletion. */
  private static void updateExclusionMark(
      ScanContext context, ReplicaSnapshot snapshot, Id id, boolean isExcluded) {
    RecordKey key = new RecordKey(id, Fields.EXCLUDED);
    int row = snapshot.findRow(key);
    if (isExcluded != (row != RecordTable.NONE && snapshot.isLive(row))) {
      Body mark = Exclusions.createMark(context.volume());
      context.batch().putResolved(key, isExcluded ? mark : mark.asDeleted());
    }
  }

  /** Dates the deletion of an annotated file, which a scanner may record long after it happened. */
  private static void writeLastSeen(ScanContext context, ReplicaSnapshot snapshot, int row) {
    RecordTable table = snapshot.getTable();
    Id id = Records.getId(table, row);
    long lastSeenMillis = context.report().getLastSeenMillis();
    if (table.getType(row) != RecordType.FILE
        || lastSeenMillis == 0
        || lastSeenMillis > context.environment().getWallClockMillis()
        || !Records.isComponentMember(snapshot, id)) {
      return;
    }
    // The record of another host may have arrived after lastSeenMillis.
    Baseline baseline = context.baselines().find(id);
    if (baseline != null && baseline.isBoundTo(table.getRevisionId(row))) {
      Body body =
          new Body(
              RecordType.PROPERTY,
              false,
              Id.NONE,
              new byte[0],
              0,
              lastSeenMillis,
              Body.NO_DATE,
              Id.NONE);
      context.batch().putResolved(new RecordKey(id, Fields.LAST_SEEN), body);
    }
  }

  /** Settles up to one batch of the missing records of {@code findings}. */
  void deleteNextBatch(Findings findings, boolean mayLackNotifications) {
    context.batch().commit();
    context.guard().checkVolume();
    Map<Id, List<Revision>> byDirectory = new HashMap<>();
    for (int i = 0; i < EditBatch.MAX_EDITS && findings.hasMissing(); i++) {
      Revision winner = Records.findLiveWinner(context.getSnapshot(), findings.takeMissing());
      if (winner != null) {
        byDirectory.computeIfAbsent(winner.body().parent(), _ -> new ArrayList<>()).add(winner);
      }
    }
    byDirectory.forEach((directory, winners) ->
        deleteAbsentEntries(directory, winners, findings, mayLackNotifications));
    context.batch().commit();
  }

  private void deleteAbsentEntries(
      Id directoryId, List<Revision> winners, Findings findings, boolean mayLackNotifications) {
    VolumePath path = context.findPath(directoryId);
    if (path == null) {
      return;
    }
    List<VolumeFileSystem> branches;
    boolean hasUnverifiableBranches;
    try {
      branches =
          context.guard().getMounts().isInPool(path)
              ? context.fileSystem().openOnBranches(path)
              : List.of();
      hasUnverifiableBranches = context.guard().getMounts().hasUnverifiableBranches(path);
    } catch (IOException e) {
      context.reportUnreadable(path, e);
      return;
    }
    DirectoryMatcher matcher = rules.createMatcher(path);
    List<Revision> absent =
        winners.stream().filter(winner -> isAbsent(path, matcher, winner, branches)).toList();
    Map<Long, FileName> subdirectories =
        absent.stream()
                .anyMatch(winner ->
                    winner.body().type() == RecordType.DIRECTORY
                        && (mayLackNotifications || !isNotifiedDeletion(path, winner)))
            ? getSubdirectories(path, findings)
            : Map.of();
    Directory directory = absent.isEmpty() ? null : context.openDirectory(directoryId);
    if (directory == null) {
      return;
    }
    context.watcher().flushNotifications();
    for (Revision winner : absent) {
      Id id = winner.key().subject();
      Baseline baseline = context.baselines().find(id);
      FileName newName = baseline == null ? null : subdirectories.get(baseline.identity());
      if (newName != null
          && !matcher.isIgnored(newName, true)
          && renameCounts.merge(id, 1, Integer::sum) <= MAX_FOLLOWED_RENAMES) {
        findings.rechecks.add(new Findings.Recheck(directory, newName));
        findings.addMissing(id);
      } else if (isMovedAway(path, winner)) {
        onMovedAway.accept(id);
      } else if (confirmDeletion(path, matcher, winner, hasUnverifiableBranches)) {
        deleteEntry(path, matcher, winner);
      }
    }
  }

  /** Returns false, and reports why, if the absent entry of {@code winner} may still exist. */
  private boolean confirmDeletion(
      VolumePath directory,
      DirectoryMatcher matcher,
      Revision winner,
      boolean hasUnverifiableBranches) {
    FileName name = new FileName(winner.body().data());
    UnconfirmedDisks disks = context.guard().getMounts().getUnconfirmedDisks();
    Id disk = disks.findDisk(context.getSnapshot(), winner.body().parent());
    if (acceptsDisk || !name.isValid()) {
      return true;
    }
    VolumePath path = directory.resolve(name);
    String doubt =
        new AbsenceEvidence(
                context.dirtyPaths().getRemovals().containsPath(path),
                hasUnverifiableBranches,
                disk != null)
            .findDoubt();
    if (doubt == null) {
      return true;
    }
    FileStatus status = context.tryReadStatus(path);
    // An entry that is now ignored, or has given way to one of another type, has not vanished.
    if ((status != null && status.type() != winner.body().type())
        || matcher.isIgnored(name, winner.body().type() == RecordType.DIRECTORY)
        || context.mirrorsHousehold(winner.body().parent())
        || context.mirrorsHousehold(winner.key().subject())) {
      return true;
    }
    if (disk != null) {
      disks.recordAbsence(disk);
    }
    if (status != null) {
      return false; // A running copy has just written it.
    }
    if (disk == null) {
      withdrawCopies(winner.key().subject());
    }
    context
        .report()
        .addProblem(
            path,
            "it has vanished, but %s, or run `hometree volume accept NAME` if it was deleted"
                .formatted(doubt));
    return false;
  }

  /** What may have been deleted stays listed, but is no copy until it has been hashed again. */
  private void withdrawCopies(Id id) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    IntArrayList rows = IntArrayList.of(Records.findRow(snapshot, id));
    while (!rows.isEmpty()) {
      int row = rows.popInt();
      if (table.getType(row) == RecordType.DIRECTORY) {
        snapshot.forEachChild(table.getRecord(row), rows::add);
      } else if (snapshot.isLive(row)) {
        withdrawFile(snapshot, row);
      }
    }
  }

  private void withdrawFile(ReplicaSnapshot snapshot, int row) {
    Id file = Records.getId(snapshot.getTable(), row);
    Id version = snapshot.getTable().readWinner(row).contentVersion();
    boolean needsMark =
        Fingerprint.findDigestTest(snapshot, file, version) != null
            && !VanishedFiles.hasVanished(snapshot, row);
    Baseline baseline = context.baselines().find(file);
    if (!(needsMark || Fingerprint.isRecorded(snapshot, row)) || context.batch().isPending(file)) {
      return;
    }
    if (baseline != null) {
      context.batch().putBaseline(file, baseline.withFlag(Baseline.UNVERIFIED));
    }
    if (needsMark) {
      context
          .batch()
          .putResolved(
              new RecordKey(file, Fields.VANISHED), Digests.encodeBody(version, new byte[0]));
    }
    context.batch().commitIfDue();
  }

  /** A mount point that was removed with its parent keeps its entries too. */
  private void deleteEntry(VolumePath directory, DirectoryMatcher matcher, Revision winner) {
    FileName name = new FileName(winner.body().data());
    boolean isDirectory = winner.body().type() == RecordType.DIRECTORY;
    boolean isExcluded = name.isValid() && matcher.isIgnored(name, isDirectory);
    boolean keepsMounts =
        !acceptsDisk
            && isDirectory
            && name.isValid()
            && context.tryReadStatus(directory.resolve(name)) == null
            && !isExcluded;
    Predicate<Id> isRetained =
        id ->
            keepsMounts
                && wasMountPoint(id)
                && !Records.listChildRows(context.getSnapshot(), id).isEmpty();
    // What has left the directory before it was excluded may turn up elsewhere.
    boolean isInPlace = isExcluded && context.tryReadStatus(directory.resolve(name)) != null;
    Predicate<Id> isMarked = id -> isExcluded && !(isInPlace && hasLeftItsPath(id));
    if (deleteSubtreeExcept(context, winner.key().subject(), isRetained, isMarked)) {
      context.reportUnmounted(directory.resolve(name));
    }
  }

  /** A rename that preceded the deletion of the same name would have been notified before it. */
  private boolean isNotifiedDeletion(VolumePath directory, Revision winner) {
    FileName name = new FileName(winner.body().data());
    return name.isValid() && context.dirtyPaths().isDeletedWithoutMove(directory.resolve(name));
  }

  /**
   * Returns the subdirectories by identity. The notification of a rename can be late or absent, and
   * deleting a renamed directory would hide everything in it until the new name is seen. A listing
   * serves all records that were missing before it, while its directory keeps its change stamp.
   */
  private Map<Long, FileName> getSubdirectories(VolumePath path, Findings findings) {
    FileStatus status = context.tryReadStatus(path);
    if (status == null) {
      return listSubdirectories(path);
    }
    ListingKey key =
        new ListingKey(
            path, status.identity(), status.changeStamp(), findings.getTotalMissingCount());
    if (!key.equals(listingKey)) {
      listedSubdirectories = Map.of();
      listingKey = key;
      listedSubdirectories = listSubdirectories(path);
    }
    return listedSubdirectories;
  }

  private Map<Long, FileName> listSubdirectories(VolumePath path) {
    Map<Long, FileName> names = new Long2ObjectOpenHashMap<>();
    try {
      context
          .fileSystem()
          .listDirectory(
              path,
              (name, status) -> {
                if (status.isDirectory()) {
                  names.put(status.identity(), name);
                }
              });
    } catch (UnreadableEntriesException reportedByTheListing) {
      // The other entries have been visited.
    } catch (IOException e) {
      listingKey = null;
      context.reportUnreadable(path, e);
    }
    return names;
  }

  private boolean isMovedAway(VolumePath directory, Revision winner) {
    FileName name = new FileName(winner.body().data());
    return name.isValid() && context.dirtyPaths().tryStartMoveSearch(directory.resolve(name));
  }

  private boolean isAbsent(
      VolumePath directory,
      DirectoryMatcher matcher,
      Revision winner,
      List<VolumeFileSystem> branches) {
    FileName name = new FileName(winner.body().data());
    if (!name.isValid()) {
      return true;
    }
    VolumePath path = directory.resolve(name);
    try {
      FileStatus status = context.fileSystem().readStatus(path);
      if (status == null && !acceptsDisk && wasMountPoint(winner.key().subject())) {
        // Version 0.2.0 set only the baseline's flag.
        MountPoints.updateProperty(context, winner.key().subject(), true);
        context.reportUnmounted(path);
        return false;
      }
      if (status == null && !acceptsDisk) {
        // A pool reports an entry as absent if its lookup on a branch fails.
        for (VolumeFileSystem branch : branches) {
          var _ = branch.readStatus(VolumePath.ROOT.resolve(name));
        }
      }
      boolean isAbsent =
          status == null
              || status.type() != winner.body().type()
              || matcher.isIgnored(name, status.isDirectory());
      if (isAbsent && winner.body().type() == RecordType.DIRECTORY) {
        context.report().removeProblemsWithin(path);
      } else if (isAbsent) {
        context.report().removeProblem(path);
      }
      return isAbsent;
    } catch (IOException e) {
      if (matcher.isIgnored(name, winner.body().type() == RecordType.DIRECTORY)) {
        return true;
      }
      context.reportUnreadable(path, e);
      return false;
    }
  }

  private boolean wasMountPoint(Id id) {
    return MountPoints.wasMountPoint(context, id) && !context.mirrorsHousehold(id);
  }

  private boolean hasLeftItsPath(Id id) {
    VolumePath path = context.findPath(id);
    try {
      return path != null && context.fileSystem().readStatus(path) == null;
    } catch (IOException e) {
      return false;
    }
  }
}
