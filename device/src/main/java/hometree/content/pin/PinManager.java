package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.store.KeyValueStore;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.identity.PinnedDirectories;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds, removes and reports this device's pins, whose content arrives in the background. */
public final class PinManager implements AutoCloseable {
  public static final int MAX_PIN_COUNT = 1000;

  private static final String FILE_COUNT_EXCESS =
      "the pins would cover more than the %d files that this device's heap allows; pin less"
          .formatted(PinPlan.MAX_FILE_COUNT);

  private static final Logger LOG = LoggerFactory.getLogger(PinManager.class);

  private final Replica replica;
  private final KeyValueStore store;
  private final Supplier<TreeView> views;
  private final ContentService content;
  private final PinReporter reporter;
  private final PinConfirmations confirmations;
  private final PinWorker worker;

  private PinManager(
      Scheduler scheduler,
      Replica replica,
      Supplier<TreeView> views,
      ContentService content,
      BooleanSupplier isRecovering,
      PinHold hold) {
    this.replica = replica;
    this.store = replica.getStore();
    this.views = views;
    this.content = content;

    PinFetcher fetcher = new PinFetcher(content, scheduler.getExecutor(WorkClass.BLOCKING));
    confirmations = fetcher.confirmations;
    reporter = new PinReporter(fetcher.getErrors(), confirmations);
    worker =
        new PinWorker(
            scheduler,
            views,
            content,
            fetcher,
            Pin.loadAll(store, views),
            isRecovering,
            hold,
            () -> {
              updateTargets();
              markDirectories();
            });
  }

  /**
   * Loads the pins from the store of {@code replica} and resumes their downloads.
   *
   * @param isRecovering whether the tree is incomplete, so that nothing may be released
   */
  public static PinManager start(
      Scheduler scheduler,
      Replica replica,
      Supplier<TreeView> views,
      ContentService content,
      BooleanSupplier isRecovering,
      PinHold hold) {
    PinManager manager = new PinManager(scheduler, replica, views, content, isRecovering, hold);
    hold.meteredLink().addListener(manager.worker::retryFailedFiles);
    replica.addListener(_ -> manager.worker.signalChange());
    content.setSettingsListener(manager.worker::signalChange);
    content.setServedRevisionListener(manager.worker::requestPass);
    manager.worker.start();
    return manager;
  }

  /**
   * Durably pins the entry at {@code path} and everything under it. Idempotent. The files that a
   * pin has already stored are confirmed with their owners.
   *
   * @param thumbnailsOnly whether to keep thumbnails instead of files; replaces the choice of an
   *     existing pin
   * @param isAwaited whether the caller still waits, once the earlier calls have ended
   * @return false, having changed nothing, if it does not
   * @throws HometreeException with {@code LIMIT_EXCEEDED} and the size needed, if it cannot fit
   */
  public synchronized boolean addPin(
      String path, boolean thumbnailsOnly, BooleanSupplier isAwaited) {
    if (!isAwaited.getAsBoolean()) {
      return false;
    }
    addPin(path, thumbnailsOnly);
    return true;
  }

  /** As {@link #addPin(String, boolean, BooleanSupplier)}, for a caller that waits. */
  public synchronized void addPin(String path, boolean thumbnailsOnly) {
    TreeView view = views.get();
    Entry entry = view.resolve(path);
    if (entry.type() == EntryType.SYMLINK) {
      throw new HometreeException(
          ErrorCode.NOT_A_FILE, "cannot pin " + path + ": symbolic links are never followed");
    }
    List<Pin> pins = new ArrayList<>(worker.getPins());
    if (pins.stream()
        .anyMatch(pin -> pin.thumbnailsOnly() == thumbnailsOnly && isPinOf(pin, entry, view))) {
      updateTargets();
      requestConfirmations(view, new Pin(entry.id(), path, thumbnailsOnly));
      worker.retryFailedFiles();
      return;
    }
    pins.removeIf(pin -> isPinOf(pin, entry, view));
    pins.add(new Pin(entry.id(), path, thumbnailsOnly));
    String excess =
        hasTooManyRemoteFiles(view, path, thumbnailsOnly)
            ? FILE_COUNT_EXCESS
            : describeExcess(new PinPlan(view, content, pins));
    if (excess != null) {
      throw new HometreeException(ErrorCode.LIMIT_EXCEEDED, "cannot pin " + path + ": " + excess);
    }
    requestConfirmations(view, pins.getLast());
    savePins(pins);
    markDirectories();
  }

  /** Removes the pin of {@code path}, whose content becomes ordinary, evictable cache content. */
  public synchronized void removePin(String path) {
    TreeView view = views.get();
    Entry entry = view.find(path);
    List<Pin> pins = new ArrayList<>(worker.getPins());
    boolean removed = entry != null && pins.removeIf(pin -> isPinOf(pin, entry, view));
    if (!removed
        && !pins.removeIf(pin ->
            normalizePath(pin.path()).equals(normalizePath(path)) && pin.findEntry(view) == null)) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "cannot unpin " + path + ": it is not a pin; `hometree pin` lists the pinned paths");
    }
    savePins(pins);
  }

  public int getPinCount() {
    return worker.getPins().size();
  }

  /** Compares the current tree with the cache, in time proportional to the pinned files. */
  public PinReport createReport() {
    PinStore.listAll(content).forEach(pinStore -> pinStore.getCache().detectLostPins());
    PinReport report = reporter.createReport(new PinPlan(views.get(), content, worker.getPins()));
    if (report.queuedFileCount() > 0) {
      worker.requestPass(); // A damaged chunk or a lost disk changes no record.
    }
    return report;
  }

  @Override
  public void close() {
    worker.close();
  }

  /** Binds each pin whose target was replaced to the entry that it now covers. */
  private synchronized void updateTargets() {
    List<Pin> pins =
        worker.getPins().stream().map(pin -> pin.resolveTarget(views.get())).distinct().toList();
    if (!pins.equals(worker.getPins())) {
      try {
        Pin.saveAll(store, pins);
      } catch (HometreeException e) {
        LOG.warn("cannot save the new targets of the pins: {}", e.getMessage());
      }
      worker.setPins(pins);
    }
  }

  /** Asks the scanners to follow the pinned directories to other volumes. */
  private synchronized void markDirectories() {
    TreeView view = views.get();
    for (Pin pin : worker.getPins()) {
      Entry entry = pin.findEntry(view);
      Id id = entry == null ? Id.NONE : entry.recordId();
      Revision winner = view.getSnapshot().findWinner(RecordKey.ofEntity(id));
      if (winner != null
          && winner.body().type() == RecordType.DIRECTORY
          && !PinnedDirectories.hasMarker(replica.getSnapshot(), id)) {
        try {
          var _ = replica.write(transaction -> PinnedDirectories.writeMarker(transaction, id));
        } catch (HometreeException e) {
          LOG.debug("cannot mark {} as pinned: {}", pin.path(), e.getMessage());
        }
      }
    }
  }

  private void requestConfirmations(TreeView view, Pin pin) {
    for (PlannedFile file : new PinPlan(view, content, List.of(pin)).getFiles()) {
      Volume volume = view.getSnapshot().getHousehold().volumes().get(file.source());
      if (file.isPinned()
          && !file.lacksThumbnail()
          && volume != null
          && !content.isOffline(file.source(), volume.host())) {
        confirmations.requestConfirmation(file);
      }
    }
  }

  private void savePins(List<Pin> pins) {
    Pin.saveAll(store, pins);
    worker.setPins(List.copyOf(pins));
  }

  /** Counts in the order of the rows. A plan's order by name reads the index at random. */
  private boolean hasTooManyRemoteFiles(TreeView view, String path, boolean thumbnailsOnly) {
    RowAccess access = view.getRowAccess();
    Map<Id, Volume> volumes = view.getSnapshot().getHousehold().volumes();
    return access.exceedsFileCount(
        path,
        row -> {
          Volume volume = volumes.get(access.findVolume(row));
          return volume != null
              && (volume.portable() || !volume.host().equals(replica.getDeviceId()))
              && (!thumbnailsOnly || access.getState().classifyFile(row).isMedia());
        },
        PinPlan.MAX_FILE_COUNT);
  }

  private @Nullable String describeExcess(PinPlan plan) {
    if (plan.getPins().size() > MAX_PIN_COUNT) {
      return "a device has at most " + MAX_PIN_COUNT + " pins; pin a directory or folder instead";
    }
    if (plan.isTruncated()) {
      return FILE_COUNT_EXCESS;
    }
    PinReport report = reporter.createReport(plan);
    long budgetBytes = content.getSettings().pinBudgetBytes();
    if (report.totalBytes() > budgetBytes) {
      return "the pins would need %s but the pin budget is %s; raise it or unpin something"
          .formatted(formatBytes(report.totalBytes()), formatBytes(budgetBytes));
    }
    long freeBytes =
        content
            .getCache()
            .getPinnableBytes(plan.getFiles().stream().map(PlannedFile::key).toList());
    if (report.missingBytes() > freeBytes) {
      return "the pins would need %s more but the disk can spare %s; free space or pin less"
          .formatted(formatBytes(report.missingBytes()), formatBytes(freeBytes));
    }
    return null;
  }

  private static boolean isPinOf(Pin pin, Entry entry, TreeView view) {
    Entry pinned = pin.findEntry(view);
    return pinned != null && pinned.id().equals(entry.id());
  }

  private static String normalizePath(String path) {
    return ("/" + path + "/").replaceAll("/+", "/").toLowerCase(Locale.ROOT);
  }

  private static String formatBytes(long bytes) {
    return String.format(Locale.ROOT, "%,.1f MB (%d bytes)", bytes / 1e6, bytes);
  }
}
