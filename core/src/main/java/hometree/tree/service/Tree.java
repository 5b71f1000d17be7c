package hometree.tree.service;

import hometree.index.ReplicaSnapshot;
import hometree.replica.Replica;
import hometree.runtime.Job;
import hometree.runtime.LoadSignal;
import hometree.runtime.ResourceBudget;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyGroups;
import hometree.tree.edit.LegacyFolderEdits;
import hometree.tree.edit.ReplicaEditor;
import hometree.tree.identity.Anchor;
import hometree.tree.listing.TreeState;
import hometree.tree.page.CursorStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entry point to the tree of one replica. Thread-safe. */
public final class Tree implements AutoCloseable {
  /** Lets snapshots coalesce. */
  private static final Duration MAINTENANCE_DELAY = Duration.ofMillis(20);

  /** Exceeds the time between two batches of a crawl. */
  private static final Duration BULK_WORK_GAP = Duration.ofSeconds(1);

  private static final Duration EXPIRY_INTERVAL = CursorStore.COMPACTED_IDLE_TIMEOUT.dividedBy(3);

  private final Replica replica;
  private final LoadSignal load;
  private final TreeIndex index;
  private final TreeEditor editor;
  private final Consumer<ReplicaSnapshot> listener;
  private final Job maintenanceJob;
  private final Job preparationJob;
  private final Job usageJob;
  private final Job expiryJob;
  private final LegacyFolderEdits legacyFolderEdits;
  private volatile Supplier<@Nullable ValueWriter> valueWriterFactory = () -> null;

  /** Creates a tree that uses no thread and does no work ahead of requests. */
  public Tree(Replica replica) {
    this(replica, InstantSource.system());
  }

  /** As {@link #Tree(Replica)}; {@code clock} expires cursors. */
  public Tree(Replica replica, InstantSource clock) {
    this(replica, Runnable::run, clock);
    close();
  }

  private Tree(Replica replica, Executor workers, InstantSource clock) {
    this.replica = replica;
    index =
        new TreeIndex(
            replica::getSnapshot,
            workers,
            clock,
            ResourceBudget.PROCESS.getHeapBytes(),
            replica.getDeviceId());
    Scheduler scheduler = replica.environment.scheduler();
    load = scheduler.getLoad();
    maintenanceJob =
        scheduler.createSlicedJob(
            "sealing segments", WorkClass.MAINTENANCE, this::runMaintenanceSlice);
    maintenanceJob.yieldToBulkWork(BULK_WORK_GAP);
    usageJob = scheduler.createJob("summing disk usage", WorkClass.MAINTENANCE, this::prepareUsage);
    preparationJob =
        scheduler.createJob("preparing listings", WorkClass.INTERACTIVE, this::prepareView);
    expiryJob = scheduler.createJob("expiring cursors", WorkClass.MAINTENANCE, this::expireCursors);
    legacyFolderEdits = new LegacyFolderEdits(replica);
    editor = new ReplicaEditor(replica, index::getState);
    listener =
        snapshot -> {
          maintenanceJob.signalAfter(MAINTENANCE_DELAY);
          if (index.needsPromptPreparation(snapshot)) {
            replica.getReaderPacer().recordRequest(snapshot);
            preparationJob.signal();
          }
        };
    replica.addListener(listener);
    replica.setIndexPreparer((compacted, mapping) ->
        index.prepareIndex(compacted, mapping, replica.getMaintenancePacer()::yieldIfDue));
    replica.setValueSource(shouldStop -> index.storeValues(valueWriterFactory.get(), shouldStop));
    replica.setRowPreparerFactory(index::createRowPreparer);
    replica.prepareSalvage(id -> {
      Anchor anchor = Anchor.describeEntry(replica.getSnapshot(), id);
      return anchor == null ? null : transaction -> anchor.writeTo(transaction, id);
    });
  }

  /** Creates a tree that works on the scheduler of {@code replica} until {@link #close}. */
  public static Tree start(Replica replica) {
    Tree tree =
        new Tree(
            replica,
            replica.environment.scheduler().getExecutor(WorkClass.INTERACTIVE),
            () -> Instant.ofEpochMilli(replica.environment.getMonotonicMillis()));
    tree.maintenanceJob.signal();
    return tree;
  }

  /** Derives what every rule needs from the newest snapshot, on the calling thread. */
  public void prepareView() {
    TreeState state = index.getState();
    state.prepareListings(List.of());
    replica.getReaderPacer().recordPreparation(state.snapshot);
  }

  /** Does the background work of {@link #start} on the calling thread. */
  public void runMaintenance() {
    index.runMaintenance(() -> false);
  }

  /** Returns the tree of a snapshot at least as new as the replica's at the time of the call. */
  public TreeView getView() {
    expiryJob.signalAfter(EXPIRY_INTERVAL);
    replica.recordRead();
    return index.getView();
  }

  /** As {@link #getView}, for periodic jobs: an idle device does not verify its index for them. */
  public TreeView getBackgroundView() {
    return index.getView();
  }

  /** As {@link #getView}, limited to the subtrees of the entries {@code folderIds}. */
  public TreeReader getScopedView(List<String> folderIds) {
    expiryJob.signalAfter(EXPIRY_INTERVAL);
    replica.recordRead();
    return index.getScopedView(folderIds);
  }

  /** Returns the copies in the newest snapshot for which they are known, or null. Never waits. */
  public @Nullable CopyGroups findRecentCopyGroups() {
    return index.findRecentCopyGroups();
  }

  /** {@code factory} is called before the snapshot that its writer receives is taken. */
  public void setValueWriterFactory(Supplier<@Nullable ValueWriter> factory) {
    valueWriterFactory = factory;
  }

  /** See {@link TreeIndex#findStoredTree}. */
  public TreeIndex.@Nullable StoredTree findStoredTree() {
    return index.findStoredTree();
  }

  public TreeEditor getEditor() {
    return editor;
  }

  /** Writes the conflicts that {@link LegacyFolderEdits} describes. */
  public void convertLegacyFolderEdits() {
    legacyFolderEdits.writeConflicts(index.getState().folders);
  }

  /** Stops background work. Views stay usable. */
  @Override
  public void close() {
    replica.removeListener(listener);
    maintenanceJob.close();
    preparationJob.close();
    usageJob.close();
    expiryJob.close();
  }

  private boolean runMaintenanceSlice(BooleanSupplier isSliceOver) {
    boolean hasMoreWork = index.runMaintenance(isSliceOver);
    if (!hasMoreWork && index.isUsageOutdated()) {
      usageJob.signalAfter(LoadSignal.QUIET_PERIOD);
    }
    // A page scans the segments that are not sealed, so a pause would only slow the clients.
    if (hasMoreWork && !load.hasBulkWorkWithin(BULK_WORK_GAP)) {
      maintenanceJob.skipPause();
    }
    return hasMoreWork;
  }

  private void prepareUsage() {
    if (load.hasBulkWork() || load.isUrgent()) {
      usageJob.signalAfter(LoadSignal.QUIET_PERIOD);
    } else if (index.isUsageOutdated()) {
      index.prepareUsage();
    }
  }

  private void expireCursors() {
    if (index.expireCursors() > 0) {
      expiryJob.signalAfter(EXPIRY_INTERVAL);
    }
  }
}
