package hometree.backup;

import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The histories that a plan would save, for a backup that has not followed its source: a long plan
 * is running, it is stopped, its disk is full, or the source has left the tree. They are derived
 * when read, and only where they can concern the path that is read. Thread-safe.
 */
final class PlanPreview {
  /**
   * The entries that may be at or below {@code prefix}, although the catalog has them elsewhere.
   */
  private record Selection(List<String> prefix, boolean isPresent, IdSet files) {}

  private final TreeView view;
  private final BackupContext context;
  private final UnseenChanges changes;
  private final Id managedVolume;
  private @Nullable SourceComparison comparison;
  private @Nullable Selection selection;
  private boolean isGapKnown;

  /** From this time the source cannot be listed, so the catalog's last state stands in for it. */
  private long endMillis = Long.MAX_VALUE;

  private String endWarning = "";

  PlanPreview(BackupContext context, Backup backup, Catalog catalog) {
    this.context = context;
    managedVolume = backup.volume();
    view = context.tree().getBackgroundView();
    changes = new UnseenChanges(view.getSnapshot(), catalog.state.position, 0);
    SourceFiles files = listSource(backup);
    if (files == null) {
      return;
    }
    comparison =
        new SourceComparison(
            view,
            files,
            changes,
            backup.getSourceRecordId(),
            new Retention.Time(
                context.clock().millis(), catalog.state.retention.getRunningMillis()));
  }

  /** Returns why the entries of {@code millis} may be others than listed, or the empty string. */
  synchronized String describeWarning(CatalogIndex index, long millis) {
    if (hasEnded(millis)) {
      return endWarning;
    }
    FileHistory gap =
        comparison == null || millis == Long.MAX_VALUE ? null : findGap(comparison, index);
    return gap != null && gap.spans().getFirst().contains(millis) ? CatalogReader.GAP_WARNING : "";
  }

  /**
   * As {@link CatalogIndex#listAfter}, for a restore of {@code millis}. A history may have no span.
   *
   * @param prefix a {@link RestorePart#foldPath}; spans that are not at or below it may be outdated
   */
  synchronized List<FileHistory> listAfter(
      CatalogIndex index, Id position, long millis, List<String> prefix) {
    List<FileHistory> stored = index.listAfter(position);
    if (comparison == null || hasEnded(millis)) {
      return stored;
    }
    IdSet selected = selectFiles(comparison, prefix, millis == Long.MAX_VALUE);
    TreeMap<Id, @Nullable FileHistory> histories = new TreeMap<>();
    stored.forEach(history -> histories.put(history.file(), history));
    for (Id file = selected.findNext(position);
        file != null && (stored.isEmpty() || file.compareTo(stored.getLast().file()) < 0);
        file = selected.findNext(file)) {
      histories.putIfAbsent(file, null);
      if (histories.size() == stored.size() + RestoreQuery.MAX_PAGE_FILES) {
        histories.tailMap(file, false).clear();
        break;
      }
    }
    List<FileHistory> page = new ArrayList<>();
    for (var entry : histories.entrySet()) {
      FileHistory history = entry.getValue();
      page.add(
          history == null || selected.containsId(entry.getKey()) || hasSpanBelow(history, prefix)
              ? deriveHistory(comparison, entry.getKey(), history)
              : history);
    }
    return page;
  }

  /** At an earlier time, any entry with an unseen change can have been below {@code prefix}. */
  private IdSet selectFiles(SourceComparison source, List<String> prefix, boolean isPresent) {
    if (selection == null || !selection.prefix.equals(prefix) || selection.isPresent != isPresent) {
      RecordTable table = view.getSnapshot().getTable();
      RoaringBitmap records =
          isPresent && !prefix.isEmpty() ? new RoaringBitmap() : source.findChangedRecords();
      SourceSubtree.findRows(view, source.files, prefix)
          .forEach((int row) -> records.add(table.getRecord(row)));
      IdSet files = new IdSet();
      records.forEach((int record) -> files.addId(table.getRecordId(record)));
      selection = new Selection(prefix, isPresent, files);
    }
    return selection.files;
  }

  private static boolean hasSpanBelow(FileHistory history, List<String> prefix) {
    return !history.isGap()
        && history.spans().stream()
            .anyMatch(span -> CatalogReader.removePrefix(span.path(), prefix, true) != null);
  }

  /** Only a changed entry that is not listed can leave a gap. */
  private @Nullable FileHistory findGap(SourceComparison source, CatalogIndex index) {
    if (!isGapKnown) {
      for (int record : source.findChangedRecords()) {
        int row = view.getSnapshot().findRow(record);
        if (source.files.listings.stream().noneMatch(listing -> listing.rows().contains(row))) {
          Id file = view.getSnapshot().getTable().getRecordId(record);
          var _ = deriveHistory(source, file, index.findHistory(file));
        }
      }
      isGapKnown = true;
    }
    return source.findGap(managedVolume);
  }

  private boolean hasEnded(long millis) {
    return !endWarning.isEmpty() && millis >= endMillis;
  }

  private FileHistory deriveHistory(
      SourceComparison source, Id file, @Nullable FileHistory stored) {
    if (stored != null && isAhead(stored)) {
      return stored;
    }
    FileHistory derived = source.deriveHistory(file, stored, Long.MAX_VALUE);
    return stored != null && derived.spans().equals(stored.spans()) ? stored : derived;
  }

  /**
   * Returns whether {@code stored} has a revision that is pending, or has arrived since the view.
   */
  private boolean isAhead(FileHistory stored) {
    return switch (RevisionState.of(
        stored, view.getSnapshot(), changes, context.replica().getDeviceId())) {
      case HELD -> false;
      case PENDING -> true;
      case LOST -> context.replica().getSnapshot().covers(stored.revision());
    };
  }

  /** The records of a deleted directory or a removed volume still say what happened before. */
  private @Nullable SourceFiles listSource(Backup backup) {
    Entry source = backup.findSource(view);
    String cause = backup.sourcePath() + " is no longer in the tree";
    try {
      if (source != null) {
        return new SourceFiles(view, source);
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      cause = e.getMessage();
    }
    Id id = backup.getSourceRecordId();
    Revision winner = id.isNone() ? null : view.getSnapshot().findWinner(RecordKey.ofEntity(id));
    if (winner == null || winner.body().type() == RecordType.FOLDER) {
      endMillis = changes.hasPosition() ? changes.getTimes().start() : Long.MIN_VALUE;
      endWarning = cause + "; these are the files that the backup saw last";
      return null;
    }
    if (winner.body().deleted()) {
      endMillis = winner.timestamp();
      endWarning =
          "%s was deleted at %s; these are the files that it had last, so give an earlier time for those that were deleted before them"
              .formatted(backup.sourcePath(), Instant.ofEpochMilli(endMillis));
    }
    return SourceFiles.ofContainer(view, id);
  }
}
