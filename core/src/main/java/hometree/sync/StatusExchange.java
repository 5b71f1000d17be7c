package hometree.sync;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.sync.peer.Message.Probe;
import hometree.sync.peer.Message.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends this device's status, probes silent links with it, and closes those that are dead. */
final class StatusExchange {
  /** {@code reply} completes with the peer's answer or with the end of its session. */
  private record PendingProbe(long sentAtMillis, CompletableFuture<Void> reply) {}

  /** Keeps an idle phone with 13 peers under 1 MB an hour. */
  private static final long IDLE_PROBE_MILLIS = 25_000;

  /** The silence after which a link is probed once something was sent on it. */
  private static final long ACTIVE_PROBE_MILLIS = 3000;

  private final Replica replica;
  private final List<PeerSession> sessions;
  private final Announcer announcer;
  private final Recovery recovery;
  private final StateTransfer transfer;

  /** By peer, oldest first. */
  private final Map<PeerSession, Queue<PendingProbe>> pendingProbes = new HashMap<>();

  private final Set<PeerSession> peersToldOfBlockers = new HashSet<>();

  StatusExchange(
      Replica replica,
      List<PeerSession> sessions,
      Announcer announcer,
      Recovery recovery,
      StateTransfer transfer) {
    this.transfer = transfer;
    this.replica = replica;
    this.sessions = sessions;
    this.announcer = announcer;
    this.recovery = recovery;
  }

  void checkLiveness(PeerSession peer, long nowMillis) {
    long receivedAtMillis = peer.failureDetector.getReceivedAtMillis();
    PendingProbe oldest = getPendingProbes(peer).peek();
    if (oldest != null) {
      if (peer.failureDetector.isDead(oldest.sentAtMillis(), nowMillis)) {
        peer.abort("no reply for " + (nowMillis - receivedAtMillis) / 1000 + " s");
      }
      return;
    }
    boolean isActive =
        announcer.getAnnouncedAtMillis(peer) > receivedAtMillis
            || peer.isStalled()
            || !peer.isEstablished();
    if (nowMillis - receivedAtMillis > (isActive ? ACTIVE_PROBE_MILLIS : IDLE_PROBE_MILLIS)) {
      var _ = sendProbe(peer);
    }
  }

  /** Returns a future that completes once {@code peer} has announced its vector or disconnected. */
  CompletableFuture<Void> sendProbe(PeerSession peer) {
    CompletableFuture<Void> reply = new CompletableFuture<>();
    getPendingProbes(peer).add(new PendingProbe(replica.environment.getMonotonicMillis(), reply));
    sendStatus(peer, Probe.REQUEST);
    return reply;
  }

  void handleProbe(PeerSession peer, Probe probe) {
    if (probe == Probe.REQUEST) {
      sendStatus(peer, Probe.REPLY);
    } else if (probe == Probe.REPLY && !getPendingProbes(peer).isEmpty()) {
      getPendingProbes(peer).remove().reply().complete(null);
    }
  }

  void removePeer(PeerSession peer) {
    getPendingProbes(peer).forEach(probe -> probe.reply().complete(null));
    pendingProbes.remove(peer);
    peersToldOfBlockers.remove(peer);
  }

  /** A recovering peer takes the vector that is announced before a status as its target. */
  void sendStatus(PeerSession peer, Probe probe) {
    announcer.announceVector(peer);
    peer.send(createStatus(peer, probe));
  }

  /** A peer that was told of pending batches may be waiting for them to be applied. */
  void reportAppliedBatches() {
    if (!peersToldOfBlockers.isEmpty() && replica.listBlockers(Status.MAX_BLOCKERS).isEmpty()) {
      sessions.stream()
          .filter(peersToldOfBlockers::contains)
          .forEach(peer -> sendStatus(peer, Probe.NONE));
    }
  }

  /** The caller must send the result to {@code peer}. */
  Status createStatus(PeerSession peer, Probe probe) {
    List<Id> blockers = replica.listBlockers(Status.MAX_BLOCKERS);
    if (blockers.isEmpty()) {
      peersToldOfBlockers.remove(peer);
    } else {
      peersToldOfBlockers.add(peer);
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return new Status(
        replica.environment.wallClockMillis().getAsLong(),
        recovery.isRecovering(),
        hasFastLink(),
        snapshot.getLeafHashSum(),
        snapshot.getChangeCount(),
        blockers,
        replica.getUnappliedChanges().join(transfer.getStagedVector()),
        recovery.isRecovering() ? List.copyOf(recovery.listKnownMembers()) : List.of(),
        probe);
  }

  /** Returns whether any open link has been fast. Thread-safe. */
  boolean hasFastLink() {
    return sessions.stream().anyMatch(peer -> peer.channel.wasFast());
  }

  private Queue<PendingProbe> getPendingProbes(PeerSession peer) {
    return pendingProbes.computeIfAbsent(peer, _ -> new ArrayDeque<>());
  }
}
