package hometree.sync;

import hometree.model.DeviceId;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members for which it does not suffice that changes are passed on: those that this
 * device must ask itself, and neighbors that pass nothing on. {@link #tick} is for the apply
 * thread, and the other methods are thread-safe.
 */
final class LinkDemand {
  /** A neighbor that lacks changes and stores none for this long has a full or blocked disk. */
  static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** How long {@link #awaitAllMembers} lasts. */
  private static final long REQUEST_LIFETIME_MILLIS = 60_000;

  /**
   * A neighbor has had {@code changeCount} changes from {@code startMillis} to {@code endMillis}.
   */
  private record Lag(long changeCount, long startMillis, long endMillis) {}

  private final Replica replica;
  private final List<PeerSession> sessions;
  private final Recovery recovery;
  private final Map<DeviceId, Lag> lags = new HashMap<>();
  private volatile Set<DeviceId> stalledPeers = Set.of();
  private volatile long requestEndMillis = Long.MIN_VALUE;

  LinkDemand(Replica replica, List<PeerSession> sessions, Recovery recovery) {
    this.replica = replica;
    this.sessions = sessions;
    this.recovery = recovery;
  }

  Set<DeviceId> getStalledPeers() {
    return stalledPeers;
  }

  Set<DeviceId> listAwaitedMembers() {
    Set<DeviceId> members = new HashSet<>(replica.getRollbackStatus().listAwaitedMembers());
    members.addAll(recovery.getAwaitedMembers());
    if (replica.environment.getMonotonicMillis() < requestEndMillis) {
      members.addAll(replica.getRollbackStatus().listOtherMembers());
    }
    return members;
  }

  void awaitAllMembers() {
    requestEndMillis = replica.environment.getMonotonicMillis() + REQUEST_LIFETIME_MILLIS;
  }

  void tick(long nowMillis) {
    VersionVector own = replica.getSnapshot().getVector();
    for (PeerSession peer : sessions) {
      Lag lag = lags.get(peer.device);
      // A peer whose apply thread is blocked sends no hello, on one link after another.
      long changeCount =
          lag == null || peer.isEstablished() ? peer.vector.getChangeCount() : lag.changeCount();
      if (peer.isEstablished() && peer.vector.covers(own)) {
        lags.remove(peer.device);
      } else if (lag == null || lag.changeCount() != changeCount || peer.getUnsentBytes() > 0) {
        lags.put(peer.device, new Lag(changeCount, nowMillis, nowMillis));
      } else {
        lags.put(peer.device, new Lag(changeCount, lag.startMillis(), nowMillis));
      }
    }
    lags.values().removeIf(lag -> nowMillis - lag.endMillis() > STALL_TIMEOUT_MILLIS);
    Set<DeviceId> stalled = new HashSet<>();
    lags.forEach((device, lag) -> {
      if (lag.endMillis() - lag.startMillis() >= STALL_TIMEOUT_MILLIS) {
        stalled.add(device);
      }
    });
    stalledPeers = Set.copyOf(stalled);
  }
}
