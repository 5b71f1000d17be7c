package hometree.tree.service;

import hometree.index.ReadEpochs;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowMapping;
import hometree.index.SnapshotValues;
import hometree.model.DeviceId;
import hometree.replica.RowPreparer;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.tree.RecordSource;
import hometree.tree.TreeReader;
import hometree.tree.TreeView;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.ListingCache;
import hometree.tree.listing.ListingKey;
import hometree.tree.listing.StoredMatches;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Segments;
import hometree.tree.page.CursorStore;
import hometree.tree.page.CursorStores;
import hometree.tree.records.RecordView;
import hometree.tree.rule.Rule;
import hometree.tree.view.ScopeCache;
import hometree.tree.view.SnapshotView;
import java.lang.ref.SoftReference;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a sequence of snapshots with their states, caches and cursors. Thread-safe. */
public final class TreeIndex {
  /** The values of an image or a compaction, and the whole tree of their snapshot. */
  public record StoredTree(RecordSource source, SnapshotValues values) {}

  /** A request catches up on this many rows in about a millisecond. */
  private static final int MAX_UNPREPARED_ROWS = 256;

  /**
   * With less heap, only a report derives the indexes of disk usage, which take about a byte per
   * row.
   */
  private static final int MIN_HEAP_BYTES_PER_USAGE_ROW = 16;

  private final Supplier<ReplicaSnapshot> getSnapshot;
  private final @Nullable DeviceId viewer;
  private final Executor workers;
  private final InstantSource clock;
  private final long cacheBytes;
  private final long maxPreparedUsageRows;
  private final CursorStores cursors;
  private final Map<List<String>, ScopeCache> scopeCaches = new ConcurrentHashMap<>();
  private final ReentrantLock derivationLock = new ReentrantLock();
  private final AtomicReference<@Nullable TreeState> preparedState = new AtomicReference<>();

  /** The state that {@link #prepareIndex} continues after {@code checkCancelled} has thrown. */
  private volatile SoftReference<TreeState> suspendedState = new SoftReference<>(null);

  private final AtomicReference<@Nullable Segments> preparedSegments = new AtomicReference<>();
  private volatile @Nullable TreeState newestState;

  /**
   * Creates an index that belongs to no device, and so withholds every excluded entry.
   *
   * @param workers helps requests with large scans; may be direct
   * @param heapBytes the heap size, of which listings and cursors take their shares
   */
  public TreeIndex(
      Supplier<ReplicaSnapshot> getSnapshot,
      Executor workers,
      InstantSource clock,
      long heapBytes) {
    this(getSnapshot, workers, clock, heapBytes, null);
  }

  TreeIndex(
      Supplier<ReplicaSnapshot> getSnapshot,
      Executor workers,
      InstantSource clock,
      long heapBytes,
      @Nullable DeviceId viewer) {
    this.viewer = viewer;
    this.getSnapshot = getSnapshot;
    this.workers =
        task ->
            workers.execute(() -> {
              ReadEpochs.startEpoch();
              task.run();
            });
    this.clock = clock;
    cacheBytes = new ResourceBudget(heapBytes, 1).getShareBytes(HeapShare.LISTINGS);

    maxPreparedUsageRows = heapBytes / MIN_HEAP_BYTES_PER_USAGE_ROW;
    cursors = new CursorStores(clock, cacheBytes);
  }

  /**
   * Prepares the newest state and seals its complete segments. No result depends on this.
   *
   * @return whether work remains because {@code isSliceOver} returned true
   */
  public boolean runMaintenance(BooleanSupplier isSliceOver) {
    TreeState state = getState();
    state.prepareListings(state.cache.listActiveKeys());
    // Half of the workers are left to requests.
    while (!state.sealSegments(Math.ceilDiv(ResourceBudget.PROCESS.getParallelism(), 2))) {
      if (isSliceOver.getAsBoolean()) {
        return true;
      }
    }
    state.copyIndex.prepareUpdates();
    return false;
  }

  /** Returns whether {@link #prepareUsage} has work, as of the newest state. */
  boolean isUsageOutdated() {
    TreeState state = newestState;
    return state != null && state.isUsageOutdated() && state.getRowCount() <= maxPreparedUsageRows;
  }

  /** Derives what a report of disk usage needs. No result depends on this. */
  void prepareUsage() {
    TreeState state = getState();
    state.deriveSubtreeSums();
    state.derivePossibleLinks();
  }

  /** Returns whether a client is browsing, and would notice catching up to {@code snapshot}. */
  boolean needsPromptPreparation(ReplicaSnapshot snapshot) {
    TreeState state = newestState;
    return state != null
        && snapshot.getRowCount() - state.getRowCount() > MAX_UNPREPARED_ROWS
        && state.cache.isInUse();
  }

  public TreeView getView() {
    return new SnapshotView(getState(), cursors);
  }

  public TreeReader getScopedView(List<String> folderIds) {
    TreeState state = getState();
    return scopeCaches
        .computeIfAbsent(
            folderIds, _ -> new ScopeCache(folderIds, new CursorStore<>(clock, cacheBytes / 48)))
        .restrictView(state, new SnapshotView(state, cursors));
  }

  /**
   * Returns a state at least as new as the snapshot at the time of the call, and starts an epoch in
   * which reads verify its blocks.
   */
  public TreeState getState() {
    ReplicaSnapshot snapshot = getSnapshot.get();
    snapshot.getTable().startEpoch();
    TreeState state = newestState;
    if (state != null && state.snapshot.equals(snapshot)) {
      return state;
    }
    derivationLock.lock();
    try {
      state = deriveState(newestState, getSnapshot.get());
      newestState = state;
      return state;
    } finally {
      derivationLock.unlock();
    }
  }

  @Nullable CopyGroups findRecentCopyGroups() {
    TreeState state = newestState;
    return state == null ? null : state.copyIndex.findNewestGroups();
  }

  /**
   * Publishes the {@link SnapshotValues} of the newest snapshot, and returns it. They have the
   * matches of the folders' rules and what {@code writer} adds, until {@code shouldStop}. Without a
   * writer, which needs every rule, none is evaluated from scratch. Calls must not overlap.
   */
  public ReplicaSnapshot storeValues(@Nullable ValueWriter writer, BooleanSupplier shouldStop) {
    TreeState state = getState();
    StoredMatches matches = new StoredMatches(state, new SnapshotValues(state.snapshot));
    Stream.concat(
            Stream.of(Rule.parseSearch(RecordView.SEARCHABLE_RULE)),
            state.folders.listRules().stream())
        .takeWhile(_ -> !shouldStop.getAsBoolean())
        .forEach(writer == null ? matches::storeIfKnown : matches::storeMatches);
    if (writer != null && !shouldStop.getAsBoolean()) {
      writer.writeValues(
          new SnapshotView(state, cursors).getRecordSource(), matches.values(), shouldStop);
    }
    matches.values().publish();
    state.cache.setStoredMatches(matches);
    return state.snapshot;
  }

  /** Returns the last values of the newest table, or null. */
  public @Nullable StoredTree findStoredTree() {
    StoredMatches stored = getState().cache.findStoredMatches();
    return stored == null
        ? null
        : new StoredTree(
            new SnapshotView(stored.state(), cursors).getRecordSource(), stored.values());
  }

  /** Derives the state of a compacted table, and returns the action that offers it to requests. */
  public Runnable prepareIndex(
      ReplicaSnapshot compacted, RowMapping mapping, Runnable checkCancelled) {
    TreeState suspended = suspendedState.get();
    if (compacted.getTable().findValues() == null) {
      StoredMatches.adoptValues(compacted, mapping);
    }
    TreeState state =
        suspended != null && suspended.table.equals(compacted.getTable())
            ? deriveState(suspended, compacted)
            : createState(compacted);
    suspendedState = new SoftReference<>(state);
    TreeState current = newestState;
    do {
      checkCancelled.run();
    } while (!state.sealSegments(Math.ceilDiv(ResourceBudget.PROCESS.getParallelism(), 2)));
    if (current != null && mapping.appliesTo(current.table)) {
      state.adoptIndexes(current, mapping);
    }
    state.prepareListings(List.of());
    // A key may hold a record number, which only compaction preserves.
    if (current != null && mapping.appliesTo(current.table)) {
      for (ListingKey key : current.cache.listActiveKeys()) {
        checkCancelled.run();
        state.prepareListings(List.of(key));
      }
    }
    return () -> {
      suspendedState.clear();
      preparedState.set(state);
    };
  }

  public RowPreparer createRowPreparer() {
    return new SegmentPreparer(workers, preparedSegments::set);
  }

  /** Releases the snapshots of idle cursors, and returns the number of cursors that remain. */
  public int expireCursors() {
    return cursors.expireCursors()
        + scopeCaches.values().stream().mapToInt(ScopeCache::releaseSnapshots).sum();
  }

  private TreeState deriveState(@Nullable TreeState old, ReplicaSnapshot snapshot) {
    if (old != null && old.table.equals(snapshot.getTable())) {
      return old.snapshot.equals(snapshot) ? old : old.advanceTo(snapshot);
    }
    if (old != null) {
      old.cache.retire();
    }
    TreeState prepared = preparedState.getAndSet(null);
    return prepared != null && prepared.table.equals(snapshot.getTable())
        ? prepared.advanceTo(snapshot)
        : createState(snapshot);
  }

  private TreeState createState(ReplicaSnapshot snapshot) {
    Segments segments = preparedSegments.getAndSet(null);
    if (segments == null || !segments.getColumns().getTable().equals(snapshot.getTable())) {
      RowColumns columns = new RowColumns(snapshot.getTable(), workers);
      segments = new Segments(columns, snapshot.getHousehold().timeZone());
    }
    ListingCache cache = new ListingCache(cacheBytes, clock);
    SnapshotValues values = snapshot.getTable().findValues();
    if (values == null || values.getSnapshot().getRowCount() > snapshot.getRowCount()) {
      return new TreeState(null, snapshot, segments, cache, viewer);
    }
    TreeState stored = new TreeState(null, values.getSnapshot(), segments, cache, viewer);
    cache.setStoredMatches(new StoredMatches(stored, values));
    return deriveState(stored, snapshot);
  }
}
