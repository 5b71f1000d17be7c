package hometree.cli.command;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a long-running command wait for SIGINT or SIGTERM, and delays the exit until it is closed.
 */
final class ShutdownSignal implements AutoCloseable {
  /** Saved changes are already durable, so a stuck shutdown is abandoned. */
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final CompletableFuture<Boolean> signalled = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  ShutdownSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayExit, "shutdown"));
  }

  void awaitSignal() {
    signalled.join();
  }

  /** Returns whether a signal arrived within {@code timeout}. */
  boolean awaitSignal(Duration timeout) {
    return signalled
        .copy()
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Waits for a signal or for {@code event}, and returns whether a signal has arrived. */
  boolean awaitSignal(CompletableFuture<?> event) {
    CompletableFuture.anyOf(signalled, event).join();
    return signalled.isDone();
  }

  private void delayExit() {
    signalled.complete(true);
    closed.completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
