package hometree.content.peer;

import hometree.content.ContentPeers;
import hometree.content.Deadline;
import hometree.content.OwnerBehindException;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.content.peer.Attempt.Stage;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whom a read asks, and when it is refused. It uses no socket, thread or system clock, and
 * never blocks, so no slow stream can delay a refusal. Not thread-safe.
 *
 * <p>Each reason to wait expires within 2.6 s of the request or of the owner's last sign of life.
 * The exception is a holder that has opened the file and waits for its disk. Conversely, an owner
 * that is heard is asked until it refuses, or its streams keep failing. See {@code
 * journal/refusal-deadline.md}.
 */
final class SearchPolicy {
  /**
   * A request without a receipt is hedged on a new stream after this delay, which then doubles. The
   * first stream may be in TCP's retransmission backoff, or its handshake may have been lost.
   */
  private static final Duration INITIAL_HEDGE_DELAY = Duration.ofMillis(500);

  /** Added on a congested path. The first stream may still have taken a route that has failed. */
  private static final Duration CONGESTED_HEDGE_DELAY = Duration.ofSeconds(3);

  /** Timeouts are not counted, because {@link IdleTimeout} decides whether a device is silent. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** The interval between attempts to an owner whose streams fail, except for the first few. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofSeconds(1);

  enum Decision {
    WAIT,
    USE_CACHE,
    REFUSE
  }

  /** The effects of a search. None may wait for another device. */
  interface Actions {
    /** Runs {@code attempt}. Its failure is passed to {@link #recordFailure}. */
    void startAttempt(Attempt attempt);

    /** Returns the reachable devices that may be asked for a copy. */
    List<DeviceId> listHolders();

    boolean isCached();

    /** Returns whether the owner has reported, after the refusal timeout, that the disk blocks. */
    boolean isOwnersDiskBlocked();
  }

  private final ContentPeers peers;
  private final DeviceId owner;
  private final ReadDeadline deadline;
  private final IdleTimeout ownerTimeout;
  private final List<Attempt> pendingAttempts = new ArrayList<>();
  private final Set<DeviceId> refusingDevices = new HashSet<>();
  private final Map<DeviceId, Integer> holderFailureCounts = new HashMap<>();

  // Instants, as the elapsed time of the read.
  private final List<Duration> recentOwnerFailureTimes = new ArrayList<>();
  private Duration ownerAttemptTime = Duration.ZERO;

  private Duration hedgeDelay = INITIAL_HEDGE_DELAY;
  private boolean hasOwnerJustFailed;
  private boolean isOwnerCatchingUp;
  private boolean wasFallbackDue;
  private boolean wasTransferInterrupted;

  SearchPolicy(ContentPeers peers, DeviceId owner, ReadDeadline deadline) {
    this.peers = peers;
    this.owner = owner;
    this.deadline = deadline;
    ownerTimeout = new IdleTimeout(peers, owner, deadline, Protocol.REFUSAL_TIMEOUT);
  }

  /**
   * Starts the attempts that are due. Call it after each failure, and every {@link
   * IdleTimeout#POLL_INTERVAL}.
   *
   * @param busyDeadline until when the owner may be asked
   */
  Decision advanceSearch(Actions actions, Deadline busyDeadline) {
    expireOwnerFailures();
    boolean mayAskOwner =
        !busyDeadline.hasPassed()
            && !refusingDevices.contains(owner)
            && peers.isReachable(owner)
            && !ownerTimeout.isExceeded();
    if (mayAskOwner) {
      askOwnerIfDue(actions);
    }
    boolean isFallbackDue = isFallbackDue(actions);
    if (hasOwnerJustFailed || (isFallbackDue && !wasFallbackDue)) {
      if (actions.isCached()) {
        return Decision.USE_CACHE;
      }
      askHolders(actions);
    }
    hasOwnerJustFailed = false;
    wasFallbackDue = isFallbackDue;
    return pendingAttempts.stream().anyMatch(this::isAwaited)
            || isReconnectionAwaited()
            || (mayAskOwner && !haveOwnersStreamsFailed())
        ? Decision.WAIT
        : Decision.REFUSE;
  }

  /** A {@link HometreeException} as {@code failure} is the device's answer. */
  void recordFailure(Attempt attempt, Exception failure) {
    pendingAttempts.remove(attempt);
    countFailure(attempt.getDevice(), failure);
  }

  /** Like {@link #recordFailure}, for the stream on which {@code device} was sending the file. */
  void recordTransferFailure(DeviceId device, Exception failure) {
    wasTransferInterrupted = device.equals(owner);
    countFailure(device, failure);
    // The first reconnection after a closed stream usually works, and needs no holder.
    hasOwnerJustFailed &= failure instanceof SocketTimeoutException;
  }

  private void countFailure(DeviceId device, Exception failure) {
    hasOwnerJustFailed |= device.equals(owner);
    if (failure instanceof SocketTimeoutException) {
      return;
    }
    if (failure instanceof OwnerBehindException
        && device.equals(owner)
        && deadline.isRefusalDue()) {
      // It is too late for a prompt refusal, and the owner will serve the file within P4's 60 s.
      isOwnerCatchingUp = true;
    } else if (failure instanceof HometreeException) {
      refusingDevices.add(device);
    } else if (device.equals(owner)) {
      recentOwnerFailureTimes.add(deadline.getElapsed());
    } else if (holderFailureCounts.merge(device, 1, Integer::sum) >= MAX_FAILURE_COUNT) {
      refusingDevices.add(device);
    }
  }

  private void expireOwnerFailures() {
    // Failures belong together only while they keep coming, and no stream has reached the owner.
    if (hasOwnersReceipt()
        || (!recentOwnerFailureTimes.isEmpty()
            && hasTimedOutSince(recentOwnerFailureTimes.getLast()))) {
      recentOwnerFailureTimes.clear();
    }
  }

  private void askOwnerIfDue(Actions actions) {
    if (hasOwnerAttempt(attempt -> attempt.getStage() == Stage.QUEUED)) {
      ownerAttemptTime = deadline.getElapsed();
      return;
    }
    boolean isHedge = hasPendingAttempt(owner);
    Duration age = getAge(ownerAttemptTime);
    // A stalled process has delayed its pending attempt itself.
    if ((isHedge ? peers.subtractStalls(age) : age).compareTo(getOwnerAttemptInterval(isHedge)) < 0
        || hasOwnersReceipt()) {
      return;
    }
    if (isHedge && !hasLatestOwnerAttemptFailed()) {
      hedgeDelay = hedgeDelay.multipliedBy(2);
    }
    ownerAttemptTime = deadline.getElapsed();
    startAttempt(new Attempt(ownerTimeout, isHedge), actions);
  }

  private Duration getOwnerAttemptInterval(boolean isHedge) {
    if (isOwnerFailing() || (isHedge && hasLatestOwnerAttemptFailed())) {
      return RETRY_INTERVAL;
    }
    if (!isHedge) {
      return isOwnerCatchingUp ? CATCH_UP_POLL_INTERVAL : Duration.ZERO;
    }
    return ownerTimeout.getPathState() == PathState.CONGESTED
        ? hedgeDelay.plus(CONGESTED_HEDGE_DELAY)
        : hedgeDelay;
  }

  private boolean isFallbackDue(Actions actions) {
    return !hasPendingAttempt(owner)
        || new IdleTimeout(peers, owner, deadline, Protocol.SILENCE_TIMEOUT).isExceeded()
        || (hasTimedOutSince(Duration.ZERO)
            && (ownerTimeout.getPathState() == PathState.BLACK_HOLE
                || actions.isOwnersDiskBlocked()));
  }

  private void askHolders(Actions actions) {
    List<DeviceId> holders = actions.listHolders();
    // The first call fixes the deadline. After it, a holder can still answer before the owner.
    if (holders.isEmpty()
        || (deadline.getHolderDeadline().hasPassed() && !hasPendingAttempt(owner))) {
      return;
    }
    for (DeviceId device : holders) {
      if (!device.equals(owner)
          && !refusingDevices.contains(device)
          && !hasPendingAttempt(device)) {
        // A holder has not been pinged yet, so its earlier silence does not count.
        IdleTimeout timeout =
            new IdleTimeout(peers, device, deadline.startAnother(), Protocol.REFUSAL_TIMEOUT);
        startAttempt(new Attempt(timeout, /* isHedge= */ false), actions);
      }
    }
  }

  private void startAttempt(Attempt attempt, Actions actions) {
    pendingAttempts.add(attempt);
    actions.startAttempt(attempt);
  }

  private boolean isAwaited(Attempt attempt) {
    if (attempt.getDevice().equals(owner)) {
      return !ownerTimeout.isExceeded()
          && !refusingDevices.contains(owner)
          && !haveOwnersStreamsFailed();
    }
    return !deadline.getHolderDeadline().hasPassed()
        || (attempt.getStage() == Stage.OPENED
            && (!deadline.isRefusalDue() || attempt.getTimeout().deadline().isSourceBusy()));
  }

  /** Returns whether the owner, whose transfer broke off, may yet reconnect at another address. */
  private boolean isReconnectionAwaited() {
    return wasTransferInterrupted
        && !refusingDevices.contains(owner)
        && !hasTimedOutSince(Duration.ZERO);
  }

  /** Several streams fail together when their route ends, so their count alone is no verdict. */
  private boolean haveOwnersStreamsFailed() {
    return isOwnerFailing()
        && getAge(recentOwnerFailureTimes.getFirst()).compareTo(Protocol.SILENCE_TIMEOUT) >= 0;
  }

  private boolean isOwnerFailing() {
    return recentOwnerFailureTimes.size() >= MAX_FAILURE_COUNT;
  }

  private boolean hasLatestOwnerAttemptFailed() {
    return !recentOwnerFailureTimes.isEmpty()
        && recentOwnerFailureTimes.getLast().compareTo(ownerAttemptTime) > 0;
  }

  private boolean hasOwnersReceipt() {
    return hasOwnerAttempt(Attempt::hasReceipt);
  }

  private boolean hasOwnerAttempt(Predicate<Attempt> condition) {
    return pendingAttempts.stream()
        .anyMatch(attempt -> attempt.getDevice().equals(owner) && condition.test(attempt));
  }

  private boolean hasPendingAttempt(DeviceId device) {
    return pendingAttempts.stream().anyMatch(attempt -> attempt.getDevice().equals(device));
  }

  private boolean hasTimedOutSince(Duration time) {
    return getAge(time).compareTo(Protocol.REFUSAL_TIMEOUT) >= 0;
  }

  private Duration getAge(Duration time) {
    return deadline.getElapsed().minus(time);
  }
}
