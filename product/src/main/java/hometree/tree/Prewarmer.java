package hometree.tree;

import hometree.tree.order.RowOrder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;

/**
 * Sorts, before anyone asks, the listings that are too large to sort within a request. It only
 * fills free space in the cache. Not thread-safe.
 */
final class Prewarmer {
  /** A smaller listing yields its first page in under a millisecond without a sorted order. */
  private static final int MIN_ROWS = 4096;

  private static final int SAMPLE_STRIDE = 64;

  /** The rest of the budget is left to the listings that clients use. */
  private static final double MAX_BUDGET_FRACTION = 0.9;

  private record Target(ListingKey key, int size) {}

  private record SortTask(ListingKey key, RowOrder order) {}

  private final Deque<Location> unvisited = new ArrayDeque<>();
  private final List<Target> targets = new ArrayList<>();
  private final Deque<SortTask> sortTasks = new ArrayDeque<>();

  /** The state in which the folders are enumerated. */
  private final TreeState plannedState;

  Prewarmer(TreeState state) {
    this.plannedState = state;
    unvisited.add(new Location.OfFolder(state.folders.root));
    findLargeDirectories();
  }

  /**
   * Evaluates one folder or sorts one order in {@code state}; returns false if nothing was left.
   */
  boolean runStep(TreeState state) {
    if (!unvisited.isEmpty()) {
      visitFolder(unvisited.remove());
      if (unvisited.isEmpty()) {
        planSorts();
      }
      return true;
    }
    SortTask task = sortTasks.poll();
    if (task == null) {
      return false;
    }
    CacheSlot slot = state.cache.findSlot(task.key());
    boolean isSorted = slot != null && slot.getSortedRows(task.order()).getSize() > 0;
    if (!isSorted && hasSpace(0)) {
      Listing listing = new ListingLoader(state, false).loadListing(task.key());
      if (hasSpace(
          (long) listing.getSize() * Integer.BYTES + 2 * listing.rows.getLongSizeInBytes())) {
        listing.sortRows(task.order());
      }
    }
    return true;
  }

  private void findLargeDirectories() {
    Int2IntOpenHashMap sampleCounts = new Int2IntOpenHashMap();
    for (int start = 0; start < plannedState.getRowCount(); start += SAMPLE_STRIDE) {
      int row = start + (HashCommon.mix(start) & (SAMPLE_STRIDE - 1));
      if (plannedState.snapshot.isLive(row) && plannedState.table.getType(row).isDiskEntry()) {
        sampleCounts.addTo(plannedState.table.getParentRecord(row), SAMPLE_STRIDE);
      }
    }
    sampleCounts.forEach((container, size) -> addTarget(new ListingKey.Directory(container), size));
  }

  private void visitFolder(Location location) {
    Contents contents =
        hasSpace(0) ? new Navigator(plannedState, false).findContents(location) : null;
    if (contents == null) {
      return;
    }
    if (contents.listing() != null) {
      addTarget(contents.listing().key, contents.listing().getSize());
    }
    for (Location child : contents.subfolders()) {
      if (child instanceof Location.OfFolder
          || (child instanceof Location.OfGroup group && isLarge(group))) {
        unvisited.add(child);
      }
    }
  }

  private boolean isLarge(Location.OfGroup group) {
    Groups groups = new ListingLoader(plannedState, false).loadGroups(group.key().partition());
    return groups.rowsByName().getOrDefault(group.key().name(), Bitmaps.EMPTY).getCardinality()
        >= MIN_ROWS;
  }

  private void addTarget(ListingKey key, int size) {
    if (size >= MIN_ROWS) {
      targets.add(new Target(key, size));
    }
  }

  private void planSorts() {
    targets.sort(Comparator.comparingInt(Target::size).reversed());
    // Names are the default order, and the slowest to select from if they share a prefix.
    targets.forEach(target -> sortTasks.add(new SortTask(target.key(), RowOrder.NAME)));
    // A page of an unsorted listing takes time linear in its size, so the largest get every order.
    for (Target target : targets) {
      for (RowOrder order : EnumSet.complementOf(EnumSet.of(RowOrder.NAME))) {
        sortTasks.add(new SortTask(target.key(), order));
      }
    }
  }

  private boolean hasSpace(long bytes) {
    ListingCache cache = plannedState.cache;
    return cache.getUsedBytes() + bytes <= cache.getBudgetBytes() * MAX_BUDGET_FRACTION;
  }
}
