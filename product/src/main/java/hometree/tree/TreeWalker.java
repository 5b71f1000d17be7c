package hometree.tree;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Id;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Visits every listing of a {@link TreeReader} without resolving paths. Thread-safe. */
public final class TreeWalker {
  /** A larger listing is read twice instead: for its directories, and for its files. */
  private static final int MAX_BUFFERED_ENTRIES = 16_384;

  private static final PageRequest BY_NAME =
      PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);

  /**
   * Describes the entries that follow.
   *
   * @param isCanonical whether each entry's canonical path is {@code path} and its name
   */
  public record Header(String path, int totalCount, int directoryCount, boolean isCanonical) {}

  /** Receives each listing's header, then its directories by name, then its files by name. */
  public interface Visitor {
    void visitHeader(Header header);

    void visitEntry(Entry entry);
  }

  private record PendingListing(String path, Location location) {}

  private final TreeState state;
  private final TreeReader reader;
  private final Function<Location, @Nullable Contents> findContents;
  private final RoaringBitmap annotatedRows = new RoaringBitmap();

  TreeWalker(
      TreeState state, TreeReader reader, Function<Location, @Nullable Contents> findContents) {
    this.state = state;
    this.reader = reader;
    this.findContents = findContents;
    for (int record : state.annotations.computeAllCandidates()) {
      int row = state.snapshot.findRow(record);
      if (row != NONE) {
        annotatedRows.add(row);
      }
    }
    state.getCopyGroups().forEachGroupOf(annotatedRows.clone(), annotatedRows::add);
  }

  /**
   * Visits the listings in the order of their paths, compared segment by segment in UTF-16. A
   * linked directory is visited only at its canonical path.
   */
  public void visitListings(Visitor visitor) {
    Deque<PendingListing> stack = new ArrayDeque<>();
    stack.push(new PendingListing(TreePaths.ROOT, new Location.OfFolder(state.folders.root)));
    while (!stack.isEmpty()) {
      PendingListing listing = stack.pop();
      visitListing(listing, visitor).stream()
          .sorted(Comparator.comparing(Location::name).reversed())
          .map(child -> new PendingListing(TreePaths.joinPath(listing.path(), child.name()), child))
          .forEachOrdered(stack::push);
    }
  }

  /** Returns the details that the ID of {@code entry} has, or null for a plain disk entry. */
  public @Nullable EntryDetails findAnnotations(Entry entry) {
    int row = findDiskRow(entry.recordId());
    return row == NONE || annotatedRows.contains(row)
        ? reader.findDetails(entry.withCopyCount(0))
        : null;
  }

  public boolean isDiskEntry(Entry entry) {
    return !entry.isDirectory() || findDiskRow(entry.recordId()) != NONE;
  }

  /** Returns the container of a disk entry; {@link Id#NONE} stands for "Lost and found". */
  public Id getContainerId(Entry entry) {
    int container = state.layout.getContainer(findDiskRow(entry.recordId()));
    return container == DiskLayout.LOST ? Id.NONE : state.table.getRecordId(container);
  }

  /** Returns the canonical path of each of some results of {@link #getContainerId}. */
  public List<String> getContainerPaths(List<Id> ids) {
    CanonicalPaths paths =
        new CanonicalPaths(
            state, ids.stream().mapToInt(this::findDiskRow).filter(row -> row != NONE).toArray());
    return ids.stream()
        .map(id -> {
          DeviceNamespace.VolumeNode volume = state.namespace.volumes().get(id);
          if (volume != null) {
            return volume.getPath();
          }
          return id.isNone() ? TreePaths.LOST : paths.getPath(findDiskRow(id));
        })
        .toList();
  }

  private int findDiskRow(Id id) {
    int row = id.isNone() ? NONE : state.snapshot.findRow(state.table.findRecord(id));
    return row != NONE && state.table.getType(row).isDiskEntry() ? row : NONE;
  }

  /** Returns the children that have listings of their own. */
  private List<Location> visitListing(PendingListing pending, Visitor visitor) {
    Contents contents = Objects.requireNonNull(findContents.apply(pending.location()));
    Listing listing = contents.listing();
    List<Location> children = new ArrayList<>(contents.subfolders());
    int subfolderCount = children.size();
    int directoryCount =
        subfolderCount + (listing == null ? 0 : listing.getDirectoryRows().getCardinality());
    boolean isCanonical = listing == null || listing.isDirectory();
    visitor.visitHeader(new Header(pending.path(), contents.getSize(), directoryCount, isCanonical));

    EntrySource source = new EntrySource(state, contents, BY_NAME, false);
    List<Entry> files = new ArrayList<>();
    Iterator<Entry> entries = source.iterate(0);
    for (int visitedCount = 0; visitedCount < directoryCount; ) {
      Entry entry = entries.next();
      if (entry.isDirectory()) {
        visitor.visitEntry(entry);
        if (++visitedCount > subfolderCount && isCanonical) {
          children.add(new Location.OfRow(entry.name(), findDiskRow(entry.recordId()), false));
        }
      } else if (files.size() < MAX_BUFFERED_ENTRIES) {
        files.add(entry);
      }
    }
    if (files.size() < MAX_BUFFERED_ENTRIES) {
      files.forEach(visitor::visitEntry);
    } else {
      entries = source.iterate(0);
    }
    entries.forEachRemaining(entry -> {
      if (!entry.isDirectory()) {
        visitor.visitEntry(entry);
      }
    });
    return children;
  }
}
