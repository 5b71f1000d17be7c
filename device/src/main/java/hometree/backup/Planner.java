package hometree.backup;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Records in the catalog what has happened to the source of a backup, and names the files that need
 * a copy. The first plan compares every file with the catalog, and later ones only those that have
 * changed. Confined to the job of its {@link BackupWorker}.
 */
final class Planner {
  private static final int BATCH_SIZE = 2000;

  private final BackupContext context;
  private final CopyStore store;
  private final Id managedVolume;
  private final Id originalSource;
  private final Consumer<Collection<FileHistory>> onCompared;
  private final List<FileHistory> comparedBatch = new ArrayList<>();
  private final List<FileHistory> changedBatch = new ArrayList<>();

  /** The records of each {@link SourceFiles.Listing} at the last plan. */
  private @Nullable Map<String, RoaringBitmap> recordsByFolder;

  private @Nullable PlannedRows plannedRows;
  private int rebuildCount;
  private boolean isPositionUnsaved;

  /** The {@link RevisionState#PENDING} files, whose changes since {@link #skippedMillis} wait. */
  private IdSet pendingFiles = new IdSet();

  private long skippedMillis = Long.MAX_VALUE;

  /** {@code onCompared} receives the saved histories of the entries that a plan has examined. */
  Planner(
      BackupContext context,
      CopyStore store,
      Backup backup,
      Consumer<Collection<FileHistory>> onCompared) {
    this.context = context;
    this.store = store;
    managedVolume = backup.volume();
    originalSource = backup.getSourceRecordId();
    this.onCompared = onCompared;
  }

  /** Brings the catalog up to date with {@code source} in {@code view}. */
  void updateCatalog(TreeView view, Entry source, Runnable finishStep) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    // In a virtual folder, digests decide which of several copies is listed.
    if (!source.volume().isNone() && plannedRows != null && plannedRows.hasSameEntries(snapshot)) {
      store.moveDisplacedCopies();
      plannedRows = plannedRows.skipRows(snapshot);
      return;
    }
    CatalogState state = store.catalog.state;
    long nowMillis = context.clock().millis();
    long startMillis =
        state.historyCount == 0
            ? state.completeSinceMillis
            : Retention.limitToHouseholdDate(nowMillis, snapshot.getHousehold());
    SourceFiles files = new SourceFiles(view, source);
    finishStep.run();
    UnseenChanges changes =
        new UnseenChanges(
            snapshot, state.position, plannedRows == null ? 0 : plannedRows.findNextRow(snapshot));
    SourceComparison comparison =
        new SourceComparison(view, files, changes, originalSource, getTime());
    finishStep.run();
    // A rebuilt index numbers the records anew.
    int newRebuildCount = context.replica().getRebuildCount();
    Map<String, RoaringBitmap> newRecords = listRecords(snapshot.getTable(), files);
    IdSet skippedFiles = pendingFiles;
    pendingFiles = new IdSet();
    IdSet candidates =
        listCandidates(
            snapshot.getTable(),
            comparison,
            rebuildCount == newRebuildCount ? recordsByFolder : null,
            newRecords);
    candidates.addAll(skippedFiles);
    while (!candidates.isEmpty()) {
      Id file = candidates.takeFirst();
      compareFile(snapshot, comparison, file, skippedFiles.containsId(file));
      if (comparedBatch.size() >= BATCH_SIZE) {
        saveBatch();
      }
      finishStep.run();
    }
    FileHistory gap = comparison.findGap(managedVolume);
    if (gap != null) {
      changedBatch.add(gap);
    }
    saveLastBatch(changes.advancePosition(startMillis, nowMillis));
    store.moveDisplacedCopies();
    skippedMillis =
        pendingFiles.isEmpty()
            ? Long.MAX_VALUE
            : Math.min(skippedMillis, changes.getTimes().start());
    recordsByFolder = newRecords;
    plannedRows = PlannedRows.of(snapshot);
    rebuildCount = newRebuildCount;
  }

  /** Returns {@code history} with the content of {@code revision}, which is not yet listed here. */
  FileHistory recordFetchedRevision(FileHistory history, Revision revision) {
    Retention.Time now = getTime();
    FileHistory result = history.withOrigin(history.volume(), revision.id());
    for (Span span : history.streamOpenSpans().toList()) {
      long sinceMillis = Math.max(span.fromMillis(), revision.timestamp());
      Placement placement = span.placement().withVersion(revision.contentVersion());
      result =
          result.replaceSpans(
              span.folder(),
              sinceMillis,
              List.of(Span.open(span.folder(), placement, sinceMillis)),
              now);
    }
    return result;
  }

  private static Map<String, RoaringBitmap> listRecords(RecordTable table, SourceFiles files) {
    Map<String, RoaringBitmap> result = new HashMap<>();
    for (SourceFiles.Listing listing : files.listings) {
      RoaringBitmap records = result.computeIfAbsent(listing.folder(), _ -> new RoaringBitmap());
      listing.rows().forEach((int row) -> records.add(table.getRecord(row)));
    }
    return result;
  }

  /** Returns the entries whose histories may be outdated: all, without {@code oldRecords}. */
  private IdSet listCandidates(
      RecordTable table,
      SourceComparison comparison,
      @Nullable Map<String, RoaringBitmap> oldRecords,
      Map<String, RoaringBitmap> newRecords) {
    if (oldRecords == null) {
      return comparison.listAllEntries(store.catalog.index);
    }
    RoaringBitmap records = comparison.findChangedRecords();
    Map<String, RoaringBitmap> differences = new HashMap<>(oldRecords);
    newRecords.forEach((folder, each) ->
        differences.merge(folder, each, (old, _) -> RoaringBitmap.xor(old, each)));
    differences.values().forEach(records::or);
    IdSet candidates = new IdSet();
    records.forEach((int record) -> candidates.addId(table.getRecordId(record)));
    return candidates;
  }

  private void compareFile(
      ReplicaSnapshot snapshot, SourceComparison comparison, Id file, boolean wasSkipped) {
    FileHistory stored = store.catalog.index.findHistory(file);
    if (stored != null
        && RevisionState.of(stored, snapshot, comparison.changes, context.replica().getDeviceId())
            == RevisionState.PENDING) {
      pendingFiles.addId(file);
      comparedBatch.add(stored);
      return;
    }
    FileHistory history =
        comparison.deriveHistory(file, stored, wasSkipped ? skippedMillis : Long.MAX_VALUE);
    if (history.spans().isEmpty() && stored == null) {
      return;
    }
    comparedBatch.add(history);
    if (!history.equals(stored)) {
      changedBatch.add(history);
    }
  }

  private Retention.Time getTime() {
    return ClockReadings.readTime(context, store.catalog.state.retention.getRunningMillis());
  }

  /**
   * The position is saved with the last histories of its plan. A plan that changes none leaves the
   * disk asleep, and only the index has its position.
   */
  private void saveLastBatch(PlanPosition position) {
    CatalogState state = store.catalog.state;
    PlanPosition previous = state.position;
    state.position = position;
    try {
      if (changedBatch.isEmpty() && (isPositionUnsaved || previous == null)) {
        store.catalog.saveHistories(List.of());
      } else if (changedBatch.isEmpty()) {
        store.catalog.saveStateInIndex();
      }
      saveBatch();
      isPositionUnsaved = false;
    } catch (RuntimeException e) {
      state.position = previous;
      throw e;
    }
  }

  private void saveBatch() {
    isPositionUnsaved |= !changedBatch.isEmpty();
    var _ = store.saveHistories(changedBatch, Map.of(), _ -> {});
    onCompared.accept(comparedBatch);
    changedBatch.clear();
    comparedBatch.clear();
  }
}
