package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.Fingerprint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The regular files below one path. A file with several names, as hard links and virtual folders
 * give it, counts once in {@code total} and once in each child that shows it.
 *
 * @param uncompared the files in {@code total} that may share storage with another one in it, until
 *     their owners have compared them
 * @param childCount the number of children, of which {@code children} holds the largest
 */
public record DiskUsage(Total total, Total uncompared, int childCount, List<Child> children) {
  public record Total(long byteCount, long fileCount) {}

  public record Child(Entry entry, Total total) {}

  private record MeasuredRow(int row, Total total) {}

  /** Measures {@code path} and returns its {@code limit} largest children, largest first. */
  public static DiskUsage measurePath(TreeView view, String path, int limit) {
    Entry entry = view.resolve(path);
    if (!entry.isDirectory()) {
      Total total = entry.type() == EntryType.FILE ? new Total(entry.size(), 1) : new Total(0, 0);
      return new DiskUsage(total, new Total(0, 0), 0, List.of());
    }
    RecordTable table = view.getSnapshot().getTable();
    StorageRows groups = new StorageRows(view.getSnapshot(), view.getCopyGroups());
    Walker walker = new Walker(table, view.getRowAccess(), groups);
    RowAccess.Children children = view.getRowAccess().getChildren(path);
    Counter total = new Counter(table);
    List<Child> results = new ArrayList<>();
    for (Entry subfolder : children.subfolders()) {
      Counter counter = new Counter(table);
      walker.visitPath(path + "/" + subfolder.name(), counter.andThen(total));
      results.add(new Child(subfolder, counter.getTotal()));
    }
    TopValues<MeasuredRow> largest =
        new TopValues<>(
            limit,
            Comparator.comparingLong((MeasuredRow each) -> -each.total().byteCount())
                .thenComparing(each -> table.getRecordId(table.getRecord(each.row()))));
    for (int row : children.rows()) {
      long[] sums = new long[2];
      RoaringBitmap sharedRows = new RoaringBitmap();
      walker.visitRow(
          children,
          row,
          file -> {
            if (groups.findStorageRow(file) == NONE || sharedRows.checkedAdd(file)) {
              sums[0] += table.getSize(file);
              sums[1]++;
              total.accept(file);
            }
          });
      largest.addValue(new MeasuredRow(row, new Total(sums[0], sums[1])));
    }
    List<MeasuredRow> rows = largest.toSortedList();
    List<Entry> entries =
        view.getRowAccess().createEntries(rows.stream().mapToInt(MeasuredRow::row).toArray());
    for (int i = 0; i < rows.size(); i++) {
      results.add(new Child(entries.get(i), rows.get(i).total()));
    }
    results.sort(
        Comparator.comparingLong((Child child) -> -child.total().byteCount())
            .thenComparing(child -> child.entry().name()));
    Counter uncompared = new Counter(table);
    new CopyCandidates(view.getSnapshot(), view.getColumns())
        .selectPossibleLinks(total.rows).stream()
            .filter(row -> !Fingerprint.isRecorded(view.getSnapshot(), row))
            .forEach(uncompared);
    return new DiskUsage(
        total.getTotal(),
        uncompared.getTotal(),
        children.subfolders().size() + children.rows().getCardinality(),
        results.stream().limit(limit).toList());
  }

  /** Sums distinct file rows. */
  private static final class Counter implements IntConsumer {
    private final RecordTable table;
    private final BitSet rows = new BitSet();
    private long byteCount;

    Counter(RecordTable table) {
      this.table = table;
    }

    @Override
    public void accept(int row) {
      if (!rows.get(row)) {
        rows.set(row);
        byteCount += table.getSize(row);
      }
    }

    Total getTotal() {
      return new Total(byteCount, rows.cardinality());
    }
  }

  /** Visits, for each file at and below a path or row, the row that stands for its storage. */
  private record Walker(RecordTable table, RowAccess access, StorageRows groups) {
    void visitPath(String path, IntConsumer action) {
      RowAccess.Children children = access.getChildren(path);
      children.subfolders().forEach(child -> visitPath(path + "/" + child.name(), action));
      children.rows().forEach((int row) -> visitRow(children, row, action));
    }

    void visitRow(RowAccess.Children siblings, int row, IntConsumer action) {
      boolean omitsHidden =
          table.getType(row) == RecordType.DIRECTORY && siblings.omitsHidden().test(row);
      IntArrayList pending = new IntArrayList();
      IntConsumer visitor =
          child -> {
            if (omitsHidden && access.hasHiddenAttribute(child)) {
              return;
            }
            if (table.getType(child) == RecordType.FILE) {
              int storageRow = groups.findStorageRow(child);
              action.accept(storageRow == NONE ? child : storageRow);
            } else {
              pending.add(child);
            }
          };
      visitor.accept(row);
      while (!pending.isEmpty()) {
        access.forEachChildRow(pending.popInt(), visitor);
      }
    }
  }
}
