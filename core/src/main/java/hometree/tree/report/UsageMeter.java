package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.runtime.ResourceBudget;
import hometree.tree.Entry;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import hometree.tree.derived.IndexSource;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.RowSelection;
import hometree.tree.report.DiskUsage.Child;
import hometree.tree.report.DiskUsage.Total;
import hometree.tree.usage.PossibleLinks;
import hometree.tree.usage.StorageRows;
import hometree.tree.usage.SubtreeSums;
import hometree.tree.usage.SubtreeSums.Sum;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Computes one {@link DiskUsage}. It adds the sums of subtrees and the sizes of other files, and
 * then corrects the result for the <i>exceptions</i>: the files that share their storage, or may.
 */
final class UsageMeter {
  /** Covers the bitmaps that exist at one time. */
  private static final long BYTES_PER_ROW = 1;

  /** Covers the sort that finds the possible links. */
  private static final long BYTES_PER_TWIN = 8;

  /** Covers the exceptions of a subdirectory, and the entry of a subfolder. */
  private static final long BYTES_PER_CHILD = 256;

  /** A set of files: whole subtrees, which are disjoint, and rows outside them. */
  private static final class FileSet {
    final IntArrayList containers = new IntArrayList();
    final RoaringBitmap rows = new RoaringBitmap();
    final RoaringBitmap exceptions = new RoaringBitmap();
  }

  private record MeasuredRow(int row, Total total) {}

  private final RowAccess access;
  private final IndexSource source;
  private final RecordTable table;
  private final SubtreeSums sums;
  private final StorageRows.Mapping storage;
  private final RoaringBitmap twinRows;
  private final RoaringBitmap exceptions;

  /** The exceptions and rows of the children that have been measured. */
  private final FileSet whole = new FileSet();

  private boolean hasRowsOutsideContainers;

  private UsageMeter(RowAccess access, RoaringBitmap twinRows, StorageRows.Mapping storage) {
    this.access = access;
    this.twinRows = twinRows;
    this.storage = storage;
    source = access.getState().getIndexSource();
    table = source.snapshot().getTable();
    sums = access.getState().deriveSubtreeSums();
    RoaringBitmap candidates = RoaringBitmap.or(twinRows, storage.listSharedRows());
    candidates.remove(source.snapshot().getRowCount(), 1L << Integer.SIZE);
    exceptions = selectFiles(candidates);
  }

  static DiskUsage measurePath(TreeView view, String path, int limit) {
    RowAccess access = view.getRowAccess();
    TreeState state = access.getState();
    Location location = new Navigator(state, false).resolvePath(path);
    RowAccess.Children children = access.getChildren(location);
    PossibleLinks links = state.derivePossibleLinks();
    CopyGroups groups = view.getCopyGroups();
    long childCount =
        children.subfolders().size()
            + Bitmaps.intersectWords(children.rows(), view.getColumns()::getDirectoryWord)
                .getLongCardinality();
    return ResourceBudget.PROCESS
        .getReportPool()
        .computeResult(
            BYTES_PER_ROW * state.getRowCount()
                + BYTES_PER_TWIN * links.twinRows().getLongCardinality()
                + BYTES_PER_CHILD * childCount,
            () ->
                state
                    .getStorageRows()
                    .readMapping(
                        state.snapshot,
                        groups,
                        links.groupRecords(),
                        storage ->
                            new UsageMeter(access, links.twinRows(), storage)
                                .measureChildren(location, children, limit)));
  }

  /** Collects the files of one child at a time, because each may have a bitmap of all rows. */
  private DiskUsage measureChildren(Location location, RowAccess.Children children, int limit) {
    int container = access.findWholeContainer(location);
    RoaringBitmap fileRows = selectFiles(children.rows());
    RoaringBitmap otherRows = RoaringBitmap.andNot(children.rows(), fileRows);
    RoaringBitmap subtreeRows =
        container == NONE
            ? Bitmaps.EMPTY
            : Bitmaps.filterRows(otherRows, row -> table.getType(row) == RecordType.DIRECTORY);
    RoaringBitmap containers = new RoaringBitmap();
    subtreeRows.forEach((int row) -> containers.add(table.getRecord(row)));
    List<Child> results = new ArrayList<>();
    Map<Entry, FileSet> volumeSets = new LinkedHashMap<>();
    for (int index = 0; index < children.locations().size(); index++) {
      FileSet files = collectSubfolder(children.locations().get(index), new FileSet());
      if (files.containers.isEmpty()) {
        results.add(
            new Child(
                children.subfolders().get(index), measureChild(files, Int2ObjectMaps.emptyMap())));
      } else {
        files.containers.forEach(containers::add);
        whole.containers.addAll(files.containers);
        volumeSets.put(children.subfolders().get(index), files);
      }
    }
    Int2ObjectMap<RoaringBitmap> exceptionsByContainer = assignExceptions(containers);
    volumeSets.forEach((entry, files) ->
        results.add(new Child(entry, measureChild(files, exceptionsByContainer))));

    TopValues<MeasuredRow> largest =
        new TopValues<>(
            limit,
            Comparator.comparingLong((MeasuredRow each) -> -each.total().byteCount())
                .thenComparing(each -> table.getRecordId(table.getRecord(each.row()))));
    for (int row : otherRows) {
      FileSet files = new FileSet();
      if (subtreeRows.contains(row)) {
        files.containers.add(table.getRecord(row));
      } else {
        collectDirectory(row, children.omitsHidden().test(row), files);
      }
      largest.addValue(new MeasuredRow(row, measureChild(files, exceptionsByContainer)));
    }
    fileRows.forEach(
        (int row) -> largest.addValue(new MeasuredRow(row, new Total(table.getSize(row), 1))));
    completeWhole(fileRows, container);

    List<MeasuredRow> rows = largest.toSortedList();
    List<Entry> entries = access.createEntries(rows.stream().mapToInt(MeasuredRow::row).toArray());

    for (int index = 0; index < rows.size(); index++) {
      results.add(new Child(entries.get(index), rows.get(index).total()));
    }
    results.sort(
        Comparator.comparingLong((Child child) -> -child.total().byteCount())
            .thenComparing(child -> child.entry().name()));
    return new DiskUsage(
        measureFiles(whole),
        measureUncompared(whole),
        children.subfolders().size() + children.rows().getCardinality(),
        results.stream().limit(limit).toList());
  }

  private RoaringBitmap selectFiles(RoaringBitmap rows) {
    return Bitmaps.intersectWords(
        rows, index -> source.snapshot().getLiveWord(index) & source.columns().getFileWord(index));
  }

  /**
   * Adds the files below the subfolder {@code location}. Only those of {@code /Devices} are
   * volumes.
   */
  private FileSet collectSubfolder(Location location, FileSet files) {
    int container = access.findWholeContainer(location);
    if (container != NONE) {
      files.containers.add(container);
      return files;
    }
    RowAccess.Children children = access.getChildren(location);
    children.locations().forEach(child -> collectSubfolder(child, files));
    RoaringBitmap fileRows = selectFiles(children.rows());
    files.rows.or(fileRows);
    RoaringBitmap.andNot(children.rows(), fileRows)
        .forEach((int row) -> collectDirectory(row, children.omitsHidden().test(row), files));
    return files;
  }

  /** Walks a directory of a virtual folder, which may overlap the folder's other entries. */
  private void collectDirectory(int row, boolean omitsHidden, FileSet files) {
    IntArrayList pending = IntArrayList.of(row);
    while (!pending.isEmpty()) {
      int next = pending.popInt();
      if (omitsHidden && access.hasHiddenAttribute(next)) {
        continue;
      }
      if (source.isFile(next)) {
        files.rows.add(next);
      } else {
        access.forEachChildRow(next, pending::add);
      }
    }
  }

  /** Returns the exceptions below each of {@code containers}, which are disjoint, that has one. */
  private Int2ObjectMap<RoaringBitmap> assignExceptions(RoaringBitmap containers) {
    Int2ObjectMap<RoaringBitmap> rowsByContainer = new Int2ObjectOpenHashMap<>();
    int lastParent = NONE;
    int ancestor = NONE;
    for (int row : containers.isEmpty() ? Bitmaps.EMPTY : exceptions) {
      if (table.getParentRecord(row) != lastParent) {
        lastParent = table.getParentRecord(row);
        ancestor = lastParent;
        while (ancestor != NONE && !containers.contains(ancestor)) {
          ancestor = source.layout().getParentContainer(ancestor);
        }
      }
      if (ancestor != NONE) {
        rowsByContainer.computeIfAbsent(ancestor, (int _) -> new RoaringBitmap()).add(row);
      }
    }
    return rowsByContainer;
  }

  /** Measures {@code files}, and adds its rows and exceptions to {@link #whole}. */
  private Total measureChild(FileSet files, Int2ObjectMap<RoaringBitmap> exceptionsByContainer) {
    files.exceptions.or(RoaringBitmap.and(files.rows, exceptions));
    files.containers.forEach(container ->
        files.exceptions.or(exceptionsByContainer.getOrDefault(container, Bitmaps.EMPTY)));
    whole.exceptions.or(files.exceptions);
    whole.rows.or(files.rows);
    hasRowsOutsideContainers |= files.containers.isEmpty() && !files.rows.isEmpty();
    return measureFiles(files);
  }

  /**
   * Makes {@link #whole} the union of the children and {@code fileRows}, which is {@code container}
   * unless that is NONE.
   */
  private void completeWhole(RoaringBitmap fileRows, int container) {
    whole.exceptions.or(RoaringBitmap.and(fileRows, exceptions));
    if (container != NONE) {
      whole.rows.clear();
      whole.containers.clear();
      whole.containers.add(container);
    } else if (whole.containers.isEmpty()) {
      whole.rows.or(fileRows);
    } else {
      whole.rows.clear();
      if (source.layout().hasLostEntries() && hasRowsOutsideContainers) {
        // This is the root, whose folders show only files of the volumes and lost ones.
        collectSubfolder(
            new Navigator(access.getState(), false).resolvePath(TreePaths.LOST), whole);
      }
    }
  }

  private Total measureFiles(FileSet files) {
    Sum sum =
        sumRows(RoaringBitmap.andNot(files.rows, files.exceptions))
            .add(sumRows(mapToStorage(files.exceptions)));
    for (int container : files.containers) {
      sum = sum.add(sums.sumSubtree(source, container));
    }
    Sum repeated = sumRows(RoaringBitmap.andNot(files.exceptions, files.rows));
    return new Total(
        sum.byteCount() - repeated.byteCount(), sum.fileCount() - repeated.fileCount());
  }

  private Total measureUncompared(FileSet files) {
    RoaringBitmap rows = new RoaringBitmap();
    new CopyCandidates(source.snapshot(), source.columns())
        .selectPossibleLinks(RoaringBitmap.and(mapToStorage(files.exceptions), twinRows)).stream()
            .filter(row -> !Fingerprint.isRecorded(source.snapshot(), row))
            .forEach(rows::add);
    Sum sum = sumRows(rows);
    return new Total(sum.byteCount(), sum.fileCount());
  }

  private RoaringBitmap mapToStorage(RoaringBitmap rows) {
    RoaringBitmap storageRows = new RoaringBitmap();
    rows.forEach((int row) -> storageRows.add(storage.getStorageRow(row)));
    return storageRows;
  }

  private Sum sumRows(RoaringBitmap rows) {
    int[] batch = new int[Math.min(rows.getCardinality(), RowSelection.BATCH_ROWS)];
    long[] sizes = new long[batch.length];
    long byteCount = 0;
    for (BatchIterator iterator = rows.getBatchIterator(); iterator.hasNext(); ) {
      int count = iterator.nextBatch(batch);
      table.readSizes(batch, count, sizes);
      byteCount += Arrays.stream(sizes, 0, count).sum();
    }
    return new Sum(byteCount, rows.getCardinality());
  }
}
