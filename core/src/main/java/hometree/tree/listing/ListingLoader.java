package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.identity.Component;
import hometree.tree.listing.CacheSlot.Membership;
import hometree.tree.listing.CacheSlot.PlainMembership;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.ClutterMode;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Computes the members of listings in one state, starting from the cache and updating it. */
public final class ListingLoader {
  /** Smaller directories are read for each request, in microseconds. */
  private static final int MIN_CACHED_ROWS = 256;

  private final TreeState state;
  private final ListingCache cache;
  private final boolean isForClient;

  /** Creates a loader. Only loads {@code isForClient} protect a listing from eviction. */
  public ListingLoader(TreeState state, boolean isForClient) {
    this.state = state;
    this.cache = state.cache;
    this.isForClient = isForClient;
  }

  public Listing loadListing(ListingKey key) {
    return new Listing(state, key, loadRows(key));
  }

  Groups loadGroups(ListingKey.Partition key) {
    RoaringBitmap rows = loadRows(key.whole());
    return (Groups)
        loadMembership(key, known -> Groups.compute(state, key.level(), rows, (Groups) known));
  }

  /** Returns the key of the disk entries in {@code folder}, or null if it has no rule or link. */
  @Nullable ListingKey findKey(FolderTree.Node folder) {
    FolderRecord definition = folder.getDefinition();
    if (folder.parent != null
        && folder.records.stream()
            .anyMatch(
                record -> state.links.streamRows(state.table, record.id()).findAny().isPresent())) {
      return new ListingKey.LinkedFolder(definition.id());
    }
    return definition.rule() == null ? null : new ListingKey.Matches(definition.rule());
  }

  /** Returns how many matches of {@code rule} are left out as clutter. */
  public int countClutter(Rule rule) {
    return loadMatches(new ListingKey.Matches(rule)).visible().getClutterCount();
  }

  public boolean hasMatches(Rule rule) {
    return !loadMatches(new ListingKey.Matches(rule)).rows().isEmpty();
  }

  /** Returns the entries of a folder with {@code rule} and no link. */
  public RoaringBitmap loadMatchedRows(Rule rule) {
    return loadRows(new ListingKey.Matches(rule));
  }

  /** Returns the matches of {@code rule}, with the copies that its listing omits. */
  public RoaringBitmap loadMatchesWithCopies(Rule rule) {
    return loadMatches(new ListingKey.Matches(rule)).visible().rows();
  }

  /**
   * Returns the entries that {@code rule} would have if only {@code rows}, and the names that are
   * visible to {@code resolver}, existed. The result is not cached.
   */
  public RoaringBitmap selectMatches(
      Rule rule,
      RoaringBitmap rows,
      ContainerResolver resolver,
      BiConsumer<RuleEvaluator, RoaringBitmap> correctMatches) {
    RuleEvaluator evaluator = new RuleEvaluator(rule, state.snapshot, state.getColumns(), resolver);
    RoaringBitmap matches = RoaringBitmap.and(evaluator.findMatchingRows(0), rows);
    correctMatches.accept(evaluator, matches);
    if (!ClutterMode.isAlwaysIncluded(rule)) {
      matches =
          state
              .getClutter()
              .getMode(rule, resolver)
              .selectRows(matches, state.getClutter().getRows());
    }
    return rule.showsCopies() ? matches : state.getCopyGroups().selectPreferredRows(matches);
  }

  DistinctMatches loadMatches(ListingKey.Matches key) {
    return (DistinctMatches)
        loadMembership(key, known -> computeMatches(key.rule(), (DistinctMatches) known));
  }

  /** Returns {@code cached}, or else the stored matches of {@code rule}, or null. */
  @Nullable DistinctMatches findKnownMatches(Rule rule, @Nullable DistinctMatches cached) {
    StoredMatches stored = cache.findStoredMatches();
    return cached == null && stored != null ? stored.findMatches(rule) : cached;
  }

  private DistinctMatches computeMatches(Rule rule, @Nullable DistinctMatches cached) {
    DistinctMatches known = findKnownMatches(rule, cached);
    return known != null && known.rowCount() == state.getRowCount()
        ? known
        : DistinctMatches.compute(state, rule, known);
  }

  private RoaringBitmap loadRows(ListingKey key) {
    return switch (key) {
      case ListingKey.Directory directory ->
          state.layout.adjustChildren(directory.container(), loadChildren(directory));
      case ListingKey.Matches matches -> loadMatches(matches).rows();
      case ListingKey.LinkedFolder folder ->
          loadMembership(
                  key,
                  _ -> new PlainMembership(state.getRowCount(), computeFolderRows(folder.folder())))
              .rows();
      case ListingKey.Partition partition -> loadGroups(partition).rows();
      case ListingKey.Group group -> {
        RoaringBitmap rows =
            loadGroups(group.partition()).rowsByName().getOrDefault(group.name(), Bitmaps.EMPTY);
        yield cacheIfLarge(key, rows);
      }
    };
  }

  private RoaringBitmap loadChildren(ListingKey.Directory key) {
    if (cache.findSlot(key) == null) {
      return cacheIfLarge(key, DirectoryRows.computeRows(state, key.container(), null));
    }
    return loadMembership(
            key,
            known ->
                new PlainMembership(
                    state.getRowCount(), DirectoryRows.computeRows(state, key.container(), known)))
        .rows();
  }

  private RoaringBitmap cacheIfLarge(ListingKey key, RoaringBitmap rows) {
    if (rows.getCardinality() >= MIN_CACHED_ROWS) {
      loadMembership(key, _ -> new PlainMembership(state.getRowCount(), rows));
    }
    return rows;
  }

  private Membership loadMembership(
      ListingKey key, Function<@Nullable Membership, Membership> compute) {
    CacheSlot slot = cache.getSlot(key);
    if (isForClient) {
      cache.markUsed(slot);
    }
    Membership known = slot.membership;
    if (known != null && known.rowCount() == state.getRowCount()) {
      return known;
    }
    if (known != null && known.rowCount() > state.getRowCount()) {
      // The cache would not keep the members of an older state, so nobody waits for them.
      return compute.apply(known);
    }
    slot.computeLock.lock();
    try {
      Membership latest = slot.membership;
      if (latest != null && latest.rowCount() == state.getRowCount()) {
        return latest;
      }
      Membership membership = compute.apply(latest);
      cache.storeMembership(slot, membership);
      return membership;
    } finally {
      slot.computeLock.unlock();
    }
  }

  /** Returns the entries that the links of {@code folder} list. */
  public RoaringBitmap computeLinkedRows(FolderTree.Node folder) {
    IntArrayList linked = new IntArrayList();
    for (FolderRecord record : folder.records) {
      for (int link :
          record.deleted()
              ? new int[0]
              : state.links.streamRows(state.table, record.id()).toArray()) {
        int row = findLinkedRow(link);
        Id entry = state.table.getRecordId(state.table.getParentRecord(link));
        if (row != NONE
            && !state.isHidden(row)
            && !state.folders.aliases.isLinkRemoved(state.snapshot, entry, record.id())) {
          linked.add(row);
        }
      }
    }
    return Bitmaps.createBitmap(linked);
  }

  private RoaringBitmap computeFolderRows(Id id) {
    FolderTree.Node folder = state.folders.findNode(id);
    if (folder == null) {
      return Bitmaps.EMPTY;
    }
    RoaringBitmap rows = computeLinkedRows(folder);
    if (folder.getDefinition().rule() != null) {
      RoaringBitmap matches = loadRows(new ListingKey.Matches(folder.getDefinition().rule()));
      RoaringBitmap linkedCopies = new RoaringBitmap();
      if (!folder.getDefinition().rule().showsCopies()) {
        state.getCopyGroups().forEachGroupOf(rows, linkedCopies::add);
      }
      rows.or(SharedBitmaps.subtract(matches, linkedCopies));
    }
    return rows;
  }

  /** Returns the one shown entry that the live link property {@code link} stands for, or NONE. */
  private int findLinkedRow(int link) {
    int subject = state.table.getParentRecord(link);
    if (!state.annotations.getCandidates(Fields.EDGE_PREFIX).contains(subject)) {
      int row = state.snapshot.findRow(subject);
      return state.isShown(row) ? row : NONE;
    }
    Component component = Component.ofRecord(state.snapshot, subject);
    return component.findValueRow(state.table.getField(state.table.getRecord(link))) == NONE
        ? NONE
        : component.findPrimaryRow(state::isShown);
  }
}
