package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which record an entry on the disk is: the one with its identity if that has left its
 * path, otherwise the one that has or had its name, otherwise a new one.
 */
final class EntryMatcher {
  private final ScanContext context;
  private final Findings findings;
  private final EntryRecorder recorder;
  private final MoveDetector moves;
  private final UnindexedLinks links;
  private final EmptyPoolDirectories emptyDirectories;

  EntryMatcher(
      ScanContext context,
      Findings findings,
      EntryRecorder recorder,
      MoveDetector moves,
      UnindexedLinks links,
      EmptyPoolDirectories emptyDirectories) {
    this.emptyDirectories = emptyDirectories;
    this.context = context;
    this.findings = findings;
    this.recorder = recorder;
    this.moves = moves;
    this.links = links;
  }

  /** Notes that the entries of {@code directory} have been compared. */
  void finishDirectory(Directory directory) {
    emptyDirectories.addObservation(directory);
  }

  /** Handles an entry whose directory has a record with its name and type in {@code row}. */
  void matchKnownName(DiskEntry entry, RecordTable table, int row, boolean recursive) {
    FileStatus status = entry.status();
    Id id = Records.getId(table, row);
    Id revision = table.getRevisionId(row);
    Baseline baseline = context.baselines().find(id);
    if (!status.isDirectory()
        && baseline != null
        && baseline.matches(revision, status)
        && table.getSize(row) == status.size()
        // A pending edit may move the record to a new hard link.
        && !context.batch().isPending(id)) {
      recorder.retryCaptureDate(id);
      if (status.hidesChmod()) {
        recorder.recordPermissions(table.readWinner(row), status);
      }
      return;
    }
    Revision winner = Records.findWinner(context.getSnapshot(), id);
    // Without a baseline, only the other changed files of a crawl can reveal a swap. The search
    // for their inodes lists their directories again.
    boolean mayBeSwapped =
        (recursive || !findings.replacements.isEmpty()) && status.type() == RecordType.FILE;
    if (winner == null || !winner.id().equals(revision) || context.batch().isPending(id)) {
      findings.addRecheck(entry);
    } else if ((baseline != null && baseline.identity() == status.identity())
        || (baseline == null
            ? isCopyOf(winner, status) || !(mayBeSwapped || isKnownInode(status))
            : isCopyOf(winner, status) && !isKnownInode(status) && !needsInodeSearch(id, entry))) {
      recorder.recordEntry(entry, winner, recursive);
    } else {
      findings.replacements.add(new Findings.Replacement(entry, id, recursive));
    }
  }

  /** Handles an entry whose name none of {@code siblings} has. */
  void matchUnknownName(DiskEntry entry, KnownEntries siblings) {
    List<Id> candidates = links.findByIdentity(entry.status().identity());
    if (candidates.isEmpty()) {
      matchUnknownInode(entry, siblings);
      return;
    }
    if (links.tryDeferEntry(entry, candidates.size())) {
      return;
    }
    if (candidates.stream().anyMatch(context.batch()::isPending)) {
      // A pending edit may give a candidate another path, or another identity.
      context.batch().commit();
    }
    if (moves.listWinners(entry).stream().anyMatch(winner -> EntryRecorder.isAt(winner, entry))) {
      return;
    }
    Revision source = moves.findSource(entry);
    // The listing may predate a second move, and the source may be where the entry is now.
    FileStatus current = context.tryReadStatus(entry.getPath());
    if (current == null
        || current.identity() != entry.status().identity()
        || (source == null && !entry.status().isUnchangedIn(current))) {
      findings.addRecheck(entry);
    } else if (source == null) {
      recheckStaleLinks(entry);
      matchUnknownInode(entry, siblings);
    } else if (!links.tryDeferMove(entry, source) && !reclaimFromBackup(entry, siblings, source)) {
      links.removeMissingId(current.identity(), source.key().subject());
      recorder.recordEntry(new DiskEntry(entry.directory(), entry.name(), current), source, true);
    }
  }

  /** A write through a hard link that has no record yet is notified for none of the others. */
  private void recheckStaleLinks(DiskEntry link) {
    moves.listWinners(link).stream()
        .filter(winner ->
            !winner.body().deleted() && !MoveDetector.hasSizeAndTime(winner.body(), link.status()))
        .map(winner -> context.findPath(winner.key().subject()))
        .filter(Objects::nonNull)
        .forEach(context.dirtyPaths()::onEntryChanged);
  }

  private void matchUnknownInode(DiskEntry entry, KnownEntries siblings) {
    if (reclaimFromBackup(entry, siblings, null)) {
      return;
    }
    Revision source = moves.findSourceInPool(entry);
    if (source != null) {
      recorder.recordEntry(entry, source, true);
      return;
    }
    Id returned = context.identities().findReturnedEntry(context, entry);
    Revision deletion =
        returned == null || context.batch().isPending(returned)
            ? null
            : Records.findWinner(context.getSnapshot(), returned);
    if (deletion != null && deletion.body().deleted()) {
      recorder.recordEntry(entry, deletion, true);
    } else {
      recorder.recordNewEntry(entry);
    }
  }

  /**
   * Completes a save whose first step, the rename to a backup name, an earlier pass has recorded:
   * the ID returns to the name, and the backup gets a new one.
   *
   * @param source the record of the inode of {@code entry}, if there is one
   */
  private boolean reclaimFromBackup(
      DiskEntry entry, KnownEntries siblings, @Nullable Revision source) {
    if (entry.status().type() != RecordType.FILE || !siblings.hasBackups()) {
      return false;
    }
    // The mtime dates a save that is scanned late, and the clock one that preserves the mtime.
    Revision backup =
        siblings.findRenamedBackup(
            context.getSnapshot(), entry.name(), entry.status().modifiedMillis());
    if (backup == null) {
      backup =
          siblings.findRenamedBackup(
              context.getSnapshot(), entry.name(), context.environment().getWallClockMillis());
    }
    if (backup == null
        || (source != null && !TemporaryFiles.isTemporaryFor(context, source, backup))) {
      return false;
    }
    if (context.batch().isPending(backup.key().subject())
        || !backup.equals(context.getSnapshot().findWinner(backup.key()))) {
      findings.addRecheck(entry);
      return true;
    }
    recorder.recordEntry(entry, backup, true);
    findings.rechecks.add(
        new Findings.Recheck(entry.directory(), new FileName(backup.body().data())));
    return true;
  }

  /** The annotated file {@code id} may have moved before its copy {@code entry} took the name. */
  private boolean needsInodeSearch(Id id, DiskEntry entry) {
    return entry.status().hasUniqueIdentity()
        && !entry.directory().isCopy()
        && Records.isComponentMember(context.getSnapshot(), id);
  }

  private boolean isKnownInode(FileStatus status) {
    return !context.baselines().findByIdentity(status.identity()).isEmpty();
  }

  private static boolean isCopyOf(Revision winner, FileStatus status) {
    return !status.isDirectory()
        && winner.body().size() == status.size()
        && winner.body().modifiedMillis() == status.modifiedMillis();
  }
}
