package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.name.TreePaths;
import hometree.tree.rule.Rule;
import hometree.tree.structure.FolderTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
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
   * @param folder the path of that listing, with a final slash, or empty. A virtual folder that
   *     lists an entry and a directory above it shows that entry twice. Those entries form another
   *     listing, with one more slash for each such directory
   * @param node the virtual folder that it is, or of which it is a group
   * @param topRows the rows that it lists itself
   * @param rows the files and empty directories
   */
  record Listing(
      String folder, FolderTree.@Nullable Node node, RoaringBitmap topRows, RoaringBitmap rows) {
    @Nullable Rule findRule() {
      return node == null ? null : node.getDefinition().rule();
    }
  }

  final List<Listing> listings = new ArrayList<>();

  /** The listings of the source's own directory or volumes, and of its virtual folders. */
  final Map<Id, Listing> listingsById = new HashMap<>();

  /** Null if the source is not in the tree. */
  final @Nullable Entry source;

  private final TreeView view;
  private final RecordTable table;
  private final List<Predicate<String>> fieldTests = new ArrayList<>();

  /**
   * Collects the entries of {@code source}, which must have its path.
   *
   * @throws HometreeException if a rule of the source depends on the backup itself
   */
  SourceFiles(TreeView view, Entry source) {
    this(source, view);
    if (source.isDirectory()) {
      addListings(Objects.requireNonNull(source.path()), "");
    } else {
      int row = view.getSnapshot().findRow(table.findRecord(source.recordId()));
      addListing(
          new Listing("", null, RoaringBitmap.bitmapOf(row), new RoaringBitmap()), _ -> false);
    }
  }

  private SourceFiles(@Nullable Entry source, TreeView view) {
    this.source = source;
    this.view = view;
    this.table = view.getSnapshot().getTable();
  }

  /** Collects the entries of the directory or volume {@code id}, which need not be in the tree. */
  static SourceFiles ofContainer(TreeView view, Id id) {
    SourceFiles files = new SourceFiles(null, view);
    Listing listing = new Listing("", null, new RoaringBitmap(), new RoaringBitmap());
    view.getSnapshot().forEachChild(files.table.findRecord(id), listing.topRows()::add);
    files.addListing(listing, _ -> false);
    files.listingsById.put(id, listing);
    return files;
  }

  /** Returns the start of the paths in the {@link Listing#folder} {@code folder}. */
  static String toPathPrefix(String folder) {
    int length = folder.length();
    while (length > 0 && folder.charAt(length - 1) == '/') {
      length--;
    }
    return length == 0 ? "" : folder.substring(0, length + 1);
  }

  /** Returns whether the source has a virtual folder. */
  boolean isVirtual() {
    return !fieldTests.isEmpty();
  }

  /** Returns whether a new file of {@code volume} can join the source. */
  boolean mayListVolume(Id volume) {
    return listingsById.containsKey(volume)
        || (source != null && source.volume().equals(volume))
        || listings.stream()
            .anyMatch(listing ->
                listing.findRule() != null
                    || (listing.node() != null
                        && listing.topRows().stream()
                            .anyMatch(row -> view.getRowAccess().findVolume(row).equals(volume))));
  }

  /** Returns whether the property {@code field}, unless it is a link, can change the entries. */
  boolean dependsOnField(String field) {
    return fieldTests.stream().anyMatch(test -> test.test(field));
  }

  /** Returns the placements of {@code row} by {@link Listing#folder}. */
  Map<String, Placement> findPlacements(int row) {
    Map<String, Placement> placements = new HashMap<>();
    for (Listing listing : listings) {
      if (listing.rows().contains(row)) {
        placements.put(listing.folder(), locateRow(listing, row));
      }
    }
    return placements;
  }

  /** Returns the placement of {@code row}, one of the {@link Listing#rows} of {@code listing}. */
  Placement locateRow(Listing listing, int row) {
    Deque<String> names = new ArrayDeque<>();
    Revision winner = table.readWinner(row);
    names.add(Names.decodeName(winner.body().data()));
    for (int ancestor = row; !listing.topRows().contains(ancestor); ) {
      ancestor = view.getRowAccess().findContainerRow(ancestor);
      names.addFirst(Names.decodeName(table.readWinner(ancestor).body().data()));
    }
    return new Placement(
        toPathPrefix(listing.folder()) + String.join("/", names),
        winner.body().parent(),
        winner.body().type() == RecordType.FILE ? winner.contentVersion() : Id.NONE);
  }

  /** Returns when the owner first saw {@code row} at its path in {@code listing}, as it is. */
  long findSinceMillis(Listing listing, int row) {
    long sinceMillis = findFirstEqualRevision(table.readState(row)).timestamp();
    for (int ancestor = row; !listing.topRows().contains(ancestor); ) {
      ancestor = view.getRowAccess().findContainerRow(ancestor);
      Revision first = findFirstEqualRevision(table.readState(ancestor));
      if (!RecordHistory.isCreation(first)) {
        sinceMillis = Math.max(sinceMillis, first.timestamp());
      }
    }
    return sinceMillis;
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

  private static boolean isEqualInTree(Revision revision, Revision other) {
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
    Navigator navigator = new Navigator(access.getState(), false);
    Location location = navigator.resolvePath(treePath);
    FolderTree.Node node =
        switch (location) {
          case Location.OfFolder each -> each.node();
          case Location.OfGroup group -> group.folder();
          default -> null;
        };
    RowAccess.Children children = access.getChildren(treePath);
    List<RoaringBitmap> levels =
        node == null ? List.of(children.rows()) : splitByNesting(children.rows());
    for (int level = 0; level < levels.size(); level++) {
      addListing(
          new Listing(folder + "/".repeat(level), node, levels.get(level), new RoaringBitmap()),
          children.omitsHidden());
    }
    Listing listing = listings.get(listings.size() - levels.size());
    int container = navigator.getContainer(location);
    if (container != NONE) {
      listingsById.put(table.getRecordId(container), listing);
    } else if (node != null && (location instanceof Location.OfFolder || folder.isEmpty())) {
      node.records.forEach(record -> listingsById.put(record.id(), listing));
      Rule rule = listing.findRule();
      fieldTests.add(rule == null ? Fields.HIDDEN::equals : rule.createFieldTest());
    }
    listingsById.remove(Id.NONE); // The root folder, and the container of lost entries.
    for (Entry subfolder : children.subfolders()) {
      addListings(TreePaths.joinPath(treePath, subfolder.name()), folder + subfolder.name() + "/");
    }
  }

  /** Returns {@code rows} by the number of their ancestors among them. */
  private List<RoaringBitmap> splitByNesting(RoaringBitmap rows) {
    if (rows.stream().noneMatch(row -> table.getType(row) == RecordType.DIRECTORY)) {
      return List.of(rows);
    }
    List<RoaringBitmap> levels = new ArrayList<>();
    for (int row : rows) {
      int level = 0;
      for (int ancestor = view.getRowAccess().findContainerRow(row);
          ancestor != NONE && table.getType(ancestor) == RecordType.DIRECTORY;
          ancestor = view.getRowAccess().findContainerRow(ancestor)) {
        level += rows.contains(ancestor) ? 1 : 0;
      }
      while (levels.size() <= level) {
        levels.add(new RoaringBitmap());
      }
      levels.get(level).add(row);
    }
    return levels;
  }

  private void addListing(Listing listing, IntPredicate omitsHidden) {
    listings.add(listing);
    for (int row : listing.topRows()) {
      if (table.getType(row) == RecordType.DIRECTORY) {
        addDescendants(row, omitsHidden.test(row), listing.rows());
      } else if (table.getType(row) == RecordType.FILE) {
        listing.rows().add(row);
      }
    }
  }

  /** Adds the files and empty directories at and below the directory {@code topRow}. */
  void addDescendants(int topRow, boolean omitsHidden, RoaringBitmap rows) {
    RowAccess access = view.getRowAccess();
    IntArrayList pending = IntArrayList.of(topRow);
    IntArrayList children = new IntArrayList();
    while (!pending.isEmpty()) {
      int directory = pending.popInt();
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
        rows.add(directory);
      }
      children.forEach(child -> {
        if (table.getType(child) == RecordType.FILE) {
          rows.add(child);
        } else {
          pending.add(child);
        }
      });
    }
  }
}
