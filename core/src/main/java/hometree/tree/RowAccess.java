package hometree.tree;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Bitmaps;
import hometree.tree.rule.Rule;
import hometree.tree.structure.DiskLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** The tree of one snapshot as unsorted rows, for reports that visit millions of files. */
public final class RowAccess {
  /**
   * The children of one path.
   *
   * @param subfolders the children that are not disk entries
   * @param locations those of {@code subfolders}
   * @param rows the disk entries; must not be modified
   * @param omitsHidden whether the listings below a given one of {@code rows} omit hidden entries
   */
  public record Children(
      List<Entry> subfolders,
      List<Location> locations,
      RoaringBitmap rows,
      IntPredicate omitsHidden) {}

  private final TreeState state;

  public RowAccess(TreeState state) {
    this.state = state;
  }

  /** Returns the children of {@code path}; a file has none. */
  public Children getChildren(String path) {
    return getChildren(new Navigator(state, false).resolvePath(path));
  }

  public Children getChildren(Location location) {
    Contents contents = new Navigator(state, false).findContents(location);
    if (contents == null) {
      return new Children(List.of(), List.of(), Bitmaps.EMPTY, _ -> false);
    }
    Listing listing = contents.listing();
    return new Children(
        contents.subfolders().stream().map(new EntryFactory(state)::createEntry).toList(),
        contents.subfolders(),
        listing == null ? Bitmaps.EMPTY : listing.rows,
        row -> listing != null && listing.createChild(location, "", row).omitsHidden());
  }

  /**
   * Returns whether {@code isCounted} accepts more than {@code limit} distinct files below {@code
   * path}. It reads no name, and stops at the limit.
   */
  public boolean exceedsFileCount(String path, IntPredicate isCounted, int limit) {
    RoaringBitmap fileRows = new RoaringBitmap();
    int fileCount = 0;
    Deque<Location> locations = new ArrayDeque<>();
    locations.push(new Navigator(state, false).resolvePath(path));
    while (!locations.isEmpty()) {
      Children children = getChildren(locations.pop());
      children.locations().forEach(locations::push);
      for (int top : children.rows()) {
        IntArrayList pending = IntArrayList.of(top);
        while (!pending.isEmpty()) {
          int row = pending.popInt();
          if (hasHiddenAttribute(row) && children.omitsHidden().test(top)) {
            continue;
          }
          forEachChildRow(row, pending::add);
          if (state.table.getType(row) == RecordType.FILE
              && isCounted.test(row)
              && fileRows.checkedAdd(row)
              && ++fileCount > limit) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns whether {@code path} is a folder or group whose rule counts copies. */
  public boolean isSelectedByCopyCount(String path) {
    Rule rule =
        switch (new Navigator(state, false).resolvePath(path)) {
          case Location.OfFolder folder -> folder.node().getDefinition().rule();
          case Location.OfGroup group -> group.folder().getDefinition().rule();
          case null, default -> null;
        };
    return rule != null && rule.countsCopies();
  }

  /** Returns the row of the directory that shows {@code row}, which must be in one. */
  public int findContainerRow(int row) {
    return state.snapshot.findRow(state.layout.getContainer(row));
  }

  /** Returns the volume of the disk entry {@code row}, or {@link Id#NONE} if it is on none. */
  public Id findVolume(int row) {
    int volume = state.layout.findVolume(state.layout.getContainer(row));
    return volume == DiskLayout.LOST ? Id.NONE : state.table.getRecordId(volume);
  }

  /** Returns whether the own {@code hidden} attribute of {@code row} is true. */
  public boolean hasHiddenAttribute(int row) {
    return state.annotations.getHiddenRecords().contains(state.table.getRecord(row));
  }

  /** Visits the rows that the directory {@code row} shows; none if it is not a directory. */
  public void forEachChildRow(int row, IntConsumer action) {
    if (state.table.getType(row) != RecordType.DIRECTORY) {
      return;
    }
    int directory = state.table.getRecord(row);
    state.snapshot.forEachChild(
        directory,
        child -> {
          // Only a directory can have been cut out of a cycle.
          RecordType type = state.table.getType(child);
          if (type == RecordType.DIRECTORY
              ? state.layout.getContainer(child) == directory
              : type.isDiskEntry()) {
            action.accept(child);
          }
        });
    state.layout.getAdoptedRows(directory).forEach((int child) -> action.accept(child));
  }

  /** Returns the entries of {@code rows}, which the tree must show, with their canonical paths. */
  public List<Entry> createEntries(int... rows) {
    CanonicalPaths paths = new CanonicalPaths(state, rows);
    return new EntryFactory(state)
        .createDiskEntries(rows, i -> paths.getName(rows[i]), i -> paths.getPath(rows[i]));
  }

  /**
   * Returns the record of the directory or volume at {@code location} if that lists its whole
   * subtree, else NONE.
   */
  public int findWholeContainer(Location location) {
    boolean omitsEntries =
        location instanceof Location.OfRow row && row.omitsHidden() && hasHiddenEntries();
    return omitsEntries || location instanceof Location.OfLost
        ? RecordTable.NONE
        : new Navigator(state, false).getContainer(location);
  }

  public boolean hasHiddenEntries() {
    return !state.annotations.getHiddenRecords().isEmpty();
  }

  public TreeState getState() {
    return state;
  }
}
