package hometree.sync;

import hometree.replica.Compactor;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.replica.SalvageScheduler;
import hometree.replica.StreamDirectory;
import hometree.sync.peer.Message.Probe;
import java.util.List;

/**
 * Decides when a device that has started or recovered may serve clients, and salvages after that.
 */
final class Readiness {
  private static final long HEADER_WAIT_MILLIS = 500;

  private final Replica replica;
  private final Environment environment;
  private final List<PeerSession> sessions;
  private final Recovery recovery;
  private final VectorExpander expander;
  private final StatusExchange statusExchange;
  private final CatchUpTracker catchUps;
  private final SalvageScheduler salvageScheduler;
  private volatile boolean isInStartupGrace = true;
  private long graceDeadlineMillis = Long.MAX_VALUE;
  private boolean wasRecovering;

  Readiness(
      Replica replica,
      List<PeerSession> sessions,
      StreamDirectory directory,
      Recovery recovery,
      VectorExpander expander,
      StatusExchange statusExchange,
      LinkDemand linkDemand,
      Compactor compactor) {
    this.replica = replica;
    this.environment = replica.environment;
    this.sessions = sessions;
    this.recovery = recovery;
    this.expander = expander;
    this.statusExchange = statusExchange;
    catchUps = new CatchUpTracker(replica, sessions, statusExchange, linkDemand);
    wasRecovering = recovery.isRecovering();
    salvageScheduler = new SalvageScheduler(replica, directory, compactor::requestCheckpoint);
    // A commit may supply what an orphaned batch waits for.
    replica.addListener(_ -> salvageIfDue());
  }

  /** Thread-safe. */
  boolean isInStartupGrace() {
    return isInStartupGrace;
  }

  /** Thread-safe. */
  boolean isSalvaging() {
    return salvageScheduler.isFirstPassDue();
  }

  /** See {@link SyncEngine#endStartupGrace}. */
  void endStartupGrace() {
    graceDeadlineMillis = environment.getMonotonicMillis() + HEADER_WAIT_MILLIS;
    checkStartupGrace();
  }

  /** A stream that this device wrote and lost is recognized only by its header. */
  void checkStartupGrace() {
    if (sessions.stream().anyMatch(peer -> peer.isReady() && !expander.isAwaitingHeaders(peer))) {
      replica.getRollbackStatus().markKnown();
    }
    catchUps.update();
    replica.getRollbackStatus().update();
    if (isInStartupGrace && graceDeadlineMillis != Long.MAX_VALUE) {
      // The first frame of a busy peer is a pong, and its hello follows.
      isInStartupGrace =
          environment.getMonotonicMillis() < graceDeadlineMillis
              && sessions.stream()
                  .anyMatch(peer -> !peer.isEstablished() || expander.isAwaitingHeaders(peer));
    }
  }

  void updateRecovery() {
    recovery.update();
    if (wasRecovering && !recovery.isRecovering()) {
      if (sessions.stream()
          .anyMatch(peer ->
              peer.getSourceId().isBundle() && !peer.device.equals(replica.getDeviceId()))) {
        replica.getRollbackStatus().markRecoveredByBundle();
      }
      sessions.forEach(peer -> statusExchange.sendStatus(peer, Probe.NONE));
    }
    wasRecovering = recovery.isRecovering();
  }

  /** Salvages what is still orphaned once peers have supplied all that they can. */
  void salvageIfDue() {
    if (!recovery.isRecovering()) {
      salvageScheduler.startNextStep();
    }
  }
}
