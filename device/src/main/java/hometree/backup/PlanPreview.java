package hometree.backup;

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
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The histories that a plan would save, for a backup that cannot follow its source: it is stopped,
 * its disk is full, or the source has left the tree. They are derived when read. Thread-safe.
 */
final class PlanPreview {
  private final TreeView view;
  private final BackupContext context;
  private final UnseenChanges changes;
  private final IdSet changedFiles = new IdSet();
  private @Nullable SourceComparison comparison;
  private @Nullable FileHistory gap;

  /** From this time the source cannot be listed, so the catalog's last state stands in for it. */
  private long endMillis = Long.MAX_VALUE;

  private String endWarning = "";

  PlanPreview(BackupContext context, Backup backup, Catalog catalog) {
    this.context = context;
    view = context.tree().getBackgroundView();
    changes = new UnseenChanges(view.getSnapshot(), catalog.state.position, 0);
    SourceFiles files = listSource(backup);
    if (files == null) {
      return;
    }
    SourceComparison created =
        new SourceComparison(
            view,
            files,
            changes,
            new Retention.Time(
                context.clock().millis(), catalog.state.retention.getRunningMillis()));
    comparison = created;
    for (IdSet entries = created.listAllEntries(catalog.index); !entries.isEmpty(); ) {
      Id file = entries.takeFirst();
      FileHistory stored = catalog.index.findHistory(file);
      FileHistory derived = deriveHistory(created, file, stored);
      if (!derived.spans().equals(stored == null ? List.of() : stored.spans())) {
        changedFiles.addId(file);
      }
    }
    gap = created.findGap(backup.volume());
  }

  /** Returns why the entries of {@code millis} may be others than listed, or the empty string. */
  synchronized String describeWarning(long millis) {
    if (hasEnded(millis)) {
      return endWarning;
    }
    return gap != null && gap.spans().getFirst().contains(millis) ? CatalogReader.GAP_WARNING : "";
  }

  /** As {@link CatalogIndex#listAfter}, for a restore of {@code millis}. */
  synchronized List<FileHistory> listAfter(CatalogIndex index, Id position, long millis) {
    List<FileHistory> stored = index.listAfter(position);
    if (comparison == null || hasEnded(millis)) {
      return stored;
    }
    TreeSet<Id> files = new TreeSet<>(stored.stream().map(FileHistory::file).toList());
    for (Id file = changedFiles.findNext(position);
        file != null && (stored.isEmpty() || file.compareTo(stored.getLast().file()) < 0);
        file = changedFiles.findNext(file)) {
      files.add(file);
      if (files.size() == stored.size() + RestoreQuery.MAX_PAGE_FILES) {
        files.tailSet(file, false).clear();
        break;
      }
    }
    List<FileHistory> page = new ArrayList<>();
    for (Id file : files) {
      FileHistory history = index.findHistory(file);
      page.add(
          history == null || changedFiles.containsId(file)
              ? deriveHistory(comparison, file, history)
              : history);
    }
    return page;
  }

  private boolean hasEnded(long millis) {
    return !endWarning.isEmpty() && millis >= endMillis;
  }

  private FileHistory deriveHistory(
      SourceComparison source, Id file, @Nullable FileHistory stored) {
    return stored != null
            && RevisionState.of(
                    stored, view.getSnapshot(), changes, context.replica().getDeviceId())
                == RevisionState.PENDING
        ? stored
        : source.deriveHistory(file, stored, Long.MAX_VALUE);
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
