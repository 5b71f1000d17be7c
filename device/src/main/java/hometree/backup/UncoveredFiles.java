package hometree.backup;

import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries that the tree lists at or below a restored path, and that are in the source of none
 * of its backups. The backup of a folder may still hold them. Immutable.
 */
final class UncoveredFiles {
  /** A position has the index of a listing in its upper half, and a row in the lower. */
  record Page(List<RestoredFile> files, List<Long> positions, @Nullable Long nextPosition) {}

  private final TreeView view;
  private final RecordTable table;
  private final long millis;
  private final Predicate<String> isCovered;
  private final @Nullable SourceFiles files;
  private final List<SourceFiles.Listing> listings = new ArrayList<>();
  private boolean hasUnlistedPart;

  UncoveredFiles(TreeView view, String path, long millis, Predicate<String> isCovered) {
    this.view = view;
    this.table = view.getSnapshot().getTable();
    this.millis = millis;
    this.isCovered = isCovered;
    files = listFiles(path);
    if (files != null) {
      files.listings.stream().filter(each -> !isCovered.test(each.folder())).forEach(listings::add);
    }
  }

  /** Returns whether any backup holds a version of one of the files. */
  boolean hasAnyCopy() {
    return listings.stream()
        .flatMapToInt(listing -> listing.rows().stream())
        .anyMatch(row -> BackupCopies.hasAnyVersion(view.getSnapshot(), row));
  }

  /** Returns whether files that the tree no longer lists may have been there at that time. */
  boolean mayLackFiles() {
    return hasUnlistedPart
        || (millis != Long.MAX_VALUE
            && files != null
            && listings.stream()
                .anyMatch(each ->
                    !each.topRows().isEmpty()
                        || each.findRule() != null
                        || (each.node() == null && files.listingsById.containsValue(each))));
  }

  /** Returns the entries from {@code position}, without copies, each with its own position. */
  Page readPage(long position) {
    List<RestoredFile> entries = new ArrayList<>();
    List<Long> positions = new ArrayList<>();
    int scannedCount = 0;
    int firstRow = (int) position;
    for (int index = (int) (position >> 32); files != null && index < listings.size(); index++) {
      RoaringBitmap rows = listings.get(index).rows();
      for (long row = rows.nextValue(firstRow); row >= 0; row = rows.nextValue((int) row + 1)) {
        long current = (long) index << 32 | row;
        if (entries.size() == RestoreQuery.MAX_PAGE_FILES
            || scannedCount++ == RestoreQuery.MAX_SCANNED_FILES) {
          return new Page(entries, positions, current);
        }
        RestoredFile entry = describeRow(files, listings.get(index), (int) row);
        if (entry != null) {
          entries.add(entry);
          positions.add(current);
        }
      }
      firstRow = 0;
    }
    return new Page(entries, positions, null);
  }

  private @Nullable RestoredFile describeRow(
      SourceFiles source, SourceFiles.Listing listing, int row) {
    String path = source.locateRow(listing, row).path();
    if (isCovered.test(path)) {
      return null;
    }
    RecordHistory history =
        new RecordHistory(table.readState(row).streamRevisions().sorted().toList(), Interval.EMPTY);
    Revision revision = history.findAt(millis);
    if (revision == null ? history.hasCreation() : revision.body().deleted()) {
      return null;
    }
    boolean isDirectory = table.getType(row) == RecordType.DIRECTORY;
    return RestoredFile.createWithoutCopy(
        path,
        table.getRecordId(table.getRecord(row)),
        isDirectory,
        revision == null || isDirectory ? Id.NONE : revision.contentVersion(),
        millis < source.findSinceMillis(listing, row));
  }

  private @Nullable SourceFiles listFiles(String path) {
    Entry entry = view.find(path);
    try {
      return entry == null ? null : new SourceFiles(view, entry.withPath(path));
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      hasUnlistedPart = true;
      return null;
    }
  }
}
