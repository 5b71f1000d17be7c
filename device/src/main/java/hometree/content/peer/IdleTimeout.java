package hometree.content.peer;

import hometree.content.ContentPeers;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.model.DeviceId;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;

/**
 * Ends a wait for {@code device}, by what the transport has received from it on any connection. One
 * stream's silence is not enough, because on a saturated link TCP's retransmission backoff stalls
 * single connections for seconds.
 *
 * @param deadline that of the waiting read; earlier silence does not count
 * @param maxSilence how long {@code device} may send nothing. It may answer nothing for {@link
 *     #REPLY_ALLOWANCE} longer: when only this device's packets are lost, the other's keep
 *     arriving.
 */
public record IdleTimeout(
    ContentPeers peers, DeviceId device, ReadDeadline deadline, Duration maxSilence) {
  /** How often a waiting thread must call {@link #checkDevice}. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  static final Duration REPLY_ALLOWANCE = Duration.ofMillis(600);

  /** How far stalls of this process extend {@code maxSilence}. A refusal stays within P2's 3 s. */
  private static final Duration STALL_ALLOWANCE = Duration.ofMillis(800);

  /** A process that has run for less than this may not have read the answer. */
  private static final Duration MIN_RUNNING_TIME = Duration.ofMillis(500);

  /** The first byte of a stream takes up to four round trips; the others are slack. */
  private static final int ROUND_TRIPS_PER_STREAM = 6;

  public boolean isExceeded() {
    return (hasLasted(peers.getSilence(device), maxSilence) && !isFirstStreamAwaited())
        || hasLasted(peers.getReplyAge(device), maxSilence.plus(REPLY_ALLOWANCE))
        // Small replies pass a black hole, so only the read's own progress counts there.
        || deadline.isBlackHoleFinal(
            getPathState() == PathState.BLACK_HOLE, maxSilence.plus(REPLY_ALLOWANCE));
  }

  PathState getPathState() {
    return peers.getPathState(device);
  }

  /** Notes that the device has answered a request that was sent at {@code sentNanos}. */
  void recordReply(long sentNanos) {
    peers.recordReply(device, sentNanos);
  }

  /** Fails if the timeout is exceeded, and otherwise asks the device to send something. */
  void checkDevice() throws SocketTimeoutException {
    if (isExceeded()) {
      throw new SocketTimeoutException(
          "device %s has not answered for %d ms".formatted(device, maxSilence.toMillis()));
    }
    peers.sendPing(device);
  }

  /**
   * Returns whether no stream has reached the device yet, but it answers pings so slowly that none
   * could have. The age of the newest answered ping is at least one round trip.
   */
  private boolean isFirstStreamAwaited() {
    Duration replyAge = peers.getReplyAge(device);
    Duration elapsed = deadline.getElapsed();
    return peers.getSilence(device).equals(ChronoUnit.FOREVER.getDuration())
        && replyAge.compareTo(elapsed) < 0
        && elapsed.compareTo(replyAge.multipliedBy(ROUND_TRIPS_PER_STREAM)) < 0;
  }

  private boolean hasLasted(Duration age, Duration limit) {
    Duration waited = Collections.min(List.of(deadline.getElapsed(), age));
    Duration running = peers.subtractStalls(waited);
    return running.compareTo(limit) >= 0
        || (waited.compareTo(maxSilence.plus(STALL_ALLOWANCE)) >= 0
            && running.compareTo(MIN_RUNNING_TIME) >= 0);
  }
}
