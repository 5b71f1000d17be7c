package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.ContentSettings;
import hometree.content.MeteredLink;
import hometree.content.Sources;
import hometree.content.pin.PinPlan.Item;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.tree.TreeView;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The job that keeps the cache in step with the pins and the tree. */
final class PinWorker implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

  /** A long download gives way to a newer plan this often, and then resumes. */
  private static final Duration REPLAN_INTERVAL = Duration.ofMinutes(1);

  /** Waiting this many times the duration of planning caps it at 5% of a core. */
  private static final int PLANNING_PAUSE_FACTOR = 20;

  private final Job job;
  private final SourceTasks tasks;

  private final Supplier<TreeView> views;
  private final ContentService content;
  private final PinFetcher fetcher;
  private final BooleanSupplier isRecovering;
  private final PinHold hold;
  private final Runnable targetUpdater;
  private final AtomicBoolean hasNewPins = new AtomicBoolean(true);
  private volatile List<Pin> pins;
  private volatile boolean closed;
  private final AtomicBoolean passRequested = new AtomicBoolean();

  // Confined to the job.
  private @Nullable ContentSettings plannedSettings;
  private @Nullable Sources plannedSources;

  /** Weak, because without pins no later pass replaces it, and it would retain a replaced index. */
  private WeakReference<@Nullable ReplicaSnapshot> plannedSnapshot = new WeakReference<>(null);

  /** The newest plan, while any task runs. */
  private @Nullable PinPlan activePlan;

  private Duration retryDelay = MIN_RETRY_DELAY;

  /** The missing bytes of each file that had failed at the end of the last pass. */
  private Map<Item, Long> missingBytesByFailedItem = Map.of();

  private long retryNanos = System.nanoTime();
  private volatile long planningNanos;

  PinWorker(
      Scheduler scheduler,
      Supplier<TreeView> views,
      ContentService content,
      PinFetcher fetcher,
      List<Pin> pins,
      BooleanSupplier isRecovering,
      PinHold hold,
      Runnable targetUpdater) {
    job = scheduler.createJob("updating the pinned content", WorkClass.BLOCKING, this::runJob);
    tasks = new SourceTasks(scheduler.getExecutor(WorkClass.BLOCKING), this::signalAfterPause);
    this.views = views;
    this.content = content;
    this.fetcher = fetcher;
    this.pins = pins;
    this.isRecovering = isRecovering;
    this.hold = hold;
    this.targetUpdater = targetUpdater;
  }

  void start() {
    job.signal();
  }

  List<Pin> getPins() {
    return pins;
  }

  /** Cancels the downloads in progress and plans for {@code newPins}. */
  void setPins(List<Pin> newPins) {
    fetcher.clearErrors(); // So that a report made at once shows the files as queued.
    pins = newPins;
    hasNewPins.set(true);
    job.signal();
  }

  /** Reports that the tree or the settings may have changed. */
  void signalChange() {
    if (!pins.isEmpty()) {
      signalAfterPause();
    }
  }

  private void signalAfterPause() {
    job.signalAfter(
        Duration.ofNanos(Math.max(POLL_INTERVAL.toNanos(), PLANNING_PAUSE_FACTOR * planningNanos)));
  }

  /** Plans again soon, even if the tree is unchanged, without cancelling a download. */
  void requestPass() {
    passRequested.set(true);
    signalChange();
  }

  /** Requests the failed files and the absent thumbnails again, whatever the retry delay. */
  void retryFailedFiles() {
    fetcher.clearErrors();
    fetcher.retryAbsentThumbnails();
    requestPass();
  }

  @Override
  public void close() {
    closed = true;
    job.close();
    tasks.awaitTasks();
  }

  private void runJob() {
    if (isRecovering.getAsBoolean()) {
      job.signalAfter(POLL_INTERVAL);
      return;
    }
    targetUpdater.run();
    boolean pinsChanged = hasNewPins.getAndSet(false);
    boolean hasTaskEnded = tasks.removeEndedTasks(() -> passRequested.set(true));
    if (hasTaskEnded && activePlan != null && updateFailedItems(activePlan)) {
      scheduleRetry(true, System.nanoTime());
    }
    if (!runPassIfDue(pins, pinsChanged) && hasTaskEnded && activePlan != null) {
      fetcher.releaseUnneeded(activePlan);
    }
    if (tasks.isIdle()) {
      activePlan = null;
    }
    if (isWaitingForSources()) {
      signalChange(); // No event reports that a source has returned.
    } else if (!pins.isEmpty()) {
      job.signalAfter(Duration.ofNanos(retryNanos - System.nanoTime()));
    }
  }

  /** Returns whether a pass was due. */
  @SuppressWarnings("ReferenceEquality") // Each state is one snapshot, and one list of pins.
  private boolean runPassIfDue(List<Pin> current, boolean pinsChanged) {
    long startNanos = System.nanoTime();

    ContentSettings settings = content.getSettings();
    // Asking for the sources polls the other devices, so it is done only while something is
    // missing.
    boolean sourcesChanged = isWaitingForSources() && updateSources();
    boolean restarted = pinsChanged || sourcesChanged || !settings.equals(plannedSettings);
    boolean retryDue = restarted || startNanos - retryNanos >= 0;
    TreeView view = views.get();
    if (!passRequested.getAndSet(false)
        && !retryDue
        && plannedSnapshot.refersTo(view.getSnapshot())) {
      return false;
    }
    if (retryDue) {
      fetcher.clearErrors();
      scheduleRetry(restarted, startNanos);
    }
    plannedSettings = settings;
    plannedSnapshot = new WeakReference<>(view.getSnapshot());
    PinPlan plan = new PinPlan(view, content, current);
    planningNanos = System.nanoTime() - startNanos;
    if (isRecovering.getAsBoolean()) { // Recovery began while this pass was planning.
      passRequested.set(true);
      job.signal();
      return true;
    }
    long replanNanos = startNanos + REPLAN_INTERVAL.toNanos();
    boolean wasMetered = hold.meteredLink().isMetered();
    BooleanSupplier isCancelled =
        () ->
            closed
                || (hold.meteredLink().isMetered() && !wasMetered)
                || pins != current
                || (System.nanoTime() - replanNanos > 0
                    && views.get().getSnapshot() != view.getSnapshot());
    activePlan = plan;
    fetcher.releaseUnneeded(plan);
    markHeldFiles(plan);
    Map<Id, Runnable> tasksBySource = fetcher.createTasks(plan, isCancelled);
    tasksBySource.keySet().removeIf(hold::isHeld);
    tasksBySource.forEach(tasks::startUnlessBusy);
    return true;
  }

  private void markHeldFiles(PinPlan plan) {
    for (PlannedFile file : plan.getFiles()) {
      if (hold.isHeld(file.source()) && !fetcher.confirmations.isReady(file)) {
        fetcher.getErrors().put(file.getVersionItem(), MeteredLink.HOLD_REASON);
      }
    }
  }

  private boolean isWaitingForSources() {
    return fetcher.isWaitingForSources() && !hold.meteredLink().isMetered();
  }

  /** Returns whether a file has failed for the first time, or after some progress. */
  private boolean updateFailedItems(PinPlan plan) {
    Map<Item, Long> previous = missingBytesByFailedItem;
    // A running task may not yet have repeated its failures.
    missingBytesByFailedItem = new HashMap<>(tasks.isIdle() ? Map.of() : previous);
    for (PlannedFile file : plan.getFiles()) {
      if (fetcher.getErrors().containsKey(file.getVersionItem())) {
        missingBytesByFailedItem.put(file.getVersionItem(), file.getMissingBytes());
      }
    }
    return !previous.entrySet().containsAll(missingBytesByFailedItem.entrySet());
  }

  private boolean updateSources() {
    Sources previous = plannedSources;
    plannedSources = content.getSources();
    return !plannedSources.equals(previous);
  }

  private void scheduleRetry(boolean restarted, long nowNanos) {
    Duration doubled = retryDelay.multipliedBy(2);
    if (restarted) {
      retryDelay = MIN_RETRY_DELAY;
    } else {
      retryDelay = doubled.compareTo(MAX_RETRY_DELAY) < 0 ? doubled : MAX_RETRY_DELAY;
    }
    retryNanos = nowNanos + retryDelay.toNanos();
  }
}
