package hometree.backup;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordType;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.CopyGroups;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files of retired devices whose content no active device holds, as a copy or in a backup.
 *
 * @param files one page of them
 */
public record LostFiles(long fileCount, long byteCount, List<LostFile> files) {
  /** {@code hasOlderVersion} tells whether a backup holds an earlier content of the file. */
  public record LostFile(Entry entry, boolean hasOlderVersion) {}

  /**
   * Returns {@code limit} of the files from {@code offset}. Empty files have no content to lose.
   */
  public static LostFiles findFiles(TreeView view, int offset, int limit) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordTable table = snapshot.getTable();
    Household household = snapshot.getHousehold();
    RoaringBitmap lostRows = new RoaringBitmap();
    household
        .volumes()
        .forEach((id, volume) -> {
          Entry root =
              household.retiredDevices().contains(volume.host()) ? view.findById(id) : null;
          if (root != null) {
            for (SourceFiles.Listing listing : new SourceFiles(view, root).listings) {
              listing.rows().stream()
                  .filter(row ->
                      table.getType(row) == RecordType.FILE
                          && table.getSize(row) > 0
                          && !isHeld(view.getCopyGroups(), row))
                  .forEach(lostRows::add);
            }
          }
        });
    int[] page = lostRows.stream().skip(offset).limit(limit).toArray();
    List<Entry> entries = view.getRowAccess().createEntries(page);
    return new LostFiles(
        lostRows.getLongCardinality(),
        lostRows.stream().mapToLong(table::getSize).sum(),
        IntStream.range(0, page.length)
            .mapToObj(index ->
                new LostFile(entries.get(index), BackupCopies.hasAnyVersion(snapshot, page[index])))
            .toList());
  }

  /** A likely copy is not enough: its original can no longer be compared with it. */
  private static boolean isHeld(CopyGroups groups, int row) {
    return Arrays.stream(groups.getMembers(row))
        .filter(member -> member == row || groups.areConfirmed(row, member))
        .anyMatch(member ->
            groups.isOnActiveDevice(member)
                || !BackupCopies.findCurrentVolumes(groups.getSnapshot(), member).isEmpty());
  }
}
