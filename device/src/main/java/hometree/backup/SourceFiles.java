package hometree.backup;

import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The regular files and empty directories below the source of a backup in one view, as bitmaps.
 * Paths are relative to the source, and consist of names on disk, not display names.
 */
final class SourceFiles {
  /**
   * The disk entries at and below one listing: that of the source, or of a folder, group, device or
   * volume in it.
   *
   * @param folder the path of that listing, with a final slash, or empty
   * @param topRows the rows that it lists itself
   * @param rows the files and empty directories
   * @param movedRows those of {@code rows} below a directory that was moved or renamed
   */
  record Listing(
      String folder, RoaringBitmap topRows, RoaringBitmap rows, RoaringBitmap movedRows) {}

  /** The path of an entry, and when its owner first saw it there with this content. */
  record Position(String path, long sinceMillis) {}

  final List<Listing> listings = new ArrayList<>();
  private final TreeView view;
  private final RecordTable table;
  private final @Nullable ChangeFeed changes;

  /**
   * Collects the entries of {@code source}, which must have its path.
   *
   * @param changes what {@link Listing#movedRows} refers to; null leaves those empty
   * @throws HometreeException if a rule of the source depends on the backup itself
   */
  SourceFiles(TreeView view, Entry source, @Nullable ChangeFeed changes) {
    this.view = view;
    this.table = view.getSnapshot().getTable();
    this.changes = changes;
    addListings(Objects.requireNonNull(source.path()), "");
  }

  /** Returns the position of {@code row}, one of the {@link Listing#rows} of {@code listing}. */
  Position locateRow(Listing listing, int row) {
    Deque<String> names = new ArrayDeque<>();
    long sinceMillis = Long.MIN_VALUE;
    for (int ancestor = row; ; ancestor = view.getRowAccess().findContainerRow(ancestor)) {
      RecordState state = table.readState(ancestor);
      names.addFirst(Names.decodeName(state.winner().body().data()));
      sinceMillis = Math.max(sinceMillis, findFirstEqualRevision(state).timestamp());
      if (listing.topRows().contains(ancestor)) {
        return new Position(listing.folder() + String.join("/", names), sinceMillis);
      }
    }
  }

  /** Returns the oldest of the latest revisions that have the winner's position and content. */
  static Revision findFirstEqualRevision(RecordState state) {
    Revision first = state.winner();
    for (Revision earlier : state.history()) {
      if (!isEqualInTree(earlier, first)) {
        break;
      }
      first = earlier;
    }
    return first;
  }

  static boolean isEqualInTree(Revision revision, Revision other) {
    return revision.body().deleted() == other.body().deleted()
        && revision.body().parent().equals(other.body().parent())
        && Arrays.equals(revision.body().data(), other.body().data())
        && (revision.body().type() != RecordType.FILE
            || revision.contentVersion().equals(other.contentVersion()));
  }

  private void addListings(String treePath, String folder) {
    RowAccess access = view.getRowAccess();
    if (access.isSelectedByCopyCount(treePath)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the rule of %s uses copies:, so each file would leave it once it is backed up; back up a folder without that term"
              .formatted(treePath));
    }
    RowAccess.Children children = access.getChildren(treePath);
    Listing listing =
        new Listing(folder, children.rows(), new RoaringBitmap(), new RoaringBitmap());
    listings.add(listing);
    children
        .rows()
        .forEach((int row) -> {
          if (table.getType(row) == RecordType.DIRECTORY) {
            addDirectory(listing, row, children.omitsHidden().test(row));
          } else if (table.getType(row) == RecordType.FILE) {
            listing.rows().add(row);
          }
        });
    for (Entry subfolder : children.subfolders()) {
      addListings(TreePaths.joinPath(treePath, subfolder.name()), folder + subfolder.name() + "/");
    }
  }

  private void addDirectory(Listing listing, int topRow, boolean omitsHidden) {
    RowAccess access = view.getRowAccess();
    RoaringBitmap movedDirectories = new RoaringBitmap();
    IntArrayList pending = IntArrayList.of(topRow);
    IntArrayList children = new IntArrayList();
    while (!pending.isEmpty()) {
      int directory = pending.popInt();
      boolean isMoved = movedDirectories.contains(directory) || wasMoved(directory);
      children.clear();
      access.forEachChildRow(
          directory,
          child -> {
            if (table.getType(child) != RecordType.SYMLINK
                && !(omitsHidden && access.hasHiddenAttribute(child))) {
              children.add(child);
            }
          });
      if (children.isEmpty()) {
        addRow(listing, directory, isMoved);
      }
      children.forEach(child -> {
        if (table.getType(child) == RecordType.FILE) {
          addRow(listing, child, isMoved);
        } else {
          pending.add(child);
          if (isMoved) {
            movedDirectories.add(child);
          }
        }
      });
    }
  }

  private static void addRow(Listing listing, int row, boolean isMoved) {
    listing.rows().add(row);
    if (isMoved) {
      listing.movedRows().add(row);
    }
  }

  private boolean wasMoved(int directory) {
    return changes != null
        && changes.contains(table.getRevisionId(directory))
        && changes.contains(findFirstEqualRevision(table.readState(directory)).id());
  }
}
