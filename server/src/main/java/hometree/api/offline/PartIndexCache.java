package hometree.api.offline;

import hometree.http.Grant;
import hometree.index.ReplicaSnapshot;
import hometree.node.Node;
import hometree.runtime.Job;
import hometree.runtime.LoadSignal;
import hometree.runtime.WorkClass;
import hometree.tree.TreeReader;
import hometree.tree.listing.TreeState;
import hometree.tree.service.TreeIndex.StoredTree;
import hometree.tree.service.ValueWriter;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest {@link PartIndex} for each set of folders to which clients are limited. After a
 * start, a compaction or a backlog, it derives those of the paired clients before they ask.
 * Thread-safe.
 */
public final class PartIndexCache implements AutoCloseable {
  /** A request catches up on this many rows in a fraction of a second. */
  private static final int MAX_UNPREPARED_ROWS = 1000;

  /** The rules for this many rows take longer than a further request. */
  private static final int MIN_BACKLOG_ROWS = 20_000;

  /** With more new rows everything is derived again, for which no image or compaction waits. */
  private static final double MIN_KNOWN_SHARE = 0.75;

  private static final class Slot {
    private final AtomicReference<@Nullable PartIndex> latest = new AtomicReference<>();

    /** The requests that have waited for one derivation share the next one. */
    synchronized PartIndex loadIndex(
        ReplicaSnapshot required,
        Supplier<@Nullable PartIndex> readStored,
        Supplier<TreeReader> openView) {
      // A request that overlapped with a compaction may have left an index of the old table.
      releaseReplacedTable(required);
      if (latest.get() == null) {
        latest.set(readStored.get());
      }
      PartIndex index = latest.get();
      if (index == null
          || !index.view.getState().table.equals(required.getTable())
          || index.view.getState().getRowCount() < required.getRowCount()
          || !index.view.getState().snapshot.covers(required.getVector())) {
        index = new PartIndex(openView.get().getRecordSource(), index);
        latest.set(index);
      }
      return index;
    }

    /** Releases a table that the one of {@code snapshot} has replaced. Returns at once. */
    void releaseReplacedTable(ReplicaSnapshot snapshot) {
      latest.updateAndGet(index ->
          index != null && index.view.getState().table.equals(snapshot.getTable()) ? index : null);
    }
  }

  private final Node node;
  private final Supplier<List<Grant>> listPairedGrants;
  private final Map<List<String>, Slot> slotsByFolderIds = new ConcurrentHashMap<>();
  private final Job preparationJob;
  private volatile int preparedRowCount;

  /** Whether the first preparation is running, to which all background work yields. */
  private volatile boolean isStarting;

  /** Lives as long as a response uses it. Guarded by this. */
  private WeakReference<EarlyRows> earlyRows = new WeakReference<>(null);

  public PartIndexCache(Node node, Supplier<List<Grant>> listPairedGrants) {
    this.node = node;
    this.listPairedGrants = listPairedGrants;
    preparationJob =
        node.getScheduler()
            .createSlicedJob(
                "preparing the phones' trees", WorkClass.MAINTENANCE, this::prepareIndexes);
  }

  public void start() {
    node.getTree().setValueWriterFactory(this::createValueWriter);
    node.getReplica().addListener(this::observeSnapshot);
    observeSnapshot(node.getReplica().getSnapshot());
  }

  /** Prepares at once after a start, when a phone that has waited for this device is likely. */
  public void prepareForPairedPhones() {
    if (node.getReplica().getSnapshot().getRowCount() > MIN_BACKLOG_ROWS
        && !listPairedGrants.get().isEmpty()) {
      isStarting = true;
      preparationJob.skipPause();
      preparationJob.signal();
    }
  }

  @Override
  public void close() {
    preparationJob.close();
  }

  /** Returns an index that is at least as new as the replica. */
  PartIndex loadIndex(Grant grant) {
    return slotsByFolderIds
        .computeIfAbsent(grant.folderIds(), _ -> new Slot())
        .loadIndex(
            node.getReplica().getSnapshot(),
            () -> grant.isScoped() ? null : StoredBlocks.readIndex(node.getTree().findStoredTree()),
            () ->
                grant.isScoped()
                    ? node.getTree().getScopedView(grant.folderIds())
                    : node.getTree().getView());
  }

  /**
   * If the next index will take long, starts to derive it and returns what can be sent meanwhile.
   * Otherwise returns null.
   */
  @Nullable EarlyRows startDerivation(Grant grant) {
    ReplicaSnapshot snapshot = node.getReplica().getSnapshot();
    if (grant.isScoped() || !hasBacklog(findKnownState(), snapshot)) {
      return null;
    }
    synchronized (this) {
      EarlyRows rows = earlyRows.get();
      if (rows == null || hasBacklog(rows.state, snapshot)) {
        rows = new EarlyRows(node.getTree().getView().getRecordSource().state());
        earlyRows = new WeakReference<>(rows);
        node.getScheduler().getExecutor(WorkClass.BLOCKING).execute(() -> deriveIndex(grant));
      }
      return rows;
    }
  }

  /** Returns the state of the newest blocks of the whole tree, cached or stored. */
  private @Nullable TreeState findKnownState() {
    PartIndex index = findIndex(Grant.UNLIMITED);
    if (index != null) {
      return index.view.getState();
    }
    StoredTree stored = node.getTree().findStoredTree();
    return stored != null && StoredBlocks.hasBlocks(stored.values())
        ? stored.source().state()
        : null;
  }

  /**
   * Returns null unless there are blocks worth updating. An index can only be updated to a later
   * snapshot, so the writer starts from the present one.
   */
  private @Nullable ValueWriter createValueWriter() {
    Slot slot = slotsByFolderIds.computeIfAbsent(List.of(), _ -> new Slot());
    PartIndex latest = slot.latest.get();
    TreeState known = latest != null || hasUnlimitedClient() ? findKnownState() : null;
    if (known == null
        || known.getRowCount() < node.getReplica().getSnapshot().getRowCount() * MIN_KNOWN_SHARE) {
      return null;
    }
    return (source, values, shouldStop) -> {
      PartIndex index =
          new PartIndex(
              source,
              latest != null ? latest : StoredBlocks.readIndex(node.getTree().findStoredTree()));
      slot.latest.compareAndSet(latest, index);
      StoredBlocks.writeBlocks(index, values, shouldStop);
    };
  }

  private boolean hasUnlimitedClient() {
    return listPairedGrants.get().stream().anyMatch(grant -> !grant.isScoped());
  }

  private static boolean hasBacklog(@Nullable TreeState state, ReplicaSnapshot snapshot) {
    int knownRowCount =
        state != null
                && state.table.equals(snapshot.getTable())
                && state.getZone().equals(snapshot.getHousehold().timeZone())
            ? state.getRowCount()
            : 0;
    return snapshot.getRowCount() - knownRowCount > MIN_BACKLOG_ROWS;
  }

  private void deriveIndex(Grant grant) {
    try (var _ = node.getScheduler().getLoad().startWaiter()) {
      PartIndex index = loadIndex(grant);
      index.startWorkers();
      index.runWorker();
    } catch (RuntimeException _) {
      // The request that needs the index derives it again, and reports the failure.
    }
  }

  /** Returns the latest index without deriving one. */
  @Nullable PartIndex findIndex(Grant grant) {
    Slot slot = slotsByFolderIds.get(grant.folderIds());
    return slot == null ? null : slot.latest.get();
  }

  private void observeSnapshot(ReplicaSnapshot snapshot) {
    slotsByFolderIds.values().forEach(slot -> slot.releaseReplacedTable(snapshot));
    if (isOutdated(preparedRowCount, snapshot)) {
      preparationJob.signalAfter(LoadSignal.QUIET_PERIOD);
    }
  }

  /** A compaction lowers the number of rows. */
  private static boolean isOutdated(int rowCount, ReplicaSnapshot snapshot) {
    return snapshot.getRowCount() < rowCount
        || snapshot.getRowCount() - rowCount > MAX_UNPREPARED_ROWS;
  }

  private boolean prepareIndexes(BooleanSupplier isSliceOver) {
    LoadSignal load = node.getScheduler().getLoad();
    // After a failure or a peer's backlog, the rest is ordinary maintenance.
    boolean isAwaited = isStarting && !load.hasBacklog();
    isStarting = false;
    if (isAwaited) {
      try (var _ = load.startWaiter()) {
        isStarting = deriveBlocks(isSliceOver);
      }
      if (isStarting) {
        preparationJob.skipPause();
      }
      return isStarting;
    }
    if (load.hasBulkWork()) {
      preparationJob.signalAfter(LoadSignal.QUIET_PERIOD);
      return false;
    }
    return deriveBlocks(isSliceOver);
  }

  /** Returns whether blocks remain. */
  private boolean deriveBlocks(BooleanSupplier isSliceOver) {
    ReplicaSnapshot snapshot = node.getReplica().getSnapshot();
    snapshot.getTable().startEpoch();
    for (Grant grant : listPairedGrants.get()) {
      PartIndex index = findIndex(grant);
      if (index == null || isOutdated(index.view.getState().getRowCount(), snapshot)) {
        index = loadIndex(grant);
      }
      while (index.deriveNextBlock()) {
        if (isSliceOver.getAsBoolean()) {
          return true;
        }
      }
    }
    preparedRowCount = snapshot.getRowCount();
    return false;
  }
}
