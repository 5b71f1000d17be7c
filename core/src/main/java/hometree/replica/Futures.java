package hometree.replica;

import hometree.runtime.DiskEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Blocking access to asynchronous results. */
public final class Futures {
  private Futures() {}

  /**
   * Waits at most {@code timeout}, also if interrupted, and returns whether {@code future} is done.
   * {@link CompletableFuture#completeOnTimeout} would keep up to three threads of the JDK's pool.
   */
  public static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    new DiskEnvironment().awaitCompletion(future, timeout);
    return future.isDone();
  }

  /** Waits for {@code future}, and rethrows the unchecked exception that it failed with. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
