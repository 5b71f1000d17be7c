package hometree.tree.view;

import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryFactory;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeReader;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Location;
import hometree.tree.listing.MonthCounts;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.page.CursorStore;
import java.time.YearMonth;
import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the listings and searches of one state. A subclass decides which entries exist. */
abstract class AbstractView implements TreeReader {
  final TreeState state;
  final Navigator navigator;
  private final CursorStore<Entry> entryCursors;

  AbstractView(TreeState state, CursorStore<Entry> entryCursors) {
    this.state = state;
    this.navigator = new Navigator(state, true);
    this.entryCursors = entryCursors;
  }

  abstract Location resolvePath(String path);

  abstract boolean isVisible(Location location);

  abstract @Nullable EntryDetails findDetailsIn(TreeState listedState, Entry entry);

  @Override
  public final @Nullable EntryDetails findDetails(Entry entry) {
    return findDetailsIn(state, entry);
  }

  @Override
  public final @Nullable EntryDetails findDetails(Entry entry, @Nullable String cursor) {
    return findDetailsIn(cursor == null ? state : entryCursors.getState(cursor), entry);
  }

  abstract @Nullable Contents findContents(Location location);

  abstract Contents getMatches(String rule);

  /** See {@link EntrySource.PathProvider}. */
  IntFunction<String> preparePaths(CanonicalPaths canonicalPaths, int... rows) {
    return canonicalPaths::getPath;
  }

  @Override
  public ReplicaSnapshot getSnapshot() {
    return state.snapshot;
  }

  @Override
  public Entry resolve(String path) {
    return new EntryFactory(state).createEntry(resolvePath(path));
  }

  @Override
  public Page<Entry> list(String path, PageRequest request) {
    return readPage(() -> getContents(path), request, false);
  }

  @Override
  public Page<Entry> search(String rule, PageRequest request) {
    return readPage(() -> getMatches(rule), request, true);
  }

  @Override
  public NavigableMap<YearMonth, Integer> countListedMonths(String path) {
    return countMonths(getContents(path));
  }

  @Override
  public NavigableMap<YearMonth, Integer> countMatchingMonths(String rule) {
    return countMonths(getMatches(rule));
  }

  private static NavigableMap<YearMonth, Integer> countMonths(Contents contents) {
    return contents.listing() == null
        ? Collections.emptyNavigableMap()
        : MonthCounts.getCounts(contents.listing());
  }

  @Override
  public int countEntries(String path) {
    return getContents(path).getSize();
  }

  @Override
  public Iterator<Entry> iterate(String path, int offset) {
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);
    return new EntrySource(state, getContents(path), request, null).iterate(offset);
  }

  Page<Entry> readPage(Supplier<Contents> contents, PageRequest request, boolean isSearch) {
    return request.cursor() != null
        ? entryCursors.readNextPage(request.cursor(), request.limit())
        : entryCursors.readFirstPage(
            state,
            () ->
                new EntrySource(
                    state, contents.get(), request, isSearch ? this::preparePaths : null),
            source -> source.resolveOffset(request),
            request.limit());
  }

  final Location resolveLocation(String id) {
    Location location = Identities.findLocation(state, id.strip());
    if (location == null || !isVisible(location)) {
      throw Identities.createNotFoundError(id);
    }
    return location;
  }

  private Contents getContents(String path) {
    Contents contents = findContents(resolvePath(path));
    if (contents == null) {
      throw new HometreeException(
          ErrorCode.NOT_A_DIRECTORY,
          "cannot list " + path + ": it is not a directory; use stat for its details");
    }
    return contents;
  }
}
