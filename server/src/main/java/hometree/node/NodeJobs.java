package hometree.node;

import hometree.content.MeteredLink;
import hometree.platform.Platform;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The background work of a device that belongs to no single service. */
record NodeJobs(
    StorageStage storage,
    PeerStage peers,
    VolumeStage volumes,
    ContentStage content,
    Scheduler scheduler,
    Resources resources) {
  /** How long peers have at most, after a start, to report that this disk was rolled back. */
  private static final Duration STARTUP_GRACE = Duration.ofSeconds(1);

  /** The last stage of a start: listens, dials and starts the periodic jobs. */
  void start() {
    // Peers must be gone before the services that answer them close.
    resources.add(peers.devices()::saveKnownMembers);
    resources.add(peers.transport());
    CompletableFuture<?> firstContacts =
        peers
            .transport()
            .start(
                new PeerHandler(
                    storage.replica(),
                    peers.engine(),
                    peers.gate(),
                    content.service(),
                    volumes.uploads(),
                    peers.invitations(),
                    peers.devices()));
    scheduler.startTimer(STARTUP_GRACE, () -> firstContacts.cancel(false));
    var _ = firstContacts.whenComplete((_, _) -> peers.engine().endStartupGrace());
    resources.add(peers.engine().startTimer());
    Job meteredCheck = resources.add(peers.meteredLink().startChecks(scheduler));
    try {
      resources.add(
          Platform.detectPlatform()
              .watchRoutes(() -> {
                peers.transport().handleRouteChange();
                meteredCheck.signalAfter(MeteredLink.SETTLE_DELAY);
              }));
    } catch (IOException e) {
      LoggerFactory.getLogger(NodeJobs.class)
          .info("routes are polled, because their notifications are denied: {}", e.getMessage());
    }
    startPeriodicJobs();
  }

  /** A backup's invitations must be closed durably before the evidence of the restore is gone. */
  void saveRestoreOutcome() {
    peers.invitations().closeExpiredInvitations();
    storage.restoreDetector().renewFile();
  }

  private void startPeriodicJobs() {
    startPolling("releasing a replaced index", new ReplacedIndexCollector(storage.replica()));
    PresencePublisher presence = new PresencePublisher(storage.replica());
    startPolling(
        "publishing this device's addresses",
        () -> {
          storage.directory().restoreReserve();
          peers.pause().createMissingFile();
          volumes.comparer().signal();
          peers.transport().refresh();
          presence.publishIfChanged(peers.transport().getAddresses());
          peers.devices().restoreOwnMemberRecord(storage.key().getPublicKey());
          storage.updateWarnings();
        });
    startPolling(
        "saving members and retirements",
        () -> {
          peers.devices().saveKnownMembers();
          peers.devices().recordMissingRetirements();
        });
    startPolling("closing expired invitations", this::saveRestoreOutcome);
    runAfterCommits(
        "publishing the time zone", new ZonePublisher(storage.replica())::publishOffsets);
    runAfterCommits(
        "converting folder edits of version 0.1.0", volumes.tree()::convertLegacyFolderEdits);
  }

  private void startPolling(String name, Runnable work) {
    resources.add(scheduler.createJob(name, WorkClass.BLOCKING, work)).startPolling();
  }

  /** Runs {@code work} soon after commits, once the replica is complete and accepts changes. */
  private void runAfterCommits(String name, Runnable work) {
    Job job =
        scheduler.createJob(
            name,
            WorkClass.MAINTENANCE,
            () -> {
              DeviceState state = peers.devices().getState();
              if (state == DeviceState.RECOVERING) {
                throw new CancellationException("the replica is recovering");
              }
              if (state.allows(Capability.RECORD)) {
                work.run();
              }
            });
    resources.add(job).signalAfter(Scheduler.POLL_INTERVAL);
    storage.replica().addListener(_ -> job.signalAfter(Scheduler.POLL_INTERVAL));
  }
}
