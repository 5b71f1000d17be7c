package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.runtime.ResourceBudget;
import hometree.scan.baseline.Baseline;
import hometree.scan.diff.Findings.Replacement;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.tree.column.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Settles the names that got another inode, once the pass has seen where the old inodes went. IDs
 * follow inodes. Only if a new or temporary file has replaced an inode that is gone was the entry
 * saved, and its ID stays with the name.
 */
final class ReplacementResolver {
  private static final int MAX_PENDING_SAVES = 32_768;

  /** Bounds the heap for the renames of one pass, which must be settled together. */
  private static final long MAX_PENDING_REPLACEMENTS = ResourceBudget.PROCESS.getHeapBytes() / 2048;

  private final ScanContext context;
  private final Findings findings;
  private final MoveDetector moves;
  private final EntryRecorder recorder;
  private final IgnoreRules rules;
  private final long passStartMillis;

  /** How many replacements {@link #resolveExcessReplacements} has examined and left pending. */
  private int retainedCount;

  ReplacementResolver(
      ScanContext context,
      Findings findings,
      MoveDetector moves,
      EntryRecorder recorder,
      IgnoreRules rules) {
    this.context = context;
    this.findings = findings;
    this.moves = moves;
    this.recorder = recorder;
    this.rules = rules;
    passStartMillis = context.environment().getWallClockMillis();
  }

  /**
   * Settles saves before the listings end if there are many, and returns whether it had work.
   * Renames and annotated entries wait, because their verdict depends on where the other inodes
   * went.
   */
  boolean resolveExcessReplacements() {
    if (findings.replacements.size() < retainedCount + MAX_PENDING_SAVES) {
      return false;
    }
    context.batch().commit();
    Set<Id> renamedIds = new HashSet<>();
    for (Replacement found : findings.replacements) {
      Revision source = moves.findSource(found.entry());
      if (source != null) {
        renamedIds.add(source.key().subject());
        renamedIds.add(found.known());
      }
    }
    Predicate<Replacement> mustWait =
        found ->
            renamedIds.contains(found.known())
                || Records.isComponentMember(context.getSnapshot(), found.known());
    List<Replacement> retained = findings.replacements.stream().filter(mustWait).toList();
    if (retained.size() > MAX_PENDING_REPLACEMENTS) {
      resolveReplacements(/* defersAllSaves= */ false);
    } else if (findings.replacements.size() - retained.size() >= MAX_PENDING_SAVES) {
      findings.replacements.removeAll(new HashSet<>(retained));
      resolveReplacements(/* defersAllSaves= */ false);
      findings.replacements.addAll(retained);
    }
    retainedCount = findings.replacements.size();
    return true;
  }

  void resolveReplacements() {
    resolveReplacements(/* defersAllSaves= */ true);
  }

  /** Without {@code defersAllSaves}, only annotated files wait for the listing of a directory. */
  private void resolveReplacements(boolean defersAllSaves) {
    retainedCount = 0;
    context.batch().commit();
    List<Replacement> replacements = takeCurrentReplacements();
    deferNestedReplacements(replacements);
    Map<Replacement, Id> sources = findSources(replacements, defersAllSaves);
    sources.putAll(ExchangedNames.findSources(context, replacements, sources));
    Set<Id> movedIds = new HashSet<>(sources.values());
    sources.keySet().stream()
        .map(Replacement::known)
        .filter(known -> !known.isNone() && !movedIds.contains(known))
        .forEach(known -> MissingEntries.deleteSubtree(context, known));
    context.batch().commit();
    // One commit holds all moves, so that no state has two records with one name.
    Set<Id> recordedIds = new HashSet<>();
    List<Replacement> savedNames = new ArrayList<>();
    for (Replacement replacement : replacements) {
      Id source = sources.get(replacement);
      if (source != null && recordedIds.add(source)) {
        Revision winner = Objects.requireNonNull(Records.findWinner(context.getSnapshot(), source));
        recorder.recordEntry(replacement.entry(), winner, true);
      } else if (source != null
          || replacement.known().isNone()
          || movedIds.contains(replacement.known())) {
        findings.addRecheck(replacement.entry());
      } else {
        savedNames.add(replacement);
      }
    }
    // Decided before any save is recorded, which would change the size and mtime of its record.
    Set<Replacement> movedNames = selectMovedNames(savedNames, replacements);
    savedNames.stream().filter(movedNames::contains).forEach(this::releaseName);
    boolean hasUnlistedDirectory =
        replacements.stream().anyMatch(found -> found.entry().status().isDirectory());
    savedNames.removeAll(movedNames);
    Set<Long> savedIdentities =
        savedNames.stream()
            .map(saved -> saved.entry().status().identity())
            .collect(Collectors.toSet());
    for (Replacement saved : savedNames) {
      if (hasUnlistedDirectory
          && !saved.entry().status().isDirectory()
          && (defersAllSaves || Records.isComponentMember(context.getSnapshot(), saved.known()))) {
        // The previous inode may be in a replaced directory, which the pass lists next.
        findings.replacements.add(saved);
      } else {
        keepName(saved, savedIdentities);
      }
    }
  }

  /**
   * Returns the names of a swap or renumbering without inodes: their content has moved, and they
   * hold that of another record. A name with unknown content may have been saved, and keeps its ID.
   */
  private Set<Replacement> selectMovedNames(
      List<Replacement> savedNames, List<Replacement> replacements) {
    Map<Long, List<Replacement>> vacatedBySize =
        savedNames.stream()
            .filter(saved -> mayHaveMovedContent(saved, replacements))
            .collect(Collectors.groupingBy(saved -> saved.entry().status().size()));
    if (vacatedBySize.isEmpty()) {
      return Set.of();
    }
    return Stream.concat(replacements.stream().map(Replacement::known), findings.streamMissing())
        .map(id -> Records.findLiveWinner(context.getSnapshot(), id))
        .filter(Objects::nonNull)
        .map(Revision::body)
        .flatMap(body ->
            vacatedBySize.getOrDefault(body.size(), List.of()).stream()
                .filter(vacated -> MoveDetector.hasSizeAndTime(body, vacated.entry().status())))
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether a hashed file, whose inode is unknown, outdated or was replaced with its
   * directory, has its size and mtime at another replaced name or at a new sibling.
   */
  private boolean mayHaveMovedContent(Replacement saved, List<Replacement> replacements) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Id id = saved.known();
    Revision winner = Records.findLiveWinner(snapshot, id);
    Baseline baseline = context.baselines().find(id);
    boolean isInCopy = saved.entry().directory().isCopy();
    if (winner == null
        || (baseline != null && baseline.isBoundTo(winner.id()) && !isInCopy)
        || !Records.isComponentMember(snapshot, id)
        || Digests.findDigest(snapshot, id, winner.contentVersion()) == null
        || context.batch().isPending(id)
        || MoveDetector.hasSizeAndTime(winner.body(), saved.entry().status())) {
      return false;
    }
    // Without a baseline, a file beside its new copy may have been overwritten in place.
    return (baseline != null && isInCopy && hasNewSiblingCopy(winner.body()))
        || replacements.stream()
            .map(Replacement::entry)
            .anyMatch(other ->
                MoveDetector.hasSizeAndTime(winner.body(), other.status())
                    && !BackupNames.isBackupName(other.name().bytes()));
  }

  private boolean hasNewSiblingCopy(Body file) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    return Records.listChildRows(snapshot, file.parent())
        .intStream()
        .anyMatch(row ->
            table.getSize(row) == file.size()
                && table.getModifiedMillis(row) == file.modifiedMillis()
                && !Arrays.equals(table.readData(row), file.data())
                && !BackupNames.isBackupName(table.readData(row))
                && EntryHistory.readFrom(table, row).hasAppearedSince(passStartMillis));
  }

  /** Deletes the record, so that its edge is matched by digest first and only then by path. */
  private void releaseName(Replacement replacement) {
    MissingEntries.deleteSubtree(context, replacement.known());
    findings.addRecheck(replacement.entry());
  }

  /** Returns each name once, as the disk and the records have it now; a free name has no ID. */
  private List<Replacement> takeCurrentReplacements() {
    Map<Id, Map<FileName, Replacement>> byDirectory = new LinkedHashMap<>();
    for (Replacement found : findings.replacements) {
      byDirectory
          .computeIfAbsent(found.entry().directory().getCommittedId(), _ -> new HashMap<>())
          .merge(
              found.entry().name(), found, (first, second) -> first.recursive() ? first : second);
    }
    findings.replacements.clear();
    List<Replacement> current = new ArrayList<>();
    byDirectory.forEach((id, byName) -> refreshReplacements(id, byName.values(), current));
    return current;
  }

  private void refreshReplacements(
      Id directoryId, Collection<Replacement> replacements, List<Replacement> current) {
    Directory directory = context.openDirectory(directoryId);
    KnownEntries known =
        KnownEntries.ofNames(
            context.getSnapshot(),
            directoryId,
            replacements.stream().map(found -> found.entry().name()).toList());
    for (Replacement found : replacements) {
      DiskEntry entry = found.entry();
      FileStatus status =
          directory != null && directory.getPath().equals(entry.directory().getPath())
              ? context.tryReadStatus(entry.getPath())
              : null;
      if (status == null || status.type() != entry.status().type()) {
        findings.addRecheck(entry);
        continue;
      }
      int row = known.claimRow(entry.name(), status.type());
      // Another pass may have deleted the record because the name has become ignored.
      if (row == RecordTable.NONE
          && rules.isIgnored(entry.directory().getPath(), entry.name(), status.isDirectory())) {
        continue;
      }
      current.add(
          new Replacement(
              new DiskEntry(entry.directory(), entry.name(), status),
              row == RecordTable.NONE ? Id.NONE : Records.getId(known.getTable(), row),
              found.recursive()));
    }
  }

  /**
   * Returns, for each name that the inode of another record has taken, that record. Unless {@code
   * areComplete}, a chain of renames may go on at a name that is not listed yet.
   */
  private Map<Replacement, Id> findSources(List<Replacement> replacements, boolean areComplete) {
    Map<Replacement, Revision> winners = new LinkedHashMap<>();
    Set<Id> movedIds = new HashSet<>();
    Set<Id> displacedIds = new HashSet<>();
    for (Replacement replacement : replacements) {
      Baseline baseline = context.baselines().find(replacement.known());
      Revision source =
          (baseline != null && baseline.identity() == replacement.entry().status().identity())
                  || isCopyWithAmbiguousInode(replacement)
              ? null
              : moves.findSource(replacement.entry());
      if (source != null
          && !isRecordedByOtherHost(replacement, source)
          && !isOutdatedLink(replacement, source)) {
        winners.put(replacement, source);
        movedIds.add(source.key().subject());
        displacedIds.add(replacement.known());
      }
    }
    Map<Replacement, Id> sources = new LinkedHashMap<>();
    winners.forEach((replacement, source) -> {
      Revision target = Records.findLiveWinner(context.getSnapshot(), replacement.known());
      boolean isInChain =
          !areComplete
              || movedIds.contains(replacement.known())
              || displacedIds.contains(source.key().subject());
      if (target == null || isInChain || !TemporaryFiles.isTemporaryFor(context, source, target)) {
        sources.put(replacement, source.key().subject());
      }
    });
    return sources;
  }

  /**
   * Returns whether another host, which did not know the inode of {@code source}, has recorded the
   * same entry anew or under the ID of its name. Moving {@code source} there would change the ID at
   * each change of host.
   */
  private boolean isRecordedByOtherHost(Replacement replacement, Revision source) {
    Revision known = Records.findLiveWinner(context.getSnapshot(), replacement.known());
    if (known == null) {
      return false;
    }
    DiskEntry entry = replacement.entry();
    boolean isOwnChange =
        context.getSnapshot().getAuthor(source.id()).equals(context.replica().getDeviceId());
    boolean isSourceOutdated =
        source.body().deleted()
            ? !isOwnChange
                || context.baselines().find(replacement.known()) == null
                || isRevisedByOtherHost(known)
            : isSettledByOtherHost(known, entry.status())
                && !MoveDetector.hasSizeAndTime(source.body(), entry.status());
    return isSourceOutdated
        && (moves.resemblesRecord(known, entry.getPath(), entry.status())
            || moves.containsRenamedFiles(known, entry));
  }

  /**
   * Without birth times, a write changes the identity. A hard link whose record has missed a write
   * through {@code source} then looks like its new name, once a save has replaced {@code source}.
   */
  private boolean isOutdatedLink(Replacement replacement, Revision source) {
    FileStatus status = replacement.entry().status();
    if (status.hasUniqueIdentity() || status.isDirectory() || source.body().deleted()) {
      return false;
    }
    ReplicaSnapshot snapshot = context.getSnapshot();
    Revision known = Records.findLiveWinner(snapshot, replacement.known());
    VolumePath sourcePath = context.findPath(source.key().subject());
    return known != null
        && sourcePath != null
        && !MoveDetector.hasSizeAndTime(known.body(), status)
        && EntryHistory.readFrom(snapshot.getTable(), snapshot.findRow(source.key()))
            .revisions()
            .stream()
            .map(Revision::body)
            .anyMatch(body ->
                body.size() == known.body().size()
                    && body.modifiedMillis() == known.body().modifiedMillis())
        && context.tryReadStatus(sourcePath) != null;
  }

  /** A file that was copied with its directory may have the inode number of a deleted duplicate. */
  private boolean isCopyWithAmbiguousInode(Replacement replacement) {
    FileStatus status = replacement.entry().status();
    if (status.hasUniqueIdentity()
        || status.isDirectory()
        || !replacement.entry().directory().isCopy()) {
      return false;
    }
    Revision known = Records.findLiveWinner(context.getSnapshot(), replacement.known());
    return known != null && MoveDetector.hasSizeAndTime(known.body(), status);
  }

  /** Defers the names below a replaced directory, whose own record may move or be deleted. */
  private void deferNestedReplacements(List<Replacement> replacements) {
    Set<VolumePath> directories = new HashSet<>();
    for (Replacement replacement : replacements) {
      if (replacement.entry().status().isDirectory()) {
        directories.add(replacement.entry().getPath());
      }
    }
    Predicate<Replacement> isNested = found -> found.entry().isBelowAny(directories);
    replacements.stream().filter(isNested).map(Replacement::entry).forEach(findings::addRecheck);
    replacements.removeIf(isNested);
  }

  /** Returns whether the name of the annotated {@code known} is now a link to an older file. */
  private boolean isReplacedByHardLink(Revision known, DiskEntry entry) {
    if (!entry.status().hasUniqueIdentity()
        || entry.status().isDirectory()
        || !Records.isComponentMember(context.getSnapshot(), known.key().subject())) {
      return false;
    }
    List<Revision> links = moves.listWinners(entry);
    return !links.contains(known)
        && links.stream()
            .anyMatch(link ->
                !link.body().deleted() && !TemporaryFiles.isTemporaryFor(context, link, known));
  }

  /** {@code savedIdentities} are the new inodes of all names that keep their IDs in this pass. */
  private void keepName(Replacement replacement, Set<Long> savedIdentities) {
    Revision winner = Records.findWinner(context.getSnapshot(), replacement.known());
    if (winner == null
        || context.batch().isPending(replacement.known())
        || !EntryRecorder.isAt(winner, replacement.entry())
        || (!moves.listWinners(replacement.entry()).isEmpty()
            && !moves.isUnchanged(replacement.entry()))) {
      findings.addRecheck(replacement.entry());
    } else if (isSettledByOtherHost(winner, replacement.entry().status())) {
      recorder.recordEntry(replacement.entry(), winner, replacement.recursive());
      context.batch().commitIfDue();
    } else if (isReplacedByHardLink(winner, replacement.entry())) {
      releaseName(replacement);
    } else if (NestedDirectoryMoves.isMovedBelow(context, moves, winner, replacement.entry())) {
      recorder.recordNewParent(replacement.entry(), winner);
    } else {
      Baseline baseline = context.baselines().find(replacement.known());
      // The inode of a temporary file is not lost: it is the new version of another file.
      if (baseline != null && !savedIdentities.contains(baseline.identity())) {
        context.assumedSaves().addSave(context, winner, replacement.entry().status());
      }
      recorder.recordEntry(replacement.entry(), winner, replacement.recursive());
      context.batch().commitIfDue();
    }
  }

  /** Returns whether only this device's baseline is outdated, so that the ID must not change. */
  private boolean isSettledByOtherHost(Revision winner, FileStatus status) {
    return MoveDetector.hasSizeAndTime(winner.body(), status) && isRevisedByOtherHost(winner);
  }

  private boolean isRevisedByOtherHost(Revision winner) {
    Baseline baseline = context.baselines().find(winner.key().subject());
    return baseline != null
        && !baseline.isBoundTo(winner.id())
        && !context.getSnapshot().getAuthor(winner.id()).equals(context.replica().getDeviceId());
  }
}
