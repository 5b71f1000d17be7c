package hometree.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.BackgroundJobs;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.runtime.Pacer;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.baseline.InodeLog;
import hometree.scan.commit.EditBatch;
import hometree.scan.diff.AbsentDiskMerge;
import hometree.scan.diff.AssumedSaves;
import hometree.scan.diff.BaselineAdopter;
import hometree.scan.diff.DirectoryLister;
import hometree.scan.diff.EntryRecorder;
import hometree.scan.diff.HashedFileSweep;
import hometree.scan.diff.MountPoints;
import hometree.scan.diff.Pass;
import hometree.scan.diff.PassScheduler;
import hometree.scan.diff.ScanContext;
import hometree.scan.diff.UnscannedCopies;
import hometree.scan.diff.UnscannedReads;
import hometree.scan.diff.WallClockHistory;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DisplacedFileFilter;
import hometree.scan.media.CaptureDatePass;
import hometree.scan.media.DateContext;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.ScannedVolume;
import hometree.scan.status.ScanReport;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.scan.volume.Attachment;
import hometree.scan.volume.DriveBundles;
import hometree.scan.volume.ManagedFlag;
import hometree.scan.volume.RecordedFiles;
import hometree.scan.volume.VolumeGuard;
import hometree.scan.watch.DirtyPaths;
import hometree.scan.watch.ProbeSchedule;
import hometree.scan.watch.VolumeWatcher;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that makes every decision about one volume. Workers, the watcher and callers post to
 * it. It is either running, or stopped for a stated reason and probing the disk until that is over.
 */
final class VolumeScanner implements ScannedVolume, ScannerLoop.Handler, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(VolumeScanner.class);
  private static final Duration ACTIVE_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofNanos(100_000);

  /** The state, with the reason if the scanner is stopped. */
  private record Activity(State state, @Nullable String message) {
    boolean isAwaitingRecovery() {
      return VolumeGuard.RECOVERY_MESSAGE.equals(message);
    }

    /** Returns whether the disk is the volume's current one, and must not be recorded. */
    boolean isAwaitingWriteAccess() {
      return state == State.WAITING && !isAwaitingRecovery();
    }
  }

  private final Attachment attachment;
  private final VolumeDisks.Disk disk;
  private final ScanContext context;

  private final DirtyPaths dirtyPaths;
  private final DirectoryLister lister;
  private final BaselineAdopter adopter;
  private final PassScheduler scheduler;
  private final CaptureDatePass datePass;
  private final ProbeSchedule schedule;
  private final List<CompletableFuture<Boolean>> dateWaiters = new ArrayList<>();
  private final ScannerLoop loop;
  private final Runnable onUnavailable;
  private final BooleanSupplier isRecovering;
  private volatile Activity activity = new Activity(State.SCANNING, null);

  /** Whether the last check has found the volume's current disk. A failed commit keeps it. */
  private volatile boolean hasCheckedDisk;

  /** Why the scan last failed, until a later one has recorded every change. */
  private volatile @Nullable String failure;

  private boolean isRunning;
  private boolean areBaselinesLoaded;

  VolumeScanner(
      Replica replica,
      ScanEnvironment sharedEnvironment,
      IdentityService identities,
      Attachment attachment,
      VolumeDisks.Disk disk,
      @Nullable VolumePath stateDirectory,
      BooleanSupplier isRecovering,
      DriveBundles bundles,
      Runnable onUnavailable) {
    this.onUnavailable = onUnavailable;
    this.isRecovering = isRecovering;
    this.attachment = attachment;
    this.disk = disk;
    VolumeFileSystem fileSystem = disk.scannerView();
    ScanEnvironment environment = sharedEnvironment.createScannerEnvironment();
    loop = new ScannerLoop(environment, "scan-" + attachment.volume(), this);
    dirtyPaths = new DirtyPaths(environment, () -> loop.post(() -> {}));
    BaselineTable baselines = new BaselineTable(replica, attachment.volume());
    VolumeGuard guard =
        new VolumeGuard(
            replica,
            attachment,
            fileSystem,
            isRecovering,
            bundles,
            () -> baselines.find(attachment.volume()));
    // The log is read on the scanner's thread, which a notified change needs too.
    Pacer logPacer =
        replica
            .environment
            .scheduler()
            .createPacer(() ->
                loop.isAwaited()
                    || !dirtyPaths.isEmpty()
                    || !replica.environment.scheduler().getLoad().isUrgent());
    InodeLog inodeLog = new InodeLog(fileSystem, baselines, guard::isPortable, logPacer);
    EditBatch batch =
        new EditBatch(replica, environment, baselines, guard, inodeLog, identities.getDisks());
    context =
        new ScanContext(
            replica,
            environment,
            attachment.volume(),
            fileSystem,
            guard,
            baselines,
            identities,
            new WallClockHistory(),
            new AssumedSaves(),
            batch,
            dirtyPaths,
            new HashSet<>(),
            new UnscannedCopies(),
            new HashedFileSweep(),
            new VolumeWatcher(fileSystem, dirtyPaths),
            new ScanReport());
    lister = new DirectoryLister(context, loop::post, loop::isAwaited);
    datePass =
        new CaptureDatePass(
            new DateContext(replica, attachment.volume(), fileSystem, baselines, batch),
            environment,
            loop::post);
    adopter = new BaselineAdopter(context, inodeLog);
    scheduler = new PassScheduler(context, lister, adopter, attachment, stateDirectory);
    schedule = new ProbeSchedule(environment);
  }

  /** {@code addedRoot} is the root that a person has just added, if any. */
  void start(@Nullable FileStatus addedRoot) {
    if (addedRoot != null
        && !addedRoot.hasUniqueIdentity()
        && !RecordedFiles.hasFiles(context.getSnapshot(), context.volume())) {
      context.guard().getMounts().markRecognised(context.volume(), VolumePath.ROOT, addedRoot);
    }
    loop.start();
  }

  /** Returns whether a scan is running, or starts as soon as the replica has recovered. */
  boolean isScanDue() {
    Activity current = getActivity();
    return current.state() == State.SCANNING
        || current.state() == State.READING_DATES
        || current.isAwaitingRecovery();
  }

  /** Returns whether the volume is managed, and its current disk was last seen on this device. */
  boolean isWritable() {
    return getMessage() == null && hasCheckedManagedDisk();
  }

  /** As {@link #isWritable}, but also if the drive or the store refuses this scanner's writes. */
  boolean hasManagedDisk() {
    Activity current = getActivity();
    String message = current.message();
    if (message != null && message.startsWith(VolumeGuard.UNWRITABLE_MESSAGE_PREFIX)) {
      return ManagedFlag.isManaged(context.getSnapshot(), context.volume());
    }
    return (message == null || (current.state() == State.FAILED && !isClosed()))
        && hasCheckedManagedDisk();
  }

  private boolean hasCheckedManagedDisk() {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Volume volume = snapshot.getHousehold().volumes().get(context.volume());
    return volume != null
        && volume.host().equals(context.replica().getDeviceId())
        && !snapshot.getHousehold().retiredVolumes().contains(context.volume())
        && ManagedFlag.isManaged(snapshot, context.volume())
        && hasCheckedDisk;
  }

  /** Returns why changes on the attached disk are not recorded, also during a retry, or null. */
  @Nullable String findRecordingProblem() {
    Activity current = activity;
    return current.state() == State.FAILED
            || current.state() == State.WAITING
            || current.state() == State.OLD_COPY
        ? current.message()
        : failure;
  }

  boolean isPortable() {
    return context.isPortable();
  }

  @Override
  public Attachment getAttachment() {
    return attachment;
  }

  @Override
  public VolumeFileSystem getFileSystem() {
    return disk.sharedView();
  }

  @Override
  public DiskQueue getDiskQueue() {
    return disk.queue();
  }

  @Override
  public boolean isRootOnMount(long mountId) {
    return context.guard().getMounts().isRootOnMount(mountId);
  }

  @Override
  public BaselineTable getBaselines() {
    return context.baselines();
  }

  @Override
  public void requireRecovered() {
    context.guard().requireRecovered();
  }

  @Override
  public boolean hasUnstampedWrite(VolumePath file) {
    context.watcher().flushNotifications();
    return dirtyPaths.getUnstampedWrites().isPending(file);
  }

  @Override
  public boolean isFullyWatched() {
    return context.report().isFullyWatched();
  }

  @Override
  public State getState() {
    return getActivity().state();
  }

  @Override
  public boolean isAvailable() {
    Activity current = activity;
    if (VolumeGuard.REMOVAL_MESSAGE.equals(current.message())) {
      return !context.getSnapshot().getHousehold().retiredVolumes().contains(context.volume());
    }
    return current.state() != State.UNAVAILABLE && current.state() != State.OLD_COPY;
  }

  @Override
  public @Nullable String getMessage() {
    return getActivity().message();
  }

  boolean isClosed() {
    return loop.isClosed();
  }

  String describeBlockedDisk() {
    return attachment.root() + " does not answer; check its drive or server";
  }

  /** The scanner's thread cannot report a blocked disk, because it waits for that disk. */
  private Activity getActivity() {
    // The monitor does not see the I/O of bundles, so a second call tells slow from blocked.
    if (loop.pollLongIteration() && isPortable()) {
      disk.queue().startProbe(() -> disk.scannerView().readStatus(VolumePath.ROOT) != null);
    }
    return disk.queue().getMonitor().isBlocked()
        ? new Activity(State.UNAVAILABLE, describeBlockedDisk())
        : activity;
  }

  VolumeActivity describeActivity() {
    Activity current = getActivity();
    return new VolumeActivity(
        context.volume(), attachment.root(), isPortable(), current.state(), current.message());
  }

  @Override
  public VolumeStatus getStatus() {
    Activity current = getActivity();
    ScanReport report = context.report();
    Volume volume = context.getSnapshot().getHousehold().volumes().get(context.volume());
    return new VolumeStatus(
        context.volume(),
        volume == null ? context.volume().toString() : volume.name(),
        attachment.root().toString(),
        volume != null && volume.portable(),
        current.state(),
        current.message(),
        report.getScannedCount(),
        Math.max(0, context.baselines().getSize() - 1),
        context.baselines().countQueuedCaptureDates(),
        report.getLastScanMillis(),
        report.isFullyWatched(),
        report.listProblems(),
        scheduler.getRules().getLines(),
        attachment.options(),
        report.listIgnored(),
        report.listWarnings());
  }

  @Override
  public boolean isFileExcluded(VolumePath file) throws IOException {
    // A restore may have undone a restriction of the options, which a peer is about to return.
    if (attachment.options().includesAnyClass()
        && ((getState() != State.IDLE && context.guard().hasLostRestriction())
            || isRecovering.getAsBoolean())
        && scheduler.getRules().isFileExcludedByDefault(attachment.root(), file)) {
      throw new IOException("this device is catching up with its peers");
    }
    boolean isSettled =
        (getState() == State.IDLE || getState() == State.READING_DATES)
            && isFullyWatched()
            && !context.guard().getMounts().hasIndirectStorage()
            && context.report().listProblemPaths().isEmpty();
    return !isSettled && scheduler.getRules().isFileExcluded(file);
  }

  /** Returns whether the volume's current disk is at its path now. */
  CompletableFuture<Boolean> probe() {
    return loop.submit(() -> completedFuture(context.guard().checkVolume().isDirectory()));
  }

  /** Completes once a portable volume carries everything that the replica holds now. */
  CompletableFuture<Boolean> flushBundle() {
    return !context.isPortable()
        ? completedFuture(true)
        : loop.submit(() -> {
          context.guard().checkVolume();
          context.guard().updateBundle(true);
          return completedFuture(true);
        });
  }

  /** Returns whether a full pass and the capture dates finish; false if the scanner stops. */
  CompletableFuture<Boolean> rescan(boolean acceptsDisk) {
    return loop.submit(() -> {
      context.guard().allowClaims();
      context.guard().getWriter().clearWriteFailure();
      context.unscannedCopies().clearPauses();
      if (acceptsDisk) {
        context.guard().acceptDisk();
      }
      resume();
      return scheduler
          .requestFullPass(acceptsDisk ? Pass.Kind.ACCEPTING : Pass.Kind.FULL)
          .thenCompose(finished -> finished ? awaitDates() : completedFuture(false));
    });
  }

  @Override
  public CompletableFuture<Boolean> refreshFile(Id file) {
    return loop.submitUnlessQueued(
            file,
            () -> {
              context.guard().checkVolume();
              resume();
              return scheduler.checkRecord(file);
            })
        .thenCompose(finished -> finished ? renewVersions(List.of(file)) : renewWhileWaiting(file));
  }

  /** Returns whether a pass over {@code paths} finishes. */
  CompletableFuture<Boolean> recordPaths(List<VolumePath> paths) {
    return loop.submit(() -> {
      context.guard().checkVolume();
      resume();
      return paths.isEmpty() ? completedFuture(true) : scheduler.checkPaths(paths);
    });
  }

  /** Rules that cannot be read, as below a file, count as not ignoring {@code path}. */
  boolean isIgnored(VolumePath path, boolean isDirectory) {
    try {
      return scheduler.getRules().isEntryExcluded(path, isDirectory);
    } catch (IOException e) {
      return false;
    }
  }

  boolean isUnmounted(Id directory, VolumePath path) {
    return MountPoints.isUnmounted(context, getFileSystem(), directory, path);
  }

  Predicate<VolumePath> createDisplacedFileFilter(VolumePath newRoot) {
    return new DisplacedFileFilter(scheduler.getRules(), newRoot);
  }

  private CompletableFuture<Boolean> renewWhileWaiting(Id file) {
    return loop.submit(() ->
        completedFuture(
            activity.isAwaitingWriteAccess() && UnscannedReads.tryRenewVersion(context, file)));
  }

  @Override
  public CompletableFuture<Boolean> renewVersions(List<Id> files) {
    return loop.submit(() -> {
      EntryRecorder.renewUnverifiedContent(context, files);
      return completedFuture(true);
    });
  }

  @Override
  public CompletableFuture<Boolean> confirmVersions(List<LocalFiles.UnverifiedFile> files) {
    return loop.submit(() -> {
      EntryRecorder.confirmVersions(context, files);
      return completedFuture(true);
    });
  }

  @Override
  public CompletableFuture<Boolean> rejectVersion(Id file, Id contentVersion) {
    loop.post(() -> EntryRecorder.rejectVersion(context, file, contentVersion));
    return refreshFile(file);
  }

  void recheckHardLinks(long identity) {
    loop.post(() -> context.recheckHardLinks(identity, Id.NONE));
  }

  @Override
  public void close() {
    loop.close();
  }

  private CompletableFuture<Boolean> awaitDates() {
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    dateWaiters.add(waiter);
    return waiter;
  }

  @Override
  public boolean runTask(Runnable task) {
    runStep(() -> {
      task.run();
      return true;
    });
    return !context.batch().isFull();
  }

  @Override
  public long runNextStep() {
    return runStep(this::probeAndAdvance) ? 0 : Math.max(0, getTimeoutNanos());
  }

  @Override
  public void terminate() {
    lister.close();
    datePass.close();
    activity = new Activity(State.FAILED, "its scanner has ended; restart `hometree serve`");
    loop.failCommands();
    scheduler.abandonPasses();
  }

  /** Returns whether more can be done at once. */
  private boolean runStep(BooleanSupplier step) {
    try {
      return tryStep(step);
    } catch (RuntimeException | Error e) {
      Throwable cause =
          e instanceof RuntimeException failure
              ? BackgroundJobs.diagnoseFailure(context.getSnapshot().getTable(), failure)
              : e;
      logger.warn("the scan of {} failed", attachment.root(), cause);
      // The baselines in memory may include those of a failed commit.
      areBaselinesLoaded = false;
      stop(new Activity(State.FAILED, cause.getMessage() + "; the scan will be retried"));
      return false;
    }
  }

  private boolean tryStep(BooleanSupplier step) {
    try {
      if (!areBaselinesLoaded) {
        context.baselines().load();
        areBaselinesLoaded = true;
      }
      return step.getAsBoolean();
    } catch (ScanStoppedException e) {
      stop(new Activity(e.getState(), e.getMessage()));
      hasCheckedDisk = false;
      if (e.getState() == State.UNAVAILABLE) {
        onUnavailable.run();
      }
      if (e.getCause() instanceof IOException) {
        context.unscannedCopies().checkRoot(context);
      }
      if (activity.isAwaitingWriteAccess() && context.guard().pollForeignScans()) {
        // Makes the unchanged files readable on a host that has not scanned them.
        runTask(adopter::adoptBaselines);
      }
      if (e.getState() == State.UNAVAILABLE
          && context.isHostedHere()
          && context.guard().pollForeignScans()) {
        scheduler.requestForkRepair();
        runTask(() -> AbsentDiskMerge.mergeEqualEntries(context));
      }
      return false;
    }
  }

  private boolean probeAndAdvance() {
    if (schedule.takeDueProbe(getMinProbeInterval())) {
      probeVolume();
    }
    return isRunning && advance();
  }

  /** A fixed disk on which nothing happens is probed as rarely as its device polls. */
  private Duration getMinProbeInterval() {
    return isRunning
            && !context.guard().isPortable()
            && activity.state() == State.IDLE
            && scheduler.isIdle()
            && context.hashedFileSweep().isIdle()
        ? context.replica().environment.scheduler().getLoad().getPollInterval()
        : Duration.ZERO;
  }

  private boolean advance() {
    if (scheduler.isCrawling() || !datePass.isIdle()) {
      context.replica().getCommitPacer().recordScanStep();
    }
    if (scheduler.isCrawling()) {
      datePass.requestRetry();
    }
    boolean isBusy = scheduler.advance();
    if (!scheduler.isCrawling()) {
      datePass.submitJobs();
    }
    if (datePass.isIdle() && (scheduler.isIdle() || !dateWaiters.isEmpty())) {
      context.batch().commit();
      completeDateWaiters(true);
    }
    State state =
        !scheduler.isIdle() ? State.SCANNING : datePass.isIdle() ? State.IDLE : State.READING_DATES;
    if (state != State.SCANNING) {
      failure = null;
    }
    if (state != activity.state()) {
      activity = new Activity(state, null);
    }
    return isBusy;
  }

  private void probeVolume() {
    if (schedule.takeWakeUp()) {
      context.guard().getMounts().clearRecognisedDisks();
      context.guard().allowClaims();
    }
    List<VolumePath> remounted = context.guard().getMounts().pollChanges();
    FileStatus rootStatus = context.guard().checkVolume();
    if (!remounted.isEmpty()) {
      context.guard().recordDiskSerial(rootStatus);
    }
    resume();
    if (scheduler.isIdle()) {
      context.watcher().releaseExpiredWatches();
    }
    remounted.forEach(dirtyPaths::onEntryChanged);
    context.guard().updateBundle(false);
    if (scheduler.isCrawling()) {
      return;
    }
    Baseline root = context.baselines().find(context.volume());
    if (context.guard().pollForeignScans()) {
      scheduler.requestForkRepair();
    } else if (root == null
        || root.identity() != rootStatus.identity()
        || schedule.isRescanDue(context.report(), RescanInterval.getInterval(context))) {
      var _ = scheduler.requestFullPass(Pass.Kind.FULL);
    } else if (schedule.takeDueRetry()) {
      context.report().listProblemPaths().forEach(dirtyPaths::onEntryChanged);
    }
    context.hashedFileSweep().runStep(context);
    scheduler.updateLastSeen();
  }

  private void resume() {
    if (!isRunning) {
      isRunning = true;
      hasCheckedDisk = true;
      context.baselines().clearWatchedFlags();
      scheduler.requestForkRepair();
    }
  }

  private void stop(Activity reason) {
    if (!reason.equals(activity) && !reason.isAwaitingRecovery()) {
      logger.info("not scanning {}: {}", attachment.root(), reason.message());
    }
    boolean hasStateChanged = isRunning || reason.state() != activity.state();
    isRunning = false;
    failure = reason.state() == State.FAILED ? reason.message() : null;
    activity = reason;
    schedule.postponeProbe(reason.isAwaitingRecovery());
    scheduler.abandonPasses();
    if (hasStateChanged) {
      context.baselines().clearWatchedFlags();
    }
    completeDateWaiters(false);
  }

  private void completeDateWaiters(boolean finished) {
    dateWaiters.forEach(waiter -> waiter.complete(finished));
    dateWaiters.clear();
  }

  /** Returns how long the thread can wait for a task. */
  private long getTimeoutNanos() {
    if (!isRunning) {
      return schedule.getDelay().toNanos();
    }
    boolean isIdle = activity.state() == State.IDLE && context.batch().isEmpty();
    return Math.min(
        (isIdle ? schedule.getDelay() : ACTIVE_POLL_INTERVAL).toNanos(),
        Math.max(dirtyPaths.getDelayNanos(), MIN_POLL_INTERVAL.toNanos()));
  }
}
