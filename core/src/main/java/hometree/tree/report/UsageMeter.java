package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.tree.Entry;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.Fingerprint;
import hometree.tree.derived.IndexSource;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.RowSelection;
import hometree.tree.report.DiskUsage.Child;
import hometree.tree.report.DiskUsage.Total;
import hometree.tree.usage.PossibleLinks;
import hometree.tree.usage.SubtreeSums;
import hometree.tree.usage.SubtreeSums.Sum;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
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
  private final StorageRows storage;
  private final RoaringBitmap twinRows;
  private final RoaringBitmap exceptions;

  UsageMeter(TreeView view) {
    access = view.getRowAccess();
    source = access.getState().getIndexSource();
    table = source.snapshot().getTable();
    sums = access.getState().deriveSubtreeSums();
    PossibleLinks links = access.getState().derivePossibleLinks();
    storage = new StorageRows(source.snapshot(), view.getCopyGroups(), links.groupRecords());
    twinRows = links.twinRows();
    RoaringBitmap candidates = RoaringBitmap.or(twinRows, storage.listSharedRows());
    candidates.remove(source.snapshot().getRowCount(), 1L << Integer.SIZE);
    exceptions = selectFiles(candidates);
  }

  DiskUsage measureDirectory(String path, int limit) {
    RowAccess.Children children = access.getChildren(path);
    RoaringBitmap fileRows = selectFiles(children.rows());
    Map<Entry, FileSet> subfolders = new LinkedHashMap<>();
    children
        .subfolders()
        .forEach(
            entry -> subfolders.put(entry, collectPath(path + "/" + entry.name(), new FileSet())));
    Map<Integer, FileSet> directories = new HashMap<>();
    int container = access.findWholeContainer(path);
    for (int row : RoaringBitmap.andNot(children.rows(), fileRows)) {
      FileSet files = new FileSet();
      if (container != NONE && table.getType(row) == RecordType.DIRECTORY) {
        files.containers.add(table.getRecord(row));
      } else {
        collectDirectory(row, children.omitsHidden().test(row), files);
      }
      directories.put(row, files);
    }
    List<FileSet> parts = new ArrayList<>(subfolders.values());
    parts.addAll(directories.values());
    assignExceptions(parts);
    FileSet whole = uniteParts(parts, fileRows, container);
    TopValues<MeasuredRow> largest =
        new TopValues<>(
            limit,
            Comparator.comparingLong((MeasuredRow each) -> -each.total().byteCount())
                .thenComparing(each -> table.getRecordId(table.getRecord(each.row()))));
    directories.forEach(
        (row, files) -> largest.addValue(new MeasuredRow(row, measureFiles(files))));
    fileRows.forEach(
        (int row) -> largest.addValue(new MeasuredRow(row, new Total(table.getSize(row), 1))));
    List<MeasuredRow> rows = largest.toSortedList();
    List<Entry> entries = access.createEntries(rows.stream().mapToInt(MeasuredRow::row).toArray());
    List<Child> results = new ArrayList<>();
    subfolders.forEach((entry, files) -> results.add(new Child(entry, measureFiles(files))));
    for (int index = 0; index < rows.size(); index++) {
      results.add(new Child(entries.get(index), rows.get(index).total()));
    }
    results.sort(
        Comparator.comparingLong((Child child) -> -child.total().byteCount())
            .thenComparing(child -> child.entry().name()));
    return new DiskUsage(
        measureFiles(whole),
        measureUncompared(whole),
        subfolders.size() + children.rows().getCardinality(),
        results.stream().limit(limit).toList());
  }

  private RoaringBitmap selectFiles(RoaringBitmap rows) {
    return Bitmaps.intersectWords(
        rows, index -> source.snapshot().getLiveWord(index) & source.columns().getFileWord(index));
  }

  /**
   * Adds the files below the subfolder {@code path}. Only those of {@code /Devices} are volumes.
   */
  private FileSet collectPath(String path, FileSet files) {
    int container = access.findWholeContainer(path);
    if (container != NONE) {
      files.containers.add(container);
      return files;
    }
    RowAccess.Children children = access.getChildren(path);
    children.subfolders().forEach(child -> collectPath(path + "/" + child.name(), files));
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

  private void assignExceptions(List<FileSet> parts) {
    Int2ObjectOpenHashMap<FileSet> partsByContainer = new Int2ObjectOpenHashMap<>();
    for (FileSet part : parts) {
      part.exceptions.or(RoaringBitmap.and(part.rows, exceptions));
      part.containers.forEach(container -> partsByContainer.put(container, part));
    }
    int lastParent = NONE;
    FileSet part = null;
    for (int row : partsByContainer.isEmpty() ? Bitmaps.EMPTY : exceptions) {
      if (table.getParentRecord(row) != lastParent) {
        lastParent = table.getParentRecord(row);
        int ancestor = lastParent;
        while (ancestor != NONE && !partsByContainer.containsKey(ancestor)) {
          ancestor = source.layout().getParentContainer(ancestor);
        }
        part = partsByContainer.get(ancestor);
      }
      if (part != null) {
        part.exceptions.add(row);
      }
    }
  }

  /**
   * Returns the union of {@code parts} and {@code fileRows}, which is {@code container} unless that
   * is NONE.
   */
  private FileSet uniteParts(List<FileSet> parts, RoaringBitmap fileRows, int container) {
    FileSet whole = new FileSet();
    whole.exceptions.or(RoaringBitmap.and(fileRows, exceptions));
    parts.forEach(part -> whole.exceptions.or(part.exceptions));
    if (container != NONE) {
      whole.containers.add(container);
      return whole;
    }
    parts.forEach(part -> whole.containers.addAll(part.containers));
    if (whole.containers.isEmpty()) {
      whole.rows.or(fileRows);
      parts.forEach(part -> whole.rows.or(part.rows));
    } else if (source.layout().hasLostEntries()
        && parts.stream().anyMatch(part -> part.containers.isEmpty() && !part.rows.isEmpty())) {
      // This is the root, whose folders show only files of the volumes and lost ones.
      collectPath(TreePaths.LOST, whole);
    }
    return whole;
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
    return RoaringBitmap.bitmapOfUnordered(
        rows.stream()
            .map(row -> storage.findStorageRow(row) == NONE ? row : storage.findStorageRow(row))
            .toArray());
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
