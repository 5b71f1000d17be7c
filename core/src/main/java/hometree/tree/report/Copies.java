package hometree.tree.report;

import static hometree.index.RecordTable.NONE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.runtime.ResourceBudget;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyGroups;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The files that hold one content; see {@link CopyGroups}. Each list is ordered by path, and has at
 * most {@link #MAX_LISTED_FILES} entries.
 *
 * @param fileCount the number of copies: files with storage of their own on an active device
 * @param deviceCount the number of devices and portable drives that hold one
 * @param isConfirmed whether there are two or more, all with the same recorded digest
 * @param files the copies
 * @param sharedFiles further names of their storage: hard links, snapshots and network mounts
 * @param retiredFiles the files on retired devices
 */
public record Copies(
    long size,
    int fileCount,
    int deviceCount,
    boolean isConfirmed,
    List<Entry> files,
    List<Entry> sharedFiles,
    List<Entry> retiredFiles) {
  public static final int MAX_LISTED_FILES = 100;

  /** Covers the arrays that classify the members of a group. */
  private static final long BYTES_PER_COPY = 32;

  /** Throws {@link ErrorCode#NOT_A_FILE} unless {@code file} is a regular file. */
  public static void requireFile(Entry file) {
    if (file.type() != EntryType.FILE) {
      throw new HometreeException(
          ErrorCode.NOT_A_FILE,
          "\"%s\" is not a regular file: for a directory, search with the terms under: and copies:"
              .formatted(file.name()));
    }
  }

  /** Returns the group of {@code file}, itself included. */
  public static Copies locateFile(TreeView view, Entry file) {
    requireFile(file);
    int row = view.getSnapshot().findRow(RecordKey.ofEntity(file.recordId()));
    return describeGroups(view, row).getFirst();
  }

  /**
   * Returns this group with backups, which are confirmed copies, on {@code newDeviceCount} in all.
   */
  public Copies withBackups(int newDeviceCount) {
    return new Copies(
        size,
        fileCount,
        newDeviceCount,
        isConfirmed || fileCount <= 1,
        files,
        sharedFiles,
        retiredFiles);
  }

  /** Returns the space that all copies but one take. */
  public long getRedundantBytes() {
    return size * Math.max(0, fileCount - 1);
  }

  /** Describes the group of each row at once, so that each directory's names are resolved once. */
  static List<Copies> describeGroups(TreeView view, int... rows) {
    long copyCount = Arrays.stream(rows).mapToLong(view.getCopyGroups()::getCopyCount).sum();
    return ResourceBudget.PROCESS
        .getReportPool()
        .computeResult(BYTES_PER_COPY * copyCount, () -> createReports(view, rows));
  }

  private static List<Copies> createReports(TreeView view, int... rows) {
    List<Selection> selections =
        Arrays.stream(rows).mapToObj(row -> new Selection(view.getCopyGroups(), row)).toList();
    int[] listedRows =
        selections.stream()
            .flatMap(each -> Stream.of(each.copyRows, each.sharedRows, each.retiredRows))
            .flatMapToInt(each -> Arrays.stream(each).limit(MAX_LISTED_FILES))
            .toArray();
    Iterator<Entry> entries = view.getRowAccess().createEntries(listedRows).iterator();
    return selections.stream().map(selection -> selection.createReport(entries)).toList();
  }

  /** The members of the group of one row, which stands for its own storage, by what they add. */
  private static final class Selection {
    final int[] copyRows;
    final int[] sharedRows;
    final int[] retiredRows;
    private final CopyGroups groups;
    private final int row;

    Selection(CopyGroups groups, int row) {
      this.groups = groups;
      this.row = row;
      int[] members = groups.getMembers(row);
      IntPredicate isActive = groups::isOnActiveDevice;
      // The row that stands for a storage is in another group while it lacks a digest.
      Int2IntMap rowsByStorage = new Int2IntOpenHashMap();
      for (int member : members) {
        int storage = groups.findStorageRow(member);
        if (storage != NONE && (member == storage || !rowsByStorage.containsKey(storage))) {
          rowsByStorage.put(storage, member);
        }
      }
      rowsByStorage.put(groups.findStorageRow(row), row);
      IntPredicate isShared =
          member -> {
            int storage = groups.findStorageRow(member);
            return storage != NONE && member != rowsByStorage.get(storage);
          };
      copyRows = Arrays.stream(members).filter(isActive.and(isShared.negate())).toArray();
      sharedRows = Arrays.stream(members).filter(isActive.and(isShared)).toArray();
      retiredRows = Arrays.stream(members).filter(isActive.negate()).toArray();
    }

    Copies createReport(Iterator<Entry> entries) {
      return new Copies(
          groups.getSnapshot().getTable().getSize(row),
          copyRows.length,
          Math.min(copyRows.length, groups.getDeviceCount(row)),
          copyRows.length > 1,
          takeEntries(entries, copyRows),
          takeEntries(entries, sharedRows),
          takeEntries(entries, retiredRows));
    }

    private static List<Entry> takeEntries(Iterator<Entry> entries, int[] rows) {
      return Stream.generate(entries::next)
          .limit(Math.min(MAX_LISTED_FILES, rows.length))
          .sorted(Comparator.comparing(entry -> String.valueOf(entry.path())))
          .toList();
    }
  }
}
