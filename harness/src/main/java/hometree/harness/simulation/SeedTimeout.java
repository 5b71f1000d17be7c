package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fails a simulation that is in an endless loop, which simulated time cannot measure. */
final class SeedTimeout {
  private SeedTimeout() {}

  /**
   * Returns the result of {@code simulation}. After {@code timeout} its thread is abandoned.
   *
   * @throws InvariantViolation with the stack trace of that thread
   */
  static <T> T runWithTimeout(Duration timeout, Callable<T> simulation) {
    FutureTask<T> task = new FutureTask<>(simulation);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    try {
      return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      InvariantViolation violation =
          new InvariantViolation(
              "SimulationEnds", "the scenario has not ended after " + timeout.toSeconds() + " s");
      violation.setStackTrace(thread.getStackTrace());
      throw violation;
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case Error error -> throw error;
        case RuntimeException exception -> throw exception;
        case null, default -> throw new IllegalStateException(e);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
