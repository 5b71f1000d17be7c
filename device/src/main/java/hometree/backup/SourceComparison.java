package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.identity.Component;
import hometree.tree.rule.Dependency;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives what the histories of a catalog must become for one view of the source, and writes
 * nothing. A span is certain only if revisions prove it. Not thread-safe.
 */
final class SourceComparison {
  final SourceFiles files;
  final UnseenChanges changes;
  private final TreeView view;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final FormerParts formerParts;
  private final SourceHistory sourceHistory;
  private final Retention.Time now;
  private final Map<String, SourceFiles.Listing> listingsByFolder = new HashMap<>();
  private final Set<String> formerFolders = new HashSet<>();
  private final Map<Rule, RuleEvaluator> evaluators = new HashMap<>();

  /** The volumes that can have an entry of the source. */
  private final Set<Id> volumes = new HashSet<>();

  private final List<SourceFiles.Listing> ruleListings;
  private final boolean hasOnlyVolumes;
  private final Interval folderChanges;

  /** When the source may have had files of which not even a name is known. */
  private Interval gap = Interval.EMPTY;

  private Id gapId = Id.NONE;

  /** {@code originalSource} is the {@link Backup#getSourceRecordId}. */
  SourceComparison(
      TreeView view,
      SourceFiles files,
      UnseenChanges changes,
      Id originalSource,
      Retention.Time now) {
    this.view = view;
    this.files = files;
    this.changes = changes;
    this.now = now;
    snapshot = view.getSnapshot();
    table = snapshot.getTable();
    formerParts = new FormerParts(view, files, changes, originalSource);
    formerParts.foldersById.values().forEach(folder -> formerFolders.add(folder.folder()));
    sourceHistory = new SourceHistory(view, files, formerParts, changes, now.wallMillis());
    files.listings.forEach(listing -> listingsByFolder.put(listing.folder(), listing));
    ruleListings =
        files.listingsById.values().stream().filter(each -> each.findRule() != null).toList();
    Set<Id> containers = new HashSet<>(files.listingsById.keySet());
    containers.addAll(formerParts.foldersByContainer.keySet());
    if (files.isVirtual()) {
      volumes.addAll(snapshot.getHousehold().volumes().keySet());
    } else {
      for (Id id : containers) {
        int row = snapshot.findRow(table.findRecord(id));
        volumes.add(table.getType(row).isDiskEntry() ? view.getRowAccess().findVolume(row) : id);
      }
    }
    hasOnlyVolumes = volumes.containsAll(containers);
    folderChanges = changes.timesByFolder.values().stream().reduce(Interval.EMPTY, Interval::join);
    changes.timesByFolder.forEach(this::checkFolder);
  }

  /** Returns the records whose placements an unseen change may have affected. */
  RoaringBitmap findChangedRecords() {
    RoaringBitmap records = new RoaringBitmap();
    RoaringBitmap descendantRows = new RoaringBitmap();
    RoaringBitmap changed = changes.entryRecords.clone();
    if (files.isVirtual()) {
      changed.or(changes.annotatedRecords);
      Component.forEachComponent(
          snapshot,
          changes.annotatedRecords,
          component ->
              component.streamMemberRows().forEach(row -> changed.add(table.getRecord(row))));
    }
    for (int record : changed) {
      int row = snapshot.findRow(record);
      RecordType type = row == NONE ? null : table.getType(row);
      if ((type == RecordType.FILE || type == RecordType.DIRECTORY)
          && (table.isDeleted(row) || volumes.contains(view.getRowAccess().findVolume(row)))) {
        records.add(record);
        if (type == RecordType.DIRECTORY && sourceHistory.affectsDescendants(row)) {
          files.addDescendants(row, false, descendantRows);
        }
      }
    }
    descendantRows.forEach((int row) -> records.add(table.getRecord(row)));
    return records;
  }

  /** Returns the entries that are listed, have an unseen change, or are in {@code index}. */
  IdSet listAllEntries(CatalogIndex index) {
    RoaringBitmap records = findChangedRecords();
    files.listings.forEach(
        listing -> listing.rows().forEach((int row) -> records.add(table.getRecord(row))));
    IdSet entries = new IdSet();
    records.forEach((int record) -> entries.addId(table.getRecordId(record)));
    index.forEachPage(page ->
        page.stream().filter(each -> !each.isGap()).forEach(each -> entries.addId(each.file())));
    return entries;
  }

  /**
   * Returns the history of {@code file} in this view, which has no spans if it was never in the
   * source.
   *
   * @param skippedMillis from when revisions count as unseen, or {@link Long#MAX_VALUE}
   */
  FileHistory deriveHistory(Id file, @Nullable FileHistory stored, long skippedMillis) {
    int row = snapshot.findRow(table.findRecord(file));
    FileHistory history =
        stored != null
            ? stored
            : FileHistory.createEmpty(
                file, row != NONE && table.getType(row) == RecordType.DIRECTORY);
    if (row == NONE) {
      for (Span span : history.streamOpenSpans().toList()) {
        history = history.closeSpan(span.folder(), now.wallMillis(), now);
      }
      return history.withOrigin(history.volume(), Id.NONE);
    }
    Map<String, Placement> listed = files.findPlacements(row);
    history = history.addParents(listed);
    SourceHistory.Trace trace =
        sourceHistory.traceEntry(
            row, history.streamOpenSpans().map(span -> span.placement().parent()).toList());
    Interval times = trace.getUnseenTimes();
    for (long millis : trace.times.tailSet(skippedMillis)) {
      times = times.extendTo(millis);
    }
    Set<String> folders = new TreeSet<>(listed.keySet());
    for (Span span : history.spans()) {
      if (span.isOpen() || span.toMillis() >= times.start()) {
        folders.add(span.folder());
      }
    }
    for (long millis : trace.times.tailSet(times.start())) {
      Map<String, Placement> placements = trace.findPlacements(millis);
      folders.addAll(placements == null ? Set.of() : placements.keySet());
    }
    FileHistory recorded = history;
    for (String folder : folders) {
      history =
          deriveSpans(new SpanDeriver(history, folder, listed.get(folder), trace, now), row, times);
    }
    // The owner's clock has fallen back behind a content that was copied.
    if (times.start() < now.wallMillis() && recorded.losesCopyIn(history)) {
      history = recorded;
      for (String folder : folders) {
        history =
            new SpanDeriver(history, folder, listed.get(folder), trace, now)
                .recordBackdated(times.start());
      }
    }
    if (folders.isEmpty() && times.hasDuration()) {
      checkDiscardedPlacements(history.file(), trace);
    }
    history = deriveUnlistedSpans(history, row, trace, times, folders);
    history = equateRenamedVersions(history, trace.history.revisions());
    return history.spans().equals(recorded.spans()) && snapshot.covers(history.revision())
        ? history
        : history.withOrigin(findVolume(history, trace), table.getRevisionId(row));
  }

  /** Returns the {@link FileHistory#isGap} for the histories derived so far, or null. */
  @Nullable FileHistory findGap(Id managedVolume) {
    return gap.hasDuration() ? FileHistory.createGap(gapId, managedVolume, gap, now) : null;
  }

  private FileHistory deriveSpans(SpanDeriver deriver, int row, Interval times) {
    SourceFiles.Listing listing =
        listingsByFolder.getOrDefault(
            deriver.folder(), listingsByFolder.get(SourceFiles.toPathPrefix(deriver.folder())));
    SourceHistory.Trace trace = deriver.trace();
    boolean isRemovedVolume =
        listing == null && formerParts.foldersByContainer.containsValue(deriver.folder());
    boolean isOwnFolderChanged =
        formerFolders.contains(SourceFiles.toPathPrefix(deriver.folder()))
            || (listing == null ? !isRemovedVolume : isFolderChanged(listing.node()));
    if (!times.isEmpty()
        && !isOwnFolderChanged
        && !isGrouped(listing)
        && deriver.isExplainedFrom(times.start())) {
      return deriver.recordTraced(times.start());
    }
    boolean isTraced = deriver.findTraced(Long.MAX_VALUE) != null;
    if (isTraced && deriver.listed() == null && deriver.isCurrent()) {
      return deriver.history(); // It is hidden, listed in a group, or a directory with entries.
    }
    Rule rule = listing == null ? null : listing.findRule();
    Interval causes =
        rule != null
                && !rule.dependsOn(Dependency.PATHS)
                && !isTraced
                && times.equals(trace.getUnseenTimes())
                && deriver.findTraced(times.start() - 1) == null
            ? trace.ownChanges.join(trace.annotations).join(trace.removals)
            : times;
    if (deriver.isCurrent()) {
      // Between an edit of the rule and a change of the entry, it may not have matched.
      causes =
          rule == null || causes.isEmpty()
              ? causes
              : causes.join(findFolderEdits(Objects.requireNonNull(listing).node()));
      return causes.hasDuration() ? deriver.recordUncertain(causes, null) : deriver.history();
    }
    long recordedMillis = deriver.history().findLastChangeMillis(deriver.folder());
    if (!changes.hasPosition()) {
      long sinceMillis =
          listing != null && deriver.listed() != null
              ? files.findSinceMillis(listing, row)
              : SourceFiles.findFirstEqualRevision(table.readState(row)).timestamp();
      return deriver.recordChange(
          sinceMillis > recordedMillis ? sinceMillis : Math.max(recordedMillis, now.wallMillis()));
    }
    if (isOwnFolderChanged && files.isVirtual()) {
      causes = causes.join(folderChanges);
    }
    // A volume can be renamed, or go to another host, at any of the changes.
    boolean hasLostVolume = listing == null && !files.isVirtual() && trace.removals.isEmpty();
    // Whether a directory is empty depends on other records.
    if (causes.isEmpty() || hasLostVolume || deriver.history().isDirectory()) {
      Interval all =
          deriver.history().isDirectory() && !hasLostVolume && !changes.entryTimes.isEmpty()
              ? changes.entryTimes
              : changes.getTimes();
      long endMillis = all.isEmpty() ? now.wallMillis() : Math.min(all.end(), now.wallMillis());
      causes =
          causes
              .extendTo(Math.max(recordedMillis, Math.min(all.start(), endMillis)))
              .extendTo(endMillis);
    }
    return deriver.recordUncertain(causes, null);
  }

  /**
   * An owner cannot confirm the bytes of a renamed file that has no digest, and gives it a new
   * content version. That has the same size and mtime.
   */
  private FileHistory equateRenamedVersions(FileHistory history, List<Revision> revisions) {
    FileHistory result = history;
    boolean wasMoved = false;
    for (int index = 1; index < revisions.size(); index++) {
      Revision earlier = revisions.get(index - 1);
      Revision later = revisions.get(index);
      boolean isAlike =
          !later.body().deleted()
              && later.body().size() == earlier.body().size()
              && later.body().modifiedMillis() == earlier.body().modifiedMillis();
      wasMoved = isAlike && (wasMoved || !SourceHistory.hasSamePosition(earlier, later));
      if (wasMoved
          && changes.isUnseen(later)
          && !history.isDirectory()
          && !earlier.contentVersion().equals(later.contentVersion())) {
        result = result.equateVersion(earlier.contentVersion(), later.contentVersion());
      }
    }
    return result;
  }

  /** In a discarded revision, an entry can have been anywhere on its volume. */
  private void checkDiscardedPlacements(Id file, SourceHistory.Trace trace) {
    Revision winner = trace.history.revisions().getLast();
    if ((changes.mayBeNew(file) || !hasOnlyVolumes)
        && mayWriteSource(snapshot.getAuthor(winner.id()))) {
      addGap(trace.history.gap(), winner.id());
    }
  }

  /**
   * Considers the rule folders, apart from {@code folders}, that may have had the entry between.
   */
  private FileHistory deriveUnlistedSpans(
      FileHistory history,
      int row,
      SourceHistory.Trace trace,
      Interval times,
      Set<String> folders) {
    Revision first = trace.history.revisions().getFirst();
    if (times.isEmpty() || history.isDirectory() || first.body().isCompactTombstone()) {
      return history;
    }
    Map<String, Interval> timesByFolder = new TreeMap<>();
    for (SourceFiles.Listing listing : ruleListings) {
      Rule rule = Objects.requireNonNull(listing.findRule());
      // A new rule can match what the entry was before its changes.
      long ruleMillis = findFolderEdits(listing.node()).start();
      boolean isRuleNew = ruleMillis < times.start();
      // The folder omits a matching file as clutter, or lists a copy of it.
      if ((isRuleNew || times.hasDuration())
          && folders.stream().noneMatch(folder -> isListedBy(folder, listing))
          && !getEvaluator(rule).matchesRow(row)
          && mayHaveMatched(rule, row, trace, ruleMillis < times.end())) {
        timesByFolder.put(listing.folder(), isRuleNew ? times.extendTo(ruleMillis) : times);
      }
    }
    for (FormerParts.FormerRule former : formerParts.rules) {
      if (times.start() < former.endMillis()
          && !folders.contains(former.folder())
          && (getEvaluator(former.rule()).matchesRow(row)
              || mayHaveMatched(former.rule(), row, trace, /* includesSeen= */ false))) {
        timesByFolder.merge(
            former.folder(), new Interval(times.start(), former.endMillis()), Interval::join);
      }
    }
    FileHistory result = history;
    for (Map.Entry<String, Interval> entry : timesByFolder.entrySet()) {
      Placement guess =
          new Placement(
              entry.getKey() + Names.decodeName(first.body().data()),
              first.body().parent(),
              Id.NONE);
      result =
          new SpanDeriver(result, entry.getKey(), null, trace, now)
              .recordUncertain(entry.getValue(), guess);
    }
    return result;
  }

  /** Returns whether {@code folder} is that of {@code listing}, or one of its groups. */
  private static boolean isListedBy(String folder, SourceFiles.Listing listing) {
    return folder.equals(listing.folder())
        || (isGrouped(listing) && folder.startsWith(listing.folder()));
  }

  private static boolean isGrouped(SourceFiles.@Nullable Listing listing) {
    return listing != null
        && listing.node() != null
        && !listing.node().getDefinition().levels().isEmpty();
  }

  private RuleEvaluator getEvaluator(Rule rule) {
    return evaluators.computeIfAbsent(
        rule,
        _ -> new RuleEvaluator(rule, snapshot, view.getColumns(), view.getDirectoryResolver()));
  }

  /** With {@code includesSeen}, the last revision that the catalog has seen counts too. */
  private boolean mayHaveMatched(
      Rule rule, int row, SourceHistory.Trace trace, boolean includesSeen) {
    RuleEvaluator evaluator = getEvaluator(rule);
    // No rule matches a file of a removed volume.
    if (trace.hasNewRuleInput
        || !trace.removals.isEmpty()
        || (rule.dependsOn(Dependency.PATHS) && !trace.ancestorMoves.isEmpty())) {
      return true;
    }
    Set<Id> evaluated = new HashSet<>();
    for (int former = row; former != NONE; former = table.getPreviousRow(former)) {
      boolean isSeen = !changes.isUnseen(table.readWinner(former));
      evaluated.add(table.getRevisionId(former));
      if ((includesSeen || !isSeen)
          && !table.isDeleted(former)
          && evaluator.matchesFormerRow(former)) {
        return true;
      }
      if (isSeen) {
        break;
      }
    }
    // A compaction keeps no row of an earlier revision. It can match if its name differs.
    String name = Names.decodeName(trace.history.revisions().getLast().body().data());
    Revision lastSeen = includesSeen ? trace.history.findAt(trace.ownChanges.start() - 1) : null;
    return trace.history.revisions().stream()
        .anyMatch(revision ->
            (changes.isUnseen(revision) || revision.equals(lastSeen))
                && !evaluated.contains(revision.id())
                && (table.isDeleted(row)
                    || rule.dependsOn(Dependency.PATHS)
                    || !Names.decodeName(revision.body().data()).equals(name)));
  }

  private boolean mayWriteSource(DeviceId author) {
    return volumes.stream()
        .map(snapshot.getHousehold().volumes()::get)
        .anyMatch((@Nullable Volume volume) ->
            volume != null && (volume.portable() || volume.host().equals(author)));
  }

  /** Returns whether {@code node}, or a folder above it in the source, has an unseen edit. */
  private boolean isFolderChanged(FolderTree.@Nullable Node node) {
    for (FolderTree.Node each = node; each != null; each = each.parent) {
      for (FolderRecord record : each.records) {
        Interval times = changes.timesByFolder.get(record.id());
        if (times != null
            && files.listingsById.containsKey(record.id())
            && (times.hasDuration() || !changes.mayBeNew(record.id()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns when {@code node} and the folders above it in the source were edited, unseen. */
  private Interval findFolderEdits(FolderTree.@Nullable Node node) {
    Interval times = Interval.EMPTY;
    for (FolderTree.Node each = node; each != null; each = each.parent) {
      for (FolderRecord record : each.records) {
        if (files.listingsById.containsKey(record.id())) {
          times = times.join(changes.timesByFolder.getOrDefault(record.id(), Interval.EMPTY));
        }
      }
    }
    return times;
  }

  /** Nothing shows which entries a folder of the source had between two unseen definitions. */
  private void checkFolder(Id folder, Interval times) {
    RecordState state = snapshot.findState(RecordKey.ofEntity(folder));
    if (times.hasDuration()
        && state != null
        && (files.listingsById.containsKey(folder)
            || (files.isVirtual()
                && state
                    .streamRevisions()
                    .anyMatch(each -> files.listingsById.containsKey(each.body().parent()))))) {
      addGap(times, changes.lastFolderEdit);
    }
  }

  private void addGap(Interval times, Id revision) {
    if (times.hasDuration()) {
      gap = gap.join(times);
      gapId = revision;
    }
  }

  /** A deletion of a file names no directory. */
  private Id findVolume(FileHistory history, SourceHistory.Trace trace) {
    for (Revision revision : trace.history.revisions().reversed()) {
      Id parent = revision.body().parent();
      int row = parent.isNone() ? NONE : snapshot.findRow(table.findRecord(parent));
      if (row != NONE) {
        return table.getType(row).isDiskEntry() ? view.getRowAccess().findVolume(row) : parent;
      }
    }
    return history.volume();
  }
}
