package hometree.sync;

import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the members that have nothing more for this device, for {@link
 * RollbackStatus#hasCaughtUpWith}. For the apply thread. See {@code journal/overload.md}.
 */
final class CatchUpTracker {
  private static final long MIN_SURVEY_INTERVAL_MILLIS = 1000;

  /** What a peer held at one moment. Its later changes cannot be ones that this device has lost. */
  private record Holdings(VersionVector vector, List<Id> blockers) {
    static Holdings of(PeerSession peer) {
      return new Holdings(peer.vector.getCompressed(), peer.getBlockers());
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
  private final Map<PeerSession, Holdings> targets = new HashMap<>();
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
    if (survey == null) {
      startSurveyIfDue();
    } else {
      advanceSurvey(survey);
    }
  }

  private void startSurveyIfDue() {
    long nowMillis = replica.environment.getMonotonicMillis();
    if (nowMillis < nextSurveyMillis || sessions.stream().allMatch(PeerSession::isReady)) {
      return;
    }
    Set<DeviceId> awaited = status.listAwaitedMembers();
    List<PeerSession> linked =
        sessions.stream()
            .filter(peer -> peer.isEstablished() && !peer.getSourceId().isBundle())
            .toList();
    if (linked.stream().noneMatch(peer -> !peer.isReady() && awaited.contains(peer.device))) {
      return;
    }
    nextSurveyMillis = nowMillis + MIN_SURVEY_INTERVAL_MILLIS;
    linkDemand.awaitAllMembers();
    if (namesAllMembers(linked)) {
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
      if (namesAllMembers(List.copyOf(current.answers.keySet()))) {
        current.answers.forEach(this::markCaughtUp);
      }
    }
  }

  private boolean namesAllMembers(List<PeerSession> peers) {
    return peers.stream()
        .map(peer -> peer.device)
        .collect(Collectors.toSet())
        .containsAll(status.listOtherMembers());
  }

  private boolean isCovered(Holdings holdings) {
    return replica.getSnapshot().covers(holdings.vector());
  }

  private void markCaughtUp(PeerSession peer, Holdings holdings) {
    status.markCaughtUpWith(peer.device, holdings.blockers());
  }
}
