package hometree.tree.view;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.LostFile;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.CopyGroups;
import hometree.tree.page.PageSource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The {@link LostFile}s of one view. Empty files have no content to lose. */
final class LostFiles implements PageSource<LostFile> {
  private final RowAccess access;
  private final RoaringBitmap rows = new RoaringBitmap();
  private final long byteCount;

  LostFiles(TreeView view) {
    access = view.getRowAccess();
    RecordTable table = view.getSnapshot().getTable();
    Household household = view.getSnapshot().getHousehold();
    IntArrayList pending = new IntArrayList();
    IntConsumer visitRow =
        row -> {
          if (table.getType(row) == RecordType.DIRECTORY) {
            pending.add(row);
          } else if (table.getType(row) == RecordType.FILE
              && table.getSize(row) > 0
              && !isHeld(view.getCopyGroups(), row)) {
            rows.add(row);
          }
        };
    household
        .volumes()
        .forEach((id, volume) -> {
          Entry root =
              household.retiredDevices().contains(volume.host()) ? view.findById(id) : null;
          if (root != null) {
            access.getChildren(Objects.requireNonNull(root.path())).rows().stream()
                .forEach(visitRow);
          }
        });
    while (!pending.isEmpty()) {
      access.forEachChildRow(pending.popInt(), visitRow);
    }
    byteCount = rows.stream().mapToLong(table::getSize).sum();
  }

  @Override
  public int getSize() {
    return rows.getCardinality();
  }

  @Override
  public long getSizeInBytes() {
    return rows.getLongSizeInBytes();
  }

  @Override
  public boolean isValidLastRow(int row) {
    return false;
  }

  @Override
  public Slice<LostFile> readSlice(int offset, int previousRow, int limit) {
    int[] page =
        IntStream.range(offset, Math.min(getSize(), offset + limit)).map(rows::select).toArray();
    List<Entry> entries = access.createEntries(page);
    ReplicaSnapshot snapshot = access.getState().snapshot;
    return new Slice<>(
        IntStream.range(0, page.length)
            .mapToObj(index ->
                new LostFile(
                    entries.get(index),
                    BackupCopies.hasAnyVersion(snapshot, page[index]),
                    BackupCopies.listDetachedVolumes(snapshot, page[index]).stream()
                        .map(Volume::name)
                        .toList(),
                    byteCount))
            .toList(),
        RecordTable.NONE);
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
