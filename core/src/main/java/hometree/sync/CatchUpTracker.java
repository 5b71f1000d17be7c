package hometree.sync;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import hometree.sync.peer.Message.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the members that have nothing more for this device, for {@link
 * RollbackStatus#hasCaughtUpWith}. For the apply thread. See {@code journal/overload.md}.
 */
final class CatchUpTracker {
  private static final long MIN_SURVEY_INTERVAL_MILLIS = 1000;

  /** What a peer held at one moment. Its later changes cannot be ones that this device has lost. */
  private record Holdings(PeerSession peer, VersionVector vector, Status status) {
    static @Nullable Holdings of(PeerSession peer) {
      Status status = peer.findStatus();
      return status == null ? null : new Holdings(peer, peer.vector.getCompressed(), status);
    }

    /** A recovering peer may be loading a state transfer, which has no blockers. */
    boolean isCoveredBy(ReplicaSnapshot snapshot) {
      return snapshot.covers(vector)
          && (!status.isRecovering() || snapshot.covers(status.unappliedChanges()));
    }
  }

  /**
   * Asks all members at once. A recovering one may have passed a change on and then lost it, so its
   * answer counts only together with answers that the others gave during the same session.
   */
  private static final class Survey {
    final Map<PeerSession, CompletableFuture<Void>> replies = new HashMap<>();
    final Map<PeerSession, Holdings> answers = new HashMap<>();
  }

  private final Replica replica;
  private final RollbackStatus status;
  private final List<PeerSession> sessions;
  private final StatusExchange statusExchange;
  private final LinkDemand linkDemand;

  /** A target outlasts its session, because other members can supply it. */
  private final Map<DeviceId, Holdings> targets = new HashMap<>();

  private @Nullable Survey survey;
  private long nextSurveyMillis = Long.MIN_VALUE;
  private long forgetCount;

  CatchUpTracker(
      Replica replica,
      List<PeerSession> sessions,
      StatusExchange statusExchange,
      LinkDemand linkDemand) {
    this.replica = replica;
    status = replica.getRollbackStatus();
    this.sessions = sessions;
    this.statusExchange = statusExchange;
    this.linkDemand = linkDemand;
  }

  void update() {
    if (forgetCount != status.getForgetCount()) {
      forgetCount = status.getForgetCount();
      targets.clear();
      survey = null;
    }
    updateTargets();
    for (Holdings target : List.copyOf(targets.values())) {
      if (!status.hasCaughtUpWith(target.peer().device) && isCovered(target)) {
        Holdings current = Holdings.of(target.peer());
        markCaughtUp(current != null && isCovered(current) ? current : target);
        if (current != null) {
          targets.remove(target.peer().device);
        }
      }
    }
    if (!isRecoveringPeerAwaited()) {
      survey = null;
    } else if (survey == null) {
      startSurveyIfDue();
    } else {
      advanceSurvey(survey);
    }
  }

  private void updateTargets() {
    targets.values().removeIf(target -> target.peer().isEstablished() && !target.peer().isReady());
    for (PeerSession peer : sessions) {
      Holdings target = targets.get(peer.device);
      if (peer.isReady()
          && !status.hasCaughtUpWith(peer.device)
          && (target == null || target.peer().isClosed())) {
        targets.compute(peer.device, (_, _) -> Holdings.of(peer));
      }
    }
  }

  private List<PeerSession> listLinkedPeers() {
    return sessions.stream()
        .filter(peer -> peer.isEstablished() && !peer.getSourceId().isBundle())
        .toList();
  }

  private boolean isRecoveringPeerAwaited() {
    return listLinkedPeers().stream()
        .anyMatch(peer -> !peer.isReady() && status.listAwaitedMembers().contains(peer.device));
  }

  private void startSurveyIfDue() {
    long nowMillis = replica.environment.getMonotonicMillis();
    if (nowMillis < nextSurveyMillis) {
      return;
    }
    nextSurveyMillis = nowMillis + MIN_SURVEY_INTERVAL_MILLIS;
    linkDemand.awaitAllMembers();
    List<PeerSession> linked = listLinkedPeers();
    if (findUnaskedMembers(linked).isEmpty()) {
      Survey started = new Survey();
      linked.forEach(peer -> started.replies.put(peer, statusExchange.sendProbe(peer)));
      survey = started;
    }
  }

  private void advanceSurvey(Survey current) {
    if (!current.replies.keySet().stream().allMatch(PeerSession::isEstablished)) {
      survey = null;
      return;
    }
    current.replies.forEach((peer, reply) -> {
      if (reply.isDone()) {
        current.answers.computeIfAbsent(peer, Holdings::of);
      }
    });
    if (current.answers.size() == current.replies.size()
        && current.answers.values().stream().allMatch(this::isCovered)) {
      survey = null;
      // The answers may have named a member that was not asked.
      if (findUnaskedMembers(current.answers.keySet()).isEmpty()) {
        current.answers.values().forEach(this::markCaughtUp);
      }
    }
  }

  /** A recovering peer may be waiting for a member whose enrolment this device has lost. */
  private Set<DeviceId> findUnaskedMembers(Collection<PeerSession> askedPeers) {
    Set<DeviceId> members = new HashSet<>(status.listOtherMembers());
    askedPeers.forEach(peer -> members.addAll(peer.getKnownMembers()));
    members.removeAll(replica.getSnapshot().getHousehold().retiredDevices());
    members.remove(replica.getDeviceId());
    askedPeers.forEach(peer -> members.remove(peer.device));
    return members;
  }

  private boolean isCovered(Holdings holdings) {
    return holdings.isCoveredBy(replica.getSnapshot());
  }

  private void markCaughtUp(Holdings holdings) {
    List<Id> blockers =
        replica.getSnapshot().covers(holdings.status().unappliedChanges())
            ? List.of()
            : holdings.status().blockers();
    status.markCaughtUpWith(holdings.peer().device, blockers);
  }
}
