package hometree.tree.export;

import static hometree.index.RecordTable.NONE;
import static hometree.tree.view.EntrySource.ITERATION_BATCH_ROWS;

import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryType;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeReader;
import hometree.tree.column.Names;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.TreePaths;
import hometree.tree.structure.DiskLayout;
import hometree.tree.view.EntryFactory;
import hometree.tree.view.EntrySource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Visits every listing of a {@link TreeReader} without resolving paths. Thread-safe. */
public final class TreeWalker {
  private static final int SLICE_ROWS = 4096;
  private static final PageRequest BY_NAME =
      PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);
  private static final PageRequest DIRECTORIES_FIRST =
      new PageRequest(SortKey.NAME, false, true, 0, List.of(), PageRequest.MAX_LIMIT, null);

  /**
   * Describes one listing.
   *
   * @param subfolderCount the leading directories that are no disk entries
   * @param isCanonical whether each entry's canonical path is {@code path} and its name
   */
  public record Header(
      String path, int totalCount, int directoryCount, int subfolderCount, boolean isCanonical) {}

  /**
   * Consecutive entries of one listing, which has its directories by name and then its files by
   * name.
   *
   * @param cost about the number of entries that {@code reader} creates
   * @param reader may be called on any thread
   */
  public record Segment(Span span, Header header, int cost, Supplier<List<Entry>> reader) {}

  /** {@code isLinked}: a directory whose {@code path} leads through a virtual folder. */
  private record PendingListing(String path, Location location, boolean isLinked) {}

  final TreeState state;
  private final TreeReader reader;
  private final Function<Location, @Nullable Contents> findContents;
  private final IntPredicate isRowVisible;
  private final IntPredicate isContainerPathVisible;
  private final boolean visitsLinkedDirectories;
  final RoaringBitmap annotatedRows = new RoaringBitmap();

  /**
   * {@code visitsLinkedDirectories} repeats the listings of a virtual folder's directories below
   * that folder, for a view that may lack their canonical paths.
   */
  public TreeWalker(
      TreeState state,
      TreeReader reader,
      Function<Location, @Nullable Contents> findContents,
      IntPredicate isRowVisible,
      IntPredicate isContainerPathVisible,
      boolean visitsLinkedDirectories) {
    this.visitsLinkedDirectories = visitsLinkedDirectories;
    this.isRowVisible = isRowVisible;
    this.isContainerPathVisible = isContainerPathVisible;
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

  /** Visits the entries of {@code spans}, which must be disjoint and in order. */
  public void visitSpans(List<Span> spans, Consumer<Segment> visitor) {
    Deque<Span> remainingSpans = new ArrayDeque<>(spans);
    Deque<PendingListing> stack = new ArrayDeque<>();
    stack.push(
        new PendingListing(TreePaths.ROOT, new Location.OfFolder(state.folders.root), false));
    while (!stack.isEmpty() && !remainingSpans.isEmpty()) {
      Span span = remainingSpans.getFirst();
      String path = stack.getFirst().path();
      if (Position.comparePaths(span.end().path(), path) < 0) {
        remainingSpans.removeFirst();
        continue;
      }
      PendingListing listing = stack.pop();
      if (path.equals(TreePaths.ROOT)
          || Position.comparePaths(span.start().path(), Position.getSubtreeEnd(path)) < 0) {
        visitListing(listing, remainingSpans, visitor).stream()
            .sorted(Comparator.comparing(Location::name).reversed())
            .map(child ->
                new PendingListing(
                    TreePaths.joinPath(path, child.name()),
                    child,
                    listing.isLinked()
                        || (child instanceof Location.OfRow row && row.isInFolder())))
            .forEachOrdered(stack::push);
      }
    }
  }

  /** Returns the start of a chunk whose first entry is {@code entry}, at {@code offset}. */
  public ChunkPlan.Boundary createBoundary(Header header, int offset, Entry entry) {
    int row = findDiskRow(entry.recordId());
    if (offset == 0 || row == NONE) {
      return new ChunkPlan.Boundary(EntryKey.ofHeader(header.path()), offset);
    }
    int nameRow = header.isCanonical() ? row : state.displayNames.getNameRow(state.snapshot, row);
    String name = Names.decodeName(state.table.readData(nameRow));
    return new ChunkPlan.Boundary(
        EntryKey.ofName(header.path(), entry.isDirectory(), name), offset);
  }

  /**
   * Returns the details that the ID of {@code entry} has, or null if it has no record. They name
   * the annotated copies if {@code entry} has a count of copies.
   */
  public @Nullable EntryDetails findDetails(Entry entry) {
    return entry.copyCount() > 1 && hasAnnotatedCopy(entry)
        ? reader.statById(entry.id())
        : reader.findDetails(entry.withCopyCount(0));
  }

  /** Returns whether the own {@code hidden} attribute of the disk entry {@code id} is true. */
  public boolean isHidden(Id id) {
    return state.annotations.getHiddenRecords().contains(state.table.findRecord(id));
  }

  /** Returns the name under which searches list the disk entry {@code id}, or null for its own. */
  public @Nullable String findDisplayName(Id id) {
    int row = findDiskRow(id);
    int nameRow = row == NONE ? NONE : state.displayNames.getNameRow(state.snapshot, row);
    return nameRow == row ? null : Names.decodeName(state.table.readData(nameRow));
  }

  /** Visits at least the IDs that have {@link #findAnnotations}. */
  public void forEachAnnotatedId(Consumer<Id> action) {
    annotatedRows.forEach((int row) -> action.accept(getEntryId(row)));
  }

  /** Returns whether {@code id} is a disk entry that, or a copy of which, was ever annotated. */
  public boolean isAnnotated(Id id) {
    return !annotatedRows.isEmpty() && annotatedRows.contains(findDiskRow(id));
  }

  /** Returns the details of {@code id} if it is visible and {@link #isAnnotated}; else null. */
  public @Nullable EntryDetails findAnnotations(Id id) {
    int row = findDiskRow(id);
    return annotatedRows.contains(row) && isRowVisible.test(row)
        ? findDetails(
            new EntryFactory(state)
                .createEntry(new Location.OfRow("", row, false))
                .withCopyCount(state.getCopyGroups().getCopyCount(row)))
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

  /** Returns the canonical paths of those of the containers {@code ids} that the reader shows. */
  public Map<Id, String> findContainerPaths(Collection<Id> ids) {
    int[] rows = ids.stream().mapToInt(this::findDiskRow).filter(state::isShown).toArray();
    CanonicalPaths canonicalPaths = new CanonicalPaths(state, rows);
    Map<Id, String> paths = new HashMap<>();
    for (int row : rows) {
      paths.put(getEntryId(row), canonicalPaths.getPath(row));
    }
    for (Id id : ids) {
      DeviceNamespace.VolumeNode volume = state.namespace.volumes().get(id);
      if (volume != null || id.isNone()) {
        paths.put(id, volume == null ? TreePaths.LOST : volume.getPath());
      }
    }
    paths
        .keySet()
        .removeIf(id ->
            !isContainerPathVisible.test(
                id.isNone() ? DiskLayout.LOST : state.table.findRecord(id)));
    return paths;
  }

  Id getEntryId(int row) {
    return state.table.getRecordId(state.table.getRecord(row));
  }

  Contents getContents(Location location) {
    return Objects.requireNonNull(findContents.apply(location));
  }

  private boolean hasAnnotatedCopy(Entry entry) {
    int row = entry.type() == EntryType.FILE ? findDiskRow(entry.recordId()) : NONE;
    return row != NONE
        && IntStream.of(state.getCopyGroups().getMembers(row))
            .anyMatch(copy -> copy != row && state.getCopyGroups().isAnnotated(copy));
  }

  private int findDiskRow(Id id) {
    int row = id.isNone() ? NONE : state.snapshot.findRow(state.table.findRecord(id));
    return row != NONE && state.table.getType(row).isDiskEntry() ? row : NONE;
  }

  /** Returns the children that have listings of their own. */
  private List<Location> visitListing(
      PendingListing pending, Collection<Span> spans, Consumer<Segment> visitor) {
    Contents contents = getContents(pending.location());
    Listing listing = contents.listing();
    List<Location> children = new ArrayList<>(contents.subfolders());
    int[] directoryRows = listing == null ? new int[0] : listing.getDirectoryRows().toArray();
    Header header =
        new Header(
            pending.path(),
            contents.getSize(),
            children.size() + directoryRows.length,
            children.size(),
            !pending.isLinked() && (listing == null || listing.isDirectory()));
    if (listing != null
        && (header.isCanonical() || visitsLinkedDirectories)
        && directoryRows.length > 0) {
      String[] names =
          contents.getNames(listing).getUniqueNames(listing.getNameRows(directoryRows));
      for (int index = 0; index < names.length; index++) {
        children.add(listing.createChild(pending.location(), names[index], directoryRows[index]));
      }
    }
    for (Span span : spans) {
      if (Position.comparePaths(span.start().path(), header.path()) > 0) {
        break;
      }
      int from = span.getFirstOffset(header.path());
      int to = span.end().path().equals(header.path()) ? span.end().offset() : header.totalCount();
      Consumer<Supplier<List<Entry>>> addReader =
          read ->
              visitor.accept(
                  new Segment(span, header, Math.min(to - from, ITERATION_BATCH_ROWS), read));
      if (to - from == header.totalCount()) {
        visitAllEntries(header, new EntrySource(state, contents, BY_NAME, null), addReader);
      } else if (from < to) {
        visitSomeEntries(contents, from, to, addReader);
      }
    }
    return children;
  }

  private void visitSomeEntries(
      Contents contents, int from, int to, Consumer<Supplier<List<Entry>>> addReader) {
    EntrySource source = new EntrySource(state, contents, DIRECTORIES_FIRST, null);
    IntStream.iterate(from, start -> start < to, start -> start + SLICE_ROWS)
        .forEach(start ->
            addReader.accept(
                () -> source.readSlice(start, NONE, Math.min(SLICE_ROWS, to - start)).elements()));
  }

  private static void visitAllEntries(
      Header header, EntrySource source, Consumer<Supplier<List<Entry>>> addReader) {
    if (header.totalCount() <= ITERATION_BATCH_ROWS) {
      Supplier<List<Entry>> reader =
          () ->
              source
                  .streamBatches(0)
                  .flatMap(batch -> batch.get().stream())
                  .sorted(Comparator.comparing(entry -> !entry.isDirectory()))
                  .toList();
      addReader.accept(reader);
      return;
    }
    List<Supplier<List<Entry>>> batches = source.streamBatches(0).toList();
    for (boolean selectsDirectories :
        header.directoryCount() > 0 ? List.of(true, false) : List.of(false)) {
      for (Supplier<List<Entry>> batch : batches) {
        Supplier<List<Entry>> reader =
            () ->
                batch.get().stream()
                    .filter(entry -> entry.isDirectory() == selectsDirectories)
                    .toList();
        addReader.accept(reader);
      }
    }
  }
}
