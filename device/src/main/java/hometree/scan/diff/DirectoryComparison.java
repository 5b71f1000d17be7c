package hometree.scan.diff;

import static hometree.index.RecordTable.NONE;

import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.baseline.Baseline;
import hometree.scan.commit.EditBatch;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.ignore.DirectoryTraits;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.ignore.IgnoreScope;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares one reading of one directory with its records. It must be created before the reading
 * starts: a name that another pass writes from then on is <i>contested</i>, since either
 * observation may be the older one, and is read again.
 */
final class DirectoryComparison implements EditBatch.CommitListener {
  private static final List<RecordType> ENTRY_TYPES =
      List.of(RecordType.FILE, RecordType.DIRECTORY, RecordType.SYMLINK);

  final Directory directory;

  private final ScanContext context;
  private final Findings findings;
  private final EntryMatcher matcher;
  private final boolean recursive;
  private final Set<FileName> contestedNames = new HashSet<>();
  private @Nullable KnownEntries known;

  /** Null for a complete listing. */
  private @Nullable Collection<FileName> selectedNames;

  DirectoryComparison(
      ScanContext context, Findings findings, EntryMatcher matcher, Findings.Listing listing) {
    this.context = context;
    this.findings = findings;
    this.matcher = matcher;
    this.directory = listing.directory();
    this.recursive = listing.recursive();
    context.batch().addListener(this);
  }

  @Override
  public void onCommit() {
    collectContestedNames();
  }

  @Override
  public void onAbsentNames(Directory other, Set<FileName> names) {
    if (other.getCommittedId().equals(directory.findId())) {
      contestedNames.addAll(names);
    }
  }

  /** Keeps a listing that is older than this reading from recording {@code names} for good. */
  private void contestAbsentNames(Set<FileName> names) {
    collectContestedNames();
    names.stream()
        .filter(contestedNames::contains)
        .forEach(name -> findings.rechecks.add(new Findings.Recheck(directory, name)));
    context.batch().announceAbsentNames(directory, names);
  }

  private void collectContestedNames() {
    context.batch().collectContestedNames(directory, contestedNames);
  }

  void compareEntries(List<DiskEntry> entries) {
    if (isSuperseded()) {
      return;
    }
    KnownEntries records = getKnownEntries();
    collectContestedNames();
    for (DiskEntry entry : entries) {
      int row = records.claimRow(entry.name(), entry.status().type());
      if (!contestedNames.isEmpty() && contestedNames.contains(entry.name())) {
        findings.addRecheck(entry);
      } else if (row == NONE) {
        matcher.matchUnknownName(entry, records);
      } else {
        matcher.matchKnownName(entry, records.getTable(), row, recursive);
      }
    }
  }

  /** Ends a complete listing: the records that it did not contain are missing. */
  void finishListing() {
    getKnownEntries().forEachUnseen(findings::addMissing);
    matcher.finishDirectory(directory);
    context.report().removeProblem(directory.getPath());
    if (context.unlistedDirectories().remove(directory.findId())) {
      findings.changedDirectories.add(directory.getCommittedId());
    }
    close();
  }

  /** Reads and compares only {@code names}, on the calling thread, and ends the comparison. */
  void compareNames(Collection<FileName> names, IgnoreRules rules) {
    selectedNames = names;
    try {
      compareEntries(
          readEntries(names, directory.loadIgnoreScope(rules, DirectoryTraits.SIGNATURE_NAMES)));
      matcher.finishDirectory(directory);
    } catch (IOException e) {
      context.reportUnreadable(directory.getPath(), e);
    } catch (UncheckedIOException e) {
      context.reportUnreadable(directory.getPath(), Objects.requireNonNull(e.getCause()));
    }
    close();
  }

  private List<DiskEntry> readEntries(Collection<FileName> names, IgnoreScope scope) {
    KnownEntries records = getKnownEntries();
    List<DiskEntry> entries = new ArrayList<>();
    Set<FileName> absentNames = new HashSet<>();
    for (FileName name : names) {
      try {
        FileStatus status =
            context
                .fileSystem()
                .readChildStatus(directory.getPath().resolve(name), directory::isSameDirectory);
        RecordType presentType = null;
        if (status != null
            && new DiskEntry(directory, name, status).findIgnoreReason(scope) == null) {
          entries.add(new DiskEntry(directory, name, status));
          presentType = status.type();
        } else {
          absentNames.add(name);
        }
        if (presentType != RecordType.DIRECTORY) {
          context.report().removeProblemsWithin(directory.getPath().resolve(name));
        }
        boolean hasVanishedUnseen = status == null;
        for (RecordType type : ENTRY_TYPES) {
          int row = type == presentType ? NONE : records.claimRow(name, type);
          if (row != NONE) {
            findings.addMissing(Records.getId(records.getTable(), row));
            hasVanishedUnseen = false;
          }
        }
        if (hasVanishedUnseen) {
          context.hashedFileSweep().requestSweep(context.guard().getMounts(), directory);
        }
      } catch (NoSuchFileException replacedDirectory) {
        findings.rechecks.add(new Findings.Recheck(directory, name));
      } catch (IOException e) {
        if (scope.findReason(name, true, true) == null) {
          context.reportUnreadable(directory.getPath().resolve(name), e);
        }
      }
    }
    if (!absentNames.isEmpty()) {
      contestAbsentNames(absentNames);
    }
    return entries;
  }

  void close() {
    context.batch().removeListener(this);
  }

  /** Another pass may have deleted the record, or given it to another inode, since the listing. */
  private boolean isSuperseded() {
    Id id = directory.findId();
    if (id == null || context.batch().isPending(id)) {
      return false;
    }
    Baseline baseline = context.baselines().find(id);
    return Records.isDeleted(context.getSnapshot(), id)
        || (baseline != null && baseline.identity() != directory.getStatus().identity());
  }

  private KnownEntries getKnownEntries() {
    if (known == null) {
      Id id = directory.findId();
      if (id == null) {
        known = KnownEntries.ofNone(context.getSnapshot());
      } else if (selectedNames == null) {
        known = ForkRepair.loadMergedEntries(context, id);
      } else {
        known = KnownEntries.ofNames(context.getSnapshot(), id, selectedNames);
        if (!known.getDuplicates().isEmpty()) {
          known = ForkRepair.loadMergedEntries(context, id);
        }
      }
    }
    return known;
  }
}
