package hometree.content.peer;

import hometree.content.Deadline;
import hometree.content.ListedFile;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.content.peer.ConnectionPool.Response;
import hometree.content.peer.ParallelRequests.Attempt;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retry loop that finds a device to serve one file. It asks the owner for as long as the owner
 * is heard, and the other devices too once the owner has failed or is silent. Not thread-safe.
 */
public final class SourceSearch {
  /**
   * A request without a receipt is hedged on a new stream after this delay, which then doubles. The
   * first stream may be in TCP's retransmission backoff, or its handshake may have been lost.
   */
  private static final Duration INITIAL_HEDGE_DELAY = Duration.ofMillis(500);

  /** Added on a congested path. The first stream may still have taken a route that has failed. */
  private static final Duration CONGESTED_HEDGE_DELAY = Duration.ofSeconds(3);

  /** Timeouts are not counted, because {@link IdleTimeout} decides whether a device is silent. */
  private static final int MAX_FAILURES_PER_DEVICE = 3;

  private static final Logger LOG = LoggerFactory.getLogger(SourceSearch.class);

  private final ConnectionPool pool;
  private final Reachability reachability;
  private final ListedFile file;
  private final DeviceId owner;
  private final ReadDeadline deadline;
  private final Map<DeviceId, Integer> failureCounts = new HashMap<>();

  /** The devices that opened the file and then delivered no bytes. */
  private final Set<DeviceId> stalledDevices = new HashSet<>();

  /** Supplies the holders' deadline. It restarts after a stall while the owner is reachable. */
  private ReadDeadline holderSearchDeadline;

  private Duration hedgeDelay = INITIAL_HEDGE_DELAY;
  private Deadline hedgeDeadline = Deadline.after(INITIAL_HEDGE_DELAY);
  private boolean hasOwnerFailed;
  private boolean wasTransferInterrupted;
  private boolean hasHolderTimeEnded;
  private @Nullable String ownerRefusal;

  public SourceSearch(
      ConnectionPool pool, Reachability reachability, ListedFile file, ReadDeadline deadline) {
    this.pool = pool;
    this.reachability = reachability;
    this.file = file;
    this.owner = file.volume().host();
    this.deadline = deadline;
    holderSearchDeadline = deadline;
  }

  /** Returns the owner's result for {@code request}, which opens no file. */
  public byte[] fetchResult(PeerRequest request) {
    Response response = Objects.requireNonNull(runAttempts(request, false, () -> false));
    pool.releaseConnection(response.connection());
    return response.result();
  }

  /**
   * Returns the owner's response to {@code request}, or that of a holder of the listed version.
   *
   * @return null if the owner does not answer and {@code isCached} is true
   * @throws HometreeException if the owner answers that the file has changed or is gone, or naming
   *     the needed device or drive if none serves the file
   */
  @Nullable Response findSource(PeerRequest request, BooleanSupplier isCached) {
    return runAttempts(request, true, isCached);
  }

  /** Returns how long a stream on which {@code device} has opened the file may be silent. */
  Duration getStreamSilenceLimit(DeviceId device) {
    return device.equals(owner)
        ? Protocol.REFUSAL_TIMEOUT
        : holderSearchDeadline.getHolderSilenceLimit();
  }

  /** Like {@link #recordFailure}, for a stream on which {@code device} had opened the file. */
  void recordTransferFailure(DeviceId device, Throwable failure) {
    recordFailure(device, failure);
    wasTransferInterrupted |= device.equals(owner);
    if (failure instanceof SocketTimeoutException) {
      stalledDevices.add(device);
      IdleTimeout timeout = pool.createFallbackTimeout(owner, deadline);
      if (!isExcluded(owner)
          && pool.isReachable(owner)
          && !timeout.isExceeded()
          && timeout.getPathState() != PathState.BLACK_HOLE
          && !deadline.getBusyDeadline().hasPassed()) {
        holderSearchDeadline = ReadDeadline.startNow();
      } else {
        hasHolderTimeEnded = !device.equals(owner) && !deadline.allowsRetryOfHolder();
      }
    }
  }

  /**
   * Counts {@code failure} of a stream against {@code device}.
   *
   * @throws HometreeException if it is the owner's answer that the file has changed or is gone
   */
  private void recordFailure(DeviceId device, Throwable failure) {
    LOG.debug("device {} did not serve {}: {}", device, file.getKey(), failure.toString());
    switch (failure) {
      case SocketTimeoutException _ -> {
        pool.closeIdle(device);
        hasOwnerFailed |= device.equals(owner);
      }
      case IOException _ -> failureCounts.merge(device, 1, Integer::sum);
      case HometreeException refusal -> {
        failureCounts.put(device, MAX_FAILURES_PER_DEVICE);
        if (device.equals(owner)) {
          if (refusal.getCode() != ErrorCode.OWNER_UNREACHABLE) {
            throw refusal;
          }
          ownerRefusal = refusal.getMessage();
        }
      }
      default -> throw new IllegalStateException("cannot ask device " + device, failure);
    }
  }

  private @Nullable Response runAttempts(
      PeerRequest request, boolean usesHolders, BooleanSupplier isCached) {
    boolean isFallbackPending = usesHolders && !hasHolderTimeEnded;
    try (ParallelRequests requests = new ParallelRequests(pool)) {
      while (true) {
        if (!requests.hasDeferredResponse()) {
          askOwnerIfDue(requests, request);
        }
        if (isFallbackPending && isFallbackDue(requests)) {
          if (isCached.getAsBoolean()) {
            return null;
          }
          askHolders(requests);
          isFallbackPending = false;
        }
        if (!requests.hasPending(this::isAwaited)
            && (requests.hasDeferredResponse() || !isReconnectionAwaited())) {
          break;
        }
        Attempt attempt = requests.pollCompleted();
        if (attempt == null) {
          continue;
        }
        if (attempt.response().isCompletedExceptionally()) {
          hasOwnerFailed |= isToOwner(attempt);
          recordFailure(attempt.device(), attempt.response().exceptionNow());
        } else if (!stalledDevices.contains(attempt.device())) {
          return attempt.response().resultNow();
        } else {
          // A small reply does not show that a stalled device works, so any other is preferred.
          requests.deferResponse(attempt.response().resultNow());
        }
      }
      boolean allowsHolder =
          (isExcluded(owner) ? deadline : holderSearchDeadline).allowsRetryOfHolder();
      Response deferred =
          requests.takeDeferredResponse(device -> allowsHolder || device.equals(owner));
      if (deferred != null) {
        return deferred;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw reachability.createRefusal(file, ownerRefusal);
  }

  private void askOwnerIfDue(ParallelRequests requests, PeerRequest request) {
    IdleTimeout timeout = pool.createRefusalTimeout(owner, deadline);
    if (isExcluded(owner)
        || !pool.isReachable(owner)
        || timeout.isExceeded()
        || request.deadline().hasPassed()) {
      return;
    }
    if (!requests.hasPending(this::isToOwner)) {
      requests.startAttempt(request, timeout);
      hedgeDeadline = Deadline.after(hedgeDelay);
    } else if (isHedgeDue(timeout)
        && !requests.hasPending(attempt -> isToOwner(attempt) && attempt.receipt().isDone())) {
      pool.closeIdle(owner);
      requests.startAttempt(request.withoutRead(), timeout);
      hedgeDelay = hedgeDelay.multipliedBy(2);
      hedgeDeadline = Deadline.after(hedgeDelay);
    }
  }

  private boolean isHedgeDue(IdleTimeout timeout) {
    return hedgeDeadline
        .plus(timeout.getPathState() == PathState.CONGESTED ? CONGESTED_HEDGE_DELAY : Duration.ZERO)
        .hasPassed();
  }

  private boolean isFallbackDue(ParallelRequests requests) {
    return hasOwnerFailed
        || !requests.hasPending(this::isToOwner)
        || pool.createFallbackTimeout(owner, deadline).isExceeded()
        || isOwnersDiskBlocked();
  }

  /** The owner goes on waiting for a disk that counts as blocked, in case it is spinning up. */
  private boolean isOwnersDiskBlocked() {
    long dueNanos = deadline.getStartNanos() + Protocol.REFUSAL_TIMEOUT.toNanos();
    return hasRefusalTimeoutPassed()
        && reachability.isReportedAbsent(file.volumeId(), owner, dueNanos);
  }

  private void askHolders(ParallelRequests requests) {
    PeerRequest request =
        PeerRequest.ofOpenExact(file.getKey(), holderSearchDeadline.getHolderDeadline());
    for (DeviceId device : reachability.listReachableDevices()) {
      if (!device.equals(owner) && !isExcluded(device) && !request.deadline().hasPassed()) {
        // A holder has not been pinged yet, so its earlier silence does not count.
        requests.startAttempt(request, pool.createRefusalTimeout(device, ReadDeadline.startNow()));
      }
    }
  }

  /** Returns whether the owner, whose transfer broke off, may yet reconnect at another address. */
  private boolean isReconnectionAwaited() {
    return wasTransferInterrupted && !isExcluded(owner) && !hasRefusalTimeoutPassed();
  }

  private boolean hasRefusalTimeoutPassed() {
    return deadline.getElapsed().compareTo(Protocol.REFUSAL_TIMEOUT) >= 0;
  }

  private boolean isAwaited(Attempt attempt) {
    return attempt.response().isDone()
        || (isToOwner(attempt)
            ? !pool.createRefusalTimeout(owner, deadline).isExceeded()
            : !holderSearchDeadline.getHolderDeadline().hasPassed());
  }

  private boolean isToOwner(Attempt attempt) {
    return attempt.device().equals(owner);
  }

  private boolean isExcluded(DeviceId device) {
    return failureCounts.getOrDefault(device, 0) >= MAX_FAILURES_PER_DEVICE;
  }
}
