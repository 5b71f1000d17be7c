package hometree.scan.watch;

import hometree.scan.disk.FileName;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DirectoryTraits;
import hometree.scan.ignore.IgnoreFile;
import hometree.scan.ignore.IgnoreRules;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Collects change notifications in bounded memory until a pass takes them. Thread-safe. */
public final class DirtyPaths implements VolumeFileSystem.ChangeListener {
  /** Lets the steps of one save or rename arrive together. */
  private static final long DELAY_NANOS = Duration.ofMillis(25).toNanos();

  /** Replaces that delay once a file is closed: a temporary file is renamed at once, if at all. */
  private static final long CLOSE_DELAY_NANOS = 150_000;

  /** Each pass writes the marker, so a sustained load gets five passes a second. */
  private static final long PASS_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private static final int MAX_PASS_BURST = 8;

  /** Beyond this many names, directories are listed whole. */
  private static final int MAX_NAMES = 32_768;

  /** Beyond this many directories, the volume is rescanned. */
  private static final int MAX_DIRECTORIES = 65_536;

  /** What to examine in one directory. */
  public static final class Scope {
    private final Set<FileName> names = new HashSet<>();
    private boolean needsListing;

    public Set<FileName> getNames() {
      return Collections.unmodifiableSet(names);
    }

    public boolean needsListing() {
      return needsListing;
    }
  }

  /** What to examine by directory, and when the first of it was notified. */
  public record Changes(Map<VolumePath, Scope> scopes, long firstChangeNanos) {
    public static Changes ofPaths(List<VolumePath> paths, long nowNanos) {
      Map<VolumePath, Scope> scopes = new LinkedHashMap<>();
      for (VolumePath path : paths) {
        scopes.computeIfAbsent(path.getParent(), _ -> new Scope()).names.add(path.getName());
      }
      return new Changes(scopes, nowNanos);
    }
  }

  /** Whether a pass has started to search for the target of a move. */
  private enum MoveState {
    NOTIFIED,
    SEARCHING
  }

  private final UnstampedWrites unstampedWrites = new UnstampedWrites();
  private final NotifiedRemovals removals = new NotifiedRemovals();

  private final ScanEnvironment environment;
  private final Runnable onEarlierDeadline;
  private final WriteBackoff backoff = new WriteBackoff(this::addPath);

  /** The paths that were recently renamed to others, oldest first. */
  private final SequencedMap<VolumePath, MoveState> moveSources = new LinkedHashMap<>();

  private Map<VolumePath, Scope> scopes = new LinkedHashMap<>();
  private final AtomicInteger ignoreFileVersion = new AtomicInteger();
  private int nameCount;
  private boolean needsFullPass;
  private boolean hasMove;
  private boolean hasDroppedMoveSources;
  private boolean hasCompleteSave;
  private long firstChangeNanos;
  private long lastChangeNanos;
  private long nextPassNanos;

  /** Calls {@code onEarlierDeadline} when {@link #getDelayNanos} may have become shorter. */
  public DirtyPaths(ScanEnvironment environment, Runnable onEarlierDeadline) {
    this.environment = environment;
    this.onEarlierDeadline = onEarlierDeadline;
    nextPassNanos = environment.getMonotonicNanos() - MAX_PASS_BURST * PASS_INTERVAL_NANOS;
  }

  @Override
  public synchronized void onEntryChanged(VolumePath path) {
    backoff.removePath(path);
    addPath(path);
  }

  @Override
  public synchronized void onEntryDeleted(VolumePath path) {
    removals.addPath(path);
    onEntryChanged(path);
  }

  @Override
  public synchronized void onEntryMovedAway(VolumePath path) {
    removals.addPath(path);
    moveSources.putLast(path, MoveState.NOTIFIED);
    if (moveSources.size() > MAX_NAMES) {
      moveSources.pollFirstEntry();
      hasDroppedMoveSources = true;
    }
    onEntryChanged(path);
    hasMove = true;
  }

  @Override
  public synchronized void onFileWritten(VolumePath path) {
    unstampedWrites.addWrite(path);
    addWrite(path, false);
  }

  @Override
  public synchronized void onFileClosed(VolumePath path) {
    // After a move, the original may be set aside under a name that is about to be deleted.
    if (addWrite(path, true) && !hasMove && !hasCompleteSave) {
      hasCompleteSave = true;
      onEarlierDeadline.run();
    }
  }

  @Override
  public synchronized void onDirectoryOverflow(VolumePath directory) {
    getScope(directory).needsListing = true;
  }

  @Override
  public synchronized void onVolumeOverflow() {
    noteChange();
    needsFullPass = true;
  }

  public NotifiedRemovals getRemovals() {
    return removals;
  }

  public UnstampedWrites getUnstampedWrites() {
    return unstampedWrites;
  }

  /** Returns a number that changes with each notification about an ignore file. */
  public int getIgnoreFileVersion() {
    return ignoreFileVersion.get();
  }

  public synchronized boolean needsFullPass() {
    return needsFullPass;
  }

  public synchronized boolean isEmpty() {
    return scopes.isEmpty() && !needsFullPass;
  }

  /** Returns whether a change that was notified before {@code deadlineNanos} is not taken yet. */
  public synchronized boolean hasChangeBefore(long deadlineNanos) {
    return !isEmpty() && firstChangeNanos - deadlineNanos < 0;
  }

  /** Returns whether {@code path} was renamed to another, or may have been among too many moves. */
  public synchronized boolean isMoveSource(VolumePath path) {
    return hasDroppedMoveSources || moveSources.containsKey(path);
  }

  /** Returns whether a deletion of {@code path} has been notified, and no move from it. */
  public synchronized boolean isDeletedWithoutMove(VolumePath path) {
    return removals.containsPath(path) && !isMoveSource(path);
  }

  /**
   * Returns true once per notified move from {@code path}, which remains a move source during the
   * caller's search for the target. Otherwise removes {@code path} from the move sources.
   */
  public synchronized boolean tryStartMoveSearch(VolumePath path) {
    if (moveSources.replace(path, MoveState.NOTIFIED, MoveState.SEARCHING)) {
      return true;
    }
    moveSources.remove(path);
    return false;
  }

  /** Forgets the notified removals if none is left to take. Call it when no pass is open. */
  public synchronized void expireMoveSources() {
    if (isEmpty()) {
      moveSources.clear();
      removals.clearPaths();
      hasDroppedMoveSources = false;
    }
  }

  /** Returns the time until a change is due, or {@code Long.MAX_VALUE} if there is none. */
  public synchronized long getDelayNanos() {
    long now = environment.getMonotonicNanos();
    return Math.min(getPassDelayNanos(now), backoff.getDelayNanos(now));
  }

  /** Returns whether a full pass is due, and if so forgets that. */
  public synchronized boolean takeFullPassRequest() {
    boolean isRequested = needsFullPass && getPassDelayNanos(environment.getMonotonicNanos()) <= 0;
    needsFullPass &= !isRequested;
    return isRequested;
  }

  public synchronized boolean hasDueChanges() {
    long now = environment.getMonotonicNanos();
    backoff.checkDueFiles(now);
    return !scopes.isEmpty() && getPassDelayNanos(now) <= 0;
  }

  /** Returns the changes, due or not, and forgets them. */
  public synchronized Changes takeChanges() {
    long now = environment.getMonotonicNanos();
    Changes taken = new Changes(scopes, firstChangeNanos);
    dropScopes();
    nextPassNanos =
        now
            + PASS_INTERVAL_NANOS
            + Math.max(nextPassNanos - now, -MAX_PASS_BURST * PASS_INTERVAL_NANOS);
    return taken;
  }

  /** Exempts one pass from {@link #PASS_INTERVAL_NANOS}, for a request that waits for it. */
  public synchronized void allowExtraPass() {
    nextPassNanos -= PASS_INTERVAL_NANOS;
  }

  /** Makes no pass due within {@code delayNanos}. */
  public synchronized void postponePasses(long delayNanos) {
    long now = environment.getMonotonicNanos();
    nextPassNanos = now + Math.max(nextPassNanos - now, delayNanos);
  }

  /** Forgets everything, for a caller that is about to examine the whole volume or none of it. */
  public synchronized void clear() {
    dropScopes();
    needsFullPass = false;
  }

  private boolean addWrite(VolumePath path, boolean isClose) {
    long now = environment.getMonotonicNanos();
    long previousDelayNanos = backoff.getDelayNanos(now);
    boolean isAdded = backoff.addWrite(path, isClose, now);
    if (scopes.isEmpty() && backoff.getDelayNanos(now) < previousDelayNanos) {
      onEarlierDeadline.run();
    }
    return isAdded;
  }

  private void addPath(VolumePath path) {
    if (path.isRoot()) {
      onVolumeOverflow();
    } else if (!IgnoreRules.isMarkerDirectory(path.getName())) {
      if (path.getName().equals(IgnoreFile.NAME)) {
        ignoreFileVersion.incrementAndGet();
        addPath(path.getParent());
      }
      Scope scope = getScope(path.getParent());
      scope.needsListing |= DirectoryTraits.SIGNATURE_NAMES.contains(path.getName());
      if (nameCount >= MAX_NAMES) {
        scope.needsListing = true;
      } else if (scope.names.add(path.getName())) {
        nameCount++;
      }
    }
  }

  private long getPassDelayNanos(long now) {
    if (isEmpty()) {
      return Long.MAX_VALUE;
    }
    long delayNanos = firstChangeNanos + DELAY_NANOS - now;
    if (hasCompleteSave) {
      delayNanos = Math.min(delayNanos, lastChangeNanos + CLOSE_DELAY_NANOS - now);
    }
    return Math.max(delayNanos, nextPassNanos - now);
  }

  private Scope getScope(VolumePath directory) {
    noteChange();
    if (scopes.size() >= MAX_DIRECTORIES) {
      dropScopes();
      needsFullPass = true;
    }
    return scopes.computeIfAbsent(directory, _ -> new Scope());
  }

  private void dropScopes() {
    scopes = new LinkedHashMap<>();
    nameCount = 0;
  }

  private void noteChange() {
    lastChangeNanos = environment.getMonotonicNanos();
    if (isEmpty()) {
      firstChangeNanos = lastChangeNanos;
      hasMove = false;
      hasCompleteSave = false;
      onEarlierDeadline.run();
    }
  }
}
