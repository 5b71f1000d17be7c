package hometree.scan.diff;

import hometree.model.Id;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import hometree.scan.watch.DirtyPaths;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a whole volume, or of some paths in it, with the records. Several passes can be
 * open at once; all of them run on the scanner's thread.
 *
 * <p>New, changed and moved entries are recorded as they are found. Then, each step waiting for the
 * work of those before it: look again at what changed meanwhile, settle the replaced names, sweep
 * the unwatched directories, delete what is still missing.
 */
public final class Pass {
  /** The outcome of {@link #advance}. */
  enum Progress {
    /** More can be done at once. */
    BUSY,
    WAITING,
    FINISHED
  }

  /** The notified changes that no pass has finished examining. */
  interface PendingChanges {
    /**
     * Returns whether one was notified before the deadline; without {@code includesListings}, one
     * that can be taken without waiting for a listing.
     */
    boolean hasChangeBefore(long deadlineNanos, boolean includesListings);

    /** Returns whether a change may be unnotified: no watch covers it, or a crawl has yet to. */
    boolean mayLackNotifications();

    List<Pass> getOpenPasses();
  }

  private static final int MAX_OPEN_LISTINGS = 1024;

  /** Ends the pass although a program keeps renaming; the next one takes over its rechecks. */
  private static final int MAX_RECHECK_ROUNDS = 16;

  /** Ends the pass although a program keeps replacing a file. */
  private static final int MAX_INODE_SEARCHES = 3;

  /** Time for a program that deletes a file to create it again. */
  private static final long DELETION_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** A change that is notified this long after a search may still be where a missing entry went. */
  private static final long MOVE_WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  final long number;
  final Kind kind;
  final boolean isFull;
  final IgnoreRules rules;
  final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  private final ScanContext context;
  private final DirectoryLister lister;
  private final Findings findings = new Findings();
  private final EntryMatcher matcher;
  private final UnindexedLinks links;
  private final EmptyPoolDirectories emptyDirectories;
  private final NameChecker checker;
  private final ReplacementResolver resolver;
  private final MissingEntries missingEntries;
  private @Nullable StampSweep sweep;
  private int inodeSearchCount;
  private int openListingCount;
  private int recheckRoundCount;

  /** Whether the replacements wait for the sweep of the next reader's pass. */
  private boolean isQueuedForSweep;

  /** The pass that has taken over the replacements. */
  private @Nullable Pass delegate;

  private long firstChangeNanos;
  private volatile PassState state;

  /** What a pass covers. */
  public enum Kind {
    /** Notified paths. It leaves the entries that moved elsewhere to a pass of kind MOVES. */
    NOTIFIED,
    /** One record, for a reader that waits. */
    RECORD,
    /** The entries that were moved to an unknown path, in or outside the volume. */
    MOVES,
    FULL,
    /** A full pass that takes missing mounts as deleted. */
    ACCEPTING
  }

  /** A pass of kind NOTIFIED passes the entries that it leaves to {@code onUnmatchedMove}. */
  Pass(
      ScanContext context,
      DirectoryLister lister,
      IgnoreRules rules,
      Kind kind,
      long number,
      Consumer<Id> onUnmatchedMove) {
    this.context = context;
    this.lister = lister;
    this.rules = rules;
    this.number = number;
    this.kind = kind;
    this.isFull = kind == Kind.FULL || kind == Kind.ACCEPTING;
    firstChangeNanos = context.environment().getMonotonicNanos();
    state = new PassState.Searching(firstChangeNanos);
    context.clockHistory().recordReading(context.environment());
    EntryRecorder recorder = new EntryRecorder(context, findings, kind == Kind.ACCEPTING, isFull);
    links = new UnindexedLinks(context);
    emptyDirectories = new EmptyPoolDirectories(context);
    MoveDetector moves = new MoveDetector(context, links, emptyDirectories);
    matcher = new EntryMatcher(context, findings, recorder, moves, links, emptyDirectories);
    checker = new NameChecker(context, findings, matcher, rules);
    resolver = new ReplacementResolver(context, findings, moves, recorder, rules);
    missingEntries =
        new MissingEntries(
            context,
            rules,
            kind == Kind.ACCEPTING,
            kind == Kind.NOTIFIED ? onUnmatchedMove : this::addMissing);
  }

  void addTree(Directory root) {
    findings.listings.push(new Findings.Listing(root, true));
  }

  void addChanges(DirtyPaths.Changes changes) {
    firstChangeNanos = changes.firstChangeNanos();
    checker.checkScopes(changes.scopes());
  }

  /** Deletes {@code id} unless the changes that are notified until shortly after now reveal it. */
  void addMissing(Id id) {
    findings.addMissing(id);
    resumeSearch();
  }

  void addRecord(Id id) {
    checker.checkRecord(id);
  }

  /** Ends the pass. A later sweep lists the directories whose changes it may not have committed. */
  void abandonFindings() {
    context.unlistedDirectories().addAll(findings.changedDirectories);
    for (Findings.Replacement found : findings.replacements) {
      context.unlistedDirectories().add(found.entry().directory().getCommittedId());
    }
    complete(false);
  }

  void complete(boolean isFinished) {
    enterState(new PassState.Done());
    completion.complete(isFinished);
  }

  /** Returns whether the pass has finished or was abandoned. Thread-safe. */
  boolean isDone() {
    return state instanceof PassState.Done;
  }

  /** Returns whether a change from before {@code deadlineNanos} may yet reveal a missing entry. */
  boolean isExaminingChangeBefore(long deadlineNanos) {
    return !isFull
        && firstChangeNanos - deadlineNanos < 0
        && (openListingCount > 0
            || !findings.listings.isEmpty()
            || hasRechecks()
            || links.hasDeferredEntries());
  }

  void acceptEntries(DirectoryComparison comparison, List<DiskEntry> entries, boolean isLast) {
    if (isDone()) {
      return;
    }
    long changeCount = context.batch().getEntryChangeCount();
    comparison.compareEntries(entries);
    if (isFull) {
      lister.pacer.recordEntries(
          entries.size(), context.batch().getEntryChangeCount() != changeCount);
      context.report().addScanned(entries.size());
    }
    if (isLast) {
      comparison.finishListing();
      openListingCount--;
    }
  }

  /** Ends a listing that failed, or with a null {@code failure} one whose directory has left. */
  void abandonListing(DirectoryComparison comparison, @Nullable IOException failure) {
    if (isDone()) {
      return;
    }
    comparison.close();
    openListingCount--;
    if (failure == null) {
      findings.staleDirectories.add(comparison.directory);
    } else {
      context.reportUnreadable(comparison.directory.getPath(), failure);
    }
  }

  /** Does the next short step. */
  Progress advance(PendingChanges pending) {
    isQueuedForSweep = false;
    while (openListingCount < MAX_OPEN_LISTINGS && !findings.listings.isEmpty()) {
      openListingCount++;
      lister.submitListing(
          this, new DirectoryComparison(context, findings, matcher, findings.listings.pop()));
    }
    if (resolver.resolveExcessReplacements()) {
      return Progress.BUSY;
    }
    if (openListingCount > 0) {
      enterState(new PassState.Listing());
      return Progress.WAITING;
    }
    if (state instanceof PassState.Listing) {
      resumeSearch();
    }
    if (links.hasDeferredEntries()) {
      links.queueDeferredListings(findings);
      return Progress.BUSY;
    }
    if ((!hasRechecks() && mayHaveMovedReplacement() && isAwaitingMoves(pending))
        || isAwaitingSharedSweep(pending)) {
      context.batch().commit();
      return Progress.WAITING;
    }
    if (continueSearch(pending)) {
      resumeSearch();
      return Progress.BUSY;
    }
    if (!findings.hasMissing()) {
      emptyDirectories.recordChangedTimes();
      return Progress.FINISHED;
    }
    if ((state instanceof PassState.Searching(long lastStepNanos)
            && context.environment().getMonotonicNanos() - lastStepNanos < DELETION_DELAY_NANOS)
        || isAwaitingMoves(pending)) {
      context.batch().commit();
      return Progress.WAITING;
    }
    enterState(new PassState.Deleting(getMoveDeadlineNanos()));
    missingEntries.deleteNextBatch(findings, pending.mayLackNotifications());
    return Progress.BUSY;
  }

  private boolean hasRechecks() {
    return !findings.rechecks.isEmpty() || !findings.staleDirectories.isEmpty();
  }

  /** Returns whether the previous inode of a replaced name may be at another path now. */
  private boolean mayHaveMovedReplacement() {
    if (findings.replacements.isEmpty()) {
      return false;
    }
    context.watcher().flushNotifications();
    return isFull
        || findings.replacements.stream()
            .anyMatch(found -> context.dirtyPaths().isMoveSource(found.entry().getPath()));
  }

  /** Returns whether a change that may be the target of a move must be examined first. */
  private boolean isAwaitingMoves(PendingChanges pending) {
    context.watcher().flushNotifications();
    long now = context.environment().getMonotonicNanos();
    long moveDeadlineNanos = getMoveDeadlineNanos();
    enterState(new PassState.AwaitingMoves(moveDeadlineNanos));
    // A save or a read must not wait until a large tree that was moved in has been listed.
    return pending.hasChangeBefore(
        moveDeadlineNanos, isExhaustive() || now - moveDeadlineNanos < 0);
  }

  /**
   * Returns whether a reader's pass waits for another's sweep. With one sweep for each, concurrent
   * reads would starve each other and the crawl.
   */
  private boolean isAwaitingSharedSweep(PendingChanges pending) {
    isQueuedForSweep =
        kind == Kind.RECORD
            && inodeSearchCount == 0
            && !hasRechecks()
            && !findings.replacements.isEmpty()
            && pending.mayLackNotifications()
            && pending.getOpenPasses().stream()
                .anyMatch(other -> other.kind == Kind.RECORD && other.inodeSearchCount > 0);
    return isQueuedForSweep || (delegate != null && !delegate.isDone());
  }

  private void takeQueuedReplacements(List<Pass> passes) {
    for (Pass other : passes) {
      if (other.isQueuedForSweep) {
        findings.replacements.addAll(other.findings.replacements);
        other.findings.replacements.clear();
        other.isQueuedForSweep = false;
        other.delegate = this;
      }
    }
  }

  private long getMoveDeadlineNanos() {
    return switch (state) {
      case PassState.AwaitingMoves awaiting -> awaiting.deadlineNanos();
      case PassState.Deleting deleting -> deleting.deadlineNanos();
      case PassState.Listing _, PassState.Searching _, PassState.Done _ ->
          context.environment().getMonotonicNanos() + MOVE_WINDOW_NANOS;
    };
  }

  private void resumeSearch() {
    enterState(new PassState.Searching(context.environment().getMonotonicNanos()));
  }

  private void enterState(PassState next) {
    PassState current = state;
    state = current.transitionTo(next);
  }

  private boolean isExhaustive() {
    return isFull || kind == Kind.MOVES;
  }

  private boolean continueSearch(PendingChanges pending) {
    if (hasRechecks()) {
      if (recheckRoundCount++ < MAX_RECHECK_ROUNDS) {
        checker.checkFindings();
      } else {
        checker.deferFindings();
      }
      return true;
    }
    if (sweep != null && !sweep.isFinished()) {
      sweep.advance();
      return true;
    }
    if (!findings.replacements.isEmpty()) {
      boolean mayMissMoves =
          isFull ? !context.report().isFullyWatched() : pending.mayLackNotifications();
      if (mayMissMoves && (inodeSearchCount == 0 || isInodeSearchStale())) {
        if (kind == Kind.RECORD && inodeSearchCount == 0) {
          takeQueuedReplacements(pending.getOpenPasses());
        }
        searchReplacedInodes();
      } else {
        adoptMoveTargets(pending.getOpenPasses());
        resolver.resolveReplacements();
      }
      return true;
    }
    // No notification tells a reader's pass whether its entry was deleted or moved.
    boolean mayHaveMoved = isExhaustive() || (kind == Kind.RECORD && findings.hasMissing());
    if (sweep == null && mayHaveMoved && !context.report().isFullyWatched()) {
      sweep = new StampSweep(context, findings);
      return true;
    }
    return false;
  }

  /** An inode that has left a replaced name may be in a directory that was searched before. */
  private boolean isInodeSearchStale() {
    return inodeSearchCount < MAX_INODE_SEARCHES
        && hasReplacedMember()
        && findings.replacements.stream()
            .map(Findings.Replacement::entry)
            .anyMatch(entry -> {
              FileStatus current = context.tryReadStatus(entry.getPath());
              return current == null || current.identity() != entry.status().identity();
            });
  }

  private boolean hasReplacedMember() {
    return findings.replacements.stream()
        .anyMatch(found -> Records.isComponentMember(context.getSnapshot(), found.known()));
  }

  /** Copies the replacements in which other passes have found the inodes that this one lacks. */
  private void adoptMoveTargets(List<Pass> passes) {
    Map<Long, Findings.Replacement> othersByIdentity = new HashMap<>();
    passes.stream()
        .filter(other -> !other.equals(this))
        .flatMap(other -> other.findings.replacements.stream())
        .filter(this::isUnsettled)
        .forEach(found -> othersByIdentity.put(found.entry().status().identity(), found));
    for (int index = 0;
        index < findings.replacements.size() && !othersByIdentity.isEmpty();
        index++) {
      Baseline baseline = context.baselines().find(findings.replacements.get(index).known());
      Findings.Replacement target =
          baseline == null ? null : othersByIdentity.remove(baseline.identity());
      if (target != null) {
        findings.replacements.add(target);
      }
    }
  }

  /** A pass keeps {@code found} until its listings end, also if another pass has settled it. */
  private boolean isUnsettled(Findings.Replacement found) {
    Baseline baseline = context.baselines().find(found.known());
    return baseline == null || baseline.identity() != found.entry().status().identity();
  }

  /**
   * Looks for the previous inodes of replaced names, whose rename would otherwise pass for a save.
   * Notified saves are frequent, so only that of an annotated entry sweeps the whole volume.
   */
  private void searchReplacedInodes() {
    inodeSearchCount++;
    // A second listing of one Directory does not see the pending edits of the first as contested.
    context.batch().commit();
    if (kind != Kind.NOTIFIED || hasReplacedMember()) {
      sweep = new StampSweep(context, findings);
    }

    Set<VolumePath> listedPaths = new HashSet<>();
    findings.replacements.stream()
        .map(found -> found.entry().directory())
        .filter(directory -> listedPaths.add(directory.getPath()))
        .forEach(directory -> findings.listings.push(new Findings.Listing(directory, false)));
  }
}
