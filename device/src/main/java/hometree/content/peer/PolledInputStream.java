package hometree.content.peer;

import hometree.content.ContentStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The input of a client's content stream, whose reads wait for as long as the device is heard. */
final class PolledInputStream extends FilterInputStream {
  /**
   * About 1.8 s, or three consecutive retransmissions. A new stream is then faster than TCP's
   * backoff, and a firewall may have dropped this one. It leaves time to report a change of the
   * file within 3 s.
   */
  private static final int MAX_POLL_COUNT = 18;

  private @Nullable IdleTimeout timeout;
  private int maxPollCount = MAX_POLL_COUNT;

  PolledInputStream(ContentStream stream) throws IOException {
    super(stream.getInput());
    stream.setReadTimeout(IdleTimeout.POLL_INTERVAL);
  }

  void setTimeout(IdleTimeout timeout) {
    setTimeout(timeout, Protocol.REFUSAL_TIMEOUT);
  }

  /** {@code maxSilence} can only shorten how long this one stream may be silent. */
  void setTimeout(IdleTimeout timeout, Duration maxSilence) {
    this.timeout = timeout;
    maxPollCount = Math.clamp(maxSilence.dividedBy(IdleTimeout.POLL_INTERVAL), 1, MAX_POLL_COUNT);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    for (int pollCount = 1; ; pollCount++) {
      try {
        return in.read(target, offset, length);
      } catch (SocketTimeoutException e) {
        if (timeout == null || pollCount == maxPollCount) {
          throw e;
        }
        timeout.checkDevice();
      }
    }
  }
}
