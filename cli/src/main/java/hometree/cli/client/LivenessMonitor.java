package hometree.cli.client;

import hometree.cli.output.CommandException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Aborts a request without a read timeout once its device answers no other request in time. */
final class LivenessMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  private final Thread thread;
  private volatile boolean hasTimedOut;

  /** {@code probe} sends a cheap request, and throws {@link CommandException} if that fails. */
  LivenessMonitor(HttpURLConnection connection, Runnable probe) {
    thread = Thread.ofPlatform().daemon().start(() -> probeUntilTimeout(connection, probe));
  }

  private void probeUntilTimeout(HttpURLConnection connection, Runnable probe) {
    try {
      do {
        Thread.sleep(PROBE_INTERVAL);
      } while (!isTimeout(probe));
    } catch (InterruptedException _) {
      return;
    }
    if (!Thread.interrupted()) {
      hasTimedOut = true;
      connection.disconnect();
    }
  }

  /** A refusal shows that the device runs, and an exit closes the monitored connection too. */
  private static boolean isTimeout(Runnable probe) {
    try {
      probe.run();
      return false;
    } catch (CommandException e) {
      return e.getCause() instanceof SocketTimeoutException;
    }
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
