package hometree.content.peer;

import hometree.content.Deadline;
import hometree.content.ListedFile;
import hometree.content.ReadDeadline;
import hometree.content.peer.ConnectionPool.Response;
import hometree.content.peer.ParallelRequests.FirstChunk;
import hometree.content.peer.ParallelRequests.Outcome;
import hometree.content.peer.Protocol.FrameType;
import hometree.content.peer.SearchPolicy.Decision;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a device to serve one file, by running the attempts that a {@link SearchPolicy} asks for.
 * An instance returns one result. Not thread-safe.
 */
public final class SourceSearch {
  private static final Logger LOG = LoggerFactory.getLogger(SourceSearch.class);

  private final ConnectionPool pool;
  private final Reachability reachability;
  private final ListedFile file;
  private final DeviceId owner;
  private final ReadDeadline deadline;
  private final SearchPolicy policy;
  private @Nullable String ownerRefusal;

  public SourceSearch(
      ConnectionPool pool, Reachability reachability, ListedFile file, ReadDeadline deadline) {
    this.pool = pool;
    this.reachability = reachability;
    this.file = file;
    this.owner = file.volume().host();
    this.deadline = deadline;
    policy = pool.createSearchPolicy(owner, deadline);
  }

  /** Returns the owner's result for {@code request}, which opens no file. */
  public byte[] fetchResult(PeerRequest request) {
    Response response =
        Objects.requireNonNull(
            new Requests(request, /* usesHolders= */ false, null, () -> false).awaitResponse());
    pool.releaseConnection(response.connection());
    return response.result();
  }

  /**
   * Returns the owner's response to {@code request}, or that of a holder of the listed version.
   *
   * @param position where the caller will read. Unless that is at or beyond the file's end, a
   *     response to {@code OPEN_EXACT}, and so every holder's, has the chunk at that position.
   * @return null if the owner does not answer and {@code isCached} is true
   * @throws HometreeException if the owner answers that the file has changed or is gone, or naming
   *     the needed device or drive if none serves the file
   */
  @Nullable Response findSource(PeerRequest request, long position, BooleanSupplier isCached) {
    FirstChunk chunk =
        position < file.getKey().size() ? new FirstChunk(file.getKey(), position) : null;
    return new Requests(request, /* usesHolders= */ true, chunk, isCached).awaitResponse();
  }

  /**
   * Notes the failure of the stream on which {@code device} was sending the file.
   *
   * @throws HometreeException if it is the owner's answer that the file has changed or is gone
   */
  void recordTransferFailure(DeviceId device, Exception failure) {
    handleFailure(device, failure);
    policy.recordTransferFailure(device, failure);
  }

  private void handleFailure(DeviceId device, Exception failure) {
    LOG.debug("device {} did not serve {}: {}", device, file.getKey(), failure.toString());
    if (failure instanceof SocketTimeoutException) {
      pool.closeIdle(device);
    } else if (failure instanceof HometreeException refusal && device.equals(owner)) {
      if (refusal.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        throw refusal;
      }
      ownerRefusal = refusal.getMessage();
    }
  }

  private final class Requests implements SearchPolicy.Actions {
    private final ParallelRequests attempts = new ParallelRequests(pool);
    private final PeerRequest request;
    private final boolean usesHolders;
    private final @Nullable FirstChunk chunk;
    private final BooleanSupplier isCached;

    Requests(
        PeerRequest request,
        boolean usesHolders,
        @Nullable FirstChunk chunk,
        BooleanSupplier isCached) {
      this.request = request;
      this.usesHolders = usesHolders;
      this.chunk = chunk;
      this.isCached = isCached;
    }

    @Nullable Response awaitResponse() {
      try (attempts) {
        while (true) {
          Decision decision = policy.advanceSearch(this, request.deadline());
          if (decision == Decision.USE_CACHE) {
            return null;
          }
          // An answer that arrived while this thread was paused still counts.
          Outcome outcome =
              decision == Decision.WAIT ? attempts.awaitOutcome() : attempts.pollOutcome();
          if (outcome == null && decision == Decision.REFUSE) {
            break;
          }
          if (outcome != null && !outcome.response().isCompletedExceptionally()) {
            return outcome.response().resultNow();
          }
          if (outcome != null) {
            recordFailure(outcome.attempt(), outcome.response().exceptionNow());
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      throw reachability.createRefusal(file, ownerRefusal);
    }

    @Override
    public void startAttempt(Attempt attempt) {
      if (!attempt.getDevice().equals(owner)) {
        Deadline openDeadline = Deadline.after(Protocol.REFUSAL_TIMEOUT);
        attempts.startAttempt(attempt, PeerRequest.ofOpenExact(file.getKey(), openDeadline), chunk);
        return;
      }
      if (attempt.isHedge()) {
        pool.closeIdle(owner);
      }
      attempts.startAttempt(
          attempt,
          attempt.isHedge() ? request.withoutRead() : request,
          request.type() == FrameType.OPEN_EXACT ? chunk : null);
    }

    @Override
    public List<DeviceId> listHolders() {
      return usesHolders ? reachability.listReachableDevices() : List.of();
    }

    @Override
    public boolean isCached() {
      return isCached.getAsBoolean();
    }

    /** The owner goes on waiting for a disk that counts as blocked, in case it is spinning up. */
    @Override
    public boolean isOwnersDiskBlocked() {
      long dueNanos = deadline.getStartNanos() + Protocol.REFUSAL_TIMEOUT.toNanos();
      return usesHolders && reachability.isReportedAbsent(file.volumeId(), owner, dueNanos);
    }

    private void recordFailure(Attempt attempt, Throwable cause) {
      if (!(cause instanceof IOException || cause instanceof HometreeException)) {
        throw new IllegalStateException("cannot ask device " + attempt.getDevice(), cause);
      }
      handleFailure(attempt.getDevice(), (Exception) cause);
      policy.recordFailure(attempt, (Exception) cause);
    }
  }
}
