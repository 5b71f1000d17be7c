package hometree.content;

import hometree.model.DeviceId;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * Decides when a wait for {@code device} fails. One stream's silence is not enough, because on a
 * saturated link TCP's retransmission backoff stalls single connections for seconds.
 *
 * @param deadline after which the wait fails if the device has sent nothing, on any connection, for
 *     {@code maxSilence}
 * @param replyDeadline after which it also fails if the device has answered nothing that was sent
 *     within {@code maxSilence} plus {@link #REPLY_ALLOWANCE}. When only this device's packets are
 *     lost, the other's keep arriving for a second or more.
 */
record SilenceLimit(
    ContentPeers peers,
    DeviceId device,
    Deadline deadline,
    Deadline replyDeadline,
    Duration maxSilence) {
  /** How often a waiting thread must call {@link #checkDevice}. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  static final Duration REPLY_ALLOWANCE = Duration.ofMillis(600);

  /** Returns the limit for a wait that starts now. */
  static SilenceLimit startWait(ContentPeers peers, DeviceId device, Duration maxSilence) {
    return new SilenceLimit(
        peers,
        device,
        Deadline.after(maxSilence),
        Deadline.after(maxSilence.plus(REPLY_ALLOWANCE)),
        maxSilence);
  }

  /**
   * Returns the limit after which {@code device} is unreachable, but not before {@code deadline}.
   */
  static SilenceLimit ofRefusal(ContentPeers peers, DeviceId device, Deadline deadline) {
    return new SilenceLimit(peers, device, deadline, deadline, Protocol.REFUSAL_TIMEOUT);
  }

  boolean isExceeded() {
    return (deadline.hasPassed() && peers.getSilence(device).compareTo(maxSilence) >= 0)
        || (replyDeadline.hasPassed()
            && peers.getReplyAge(device).compareTo(maxSilence.plus(REPLY_ALLOWANCE)) >= 0);
  }

  /** Notes that the device has answered a request that was sent at {@code sentNanos}. */
  void recordReply(long sentNanos) {
    peers.recordReply(device, sentNanos);
  }

  /** Fails if the limit is exceeded, and otherwise asks the device to send something. */
  void checkDevice() throws SocketTimeoutException {
    if (isExceeded()) {
      throw new SocketTimeoutException(
          "device %s has not answered for %d ms".formatted(device, maxSilence.toMillis()));
    }
    peers.sendPing(device);
  }
}
