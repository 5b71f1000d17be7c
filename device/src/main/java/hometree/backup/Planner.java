package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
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
  private final Consumer<Collection<FileHistory>> onCompared;
  private final Map<Id, FileHistory> batch = new LinkedHashMap<>();

  /** The records of each {@link SourceFiles.Listing} at {@link #position}. */
  private Map<String, RoaringBitmap> recordsByFolder = Map.of();

  private @Nullable VersionVector position;
  private @Nullable PlannedRows plannedRows;
  private int rebuildCount;

  /** The size of the source before the changes of the running plan. */
  private long fileCount;

  /** {@code onCompared} receives the saved histories of the entries that a plan has examined. */
  Planner(BackupContext context, CopyStore store, Consumer<Collection<FileHistory>> onCompared) {
    this.context = context;
    this.store = store;
    this.onCompared = onCompared;
  }

  /** Brings the catalog up to date with {@code source} in {@code view}. */
  void updateCatalog(TreeView view, Entry source, BooleanSupplier isCancelled) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    // In a virtual folder, digests decide which of several copies is listed.
    if (!source.volume().isNone() && plannedRows != null && plannedRows.hasSameEntries(snapshot)) {
      store.moveDisplacedCopies();
      plannedRows = PlannedRows.of(snapshot);
      return;
    }
    RecordTable table = snapshot.getTable();
    // A rebuilt index numbers the records anew.
    int newRebuildCount = context.replica().getRebuildCount();
    ChangeFeed changes =
        position == null || rebuildCount != newRebuildCount
            ? null
            : ChangeFeed.openAfter(snapshot, position);
    SourceFiles files = new SourceFiles(view, source, changes);
    long newFileCount =
        files.listings.stream().mapToLong(listing -> listing.rows().getLongCardinality()).sum();
    if (position == null) {
      fileCount = newFileCount;
    }
    Map<String, RoaringBitmap> newRecords = new HashMap<>();
    for (SourceFiles.Listing listing : files.listings) {
      RoaringBitmap known = changes == null ? null : recordsByFolder.get(listing.folder());
      RoaringBitmap records =
          newRecords.computeIfAbsent(listing.folder(), _ -> new RoaringBitmap());
      for (int row : listing.rows()) {
        records.add(table.getRecord(row));
        if (known == null
            || changes == null
            || !known.contains(table.getRecord(row))
            || listing.movedRows().contains(row)
            || changes.contains(table.getRevisionId(row))) {
          compareRow(view, files, listing, row, changes);
          saveFullBatch(isCancelled);
        }
      }
    }
    saveBatch();
    if (changes == null) {
      store.catalog.index.forEachPage(page -> {
        page.forEach(history -> closeUnlistedSpans(snapshot, history.file(), history, newRecords));
        saveFullBatch(isCancelled);
      });
    } else {
      recordsByFolder.forEach((folder, records) -> {
        for (int record :
            RoaringBitmap.andNot(records, newRecords.getOrDefault(folder, new RoaringBitmap()))) {
          Id file = table.getRecordId(record);
          closeUnlistedSpans(snapshot, file, store.catalog.index.findHistory(file), newRecords);
          saveFullBatch(isCancelled);
        }
      });
    }
    saveBatch();
    store.moveDisplacedCopies();
    recordsByFolder = newRecords;
    fileCount = newFileCount;
    position = snapshot.getVector();
    plannedRows = PlannedRows.of(snapshot);
    rebuildCount = newRebuildCount;
  }

  /** Returns {@code history} with the content of {@code revision}, which is not yet listed here. */
  FileHistory recordFetchedRevision(FileHistory history, Revision revision) {
    Retention.Time now = getTime();
    recordLoss(history, now);
    FileHistory result = history.withOrigin(history.volume(), revision.id());
    for (Span span : history.streamOpenSpans().toList()) {
      long sinceMillis = Math.max(span.fromMillis(), revision.timestamp());
      result =
          result
              .closeSpan(span.folder(), sinceMillis, now)
              .addSpan(
                  Span.open(span.folder(), span.path(), revision.contentVersion(), sinceMillis));
    }
    return result;
  }

  private void compareRow(
      TreeView view,
      SourceFiles files,
      SourceFiles.Listing listing,
      int row,
      @Nullable ChangeFeed changes) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordState state = snapshot.getTable().readState(row);
    Revision winner = state.winner();
    Id file = winner.key().subject();
    boolean isDirectory = winner.body().type() == RecordType.DIRECTORY;
    FileHistory history =
        batch.containsKey(file) ? batch.get(file) : store.catalog.index.findHistory(file);
    history = history != null ? history : FileHistory.createEmpty(file, isDirectory);
    if (!snapshot.covers(history.revision())) {
      return; // The drive was at a host that knew more. That revision will arrive as a change.
    }
    SourceFiles.Position current = files.locateRow(listing, row);
    Id version = isDirectory ? Id.NONE : winner.contentVersion();
    Span open = history.findOpenSpan(listing.folder());
    if (open == null || !open.path().equals(current.path()) || !open.version().equals(version)) {
      Retention.Time now = getTime();
      long sinceMillis = current.sinceMillis();
      if (open != null) {
        if (!open.version().equals(version)) {
          recordLoss(history, now);
        }
        sinceMillis = Math.max(sinceMillis, open.fromMillis());
        history = closeSpan(history, open, state, sinceMillis, now);
      } else if (changes != null
          && !changes.contains(winner.id())
          && listing.topRows().contains(row)) {
        sinceMillis = Math.max(sinceMillis, context.clock().millis()); // It has entered a folder.
      }
      for (Span span : history.spans()) {
        if (span.folder().equals(listing.folder())) {
          sinceMillis = Math.max(sinceMillis, span.toMillis());
        }
      }
      history =
          history
              .withOrigin(view.getRowAccess().findVolume(row), winner.id())
              .addSpan(Span.open(listing.folder(), current.path(), version, sinceMillis));
    }
    batch.put(file, history);
  }

  /**
   * Closes {@code span} at {@code endMillis}. If the file had other content before that, which the
   * backup never saw, the rest of the interval becomes a span of an unknown version.
   */
  private static FileHistory closeSpan(
      FileHistory history,
      Span span,
      @Nullable RecordState state,
      long endMillis,
      Retention.Time now) {
    long changeMillis = endMillis;
    boolean isFound = state == null || history.isDirectory();
    for (Revision revision :
        isFound || state == null ? List.<Revision>of() : state.streamRevisions().toList()) {
      isFound = !revision.body().deleted() && revision.contentVersion().equals(span.version());
      if (isFound || revision.body().isCompactTombstone()) {
        isFound = true;
        break;
      }
      changeMillis = Math.min(changeMillis, revision.timestamp());
    }
    if (!isFound) {
      Copy copy = history.findCopy(span.version());
      changeMillis = Math.min(changeMillis, copy == null ? span.fromMillis() : copy.copiedMillis());
    }
    changeMillis = Math.max(changeMillis, span.fromMillis());
    FileHistory closed = history.closeSpan(span.folder(), changeMillis, now);
    return changeMillis >= endMillis
        ? closed
        : closed.addSpan(
            Span.open(span.folder(), span.path(), Id.NONE, changeMillis).close(endMillis, now));
  }

  private void closeUnlistedSpans(
      ReplicaSnapshot snapshot,
      Id file,
      @Nullable FileHistory stored,
      Map<String, RoaringBitmap> records) {
    FileHistory before = batch.getOrDefault(file, stored);
    if (before == null || !snapshot.covers(before.revision())) {
      return;
    }
    int record = snapshot.getTable().findRecord(file);
    List<Span> unlisted =
        before
            .streamOpenSpans()
            .filter(span ->
                record == NONE
                    || !records.getOrDefault(span.folder(), new RoaringBitmap()).contains(record))
            .toList();
    if (unlisted.isEmpty()) {
      return;
    }
    Retention.Time now = getTime();
    if (unlisted.size() == before.streamOpenSpans().count()) {
      recordLoss(before, now);
    }
    RecordState state = snapshot.findState(RecordKey.ofEntity(file));
    Revision last = state == null ? null : SourceFiles.findFirstEqualRevision(state);
    FileHistory history = before;
    for (Span span : unlisted) {
      // Nothing records when a file has left a virtual folder, or its directory has left the
      // source.
      boolean isOwnChange = last != null && last.timestamp() > span.fromMillis();
      history =
          closeSpan(
              history,
              span,
              state,
              last != null && isOwnChange ? last.timestamp() : context.clock().millis(),
              now);
    }
    batch.put(file, history);
  }

  private void recordLoss(FileHistory history, Retention.Time now) {
    store.catalog.state.retention.recordLoss(history, fileCount, now);
  }

  private Retention.Time getTime() {
    return store.catalog.state.retention.getTime(
        context.clock().millis(), context.replica().getSnapshot().getHousehold());
  }

  private void saveFullBatch(BooleanSupplier isCancelled) {
    if (batch.size() >= BATCH_SIZE) {
      saveBatch();
    }
    if (isCancelled.getAsBoolean()) {
      throw new CancellationException();
    }
  }

  private void saveBatch() {
    List<FileHistory> changed =
        batch.values().stream()
            .filter(history -> {
              FileHistory stored = store.catalog.index.findHistory(history.file());
              return stored == null || !stored.spans().equals(history.spans());
            })
            .toList();
    var _ = store.saveHistories(changed, Map.of(), _ -> {});
    onCompared.accept(batch.values());
    batch.clear();
  }
}
