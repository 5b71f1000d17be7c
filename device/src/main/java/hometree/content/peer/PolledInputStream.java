package hometree.content.peer;

import hometree.content.ContentStream;
import hometree.content.PathState;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import org.jspecify.annotations.Nullable;

/** The input of a client's content stream, whose reads wait for as long as the device is heard. */
final class PolledInputStream extends FilterInputStream {
  /**
   * About 1.8 s, or three consecutive retransmissions. A new stream is then faster than TCP's
   * backoff, and a firewall may have dropped this one. It leaves time to report a change of the
   * file within 3 s.
   */
  private static final int MAX_POLL_COUNT = 18;

  /** About 0.5 s, which leaves most of the 3 s for other routes and for holders. */
  private static final int BLACK_HOLE_POLL_COUNT = 5;

  /** About 10 s. Abandoning a stream loses the part of a chunk that has crossed the link. */
  private static final int CONGESTED_POLL_COUNT = 100;

  private @Nullable IdleTimeout timeout;

  PolledInputStream(ContentStream stream) throws IOException {
    super(stream.getInput());
    stream.setReadTimeout(IdleTimeout.POLL_INTERVAL);
  }

  void setTimeout(IdleTimeout timeout) {
    this.timeout = timeout;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    for (int pollCount = 1; ; pollCount++) {
      try {
        return in.read(target, offset, length);
      } catch (SocketTimeoutException e) {
        if (timeout == null || pollCount >= getPollLimit(timeout.getPathState())) {
          throw e;
        }
        timeout.checkDevice();
      }
    }
  }

  private static int getPollLimit(PathState state) {
    return switch (state) {
      case NORMAL -> MAX_POLL_COUNT;
      case CONGESTED -> CONGESTED_POLL_COUNT;
      case BLACK_HOLE -> BLACK_HOLE_POLL_COUNT;
    };
  }
}
