package hometree.scan;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.diff.IdentityLookup;
import hometree.scan.diff.ScanContext;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.identity.IdentityMatcher;
import hometree.scan.read.ScannedDisks;
import hometree.scan.record.DiskEntry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link IdentityMatcher} shortly after the replica changes, and after each full pass. */
final class IdentityService implements IdentityLookup, AutoCloseable {
  private static final Duration DELAY = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final Replica replica;
  private final BooleanSupplier isRecovering;
  private final Map<Id, VolumeScanner> scanners;
  private final ScannedDisks disks;
  private final IdentityMatcher matcher;
  private final ScanEnvironment.Scheduler scheduler;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Consumer<ReplicaSnapshot> listener;

  IdentityService(
      Replica replica,
      ScanEnvironment environment,
      Map<Id, VolumeScanner> scanners,
      BooleanSupplier isRecovering) {
    this.replica = replica;
    this.scanners = scanners;
    this.isRecovering = isRecovering;
    disks = new ScannedDisks(replica, scanners);
    matcher = new IdentityMatcher(replica, disks, environment::getWallClockMillis);
    scheduler = environment.createScheduler("scan-identity");
    listener = _ -> scheduleRound(DELAY);
  }

  void start() {
    scheduleRound(DELAY);
    replica.addListener(listener);
  }

  /** Returns whether a change has not been examined yet, so that records may follow from it. */
  boolean isBehind() {
    return !disks.getVolumes().isEmpty() && !isRecovering.getAsBoolean() && matcher.isBehind();
  }

  @Override
  public AttachedDisks getDisks() {
    return disks;
  }

  void setDigestRequester(Consumer<Id> requester) {
    disks.setDigestRequester(requester);
    requestFullRound();
  }

  @Override
  public void requestFullRound() {
    matcher.requestFullRound();
    scheduleRound(DELAY);
  }

  @Override
  public void recheckOtherVolumes(Id volume, long identity) {
    scanners.forEach((otherVolume, scanner) -> {
      if (!otherVolume.equals(volume)
          && !scanner.getBaselines().findByIdentity(identity).isEmpty()) {
        scanner.recheckHardLinks(identity);
      }
    });
  }

  /** Writes, on the calling thread, the edges that a finished rescan supports. */
  void matchAfterRescan() {
    if (!disks.getVolumes().isEmpty() && matcher.processChanges(true)) {
      scheduleRound(DELAY);
    }
  }

  @Override
  public @Nullable Id findReturnedEntry(ScanContext context, DiskEntry entry) {
    return matcher.findReturnedEntry(
        context.volume(),
        context.fileSystem(),
        entry.directory().getPath(),
        entry.name(),
        entry.status());
  }

  @Override
  public void close() {
    replica.removeListener(listener);
    scheduler.close();
  }

  private void scheduleRound(Duration delay) {
    if (!disks.getVolumes().isEmpty() && isScheduled.compareAndSet(false, true)) {
      scheduler.schedule(
          delay, () -> replica.getJobMonitor().runJob("following moved files", this::runRound));
    }
  }

  private void runRound() {
    isScheduled.set(false);
    Duration nextDelay = RETRY_DELAY;
    try {
      boolean mustWait =
          isRecovering.getAsBoolean() || replica.environment.scheduler().getLoad().hasNewBacklog();
      nextDelay = mustWait || matcher.processChanges(false) ? DELAY : null;
    } finally {
      if (nextDelay != null) {
        scheduleRound(nextDelay);
      }
    }
  }
}
