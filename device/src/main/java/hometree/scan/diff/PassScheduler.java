package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList;
import hometree.scan.ignore.IgnoreFile;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.Directory;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import hometree.scan.volume.Attachment;
import hometree.scan.volume.AttachmentRecords;
import hometree.scan.volume.ManagedFlag;
import hometree.scan.volume.UnconfirmedDisks;
import hometree.scan.watch.DirtyPaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts and advances the passes over one volume, on the scanner's thread. */
public final class PassScheduler implements Pass.PendingChanges {
  private static final int MAX_NOTIFIED_PASSES = 32;

  private final ScanContext context;
  private final DirectoryLister lister;
  private final BaselineAdopter adopter;
  private final DirtyPaths dirtyPaths;
  private final Attachment attachment;
  private final IgnoreRules rules;
  private final DeletionLog deletionLog;

  private final List<Pass> passes = new ArrayList<>();

  /** Records that were notified as moved, and that no pass has found at their new path. */
  private final List<Id> unmatchedMoves = new ArrayList<>();

  private Pass.@Nullable Kind requestedKind;
  private CompletableFuture<Boolean> requestedCompletion = new CompletableFuture<>();

  /** The requests whose full pass has left out entries because a relaxation was pending. */
  private final List<CompletableFuture<Boolean>> delayedCompletions = new ArrayList<>();

  private long relaxationCount;

  /** Precedes the requested full pass. */
  private @Nullable SizeAndTimeSearch search;

  private boolean mayHaveForks = true;
  private long passCount;
  private int seenRebuildCount;
  private long fullPassStartMillis;

  public PassScheduler(
      ScanContext context,
      DirectoryLister lister,
      BaselineAdopter adopter,
      Attachment attachment,
      @Nullable VolumePath stateDirectory) {
    this.context = context;
    this.lister = lister;
    this.adopter = adopter;
    this.deletionLog = new DeletionLog(context);

    this.dirtyPaths = context.dirtyPaths();
    this.attachment = attachment;
    this.rules =
        new IgnoreRules(
            context.fileSystem(),
            attachment.root(),
            () -> new AttachmentRecords(context.replica()).listRoots(attachment.volume()),
            new ExclusionList(
                context.replica(), attachment.volume(), attachment.root(), context.fileSystem()),
            new RecordedEntries(context),
            attachment.options(),
            stateDirectory,
            () -> ManagedFlag.isManaged(context.getSnapshot(), attachment.volume()),
            context.report(),
            dirtyPaths::getIgnoreFileVersion);
  }

  /** Returns the ignore rules in effect. Thread-safe. */
  public IgnoreRules getRules() {
    return rules;
  }

  public boolean isIdle() {
    return passes.isEmpty()
        && requestedKind == null
        && unmatchedMoves.isEmpty()
        && rules.getRelaxations().isEmpty()
        && dirtyPaths.isEmpty();
  }

  public boolean isCrawling() {
    return requestedKind != null || hasFullPass();
  }

  /** Returns whether a full pass that starts after this call finishes; false if it is abandoned. */
  public CompletableFuture<Boolean> requestFullPass(Pass.Kind kind) {
    requestedKind = requestedKind == Pass.Kind.ACCEPTING ? requestedKind : kind;
    return requestedCompletion;
  }

  /** Requests a full pass that also repairs what another host's scan may have left. */
  public void requestForkRepair() {
    mayHaveForks = true;
    requestedKind = Objects.requireNonNullElse(requestedKind, Pass.Kind.FULL);
  }

  /** Starts a pass over the name of {@code id}, and returns whether it finishes. */
  public CompletableFuture<Boolean> checkRecord(Id id) {
    repairArrivedScans();
    // A due full pass goes first, since it loads the ignore rules.
    startDuePasses();
    holdRoot();
    if (search != null) {
      // A pass would take a move that the search has yet to find for a deletion or a save.
      return UnscannedReads.tryUpdateBaseline(context, id)
          ? CompletableFuture.completedFuture(true)
          : requestedCompletion;
    }
    Pass pass = openPass(Pass.Kind.RECORD);
    pass.addRecord(id);
    return pass.completion;
  }

  /**
   * Starts a pass over {@code paths}, which hometree has changed, and returns whether it finishes.
   */
  public CompletableFuture<Boolean> checkPaths(List<VolumePath> paths) {
    repairArrivedScans();
    startDuePasses();
    holdRoot();
    if (search != null) {
      return requestedCompletion;
    }
    // An exchange is notified as a move of the replaced file, so this pass awaits a notified one.
    context.watcher().flushNotifications();
    if (paths.stream().anyMatch(dirtyPaths::isMoveSource)) {
      dirtyPaths.allowExtraPass();
    }
    Pass pass = openPass(Pass.Kind.RECORD);
    pass.addChanges(DirtyPaths.Changes.ofPaths(paths, context.environment().getMonotonicNanos()));
    return pass.completion;
  }

  /** Does the next step of every pass, and returns whether more can be done at once. */
  public boolean advance() {
    context.assumedSaves().correctSavesIfDue(context);
    lister.resumeListings();
    boolean isBusy = advanceRelaxations();
    startDuePasses();
    isBusy |= search != null;
    for (int i = passes.size() - 1; i >= 0; i--) {
      Pass pass = passes.get(i);
      Pass.Progress progress = pass.advance(this);
      context.unscannedCopies().checkQueuedPaths(context);
      if (progress == Pass.Progress.FINISHED) {
        finishPass(pass);
        passes.remove(i);
        pass.complete(true);
      }
      isBusy |= progress != Pass.Progress.WAITING;
    }
    if (isIdle()) {
      dirtyPaths.expireMoveSources();
    }
    context.batch().commitIfDue();
    if (passes.isEmpty() && search == null) {
      context.fileSystem().releaseRoot();
    }
    return isBusy;
  }

  /** Notes that the records are current if notifications report every change and none is due. */
  public void updateLastSeen() {
    if (isIdle()
        && context.report().isFullyWatched()
        && !context.guard().getMounts().hasIndirectStorage()) {
      long nowMillis = context.environment().getWallClockMillis();
      context.watcher().flushNotifications();
      if (isIdle()) {
        context.report().updateLastSeen(nowMillis);
      }
    }
  }

  /** Abandons every pass and request, and what they have not committed. */
  public void abandonPasses() {
    passes.forEach(Pass::abandonFindings);
    passes.clear();
    unmatchedMoves.clear();
    search = null;
    requestedKind = null;
    delayedCompletions.forEach(delayed -> delayed.complete(false));
    delayedCompletions.clear();
    requestedCompletion.complete(false);
    requestedCompletion = new CompletableFuture<>();
    context.batch().discard();
    context.fileSystem().releaseRoot();
    context.watcher().stop();
    dirtyPaths.clear();
  }

  /**
   * Examines again what the rules no longer leave out. Returns whether more can be done at once.
   */
  private boolean advanceRelaxations() {
    boolean isBusy =
        rules
            .getRelaxations()
            .advanceCounts(
                context.environment().getMonotonicNanos(),
                directory -> {
                  relaxationCount++;
                  dirtyPaths.onEntryChanged(directory.resolve(IgnoreFile.NAME));
                });
    if (!delayedCompletions.isEmpty() && rules.getRelaxations().isEmpty()) {
      for (CompletableFuture<Boolean> delayed : delayedCompletions) {
        var _ = requestFullPass(Pass.Kind.FULL).thenAccept(delayed::complete);
      }
      delayedCompletions.clear();
    }
    return isBusy;
  }

  private void startDuePasses() {
    int rebuildCount = context.replica().getRebuildCount();
    if (rebuildCount != seenRebuildCount) {
      // Earlier passes may have compared the disk with damaged rows.
      seenRebuildCount = rebuildCount;
      requestForkRepair();
    }
    if (dirtyPaths.takeFullPassRequest() && requestedKind == null) {
      requestedKind = Pass.Kind.FULL;
    }
    if (requestedKind != null && !hasFullPass()) {
      if (search == null) {
        search = prepareFullPass();
      }
      if (search == null || search.advance()) {
        search = null;
        startFullPass(requestedKind);
      }
    }
    if (countPasses(Pass.Kind.NOTIFIED) < MAX_NOTIFIED_PASSES && dirtyPaths.hasDueChanges()) {
      // The check comes first, so that the pass includes a rename that follows a close meanwhile.
      holdRoot();
      repairArrivedScans();
      DirtyPaths.Changes changes = dirtyPaths.takeChanges();
      openPass(Pass.Kind.NOTIFIED).addChanges(changes);
    }
    // The target of a move may be a directory that the crawl has not reached, and so not watched.
    if (!unmatchedMoves.isEmpty() && !isCrawling() && countPasses(Pass.Kind.MOVES) == 0) {
      holdRoot();
      unmatchedMoves.forEach(openPass(Pass.Kind.MOVES)::addMissing);
      unmatchedMoves.clear();
    }
  }

  /** Makes the passes read only the disk that this call checks, until none is open. */
  private void holdRoot() {
    context.fileSystem().holdRoot();
    context.guard().checkVolume();
  }

  private void confirmDisks(Pass fullPass) {
    UnconfirmedDisks disks = context.guard().getMounts().getUnconfirmedDisks();
    if (fullPass.kind == Pass.Kind.ACCEPTING) {
      disks.clearAbsences();
    }
    // Another pass may be listing a disk that was mounted meanwhile.
    if (fullPass.kind == Pass.Kind.ACCEPTING || passes.size() == 1) {
      disks.confirmCompleteDisks();
    }
  }

  /** A partial pass can start before a probe has noticed the records of a drive's other host. */
  private void repairArrivedScans() {
    markFindingsCurrentIfNone();
    if (context.isPortable() && context.guard().pollForeignScans()) {
      requestForkRepair();
      OutdatedWinnerRepair.restoreLeavesOnDisk(context, rules);
      adopter.adoptBaselines();
    }
  }

  private void markFindingsCurrentIfNone() {
    if (passes.isEmpty() && context.batch().isEmpty()) {
      context.guard().getWriter().markFindingsCurrent();
    }
  }

  /** Loads the rules and the missing identities, and returns the search for the rest, if any. */
  private @Nullable SizeAndTimeSearch prepareFullPass() {
    context.fileSystem().holdRoot();
    FileStatus root = context.guard().checkVolume();
    context.guard().recordDiskSerial(root);
    markFindingsCurrentIfNone();
    mayHaveForks |= context.guard().pollForeignScans();
    context.report().startFullScan();
    rules.reloadFiles();
    if (mayHaveForks) {
      MisplacedSaveRepair.undoSaves(context);
    }
    if (mayHaveForks && context.isPortable()) {
      OutdatedWinnerRepair.restoreLeavesOnDisk(context, rules);
    }
    if (mayHaveForks) {
      ReusedPathRepair.repairWinningDeletions(context);
    }
    Baseline rootBaseline = context.baselines().find(context.volume());
    if (rootBaseline == null || mayHaveForks) {
      adopter.adoptBaselines();
    }
    if (rootBaseline == null || (mayHaveForks && context.isPortable())) {
      ForkRepair.adoptRecordedIdentities(context);
    }
    adopter.repairLog(root);
    boolean isLogComplete =
        root.hasUniqueIdentity()
            && context.fileSystem().canReplaceMarker()
            && !context.isPortable();
    boolean mayLackIdentities = rootBaseline == null || (mayHaveForks && !isLogComplete);
    return mayLackIdentities ? new SizeAndTimeSearch(context, rules, root) : null;
  }

  private void startFullPass(Pass.Kind kind) {
    // An open pass may be waiting for the notified other end of a move before it deletes.
    if (passes.isEmpty()) {
      dirtyPaths.clear();
    }
    fullPassStartMillis = context.environment().getWallClockMillis();
    Directory root = Objects.requireNonNull(context.openDirectory(context.volume()));
    context.guard().getMounts().getUnconfirmedDisks().clearAbsences();
    Baseline rootBaseline = context.baselines().find(context.volume());
    if (root.isCopy()
        || rootBaseline == null
        || rootBaseline.changeStamp() != root.getStatus().changeStamp()) {
      context.batch().putBaseline(context.volume(), Baseline.of(root.getStatus(), 0));
      context.unlistedDirectories().add(context.volume());
    }
    context.watcher().start(attachment);
    context.watcher().expireWatches();
    Pass pass = openPass(kind);
    lister.pacer.startPass();
    pass.addTree(root);
    CompletableFuture<Boolean> requested = requestedCompletion;
    long startRelaxationCount = relaxationCount;
    var _ =
        pass.completion.thenAccept(finished -> {
          if (finished
              && (relaxationCount != startRelaxationCount || !rules.getRelaxations().isEmpty())) {
            delayedCompletions.add(requested);
          } else {
            requested.complete(finished);
          }
        });
    requestedKind = null;
    requestedCompletion = new CompletableFuture<>();
  }

  private void finishPass(Pass pass) {
    rules.saveExclusions(pass.isFull && passes.size() == 1 && dirtyPaths.isEmpty());
    if (pass.isFull) {
      context.batch().commit();
      context.guard().recordFullPass();
      confirmDisks(pass);
      if (mayHaveForks) {
        ForkRepair.finishFullPass(context);
        deletionLog.repairReusedPaths();
        context.batch().mergeLinkGroups();

        mayHaveForks = requestedKind != null;
      }
      ReplicaSnapshot snapshot = context.getSnapshot();
      context
          .baselines()
          .expire(
              id -> Records.isDeleted(snapshot, id) && !Records.isComponentMember(snapshot, id));
    }
    long pauseNanos = context.replica().getCommitPacer().getPauseNanos();
    if (pass.isFull || !hasFullPass() || pauseNanos == 0 || context.isPortable()) {
      context.batch().commitWithPosition();
    } else {
      // The crawl's next position covers these edits too.
      context.batch().commit();
    }

    if (!mayHaveForks) {
      deletionLog.writeDeletions();
    }
    if (pass.kind == Pass.Kind.NOTIFIED && pauseNanos > 0) {
      dirtyPaths.postponePasses(pauseNanos);
    }
    if (pass.isFull) {
      context.report().finishFullScan(context.environment().getWallClockMillis());
      context.identities().requestFullRound();
    }
    if (pass.isFull && passes.size() == 1 && requestedKind == null && unmatchedMoves.isEmpty()) {
      context.report().updateLastSeen(fullPassStartMillis);
    }
  }

  private Pass openPass(Pass.Kind kind) {
    dirtyPaths.getUnstampedWrites().drainPaths(this::flagWrittenFiles);
    Pass pass = new Pass(context, lister, rules, kind, passCount++, unmatchedMoves::add);
    passes.add(pass);
    return pass;
  }

  private void flagWrittenFiles(Set<VolumePath> paths) {
    context.batch().commit();
    PathResolver resolver = new PathResolver(context.getSnapshot(), context.volume());
    for (VolumePath path : paths) {
      Id file = resolver.findRecord(path, RecordType.FILE);
      Baseline baseline = file == null ? null : context.baselines().find(file);
      FileStatus status = baseline == null ? null : context.tryReadStatus(path);
      if (file != null && baseline != null && (status == null || !status.hasChangeTime())) {
        context.batch().putBaseline(file, baseline.withFlag(Baseline.WRITTEN));
      }
    }
    context.batch().commit();
  }

  private boolean hasFullPass() {
    return countPasses(Pass.Kind.FULL) + countPasses(Pass.Kind.ACCEPTING) > 0;
  }

  private int countPasses(Pass.Kind kind) {
    int count = 0;
    for (Pass pass : passes) {
      count += pass.kind == kind ? 1 : 0;
    }
    return count;
  }

  @Override
  public List<Pass> getOpenPasses() {
    return passes;
  }

  @Override
  public boolean mayLackNotifications() {
    return !context.report().isFullyWatched()
        || isCrawling()
        || dirtyPaths.needsFullPass()
        || passes.stream()
            .anyMatch(
                pass -> pass.isExaminingChangeBefore(context.environment().getMonotonicNanos()));
  }

  @Override
  public boolean hasChangeBefore(long deadlineNanos, boolean includesListings) {
    if (!includesListings) {
      return countPasses(Pass.Kind.NOTIFIED) < MAX_NOTIFIED_PASSES
          && dirtyPaths.hasChangeBefore(deadlineNanos);
    }
    return dirtyPaths.hasChangeBefore(deadlineNanos)
        || passes.stream().anyMatch(pass -> pass.isExaminingChangeBefore(deadlineNanos));
  }
}
