package hometree.replication;

import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replication.Message.Have;
import hometree.replication.Message.Push;
import hometree.store.log.Batch;
import java.util.Collection;
import java.util.List;

/**
 * Tells peers what this replica has committed.
 *
 * <p>If every device echoed every small change to every other, an edit would cost a number of
 * messages that is quadratic in the devices. Such announcements therefore wait for a tick, except
 * to a peer that depends on this device as a relay.
 */
final class Announcer {
  private static final int MAX_PUSH_BYTES = 2048;

  private static final long MIN_INTERVAL_MILLIS = 250;

  /** For this long after a peer asked for another device's changes, it is told of them at once. */
  private static final long RELAY_MILLIS = 10_000;

  private final Replica replica;
  private final Collection<PeerSession> sessions;

  Announcer(Replica replica, Collection<PeerSession> sessions) {
    this.replica = replica;
    this.sessions = sessions;
  }

  void announceCommit(List<Batch> localBatches, List<Batch> receivedBatches) {
    long now = replica.environment.getMonotonicMillis();
    boolean isBulk =
        receivedBatches.stream().anyMatch(batch -> batch.getByteCount() > MAX_PUSH_BYTES);
    for (PeerSession peer : sessions) {
      boolean isDelivered =
          localBatches.isEmpty()
              || (localBatches.size() == 1 && pushIfNext(peer, localBatches.getFirst()));
      if (isBulk || !isDelivered || peer.relayedAtMillis > now - RELAY_MILLIS) {
        announceVector(peer);
      }
    }
  }

  /** Sends the announcements that commits have postponed. */
  void tick(long nowMillis) {
    for (PeerSession peer : sessions) {
      if (nowMillis - peer.announcedAtMillis >= MIN_INTERVAL_MILLIS) {
        announceVector(peer);
      }
    }
  }

  /** Sends the entries that advanced since the last announcement to {@code peer}, if any. */
  void announceVector(PeerSession peer) {
    VersionVector vector = replica.getSnapshot().getVector();
    if (vector.equals(peer.announced)) {
      return;
    }
    VersionVector advanced =
        VersionVector.of(
            vector.getEntries().stream().filter(entry -> !peer.announced.covers(entry)).toList());
    peer.announced = vector;
    peer.announcedAtMillis = replica.environment.getMonotonicMillis();
    peer.send(new Have(advanced));
  }

  /**
   * Returns whether {@code batch} was pushed and {@code peer} has all that it needs to apply it.
   */
  private static boolean pushIfNext(PeerSession peer, Batch batch) {
    Id previous = new Id(batch.getFirst().stream(), batch.getFirst().sequence() - 1);
    if (batch.getByteCount() > MAX_PUSH_BYTES
        || !(peer.covers(previous) || peer.lastPushed.equals(previous))) {
      return false;
    }
    peer.lastPushed = batch.getLast();
    peer.send(new Push(batch));
    return peer.vector.covers(batch.getDependencies());
  }
}
