package hometree.content;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/** A blocking duplex byte stream to one device, with Nagle's algorithm disabled. */
public interface ContentStream extends AutoCloseable {
  InputStream getInput();

  OutputStream getOutput();

  /**
   * Makes a read fail with {@link java.net.SocketTimeoutException} after {@code timeout}. The read
   * may be repeated, and loses no bytes.
   */
  void setReadTimeout(Duration timeout) throws IOException;

  /** Returns whether a new stream would take a better route. Call it as the stream is used. */
  default boolean isSuperseded() {
    return false;
  }

  /**
   * Returns the recent round trip of probes on this stream's route, and sends another if one is
   * due. The result is 0 before the first reply, and {@link Long#MAX_VALUE} if the route cannot be
   * probed. Never blocks.
   */
  default long probeRoundTripNanos() {
    return Long.MAX_VALUE;
  }

  /** Reports that requested content has not arrived in time, so that another route is tried. */
  default void reportStall() {}

  /** Fails pending reads and writes. Idempotent, and never waits for the other device. */
  @Override
  void close();
}
