package hometree.sync;

import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the members that have nothing more for this device, for {@link
 * RollbackStatus#hasCaughtUpWith}. For the apply thread. See {@code journal/overload.md}.
 */
final class CatchUpTracker {
  /** What a peer held at one moment. Its later changes cannot be ones that this device has lost. */
  private record Holdings(VersionVector vector, List<Id> blockers) {
    static Holdings of(PeerSession peer) {
      return new Holdings(peer.vector.getCompressed(), peer.getBlockers());
    }
  }

  private final Replica replica;
  private final RollbackStatus status;
  private final List<PeerSession> sessions;
  private final Map<PeerSession, Holdings> targets = new HashMap<>();
  private long forgetCount;

  CatchUpTracker(Replica replica, List<PeerSession> sessions) {
    this.replica = replica;
    status = replica.getRollbackStatus();
    this.sessions = sessions;
  }

  void update() {
    if (forgetCount != status.getForgetCount()) {
      forgetCount = status.getForgetCount();
      targets.clear();
    }
    targets.keySet().removeIf(peer -> !peer.isReady() || status.hasCaughtUpWith(peer.device));
    for (PeerSession peer : sessions) {
      if (peer.isReady() && !status.hasCaughtUpWith(peer.device)) {
        Holdings target = targets.computeIfAbsent(peer, Holdings::of);
        if (isCovered(target)) {
          targets.remove(peer);
          Holdings current = Holdings.of(peer);
          markCaughtUp(peer, isCovered(current) ? current : target);
        }
      }
    }
  }

  private boolean isCovered(Holdings holdings) {
    return replica.getSnapshot().covers(holdings.vector());
  }

  private void markCaughtUp(PeerSession peer, Holdings holdings) {
    status.markCaughtUpWith(peer.device, holdings.blockers());
  }
}
