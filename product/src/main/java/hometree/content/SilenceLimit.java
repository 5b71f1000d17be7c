package hometree.content;

import hometree.model.DeviceId;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * Decides when a wait for {@code device} fails: once {@code deadline} has passed and the device has
 * sent nothing, on any connection, for {@code maxSilence}. One stream's silence is not enough,
 * because on a saturated link TCP's retransmission backoff stalls single connections for seconds.
 */
record SilenceLimit(ContentPeers peers, DeviceId device, Deadline deadline, Duration maxSilence) {
  /** How often a waiting thread must call {@link #checkDevice}. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Returns the limit for a wait that starts now. */
  static SilenceLimit startWait(ContentPeers peers, DeviceId device, Duration maxSilence) {
    return new SilenceLimit(peers, device, Deadline.after(maxSilence), maxSilence);
  }

  boolean isExceeded() {
    return deadline.hasPassed() && peers.getSilence(device).compareTo(maxSilence) >= 0;
  }

  /** Fails if the limit is exceeded, and otherwise asks the device to send something. */
  void checkDevice() throws SocketTimeoutException {
    if (isExceeded()) {
      throw new SocketTimeoutException(
          "device %s has sent nothing for %d ms".formatted(device, maxSilence.toMillis()));
    }
    peers.sendPing(device);
  }
}
