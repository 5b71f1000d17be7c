package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.tree.Entry;
import hometree.tree.EntryFactory;
import hometree.tree.PageRequest;
import hometree.tree.column.Names;
import hometree.tree.column.NaturalKey;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.ListingKey;
import hometree.tree.listing.ListingNames;
import hometree.tree.listing.Location;
import hometree.tree.listing.NameSequence;
import hometree.tree.listing.OrderedListing;
import hometree.tree.listing.TreeState;
import hometree.tree.order.RowOrder;
import hometree.tree.page.LazyList;
import hometree.tree.page.PageSource;
import hometree.tree.page.PageSource.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries of a directory or search in one order: subfolders by name, then disk entries. */
public final class EntrySource implements PageSource<Entry> {
  private static final int ITERATION_BATCH_ROWS = 256;
  private static final long BYTES_PER_SUBFOLDER = 200;

  /** Chooses the paths that a client gets. */
  @FunctionalInterface
  public interface PathProvider {
    /** Returns the paths by row of {@code rows}, for which {@code canonicalPaths} is prepared. */
    IntFunction<String> preparePaths(CanonicalPaths canonicalPaths, int... rows);
  }

  private final TreeState state;
  private final Contents contents;
  private final List<Location> subfolders;
  private final RowOrder order;
  private final @Nullable OrderedListing orderedListing;

  /** Null except for search results, which have paths, and names that need not be unique. */
  private final @Nullable PathProvider pathProvider;

  public EntrySource(
      TreeState state,
      Contents contents,
      PageRequest request,
      @Nullable PathProvider pathProvider) {
    this.state = state;
    this.contents = contents;
    this.pathProvider = pathProvider;
    this.order =
        switch (request.sort()) {
          case NAME -> RowOrder.NAME;
          case MODIFIED -> RowOrder.MODIFIED;
          case TAKEN -> RowOrder.TAKEN;
          case SIZE -> RowOrder.SIZE;
        };
    List<Location> sorted =
        contents.subfolders().stream()
            .map(child -> Map.entry(NaturalKey.encodeName(child.name()), child))
            .sorted(Map.Entry.comparingByKey((Comparator<byte[]>) Arrays::compareUnsigned))
            .map(Map.Entry::getValue)
            .toList();
    this.subfolders = request.descending() ? sorted.reversed() : sorted;
    this.orderedListing =
        contents.listing() == null
            ? null
            : new OrderedListing(
                contents.listing(), order, request.descending(), request.directoriesFirst());
  }

  @Override
  public int getSize() {
    return contents.getSize();
  }

  @Override
  public long getSizeInBytes() {
    return subfolders.size() * BYTES_PER_SUBFOLDER
        + (contents.listing() == null ? 0 : contents.listing().rows.getLongSizeInBytes());
  }

  @Override
  public boolean isValidLastRow(int row) {
    return contents.listing() != null && contents.listing().getMembers(order).contains(row);
  }

  @Override
  public Slice<Entry> readSlice(int offset, int previousRow, int limit) {
    EntryFactory factory = new EntryFactory(state);
    List<Entry> entries = new ArrayList<>();
    for (int i = offset; i < subfolders.size() && entries.size() < limit; i++) {
      entries.add(factory.createEntry(subfolders.get(i)));
    }
    Listing listing = contents.listing();
    if (listing == null
        || orderedListing == null
        || listing.getSize() == 0
        || entries.size() == limit
        || offset >= getSize()) {
      return new Slice<>(entries, NONE);
    }
    int[] rows =
        orderedListing.readRows(
            Math.max(0, offset - subfolders.size()), previousRow, limit - entries.size());
    int[] nameRows = order.isByName() ? rows : listing.getNameRows(rows);
    int[] entryRows = order.isByName() ? getEntryRows(rows) : rows;
    int lastRow = rows.length == 0 ? NONE : rows[rows.length - 1];
    if (pathProvider != null) {
      return new Slice<>(createResults(entryRows, nameRows), lastRow); // It has no subfolders.
    }
    entries.addAll(createChildren(entryRows, contents.getNames(listing).getUniqueNames(nameRows)));
    return new Slice<>(entries, lastRow);
  }

  /** Returns the offset of {@code request} after applying its {@link PageRequest#anchors}. */
  int resolveOffset(PageRequest request) {
    List<Long> shifts = new ArrayList<>();
    for (PageRequest.Anchor anchor : request.anchors()) {
      findIndex(anchor.id()).ifPresent(index -> shifts.add((long) index - anchor.index()));
    }
    if (shifts.isEmpty()) {
      return request.offset();
    }
    shifts.sort(null);
    long lower = shifts.get((shifts.size() - 1) / 2);
    long upper = shifts.get(shifts.size() / 2);
    long median = Math.abs(lower) <= Math.abs(upper) ? lower : upper;
    return Math.clamp(request.offset() + median, 0, Integer.MAX_VALUE);
  }

  private OptionalInt findIndex(String id) {
    Location location = Identities.findLocation(state, id);
    if (location instanceof Location.OfRow entry) {
      Listing listing = contents.listing();
      if (listing == null || orderedListing == null) {
        return OptionalInt.empty();
      }
      // A rule may list a copy instead of the entry.
      boolean needsCopies =
          !listing.rows.contains(entry.row()) && !(listing.key instanceof ListingKey.Directory);
      int[] rows =
          needsCopies ? state.getCopyGroups().getMembers(entry.row()) : new int[] {entry.row()};
      return Arrays.stream(rows)
          .filter(listing.rows::contains)
          .map(orderedListing::getIndex)
          .map(index -> subfolders.size() + index)
          .findFirst();
    }
    EntryFactory factory = new EntryFactory(state);
    return IntStream.range(0, subfolders.size())
        .filter(index -> factory.createEntry(subfolders.get(index)).id().equals(id))
        .findFirst();
  }

  /** Returns the entries from {@code offset} lazily. The order must be ascending by name. */
  Iterator<Entry> iterate(int offset) {
    return streamBatches(offset).map(Supplier::get).flatMap(List::stream).iterator();
  }

  /** As {@link #iterate}, in batches that must be read in order. */
  private Stream<Supplier<List<Entry>>> streamBatches(int offset) {
    EntryFactory factory = new EntryFactory(state);
    Stream<Supplier<List<Entry>>> batches =
        Stream.of(() -> subfolders.stream().skip(offset).map(factory::createEntry).toList());
    Listing listing = contents.listing();
    if (listing != null) {

      ListingNames names = contents.getNames(listing);
      int start = Math.max(0, offset - subfolders.size());
      NameSequence sequence = new NameSequence(listing);
      int size = listing.getSize();
      batches =
          Stream.concat(
              batches,
              IntStream.iterate(start, from -> from < size, from -> from + ITERATION_BATCH_ROWS)
                  .mapToObj(from -> () -> readBatch(sequence, names, from, size)));
    }
    return batches;
  }

  private List<Entry> readBatch(NameSequence sequence, ListingNames names, int from, int size) {
    int to = Math.min(size, from + ITERATION_BATCH_ROWS);
    int first = Math.max(0, from - 1);
    int[] sortedRows = sequence.readRows(first, Math.min(size, to + 1));
    int[] nameRows = Arrays.copyOfRange(sortedRows, from - first, to - first);
    int[] entryRows = getEntryRows(nameRows);
    return pathProvider != null
        ? createResults(entryRows, nameRows)
        : createChildren(entryRows, names.getUniqueNames(sortedRows, from - first, to - first));
  }

  private List<Entry> createChildren(int[] rows, String[] names) {
    return createEntries(rows, i -> names[i], _ -> null);
  }

  private List<Entry> createEntries(
      int[] rows, IntFunction<String> getName, IntFunction<@Nullable String> getPath) {
    List<Entry> entries = new EntryFactory(state).createDiskEntries(rows, getName, getPath);
    // A directory mirrors a disk, and need not wait for the groups of copies.
    if (contents.listing() != null && !contents.listing().isDirectory()) {
      CopyGroups groups = state.getCopyGroups();
      for (int i = 0; i < rows.length; i++) {
        entries.set(i, entries.get(i).withCopyCount(groups.getCopyCount(rows[i])));
      }
    }
    return entries;
  }

  private List<Entry> createResults(int[] rows, int[] nameRows) {
    CanonicalPaths paths = new CanonicalPaths(state, rows);
    List<Entry> entries =
        createEntries(
            rows,
            i ->
                rows[i] == nameRows[i]
                    ? paths.getName(rows[i])
                    : Names.decodeName(state.table.readData(nameRows[i])),
            _ -> null);
    IntFunction<String> getPath = Objects.requireNonNull(pathProvider).preparePaths(paths, rows);
    return new LazyList<>(
        rows.length, 1, (i, _) -> List.of(entries.get(i).withPath(getPath.apply(rows[i]))));
  }

  private int[] getEntryRows(int[] nameRows) {
    return state.displayNames.getEntryRows(state.snapshot, nameRows);
  }
}
